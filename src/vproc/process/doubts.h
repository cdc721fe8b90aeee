// Which events put the command of a `need -o` in doubt (vproc/undertaking.h). Its verdict is
// frames/verdict.h.
#pragma once

#include "vproc/process/residents.h"

namespace vproc {

// For a signal that the process is not known to ignore. It counts once the process has died.
void note_doubt_of_signal(const Residents& residents, Resident& target, const SignalInfo& signal);
void note_doubt_of_death(const Residents& residents, Resident& process);

}  // namespace vproc
