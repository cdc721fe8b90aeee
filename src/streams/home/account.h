// What the home of a pipe or file knows of its holders' backlogs. It goes wherever the home goes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <utility>

#include "streams/byte_queue.h"
#include "streams/home/by_side.h"
#include "streams/protocol.h"

namespace vproc::streams {

struct Account {
  // Bytes that follow the stream's position, and that one node may read without asking. Nobody else reads.
  struct Loan {
    RequestName read;        // The request that it was given with.
    std::uint64_t left = 0;  // What the borrower has not said that it read.
    bool is_exclusive =
        false;  // No other node held the end, so the borrower tells its count only at the end.
    std::optional<std::uint64_t> taken;  // For an Intake, which has the only copy of its bytes.
  };

  absl::btree_map<Incarnation, std::uint64_t>
      delivered;  // How far each node's backlog has come, with no gap.
  absl::btree_map<Incarnation, Token>
      last_deferred;                       // Of the calls made on each, by whichever node they came.
  absl::btree_set<Incarnation> creditors;  // The nodes that may be writing behind.
  std::optional<Loan> loan;
  absl::btree_map<RequestName, std::string> kept;  // See Answer::kept_as.
  // Of a pipe's ends, or under `in` of a file. While the kernel has the stream, this is only what it last
  // said.
  BySide<std::optional<bool>> is_nonblocking;
  bool has_promised_room = false;  // For the next write that waits for its answer.
  std::uint32_t capacity = 0;      // Of a pipe that a real program enlarged while the kernel had it.

  Use use;
  void note_use(Incarnation node, std::uint64_t bytes) {
    if (bytes != 0) use.by_node[node] += bytes;
  }
  void note_use(Incarnation node, std::uint64_t bytes, std::uint32_t family) {
    if (bytes == 0) return;
    note_use(node, bytes);
    use.run = (std::exchange(use.family, family) == family ? use.run : 0) + bytes;
  }

  // What a stretch of a backlog does to the stream.
  struct Effect {
    std::vector<WrittenBytes> output;
    std::uint64_t bytes_read = 0;
    std::string_view unread;  // An Intake's.
  };
  bool has_gap_before(Incarnation from, const Deliver& delivery) const;
  // Takes note of the calls that have not come before, and gives their effect.
  Effect enter(Incarnation from, const Deliver& delivery);
};

}  // namespace vproc::streams
