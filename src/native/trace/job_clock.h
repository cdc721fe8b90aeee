// All of a job's programs have the monotonic clock of the node that began it. Between machines, the wall
// clock is all that there is to carry it by.
#pragma once

#include "vproc/types.h"

namespace vproc::native {

JobClock our_clock();
// How far that clock is ahead of ours. Zero if the two are too close to tell apart.
Duration lead_of(const JobClock& clock);

}  // namespace vproc::native
