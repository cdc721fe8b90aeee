// The other file that the kernel opens when it executes a program.
#pragma once

#include <string>

namespace vproc::files {

// What the `#!` line names, or else the dynamic loader. Empty if there is none. It may wait for a file
// server.
std::string interpreter_named_in(int fd);

}  // namespace vproc::files
