// A real vsh would be a cluster of its own, and could not trace its programs while we trace it. So a program
// that executes vsh goes on as a managed shell, with the same PID, descriptors and children.
#pragma once

#include <string>
#include <vector>

namespace vproc::native {

class Process;
struct Execution;

// How a Refusal for a lock begins.
inline constexpr std::string_view holds_lock = "it holds a lock on";

// Whether its program is vsh, even if an upgrade has replaced that file since.
bool runs_vsh(const Process& process);

// These are for a process that has just executed a program. The second gives the command line that runs that
// program under the `need` which its job has for it, and is empty if there is none or it is under one
// already.
bool is_need(const Process& process);
std::vector<std::string> under_job_need(Process& process);

// For a process that is parked at the end of its execve. False if a managed shell could not be what it is,
// such as another user: it is then left as it was, but `need` itself fails.
bool become_shell(Process& process);

Execution execution_of(Process& process);
// Has a managed shell take its place and execute that file again. If none can, the process and its job fail.
void execute_elsewhere(Process& process, const Execution& execution);

}  // namespace vproc::native
