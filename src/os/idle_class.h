// The kernel's idle scheduling class, whose threads get a processor that no other thread wants, and about a
// thirtieth of one that a program at niceness 10 does. Their niceness is kept meanwhile.
//
// The calls that change a process apply to all its threads. They do nothing unless it is a traced process of
// that user's, since its number may come from a hostile agent.
#pragma once

#include <sys/types.h>

namespace vproc::os {

bool is_in_idle_class(pid_t process);
// Anybody may enter it, but to leave takes CAP_SYS_NICE or a limit that allows as much.
bool can_leave_idle_class();
// False, with nothing done, if the process has chosen a class of its own.
bool enter_idle_class(pid_t process, uid_t user);
void leave_idle_class(pid_t process, uid_t user);
// The next best thing for a caller that could not undo it. This is not undone either.
void make_nicest(pid_t process, uid_t user);

}  // namespace vproc::os
