// How two daemons pass a moving process's memory from one agent to the other. Neither looks inside a chunk.
#pragma once

#include <deque>
#include <map>

#include "base/lifetime.h"
#include "link/post.h"
#include "native/bridge/messages.h"

namespace vproc::stand_in {

// The destination's agent has room for one more.
struct WantChunk {
  static constexpr std::string_view name = "native.WantChunk";
  JobId job;
  bridge::Key original = 0, copy = 0;
  std::uint64_t transfer = 0;
};

struct Chunk {
  static constexpr std::string_view name = "native.Chunk";
  JobId job;
  bridge::Key copy = 0;
  std::string_view head, bytes;
};

// A link carries its messages in order, so chunks wait here and not there. However many moves share a link,
// any other message waits behind only a few of their chunks, and behind fewer on a slow one.
class ChunkQueues {
 public:
  ChunkQueues(Post& post, Roster& roster, Timers& timers);
  void send(NodeId to, const Chunk& chunk);
  void acknowledge(Incarnation from);  // Call for each chunk that arrives.

 private:
  struct GotChunk;
  struct Waiting {
    JobId job;
    bridge::Key copy = 0;
    std::string head, bytes;
  };
  struct Queue {
    std::deque<Waiting> waiting;
    std::deque<Instant> in_flight;  // When each left.
    std::size_t window = 4;
    Duration quickest = Duration::max();
  };
  void on_acknowledged(NodeId node);

  Post& post_;
  Timers& timers_;
  std::map<NodeId, Queue> queues_;
  Lifetime lifetime_;
};

}  // namespace vproc::stand_in
