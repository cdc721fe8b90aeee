// The nodes to which this one connects ahead of need. That only saves time, so it goes no faster than the
// farm completes the handshakes.
#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"
#include "base/timers.h"
#include "link/post.h"

namespace vproc {

class ExpectedPeers {
 public:
  struct Hooks {
    std::function<bool(NodeId)> is_connected, reaches;  // As in LinkHooks.
    std::function<bool()> is_farm_slow;
    std::function<Duration()> hush_left;  // As in Post.
    std::function<void(NodeId)> connect;
  };

  ExpectedPeers(Timers& timers, Hooks hooks);

  // The latest are served first, since a Ctrl-C may follow a launch. Lazy ones wait for a hush to end.
  void add(const std::vector<std::pair<NodeId, Urgency>>& nodes);

 private:
  struct Handshake {
    NodeId node;
    Instant began;
  };

  bool is_over(const Handshake& handshake) const;
  void connect_some();
  void connect_from(std::vector<NodeId>& waiting);

  const Timers& timers_;
  Hooks hooks_;
  std::vector<NodeId> prompt_, lazy_;
  std::vector<Handshake> handshakes_;
  Timer timer_;
};

}  // namespace vproc
