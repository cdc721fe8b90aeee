// One coordinator has work that bears no pause: it grants room. Finding it lossy and replacing it takes about
// 10 s. So while it is in demand it sends the other two a pulse at each tick, and when both of them miss a
// few, a view hands that work to one of them. No seat changes, and nothing but time depends on it.
#pragma once

#include <deque>

#include "membership/context.h"

namespace vproc::membership {

class SteadySeat {
 public:
  explicit SteadySeat(Context& context) : context_(context) {}

  void on_new_charter();
  // At each tick. `ran` leaves out the time for which this node was stalled.
  void advance(Duration ran);
  void on(const Pulse& pulse, NodeId from);
  void on(const Misgiving& misgiving, NodeId from);

  // The holder, if both other coordinators miss its pulses. Otherwise no_node.
  NodeId faltering() const;
  // True if it has changed `next`. Those that are `unwell` do not get the seat.
  bool hand_on(Charter& next, const NodeSet& unwell) const;

 private:
  // What we know of the present holder.
  struct Record {
    Incarnation holder;
    std::optional<Pulse> latest;
    Duration silence{};
    std::deque<Instant> losses;  // When each recent one was found.
    Instant seconded_until = Instant::min();
  };

  bool misses_pulses() const;
  void send_pulse();

  Context& context_;
  Record record_;
  Instant rest_until_ = Instant::min();
  std::uint8_t serial_ = 0;
  int pulses_due_ = 0;
};

}  // namespace vproc::membership
