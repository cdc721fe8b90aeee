// The one rule for a lost need: if a failure or a deadline ends it, and no `need --retry` runs it again, its
// job gets the notice `need_lost`. What its script makes of that plays no part. journal/lost-work.md
#pragma once

#include "vproc/process/resident.h"

namespace vproc {

// Whether the loss of this process, or of a need below it, counts against the job. It does not if it is part
// of an attempt, which may be made again, or if the job has been interrupted.
bool is_loss_final(const Resident& process);

// For a process that has died on a living node. Its parent may be gone.
bool ends_as_lost_need(const Resident& process);

}  // namespace vproc
