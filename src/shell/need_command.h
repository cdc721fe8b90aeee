// What the shell knows of the command of a `need -o`: all that it depends on, and whose its stdin is.
#pragma once

#include "shell/state/state.h"

namespace vproc::shell {

class Process;

// Whether the command that `parent` is calling has a redirection or a pipe of its own as stdin.
bool is_given_input(const State& parent);
// `state` is about to run the command, and loses its stdin. May throw Suspended.
void withhold_input(Process& parent, State& state);
// For frames::Deed. A function or a builtin, which `is_own`, also depends on the shell's other variables and
// on its functions.
std::string digest_of_command(Process& parent, const State& state, bool is_own);

}  // namespace vproc::shell
