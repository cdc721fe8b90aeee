// What a need's inherited descriptors are to it. docs/attempts.md has the rules, and journal/frames.md the
// reasons.
#pragma once

#include <vector>

#include "streams/streams.h"

namespace vproc::frames {

enum class Role : std::uint8_t {
  none,          // A log, a device, the terminal, or make's job server.
  input,         // A pipe or a file that it can only read, or a FIFO or socket that stands for such a pipe.
  written_file,  // Above 2. It is passed as it is, and looked at afterwards.
  written_pipe,  // Above 2.
  socket,        // Its use cannot be seen.
};

struct Inherited {
  int fd = 0;
  Stream stream;
  Role role = Role::none;
};

// Those that have a role. `make_flags` is the need's MAKEFLAGS.
std::vector<Inherited> roles_of(const Streams& streams, const Descriptors& descriptors,
                                std::string_view make_flags);

}  // namespace vproc::frames
