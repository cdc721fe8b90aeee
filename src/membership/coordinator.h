// A coordinator's duties: it answers heartbeats, exchanges votes, and commits the next view.
#pragma once

#include "base/lifetime.h"
#include "membership/former_terms.h"
#include "membership/mandate.h"
#include "membership/pleas.h"
#include "membership/steady_seat.h"
#include "membership/takeover.h"
#include "membership/watch.h"

namespace vproc::membership {

// Exists only in an incarnation, and so only in views made since this daemon started. That voids whatever
// votes and commits an earlier daemon left in flight, with no need for a disk.
class Coordinator {
 public:
  Coordinator(Context& context, CharterSync& charter_sync);

  void on_new_charter();
  void on(const Join& join, ViewNumber view, const Peer& from);
  // False if it is not from a live incarnation, or was sent before we had our seat.
  bool on(const Heartbeat& heartbeat, ViewNumber view, const Peer& from);
  void on(const Acknowledgement& ack, NodeId from) { mandate_.on(ack, from); }
  void on(const Votes& votes, ViewNumber view, NodeId from);
  void on(const Obituary& obituary, NodeId node);
  void on(const Pulse& pulse, NodeId from) { steady_seat_.on(pulse, from); }
  void on(const Misgiving& misgiving, NodeId from);

  const Watch& watch() const { return watch_; }
  // For a node that is not a member: whether it would not yet have a verdict for silence if it were one.
  bool hears_outsider(NodeId node) const;

 private:
  struct Applicant {
    Join join;
    std::string address;
    Instant heard;
    ViewNumber view = 0;  // The latest that it knew.
  };

  bool is_behind() const;
  void tick();
  void review_data_paths();
  void look_for_stores_leader();
  void propose();
  std::optional<Charter> next_charter();
  bool apply_verdicts(Charter& next) const;
  bool apply_wishes(Charter& next) const;
  bool may_be_sole_heir(NodeId heir, const Charter& next) const;
  bool lacks_heir(const Charter& next) const;
  bool apply_own_leave(Charter& next) const;
  void forget_transient_leavers(Charter& next) const;
  bool apply_joins(Charter& next) const;
  NodeSet suspects_to_unseat() const;
  NodeSet stranded_coordinators(const Charter& next, const NodeSet& candidates) const;
  NodeSet on_probation(const Charter& next) const;
  void note_lossy_seats(Charter& next) const;
  void apply_succession(Charter& next) const;
  bool is_condemned(NodeId node) const;
  bool is_admissible(NodeId node, const Applicant& applicant) const;
  bool may_change_seats_by_choice() const;
  Duration deference() const;
  Duration time_to_gather() const;

  Context& context_;
  CharterSync& charter_sync_;
  Watch watch_;
  Mandate mandate_;
  FormerTerms former_terms_;
  Takeover takeover_;
  Pleas pleas_;
  SteadySeat steady_seat_{context_};
  std::map<NodeId, NodeSet> ballots_;  // Every coordinator's votes in this view.
  std::map<NodeId, Applicant> applicants_;
  std::map<NodeId, Instant> knocked_;  // When each last asked for an invitation, or left the view.
  ViewNumber term_ = 0;
  Instant seated_at_, view_seen_, store_checked_, last_tick_;
  Instant late_tick_ = Instant::min();
  std::optional<Instant> wanted_since_;  // A new view, without a break.
  std::optional<Instant> leaving_since_;
  Instant calm_at_;       // When nobody was last a suspect, or the term began.
  Instant doubted_at_;    // When this view was last unsettled, or a member said that it had no data path.
  ViewNumber sound_ = 0;  // As in the charter, which takes it with the next view.
  bool is_beside_stores_leader_ = false;  // As found in this view.
  Timer ticker_;
  Lifetime lifetime_;
};

}  // namespace vproc::membership
