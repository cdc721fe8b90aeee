// One daemon's use of its machine's turnstile.
#pragma once

#include <random>

#include "net/turnstile.h"

namespace vproc {

class TurnPacer {
 public:
  TurnPacer(net::Turnstile& turnstile, NodeId self, std::size_t cores, std::uint64_t seed,
            std::function<void(NodeId)> wake);

  // The daemon woke so much later than it had asked to.
  void note_lateness(Instant now, Duration lateness);
  // So many nodes have joined or died in one view. Were all to begin on that at once, each would take
  // seconds.
  void note_view(Instant now, std::size_t changes);
  // False if the turn must wait until `rests_until`, or until this node is woken. So many `nodes` share the
  // machine.
  bool begin_turn(Instant now, std::size_t nodes, bool has_clients = true);
  void end_turn(Instant now);
  Instant rests_until() const { return rests_until_; }
  // Whether a coordinator's loop should outrank the others. All wait for it, and one share among hundreds
  // would hold them up for seconds. The coordinators can then take a quarter of the machine at most.
  bool favours_coordinators(std::size_t nodes) const;

 private:
  void hand_on(Instant now);

  net::Turnstile& turnstile_;
  NodeId self_;
  std::function<void(NodeId)> wake_;
  std::size_t cores_;
  std::minstd_rand random_;
  std::optional<net::Turnstile::Place> place_;
  std::optional<Instant> waiting_since_;
  Instant rests_until_{};
};

}  // namespace vproc
