// A pipe whose bytes are in this node's kernel, where real programs read and write them unseen.
//
// Those programs are not counted as holders. Instead we keep each end open for as long as it has a holder, so
// the kernel knows when it is closed.
#pragma once

#include "streams/byte_queue.h"
#include "streams/home/by_side.h"
#include "streams/protocol.h"

namespace vproc::streams {

struct KernelPipe {
  JobId job;
  BySide<std::shared_ptr<File>> ends;
  // Until there may be one, the home can read ahead, and so spare a shell's `read` a call for each byte.
  bool has_real_reader = true;

  Answer perform(Direction side, const Operation& operation) const;
  bool is_ready(Direction side) const;
  int descriptor(Direction side) const;  // Or -1.
  // Only when no real program can have it open.
  void empty_into(ByteQueue& bytes) const;
};

}  // namespace vproc::streams
