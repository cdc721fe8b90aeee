// A zygote's child, from its fork to its execve. It does all that might block.
//
// It greets the agent on its socket, reads a Plan with the descriptors that go with it, and waits for one
// more byte, which says that it is traced. It then sends its listener, if it has one, and a SpawnError if it
// fails.
#pragma once

#include "native/trace/spawn.h"

namespace vproc::native {

struct Greeting {
  int error = 0;  // From the zygote, if it could not fork.
  std::int32_t pid = 0;
};

struct Plan {
  struct Open {
    std::optional<FileAtPath> file;  // Otherwise it is the next of the descriptors that were sent.
    std::vector<int> numbers;
  };
  Setting setting;
  std::vector<Open> opens;
  Traps traps;
  std::string filter;  // For those traps, so that each child need not compile it.
  bool is_hurried = false;
};

// A plan travels in messages of at most this many bytes, after one that says whether it is the last.
inline constexpr std::size_t plan_piece = 32 << 10;

[[noreturn]] void become_program(int channel);

}  // namespace vproc::native
