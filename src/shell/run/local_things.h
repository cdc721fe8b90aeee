// What a shell tells the rules for ties, and asks of them. All of it does nothing where there is one machine.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// These throw Suspended while the shell is on its way to the machine whose files it means. They must
// come before the instruction changes anything, and not while it has a call under way.
void go_to(Process& process, std::string_view path);
void go_to_arguments(Process& process, std::span<const Text> words);
// The same, for a path that may seem shared. Gives the local path that it leads to, or else its absolute
// form.
std::string go_through_links(Process& process, std::string_view path, bool opens = false);
// For a search that has failed here, and so starts over there.
void go_to_folders(Process& process, std::string_view search_path);
// For one that has found `found` here. It starts over at home if a local folder there has the name first.
void go_to_earlier_program(Process& process, std::string_view name, std::string_view search_path,
                           std::string_view found);

// Just before an open or an exec: the errno with which it must fail, lest it find what another user has
// planted on this machine, or 0.
int objection_to(Process& process, std::string_view path, int flags, bool runs = false);

// Before an open: whether it would make a new local file.
bool is_about_to_make(Process& process, const std::string& path, int flags);
void note_look(Process& process, std::string_view path, int error);
void note_listing(Process& process, std::string_view folder, std::string_view pattern);
void note_directory(Process& process, const std::string& physical_path);
void note_opened(Process& process, std::string_view path, int flags, const Answer& opened, bool is_new);
// `self` is the shell's own vproc or its new child's. `operands` leave out the program's name.
void note_program(Process& process, Vproc& self, std::span<const Text> operands, bool is_shell);
// A shell that `awaits_room` has the command that it is to run as its arguments.
void note_surroundings(const State& state, Vproc& self, Services& services, bool awaits_room = false);
// Whether noting them takes only microseconds.
bool has_small_surroundings(const State& state, bool awaits_room);

// Before a fork or an exec. A shell with no record of ties has opened nothing that could have been closed.
inline void refresh_ties(Process& process) {
  if (process.services.options.locality != nullptr && Kernel::ties_of(process.self) != nullptr)
    note_surroundings(process.state, process.self, process.services);
}

// The loader would take whatever library this machine has under a local name.
void go_to_libraries(Process& process);
// Appends from two machines overwrite each other. So a child that opens a log before it does any work, as in
// `./frame >>log &`, does so beside its parent, and is placed afterwards.
bool begins_by_appending(const Process& process, const Position& start);
// Before each command of a shell that `awaits_placement`. Throws Suspended if it is being sent away.
void await_placement(Process& process);

}  // namespace vproc::shell
