// Keeps membership's thread told of the data path, which only the daemon's loop can see.
#pragma once

#include <map>

#include "membership/types.h"

namespace vproc {

// The answers to DataPathHooks's questions.
struct PathReport {
  std::vector<Stall> stalls;
  NodeSet blocked;  // Of the nodes in those stalls, and of those that have lately been probed.
  bool holds_nothing = false;
  Instant good_until{};  // A busy loop makes no new one, and being busy is no grounds for removal.
};

class PathReports {
 public:
  PathReports(Timers& timers, DataPathHooks path, std::function<void(PathReport)> deliver);

  void send_probe(NodeId to, std::string_view probe);
  void disconnect(NodeId node) const { path_.disconnect(node); }
  // Call it before each heartbeat. While probes are being sent, it is called more often from here.
  void report();

 private:
  Timers& timers_;
  DataPathHooks path_;
  std::function<void(PathReport)> deliver_;
  std::map<NodeId, Instant> probed_;
  Timer timer_{timers_, [this] { report(); }};
};

}  // namespace vproc
