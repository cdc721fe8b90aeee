// The waves that are active on this node.
//
// A node applies a wave as soon as it learns of it, and to every member that arrives without it until the
// wave is retired. It tells a peer of a wave before any message that could reveal its effects: see Prefaces.
// So no effect of a signal (an exit, an end of file, another signal, a move) can overtake the signal itself.
#pragma once

#include <absl/container/btree_map.h>

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/kept_jobs.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/rows.h"
#include "vproc/process/scheduler.h"
#include "vproc/reports/parents.h"
#include "vproc/signals/signals.h"
#include "vproc/tracking/claims.h"
#include "vproc/tracking/tracker.h"
#include "vproc/waves/findings.h"
#include "vproc/waves/prefaces.h"
#include "vproc/waves/scope_index.h"
#include "vproc/waves/sightings.h"
#include "vproc/waves/wave.h"

namespace vproc {

// Asks a wave's tracker to see it through, since its sender has died.
struct AdoptWave {
  static constexpr std::string_view name = "AdoptWave";
  RequestId id;
  WaveOutcome outcome;  // On the asker's node, which may have left the node set.
};

class ActiveWaves {
 public:
  ActiveWaves(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker, const Claims& claims,
              const Presences& presences, Scheduler& scheduler, const Residents& residents,
              const InFlight& in_flight, KeptJobs& kept_jobs, const Rows& rows, const Parents& parents,
              Signals& signals, Users& users);

  // Does nothing if it is active already, or has been retired. `teller` is to tell us of its end.
  void activate(const Wave& wave, Incarnation teller = {});
  const Wave* active_wave(RequestId id);  // Or null.
  // Makes sure that the node knows of it before our next message.
  void introduce(NodeId node, RequestId id);
  Bearing bearing_of(RequestId id) const;  // Of what it has found.
  // Makes sure that `node` hears of its retirement.
  void subscribe(RequestId id, NodeId node);
  // Every member has had it. The news goes, at leisure, to the nodes that first learnt of the wave from us.
  void retire(RequestId id, WaveOutcome outcome, NodeId teller = no_node);
  // For a wave that is retired without being active here: whoever founds its target must hear that it is
  // over.
  void note_over(const Wave& wave);
  // Charges a retired wave to its sender's user. A node that remembers too many says so in their outcomes,
  // and that user's further waves are then sent slowly. None is refused.
  void charge_for(const Wave& wave);
  bool is_burden(const Wave& wave) const;
  void slow_down(Uid user);
  void tell_retired(NodeId node, RequestId id, WaveOutcome outcome);
  std::optional<WaveOutcome> retired(RequestId id) const;
  // Those that may have been for the group or session that has this number.
  Marks retired_signals(std::uint32_t number) const;
  bool is_hanging_up(Pgid group) const;
  bool is_sigkill(RequestId wave, Scope scope) const;
  // Rows are large, so they are given in two parts. The first ends when it is first asked for.
  enum class Part : std::uint8_t { none, first, rest, both };
  Findings findings(RequestId id, Part rows = Part::none);
  void add_findings(RequestId id, Findings&& found_elsewhere);
  // What each listing, up to that wave, would find of the process and its children, if anything.
  std::vector<std::pair<Wave, ListFindings>> listings_of(const Resident& process, std::uint64_t up_to) const;

  // A new presence has no members, so it has had every active wave.
  void mark_active(Presence& presence);
  void on_idle(const Presence& presence, bool& is_needed) const;
  // A node leaves a node set without waiting for most signals, and the tracker keeps the proof that it had
  // members.
  void on_leaving(const Presence& presence);
  // If so it must not leave: it could outlive this node, which alone can tell the sender of the refusal.
  bool may_have_refused(const Resident& process) const;
  // A census lists only those who were born ahead of it, so each move says which of them were not.
  void name_latecomers(const Resident& leaving, Latecomers& latecomers) const;
  void enrol(const Resident& arriving, const std::vector<Child>& children, const Latecomers& latecomers);
  // `had` gives the marks that its group, session or job had at its source.
  void on_arrival(Resident& process, const std::function<const Marks&(Scope)>& had);
  void on_zombie(const Resident& parent, const Child& child);
  void on_living_child(const Resident& parent, const Child& child);  // The parent has just arrived.
  // It may have become an anchor, or have stopped, since a wave that looks for those came by.
  void on_standing(const Resident& process);

  // That process has had a signal of its own, from a process that may be acting on a wave.
  void on_signal(JobId senders_job, const Resident& target);

  void age_marks_later() { ageing_.set_within(Marks::tick); }
  std::uint64_t latest() const { return last_order_; }  // Waves are numbered as they are learnt.
  std::size_t active() const { return active_.size(); }
  std::size_t marks() const { return retired_.size(); }

  void on_view();

  Event<Pgid> hang_up_arrived;  // The wave that hangs up that orphaned group has reached this node.

 private:
  struct Learn;
  struct Subscribe;
  struct Retire;

  struct KeepOutcome;
  struct Active {
    Wave wave;
    Instant since;
    Incarnation teller;  // The node that is to tell us of its end, if any.
    Incarnation heir;    // The tracker that has had our outcome, if we have left the node set.
    std::vector<NodeId> subscribers;
    Findings findings;
    Box<ListFindings> first_rows;
    Cohort cohort;  // Of a census.
  };
  struct Retired {
    std::uint64_t sequence = 0;
    WaveOutcome outcome;
    std::uint8_t ticks_left = 0;
    Charge charge;
  };
  struct Signaller {
    std::uint8_t ticks_left = 0;
    Charge charge;
  };

  void prepare_for_end(const Wave& interrupt);
  static bool needs(const Active& active, const Presence& idle);
  bool is_marked(const Wave& wave) const;
  void apply(Active& active);
  void signal_members(Active& active, Presence& presence);
  void seek_anchor(Active& active, const Presence& group);
  void list_members(Active& active, const Presence* presence);
  Sightings sightings_for(const Active& active, ListFindings& found) const;
  void signal(Active& active, Resident& member, bool may_refuse);
  JoinFindings findings_for_joiner(const Active& active) const;
  static void note_standing(Active& active, const Resident& member);
  static bool note_member(Active& active, bool permitted);
  void note_each_member(Active& active, const Presence& presence);
  Active* find(RequestId id);
  ScopeIndex::Orders near(const Resident& process) const;
  void on(Incarnation from, const Learn& news);
  void bequeath_outcome(Active& active, Urgency urgency);
  void find_new_teller(Active& active);
  void forget(RequestId id);
  void note_job_killed(const Wave& wave, const Presence& presence);
  void age_marks();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Tracker& tracker_;
  const Claims& claims_;
  const Presences& presences_;
  Scheduler& scheduler_;
  const Residents& residents_;
  const InFlight& in_flight_;
  KeptJobs& kept_jobs_;
  const Rows& rows_;
  const Parents& parents_;
  Signals& signals_;
  Users& users_;
  absl::btree_map<std::uint64_t, Active> active_;  // In the order learnt.
  absl::btree_map<RequestId, std::uint64_t> order_of_;
  ScopeIndex index_;
  Prefaces prefaces_;
  std::uint64_t last_order_ = 0;
  absl::btree_map<std::uint64_t, Retired> retired_;  // By caller.
  // By the number of a target and a caller whose signal to that target is over.
  absl::btree_map<std::pair<std::uint32_t, std::uint64_t>, Signaller> signallers_;
  Timer ageing_;
};

}  // namespace vproc
