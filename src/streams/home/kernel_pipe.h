// A pipe whose bytes are in this node's kernel, where real programs read and write them unseen.
//
// Those programs are not counted as holders. Instead we keep each end open for as long as it has a holder, so
// the kernel knows when it is closed. The ends are files of the job's agent, and so answer later.
#pragma once

#include <functional>
#include <vector>

#include "base/timers.h"
#include "streams/byte_queue.h"
#include "streams/home/by_side.h"
#include "streams/protocol.h"

namespace vproc::streams {

struct KernelPipe {
  // While bytes are on their way from the kernel to the home's own queue, later requests wait.
  enum class Fetching : std::uint8_t { nothing, ahead, everything };
  enum class Readiness : std::uint8_t { likely, unlikely, watched };

  JobId job;
  BySide<std::shared_ptr<File>> ends;
  // Until there may be one, the home can read ahead, and so spare a shell's `read` a call for each byte.
  bool has_real_reader = true;
  // Until there may be one, nothing can overtake the inflow, so the home can give credit.
  bool has_real_writer = true;
  // A real reader that may wait for a writer, and then take the pipe to hold all that this one has left.
  bool has_reader_with_children = true;
  Instant next_look{};         // At whether there still are any.
  std::shared_ptr<bool> look;  // The one under way. It is dropped if it may be out of date.
  ByteQueue inflow;            // What was written behind, and the kernel has had no room for.
  std::size_t owed = 0;        // Of those bytes: see StreamHooks::owe_pipe.
  std::uint64_t written = 0;   // By us, into the kernel.
  std::uint64_t sure_to = 0;   // The kernel has room until `written` is this.
  bool is_measuring = false;   // That.
  bool is_pouring = false;
  bool is_broken = false;  // The kernel has said that there is no reader.

  BySide<Readiness> readiness{};
  std::size_t calls = 0;  // That have not been answered.
  Fetching fetching = Fetching::nothing;
  std::vector<std::function<void()>> deferred;

  int descriptor(Direction side) const { return ends[side] ? ends[side]->kernel_descriptor() : -1; }
};

}  // namespace vproc::streams
