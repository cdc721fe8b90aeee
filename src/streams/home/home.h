// The one authoritative record of a pipe or an open file.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <memory>
#include <vector>

#include "streams/home/kernel_pipe.h"

namespace vproc::streams {

using Holders = BySide<absl::btree_set<Incarnation>>;

// The nodes that were told to wait, longest first.
struct Watchers {
  std::vector<Incarnation> queue;
  std::optional<Incarnation> woken;  // Has been told to try again, and has not yet.
};

struct OpenFile {
  std::shared_ptr<File> file;
  Job job;
  std::string path;   // For people.
  int immovable = 0;  // The errno with which the last attempt to move it failed.
};

struct Home {
  StreamId id;
  std::uint32_t moves = 0;
  // Invariant: every node with a process that holds an end is listed, or the node that the process came
  // from still is. So an end with no holder is closed for good, unless the kernel has it.
  Holders holders;
  BySide<Watchers> watchers;
  ByteQueue bytes;                        // A pipe's.
  std::unique_ptr<KernelPipe> in_kernel;  // Those that follow, if any.
  std::unique_ptr<OpenFile> open;         // Null for a pipe.

  // While the home is moving, messages about it wait here, to be handled by whichever node has it then.
  std::optional<Incarnation> moving_to;
  std::vector<std::function<void()>> deferred;
  std::optional<Incarnation> moved_from;

  bool is_closed(Direction side) const { return holders[side].empty(); }
  bool is_held_by(Incarnation node) const { return holders.in.contains(node) || holders.out.contains(node); }
};

}  // namespace vproc::streams
