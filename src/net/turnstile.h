// Lets only a few of a machine's nodes take turns at once, while that machine is starving them. It lives in
// their shared memory, and begins as zeros.
//
// With a hundred busy nodes for each core, a step of 40 ms takes 4 s, and outlasts the lease that
// its loop knows of. A node that waits here instead is asleep between turns, where it learns of the next.
//
// Nobody polls: a node that leaves hands its place to the next that waits, in a circle by number, and wakes
// it. So the processors go to turns however many wait, and each turn deals with all that has come meanwhile.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "base/timers.h"

namespace vproc::net {

class Turnstile {
 public:
  using Place = std::size_t;

  void note_starvation(Instant now);
  bool is_in_force(Instant now) const;

  void join_line(NodeId node) { line_[number_of(node) / 64] |= bit_of(node); }
  void leave_line(NodeId node) { line_[number_of(node) / 64] &= ~bit_of(node); }
  // Hands those of the first `places` that are free to nodes in line. A place is free again if its node has
  // not entered within 100 ms, or left within a second, since that may be dead.
  void hand_on(Instant now, std::size_t places, const std::function<void(NodeId)>& wake);
  // Empty unless the node has been handed a place.
  std::optional<Place> enter(NodeId node, Instant now);
  void leave(Place place) { taken_at_[place] = Instant(); }
  // False once the place has been handed to another. A late node that then freed it would make two of it for
  // as long as there is a line.
  bool is_held_by(Place place, NodeId node) const { return holders_[place] == node; }

 private:
  static std::uint64_t bit_of(NodeId node) { return std::uint64_t{1} << number_of(node) % 64; }
  NodeId next_in_line() const;

  alignas(64) std::atomic<Instant> starved_at_;
  alignas(64) std::atomic<std::size_t> last_served_;
  std::array<std::atomic<std::uint64_t>, max_node / 64 + 1> line_;
  alignas(64) std::array<std::atomic<Instant>, 1024> taken_at_;
  std::array<std::atomic<NodeId>, 1024> holders_;
  std::array<std::atomic<std::uint16_t>, max_node + 1> handed_;  // By node: one more than its place, or 0.
};

}  // namespace vproc::net
