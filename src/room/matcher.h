// Matches waiting work to free room, on one coordinator. It stores nothing: the nodes tell each new matcher
// what they hold and what waits. journal/room.md and journal/matcher-tenure.md say why it is so.
#pragma once

#include "link/post.h"
#include "room/claims.h"
#include "room/health.h"

namespace vproc::room {

class Matcher {
 public:
  Matcher(Roster& roster, Timers& timers, Post& post);

  // Whether running needs may be moved to empty a node for a wide one.
  void allow_moves(bool allowed) { may_move_ = allowed; }
  std::size_t size() const { return books_.size() + turns_.size() + wishes_.size() + health_.size(); }
  // Nodes that are losing packets, which get only what no other could run.
  std::function<NodeSet()> lossy = [] { return NodeSet(); };
  // Whoever sets this must call one of the next two whenever its answer may have changed.
  Turns::SettingsOf settings_of = [](JobId) { return JobSettings(); };
  void reread_settings(JobId job);
  void reread_all_settings();
  // A phrase for what holds most of each job's queued needs back, unless that is only its own running ones.
  std::map<JobId, std::string> explain_waits(const std::vector<JobId>& jobs);
  // For measurements: a node has begun or ceased to be kept for a wide need.
  std::function<void(NodeId node, bool is_kept)> on_kept = [](NodeId, bool) {};

 private:
  struct Wish {
    Reach reach;
    Instant until;
  };
  // A user's work that is not to be sent to a node for a while.
  struct Shunning {
    NodeId node;
    Uid user;
    bool waits_there;
    auto operator<=>(const Shunning&) const = default;
  };
  struct Choice {
    Backlog* backlog = nullptr;
    bool is_to_keep = false;  // It does not fit yet.
    bool is_for_newcomer = false;
  };

  struct Prospects;

  // Handles a node's messages of this tenure, and drops those of any other.
  template <class M>
  void listen() {
    post_.on<M>([this](Incarnation from, const M& message) {
      if (message.tenure == tenure_) on(from.node, message);
    });
  }

  void on(const ViewChange& change);
  void end_tenure(bool keeps_seat);
  void bury(const NodeSet& dead);
  void on(NodeId from, const Holdings& holdings);
  void on(NodeId from, const Lien& lien);
  void on(NodeId /*from*/, const Overlapping& news) { turns_.on(news); }
  void on(NodeId from, const Waiting& waiting);
  void on(NodeId from, const Released& released);
  void on(NodeId from, const Vacated& vacated);
  void on(NodeId from, const Outcome& outcome);
  void on(NodeId from, const JobEnded& ended);
  void on(NodeId from, const Shortage& shortage);
  void on(NodeId from, const TurnedAway& refusal);
  void on(NodeId from, const MoveWanted& wanted);
  void on(NodeId from, const EvictionNews& news);
  void release(HoldId id, NodeBook& node);
  void end_offer(Booking& booking);
  void end_offers_on_suspects();
  void sweep(JobId job);
  void give_up_places(Backlog& backlog);
  void tick();

  void look_at(NodeId node);
  void look_everywhere();
  void match();
  // False if it stopped short of keeping the node.
  bool fill(NodeBook& node, bool may_keep);
  void stop_keeping(NodeBook& node);
  void grant(NodeBook& node, Backlog& backlog);
  void plan_evictions_within(Duration period);
  void evict();

  bool is_open(const NodeBook& node) const;
  bool is_welcome(const Backlog& backlog, const NodeBook& node) const;
  bool is_blocked_by_lower(const Backlog& backlog, const NodeBook& node);
  bool is_outranked(const Backlog& wide, const NodeBook& node);
  bool could_run(const Backlog& backlog, const NodeBook& node) const;
  Choice choose(const NodeBook& node);
  void note_passing(const Backlog& served);

  Prospects prospects_of(const Backlog& backlog);
  std::string explain_shortage(const Backlog& backlog) const;
  std::string explain_wait(const Backlog& backlog, const Prospects& prospects);

  void grant_wishes();
  bool take_from_kept_node(NodeBook& node, const Backlog* other_use);
  bool could_take(const NodeBook& node, HoldId id, const Booking& booking, const Reach& reach = {}) const;
  void book_move(HoldId id, NodeId source, NodeBook& to, bool is_to_thing = false);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Turns turns_;
  Books books_;
  Claims claims_;
  Health health_{books_};
  std::optional<Tenure> tenure_;  // While this node has the seat.
  ViewNumber last_view_ = 0;
  bool may_move_ = true;
  std::uint64_t last_serial_ = 0;
  std::set<NodeId> changed_;  // Nodes to look at in the next round.
  bool has_all_changed_ = false;
  std::size_t grants_left_ = 0;  // In this round.
  // Running needs whose nodes want them moved. One that is on two nodes may have a wish from each.
  std::map<std::pair<HoldId, NodeId>, Wish> wishes_;
  std::map<Shunning, Instant> shunned_;  // Until then.
  std::vector<std::pair<Incarnation, std::uint64_t>> askers_;
  std::map<NodeId, Priority> promised_;  // As in the last Clearing.
  Instant last_tick_, last_full_round_, last_clearing_;
  NodeSet suspects_;  // At the last tick.
  Timer round_timer_, tick_timer_, clearing_timer_;
};

}  // namespace vproc::room
