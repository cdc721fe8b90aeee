// The interpreter. Between any two of its steps, the whole of a shell is in its State.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Takes steps until the process must wait or has ended (`blocked`), or its fuel has run out (`again`).
Flow interpret(Process& process);

// Reports the error, and gives up as much as it must.
void fail_command(Process& process, const ShellError& error);

// The value of a variable such as PS1, with its parameters and arithmetic expanded.
std::string expand_prompt(Process& process, const Name& variable);
// If that value has a command substitution: commands for a subshell, which print its expansion and then
// `rest`.
std::optional<std::string> script_for_prompt(Process& process, const Name& variable, std::string_view rest);

}  // namespace vproc::shell
