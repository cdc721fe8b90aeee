// One daemon's use of its machine's turnstile.
#pragma once

#include <random>

#include "net/turnstile.h"

namespace vproc {

class TurnPacer {
 public:
  TurnPacer(net::Turnstile& turnstile, std::size_t cores, std::uint64_t seed);

  // The daemon woke so much later than it had asked to.
  void note_lateness(Instant now, Duration lateness);
  // False if the turn must wait until `rests_until`. So many `nodes` share the machine.
  bool begin_turn(Instant now, std::size_t nodes);
  void end_turn();
  Instant rests_until() const { return rests_until_; }

 private:
  net::Turnstile& turnstile_;
  std::size_t places_;
  std::minstd_rand random_;
  std::optional<net::Turnstile::Place> place_;
  std::optional<Instant> waiting_since_;
  Instant rests_until_{};
};

}  // namespace vproc
