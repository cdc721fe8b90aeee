// Keeps a shell from using a machine that differs from its job's model: see likeness/likeness.h.
#pragma once

#include "shell/run/process.h"

namespace vproc::shell {

// Returns if this machine has the same working directory, and the same `command` unless that is empty.
// Otherwise it throws Suspended, and the instruction starts over on another machine, or ShellError if the
// shell cannot leave. It must come before the instruction changes anything, and not while it has a call under
// way.
void require_like_machine(Process& process, std::string_view command = {}, std::string_view search_path = {});

// The same, for a folder that the shell is about to enter.
void require_like_folder(Process& process, const WorkingFolder& folder);

// The same, for a path that it is about to use, which may be relative.
void require_like_file(Process& process, likeness::FileUse use);

// Why no process of the job may leave this node, if that is so.
std::optional<std::string> objection_to_leaving(const Services& services, const Vproc& self);

}  // namespace vproc::shell
