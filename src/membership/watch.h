// A coordinator's watch over the members: their silences and loads, its grants to them, its votes on them.
#pragma once

#include "membership/brake.h"
#include "membership/context.h"

namespace vproc::membership {

class Watch {
 public:
  struct Watched {
    ViewNumber since = 0;
    std::optional<Heartbeat> latest;
    Duration last_join = Duration::min();  // When it was sent.
    bool is_cut_off = false;               // By the charter.
    bool has_died = false;                 // By its obituary.
    Instant granted_at;                    // Or when the watch began, since an earlier one may have granted.
    Instant granted_until = Instant::min();  // The latest end of a lease that we have sent it.
    Instant answered_at = Instant::min();
    Duration silence{};                // Counts only while this node runs,
    Duration held_against{};           // and this only while it also hears a majority of the coordinators.
    Duration without_store{};          // By its own account, while we had the store.
    Duration losses{};                 // Each run of lost heartbeats adds to it, and time wears it away.
    Instant lost_at = Instant::min();  // When the last run showed.
    Instant missed_another_at =
        Instant::min();  // When it last said that another coordinator had not answered.
    Instant watched_since;
    Signs signs;

    bool is_leaving() const { return latest && latest->leaving; }
  };

  explicit Watch(Context& context);

  // Votes lapse with their view.
  void on_new_charter();
  // Counts `ran` against the silent, and votes on those silent for too long. No grant that may still run was
  // for longer than `lease`. `is_behind` if this node is short of processor.
  void advance(Duration ran, Duration lease, bool is_behind);

  // Notes a live incarnation's heartbeat, and says whether it may be granted a lease.
  bool hear(NodeId node, const Heartbeat& heartbeat);
  // A coordinator that is behind renews each lease no more often than it must. Otherwise late answers
  // would have every node asking all the time, and it would never catch up.
  bool take_turn_to_answer(NodeId node, bool behind);
  void note_grant(NodeId node, Duration lease);
  // It has been admitted, but does not know that yet.
  void hear_joiner(NodeId node, const Join& join);
  void note_death(NodeId node);
  // It is known to have lived so long ago, so no earlier silence is held against it.
  void excuse(NodeId node, Duration ago);
  LoadHints sample_hints();

  // What was sent in an earlier view than this shows no life: we could not tell it from a replay.
  ViewNumber first_view() const { return first_view_; }
  const std::map<NodeId, Watched>& members() const { return members_; }
  const NodeSet& suspects() const { return suspects_; }
  // The suspects, and the nodes that are known to have died or to have no data path. Others avoid them.
  const NodeSet& avoided() const { return avoided_; }
  const PackedNodes& packed_avoided() const { return packed_avoided_; }
  // Whether its heartbeats are lost much more often than most members'. If all are, the fault is ours.
  bool finds_lossy(NodeId node) const;
  // The nodes that we or another coordinator find so. They stay members, but get no seat and few processes.
  const NodeSet& lossy() const { return lossy_; }
  const NodeSet& doubtful() const { return doubtful_; }  // They have lost more than most, if not yet so many.
  // Whether more than one run of its heartbeats has lately been lost, and more than of most members'.
  bool has_repeated_losses(NodeId node) const;
  // Whether we have watched it for long enough to know, and have lost none of its heartbeats meanwhile.
  bool has_clean_record(NodeId node) const;
  // Whether so many members' heartbeats have lately been lost that our own link may be at fault.
  bool hears_badly() const { return hears_badly_; }
  bool is_calm() const { return is_calm_; }  // As a Brake has it.
  const NodeSet& votes() const { return votes_; }
  // Nodes that we voted on and then heard. They get no lease from us until a new view voids the vote.
  const NodeSet& regrets() const { return regrets_; }
  bool hears_coordinators() const;
  // Whether most of the members that we hear say that the other coordinators still answer them.
  bool hears_of_the_others() const;
  bool hears_half_the_members() const { return suspects_.none() || suspects_.count() * 2 <= members_.size(); }

 private:
  void break_silence(NodeId node, Watched& watched);
  bool is_store_out() const;
  void vote(const Brake& brake, Duration lease);
  void list_avoided();
  Duration price_of_a_loss() const;
  void list_lossy(Duration ran);
  NodeSet late_minority() const;
  void survey_loads();

  Context& context_;
  const ViewNumber first_view_;
  std::map<NodeId, Watched> members_;
  NodeSet suspects_, avoided_, lossy_, doubtful_, votes_, regrets_;
  NodeSet ended_lossy_;  // The next incarnation counts as lossy until it has spoken for itself.
  Duration most_losses_{};
  bool hears_badly_ = false;
  bool is_calm_ = true;
  std::size_t largest_machine_ = 0;  // In members.
  PackedNodes packed_avoided_;
  LoadHints survey_;  // All but the sample.
  std::vector<PeerLoad> light_;
};

}  // namespace vproc::membership
