// What can be learnt of a parked process as a whole, from outside.
#pragma once

#include "native/move/blueprint.h"

namespace vproc::native {

// Throws Refusal if a process that was started afresh with this setting would differ from it.
// Unless it `needs_program`, the file that it runs may have been removed.
Setting capture_setting(const Process& process, bool with_arguments, bool needs_program = true);
// Whether it has the rights, the root and the mounts that its agent has, so that a path means the same to
// both.
bool is_unconfined(const Process& process);
bool has_jobs_mounts(const Process& process, pid_t thread);  // Whatever its rights are.
// Of a program that has just been executed, which cannot be asked. Throws Refusal unless it is the agent's.
void check_memory_policy(pid_t pid);
Usage time_used_by(pid_t pid);
prctl_mm_map read_layout(pid_t pid);

}  // namespace vproc::native
