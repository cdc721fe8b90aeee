// The matcher's copy of what every node holds, and of the nodes that it is emptying for wide needs.
//
// Invariant: every hold on a node that has reported is in these books. They may also list holds whose release
// is on its way. So whatever they show as free on such a node is free. No counted thing is free until each
// node that may have had orders from an earlier matcher has reported or died.
#pragma once

#include "room/turns.h"

namespace vproc::room {

struct Booking {
  Demand demand;
  Instant since;
  std::map<NodeId, Amount> nodes;  // Several while it moves. Its counted things are booked only once.
  NodeId offered_to = no_node;     // The waiting node that has yet to answer.
  bool was_asked_to_move = false;  // To empty its node. That is tried once.
  Priority granted_at = 0;

  // What it must have wherever it moves. Memory that it was given by default stays its own.
  Demand as_granted() const;
};

// A need that is in the way on a kept node.
struct Obstacle {
  HoldId id;
  std::uint32_t cores;
  std::uint64_t memory;
  Instant movable_from;
};

struct NodeBook {
  Member member;
  Amount free;
  Counts free_devices;
  std::set<HoldId> holds;
  std::set<HoldId> evictable,
      evicted;  // Of those. The second have been told to go, and are not in the first.
  Priority promised_to = lowest_priority;  // Lower work gets nothing here, since needs are evicted for this.
  Backlog* kept_for = nullptr;
  Instant kept_since;
  std::vector<Obstacle> movable;  // While it is kept.
  std::optional<HoldId> leaving;  // One at a time, since they share its network.
  bool is_short = false;          // Of memory, so it is given nothing.
  bool has_reported = false;      // Its holds, in this tenure.
  Instant last_change;
  bool is_stuck =
      false;  // It was kept for long and nothing ended, so it is not kept again until something does.

  Amount size() const { return Amount::of(member.capacity); }
  bool has_room_for(const Need& need) const {
    return free.covers(need.on(member.capacity)) && covers(free_devices, need.devices);
  }
};

class Books {
 public:
  Books(const Roster& roster, const Timers& timers, Turns& turns)
      : roster_(roster), timers_(timers), turns_(turns) {}

  void clear();
  // Takes in the view's counts, drains and new members, and gives those members. The dead must be closed
  // first.
  std::vector<NodeId> follow_view(Tenure tenure);
  void note_report(NodeBook& node);
  // Forgets a dead node, which must hold nothing and not be kept.
  void close(NodeId node);
  void end_offers_to(const NodeSet& dead);
  // Whether it has reported, and so have the other nodes of its machine that are not silent.
  bool is_known(const NodeBook& node) const;
  bool is_complete() const { return awaited_.empty(); }
  bool awaits_only_suspects() const;

  Booking& add(HoldId id, const Demand& demand, NodeBook& node, Amount amount, Duration age);
  // Whether counted things have come free.
  bool remove(HoldId id, NodeBook& node);
  void vacate(HoldId id, NodeBook& node);
  void add_lien(HoldId id, NodeId owner, const Counts& counts);
  void lift_lien(HoldId id, NodeId owner);
  bool has_counts_of(HoldId id) const { return bookings_.contains(id) || liens_.contains(id); }
  // A kept node counts as its user's. It books no counted thing, which would lie idle meanwhile.
  void keep(NodeBook& node, Backlog& backlog);
  void stop_keeping(NodeBook& node);

  NodeBook* node(NodeId id);
  std::map<NodeId, NodeBook>& nodes() { return nodes_; }
  const std::vector<NodeBook*>& kept() const { return kept_; }
  Booking* find(HoldId id);
  const Counts& totals() const { return totals_; }
  const Counts& booked() const { return booked_; }
  std::uint64_t total_of(const std::string& name) const;
  bool has_in_all(const Counts& counts) const;  // Free or not.
  std::uint64_t free_of(const std::string& name) const;
  Duration mean_age() const;
  Occupancy occupancy() const;
  std::size_t size() const { return bookings_.size() + kept_.size(); }

 private:
  struct Lienholders {
    Counts counts;
    std::set<NodeId> nodes;
  };

  void free_room(HoldId id, const Booking& booking, NodeBook& node, Amount amount);

  const Roster& roster_;
  const Timers& timers_;
  Turns& turns_;
  std::map<NodeId, NodeBook> nodes_;
  std::map<HoldId, Booking> bookings_;
  std::chrono::milliseconds sum_of_starts_{};  // Of those.
  std::map<HoldId, Lienholders> liens_;
  std::vector<NodeBook*> kept_;  // The longest kept first.
  Counts totals_, booked_;
  std::set<NodeId> awaited_;  // Living nodes that are older than the tenure, and have not reported.
};

}  // namespace vproc::room
