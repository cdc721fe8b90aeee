// Sends full-size probes to other nodes by the data path, and records which arrive. Answers come back as
// datagrams, so a probe tests one direction.
#pragma once

#include "membership/context.h"

namespace vproc::membership {

class PathProbes {
 public:
  static constexpr Duration tick = 250ms;

  explicit PathProbes(Context& context);

  // Starts to probe a node on record, or goes on. Probing stops a second after the last call.
  void keep_probing(NodeId node);
  PathState state_of(NodeId node) const;

  void on(const Probe& probe, const Peer& from) { context_.send(from, ProbeAnswer{probe.sent}); }
  void on(const ProbeAnswer& answer, NodeId from);

 private:
  struct Target {
    Instant wanted_at;
    Instant sent_at;
    Instant answered = Instant::min();  // When the latest probe that arrived was sent.
    // Since then, when the way was first seen to be blocked, and for how long it has been. A fresh connection
    // looks well for a moment, so only an answer ends that.
    Instant first_blocked{};
    Duration blocked{};
    int late = 0;  // How many probes have gone since the last answer.
  };

  void send(NodeId node, Target& target);
  void on_tick();

  Context& context_;
  std::map<NodeId, Target> targets_;
  Timer ticker_;
};

}  // namespace vproc::membership
