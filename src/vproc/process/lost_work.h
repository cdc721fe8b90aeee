// The one rule for lost work: each process that a failure or a deadline ends gives its job the notice
// `work_lost`, with the exceptions below. What led to it, and what its script makes of it, play no part. The
// job's record drops the notice if the job does not count losses. journal/lost-work.md
#pragma once

#include "vproc/process/resident.h"

namespace vproc {

// Whether the loss of this process, or of a child of it, counts. It does not if it is part of an attempt,
// which may be made again, if it is a helper that a need has left behind, or if the job has been interrupted.
bool is_loss_final(const Resident& process);

}  // namespace vproc
