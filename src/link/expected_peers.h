// The nodes to which this one connects ahead of need. That only saves time, so it goes no faster than the
// farm completes the handshakes.
#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"
#include "base/timers.h"

namespace vproc {

class ExpectedPeers {
 public:
  struct Hooks {
    std::function<bool(NodeId)> is_connected, reaches;  // As in LinkHooks.
    std::function<bool()> is_farm_slow;
    std::function<void(NodeId)> connect;
  };

  ExpectedPeers(Timers& timers, Hooks hooks);

  // The latest are served first, since a Ctrl-C may follow a launch.
  void add(const std::vector<NodeId>& nodes);

 private:
  struct Handshake {
    NodeId node;
    Instant began;
  };

  bool is_over(const Handshake& handshake) const;
  void connect_some();

  const Timers& timers_;
  Hooks hooks_;
  std::vector<NodeId> waiting_;
  std::vector<Handshake> handshakes_;
  Timer timer_;
};

}  // namespace vproc
