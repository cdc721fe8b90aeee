// Simple commands (XCU 2.9.1): assignments, redirections, and the search for what to run.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

void assign(Process& process, const Parameter& target, const Instruction& instruction);
// False if it failed, and the command must be skipped.
bool try_redirect(Process& process, const Instruction& instruction);
Flow call_command(Process& process, const Instruction& instruction);

}  // namespace vproc::shell
