// The parent's side of the family: the children's reports, wait, and children lost with a node.
//
// A child's record would be lost with its parent's node. So it leaves a *deposit* with each subreaper above
// its parent: before it first runs, after each change of group, and at its exit. After a node failure a
// subreaper asks after each, and adopts those that nobody has and that no nearer one will take. Invariant: a
// parent's wait returns a status only once its deposits are withdrawn, so two never collect it. While a
// subreaper is asking, it claims the deposit's IDs, so that no user is told that they do not exist.
//
// Nor do two adopt it. Each adopts only by a deposit of its own, and deposits are made from the farthest
// inwards. So of any two that have one, the farther knows of the nearer, and offers it there first.
#pragma once

#include <absl/container/btree_set.h>

#include "base/event.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/debts.h"
#include "vproc/process/family_links.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/kept_jobs.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/reports/exits.h"
#include "vproc/reports/orphans.h"
#include "vproc/routing/courier.h"
#include "vproc/signals/signals.h"
#include "vproc/tracking/claims.h"
#include "vproc/waves/active_waves.h"

namespace vproc {

class Children {
 public:
  Children(const Roster& roster, Post& post, const KernelHooks& hooks, Claims& claims, Presences& presences,
           Scheduler& scheduler, const Residents& residents, ChildTables& child_tables, InFlight& in_flight,
           const Debts& debts, KeptJobs& kept_jobs, Courier& courier, Orphans& orphans, const Exits& exits,
           Signals& signals, ActiveWaves& active_waves, FamilyLinks& family_links);

  Result<std::optional<Waited>> wait(Resident& parent, const WaitFor& what);
  static Result<std::optional<Waited>> not_yet(const WaitFor& what);  // See WaitFor::must_be_sure.
  void on_report(Resident& parent, const request::Report& report, ReturnAddress back);
  void tell_withheld(Resident& parent);  // Once its debt is safe.
  void on_orphan(Resident& subreaper, const request::Adopt& request, ReturnAddress back);
  void on_exits(Resident& parent, const request::Exited& exited, ReturnAddress back);
  void on_deposit(Resident& subreaper, const request::Entrust& news);
  void on_offer(Resident& heir, const request::Offer& offer, ReturnAddress back);
  static void on_withdrawal(Resident& keeper, const request::Withdraw& withdrawal);

  // Tells its living children that it has changed group or session. `done` may run at once.
  void tell_children(Resident& parent, std::function<void()> done);

  // Enters the table that came with a parent that has moved here.
  void adopt(Resident& parent, const std::vector<Child>& table);

  std::size_t size() const { return fates_asked_.size() + withdrawing_.size(); }

  void on_view(const ViewChange& change);

  Event<Resident&, Pid> child_ended;  // The parent's table has that child's final status.

 private:
  using Entry = ChildTable::Entry;
  struct AskFate;
  struct Fate;

  bool withholds_news(Resident& parent) const;
  void tell_of_child(Resident& parent, const SignalInfo& signal);
  void take(Resident& parent, const request::Report& report, NodeSet& unconfirmed);
  void answer(ReturnAddress back, const request::Answer& answer, Urgency urgency, const NodeSet& unconfirmed);
  void regroup(Resident& parent, Entry& entry, const request::Report& report);
  void record(Resident& parent, Entry& entry, Status news);
  void note_loss(Resident& parent, const Child& child);
  void tell_collected(Resident& parent, const Child& child);
  void withdraw_deposits(const Resident& parent, Pid child);
  void check_deposit(const Resident& subreaper, Pid child);
  void offer_deposit(Pid subreaper, Pid child, std::size_t heir, ViewNumber view,
                     const std::function<void()>& done);
  void adopt_if_still_lost(Pid subreaper, Pid child, ViewNumber view, const std::function<void()>& done);
  std::function<void()> begin_inquiry(const Resident& subreaper, Pid child);
  void note_seen(Pid subreaper, Pid child, ViewNumber view);
  Resident* wake_keeper(Pid subreaper, Pid child);
  Entry& enter_adopted(Resident& subreaper, const Child& orphan);
  void adopt_deposit(Resident& subreaper, Pid child, Deposit deposit);
  void check_all_alive(Resident& parent);
  void check_alive(Resident& parent, Entry& entry);
  void lose(Resident& parent, Entry& entry, NodeId node);
  void on(Incarnation from, const Fate& fate);

  const Roster& roster_;
  Post& post_;
  const KernelHooks& hooks_;
  Claims& claims_;
  Presences& presences_;
  Scheduler& scheduler_;
  const Residents& residents_;
  ChildTables& child_tables_;
  InFlight& in_flight_;
  const Debts& debts_;
  KeptJobs& kept_jobs_;
  Courier& courier_;
  Orphans& orphans_;
  const Exits& exits_;
  Signals& signals_;
  ActiveWaves& active_waves_;
  FamilyLinks& family_links_;
  // A child that was moving to or from a dead node may be on no node, and not yet a zombie. Its fate is in
  // flight until the other end has answered.
  absl::btree_map<std::uint64_t, InFlight::Token> fates_asked_;
  absl::btree_set<Pid> withdrawing_;  // The zombies whose deposits are being withdrawn.
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc
