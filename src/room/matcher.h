// Matches waiting work to free room, on one coordinator. It holds only counts, which the nodes give it again
// in each view, and it sends nothing while nobody asks for room. journal/room.md says why it is so.
#pragma once

#include "link/barrier.h"
#include "room/claims.h"

namespace vproc::room {

class Matcher {
 public:
  Matcher(Roster& roster, Timers& timers, Post& post, Barrier& barrier);

  // Whether running needs may be moved to empty a node for a wide one.
  void allow_moves(bool allowed) { may_move_ = allowed; }
  std::size_t size() const { return books_.size() + turns_.size() + wishes_.size(); }
  // For measurements: a node has begun or ceased to be kept for a wide need.
  std::function<void(NodeId node, bool is_kept)> on_kept = [](NodeId, bool) {};

 private:
  struct Wish {
    NodeId source;
    Reach reach;
    Instant until;
  };
  struct Choice {
    Backlog* backlog = nullptr;
    bool is_to_keep = false;  // It does not fit yet.
    bool is_for_newcomer = false;
  };

  bool is_current(ViewNumber view) const;
  bool may_grant() const;
  void start_view();
  void on(NodeId from, const Holdings& holdings);
  void on(NodeId from, const Waiting& waiting);
  void on(NodeId from, const Released& released);
  void end_offer(Booking& booking);
  void sweep(Uid user, JobId job);
  void tick();

  void look_at(NodeId node);
  void look_everywhere();
  void match();
  // False if it stopped short of keeping the node.
  bool fill(NodeBook& node, bool may_keep);
  void stop_keeping(NodeBook& node);
  void grant(NodeBook& node, Backlog& backlog);

  bool could_run(const Backlog& backlog, const NodeBook& node) const;
  Choice choose(const NodeBook& node);
  void note_passing(const Backlog& served);

  void grant_wishes();
  bool take_from_kept_node(NodeBook& node, bool has_other_use);
  bool could_take(const NodeBook& node, HoldId id, const Booking& booking) const;
  void book_move(HoldId id, NodeId source, NodeBook& to);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Barrier& barrier_;
  Turns turns_;
  Books books_;
  Claims claims_;
  bool may_move_ = true;
  std::uint64_t last_serial_ = 0;
  std::set<NodeId> changed_;  // Nodes to look at in the next round.
  bool has_all_changed_ = false;
  std::size_t grants_left_ = 0;                        // In this round.
  std::map<HoldId, Wish> wishes_;                      // Running needs whose nodes want them moved.
  std::map<std::pair<NodeId, Uid>, Instant> shunned_;  // Until when that user's work is not sent there.
  std::vector<std::pair<Incarnation, std::uint64_t>> askers_;
  Instant view_began_, last_tick_, last_full_round_;
  NodeSet suspects_;  // At the last tick.
  Timer round_timer_, tick_timer_;
};

}  // namespace vproc::room
