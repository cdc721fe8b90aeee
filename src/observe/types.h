// What `vp events`, `vp top`, `vp web` and the metrics are told.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "link/recorder.h"
#include "vproc/signal.h"

namespace vproc::observe {

struct Event {
  enum class Kind : std::uint8_t {
    node_up,
    node_suspect,
    node_draining,
    node_down,
    moved,         // `pid`, to `node` from `from`.
    lost,          // `pid`, with `node`.
    leader_ended,  // The first process of `job`, with `status`.
  };
  Kind kind = Kind::node_up;
  NodeId node{}, from{};
  std::uint32_t pid = 0, job = 0;
  Status status;
};

struct JobShare {
  std::uint32_t processes = 0, running = 0, nodes = 0;
};

// Numbers by the name of their metric. One that ends in _total only rises, for as long as the node lives.
using Measures = std::map<std::string, std::uint64_t>;

struct Census {
  std::map<std::uint32_t, JobShare> jobs;
  std::map<NodeId, Measures> nodes;
  std::vector<NodeId> gaps;  // Live nodes that did not answer.
};

struct RecordingWanted {
  NodeId node = no_node;  // Or every node.
  std::uint32_t job = 0;  // If given, a node that is no coordinator and sent nothing for it gives no events.
  Duration last{};        // With none, the answer is only a reading of the node's clock.
};

// What one node's flight recorder holds. Times are in microseconds.
struct Recording {
  struct Event {
    Recorder::Kind kind{};
    std::uint16_t name = 0;  // Its place in `names`.
    NodeId peer{};
    std::uint32_t job = 0, value = 0;
    std::int64_t age = 0;
  };
  NodeId node{};
  std::string machine;
  std::uint64_t read_at = 0;                    // On that node's clock.
  std::uint64_t asked_at = 0, answered_at = 0;  // On the clock of the node that gathers.
  std::vector<std::string> names;
  std::vector<Event> events;
};

}  // namespace vproc::observe
