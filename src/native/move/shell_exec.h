// A real vsh would be a cluster of its own, and could not trace its programs while we trace it. So a program
// that executes vsh goes on as a managed shell, with the same PID, descriptors and children.
#pragma once

namespace vproc::native {

class Process;

// For a process that is parked at the end of its execve. False if a managed shell could not be what it is,
// such as another user: it is then left as it was.
bool become_shell(Process& process);

}  // namespace vproc::native
