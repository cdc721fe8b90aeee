// What a shell tells the rules for ties, and asks of them. All of it does nothing where there is one machine.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Before an open: where the path leads, through links. Throws Suspended while the shell is on its way to the
// other end of a FIFO there, so it must come before the instruction changes anything.
std::string prepare_to_open(Process& process, std::string_view path);
// For a call that has given `only_at_home`. Throws Suspended, and the instruction starts over there.
[[noreturn]] void go_home(Process& process);
void note_opened(Process& process, const std::string& reached, int flags, const Answer& opened);
void note_directory(Process& process, const std::string& physical_path);
// `self` is the shell's own vproc or its new child's. `operands` leave out the program's name.
void note_program(Process& process, Vproc& self, std::span<const Text> operands);
void note_surroundings(const State& state, Vproc& self, Services& services);
// Whether noting them takes only microseconds.
bool has_small_surroundings(const State& state);

// Before a fork or an exec. A shell with no record of ties has opened nothing that could have been closed.
inline void refresh_ties(Process& process) {
  if (process.services.options.locality != nullptr && Kernel::ties_of(process.self) != nullptr)
    note_surroundings(process.state, process.self, process.services);
}

// What a child's code comes to first, if it is read straight through, and into the functions that it calls.
enum class First : std::uint8_t {
  // Appends from two machines overwrite each other. So a child that opens a log before it does any work, as
  // in
  // `./frame >>log &`, does so beside its parent, and is placed afterwards.
  append,
  need,  // It would only come back to wait, and might be lost with another node meanwhile.
  work,
  end
};
First first_step_of(const Process& process, const Position& start);
// Before each command of a shell that `awaits_placement`. Throws Suspended if it is being sent away.
void await_placement(Process& process);

}  // namespace vproc::shell
