// Lets only a few of a machine's nodes take turns at once, while that machine is starving them. It lives in
// their shared memory, and begins as zeros.
//
// With a hundred busy nodes for each core, a step of 40 ms takes 4 s, and outlasts the lease that
// its loop knows of. A node that waits here instead is asleep between turns, where it learns of the next.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/timers.h"

namespace vproc::net {

class Turnstile {
 public:
  using Place = std::size_t;

  void note_starvation(Instant now);
  bool is_in_force(Instant now) const;
  // Empty if all of the first `places` are taken. One lapses after a second, since its holder may be dead.
  std::optional<Place> enter(Instant now, std::size_t places);
  void leave(Place place) { taken_at_[place] = Instant(); }

 private:
  alignas(64) std::atomic<Instant> starved_at_;
  alignas(64) std::array<std::atomic<Instant>, 1024> taken_at_;
};

}  // namespace vproc::net
