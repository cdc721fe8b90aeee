// A parent that collects a lost child has heard of the loss, and answers for it. Two interpreters collect
// children without telling their scripts, and their calls are just those of a script that has been told. So
// their own exported variables are asked, and only once a child has been lost. journal/lost-work.md has the
// reasons.
#pragma once

#include "native/process/process.h"

namespace vproc::native::calls {

void note_collected(Syscall& call, const Waited& child);
void note_kill(
    Process& sender);  // A script that signals its children has given them up, or is watching them.
bool wants_exit_watched(const Process& process);
// While the program's memory is still there: before an exec, and at the exit.
void settle_unheard_loss(Process& process, const Tracee& tracee);
void report_unheard_loss(Process& process, Status end);

}  // namespace vproc::native::calls
