// What keeps a signal's handler from getting on, when that is not its own choice. The signal gate gives up on
// a handler that may be waiting for a later signal, and one that is hindered is not.
#pragma once

#include <cstdint>

#include "native/trace/procfs.h"

namespace vproc::native {

class Process;
class Thread;

enum class Hindrance : std::uint8_t {
  none,
  held,     // By its agent, by a request to another node, or by a disk or file server.
  writing,  // To a stream or a file, which may be behind a broken link, or merely have a slow reader.
};

// For a thread that has not run since it was last looked at.
Hindrance hindrance_of(const Process& process, const Thread& thread, const procfs::ThreadStatus& status);

}  // namespace vproc::native
