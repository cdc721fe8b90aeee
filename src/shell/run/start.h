// How a shell starts: its environment and its command line.
#pragma once

#include <functional>

#include "shell/run/process.h"

namespace vproc::shell {

inline constexpr std::size_t max_listed_command = 200;

// The state of a shell that has yet to read its command line.
State initial_state(Program program, Services& services);
// Reads the command line, and opens the script.
Flow start_shell(Process& process);

// Applies the options at the front of `words`, and returns how many words they took, but not a closing "-"
// or "--". `other` is offered each letter first, and `o` only if no name follows; it is true if it took it.
std::size_t parse_options(std::span<const Text> words, Options& options,
                          const std::function<bool(char letter, bool on)>& other);

}  // namespace vproc::shell
