// Whose the stdin of the command of a `need -o` is.
#pragma once

#include "shell/state/state.h"

namespace vproc::shell {

class Process;

// Whether the command that `parent` is calling has a redirection or a pipe of its own as stdin.
bool is_given_input(const State& parent);
// `state` is about to run the command, and loses its stdin. May throw Suspended.
void withhold_input(Process& parent, State& state);

}  // namespace vproc::shell
