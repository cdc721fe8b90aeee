// Process 1 of a kept frame's PID namespace. It starts the command, passes signals on, reaps and meters.
// It dies with its keeper, and the kernel then kills the whole frame. So it too must open no shared file.
#pragma once

#include <array>

#include "keeper/start.h"
#include "os/fd.h"

namespace vproc::keeper {

using Outputs = std::array<os::Fd, 2>;  // Pipes for stdout, and for stderr unless that is the same.

// It takes each Signal from `keeper`, after a first that only lets it begin, and sends ChildsNews. If there
// is a `watch`, the command starts under it.
[[noreturn]] void run_frame(const Start& start, char* title, os::Fd keeper, os::Fd watch, Outputs outputs);

// For either child of the keeper's, once it has changed its IDs for the last time.
void die_with_keeper(const os::Fd& keeper);
[[noreturn]] void give_up(const os::Fd& keeper, std::string_view what, int error);
void tell(const os::Fd& keeper, const ChildsNews& news);

}  // namespace vproc::keeper
