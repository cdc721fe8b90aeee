#include "vproc/reports/exits.h"

#include "base/invariant.h"
#include "base/wait_group.h"
#include "vproc/process/doubts.h"
#include "vproc/process/lost_work.h"
#include "vproc/process/orphan_count.h"
#include "vproc/requeued.h"

namespace vproc {
namespace {

bool may_leave_things(const Resident& process) {
  return process.extras && process.extras->ties.things() != nullptr;
}

// A SIGKILL that the core has not delivered came from the process's machine, as when that is out of memory.
// And nobody hears of the failure of a renderer that its launcher has left.
bool was_disturbed(const Resident& process) {
  const Status death = *process.state.death();
  const Undertaking& undertaking = *process.undertaking();
  if (undertaking.is_disturbed) return true;
  if (death == Status::killed(SIGKILL)) return !process.has_had_sigkill;
  if (process.is_orphan() && !undertaking.is_dismissed && death != Status::exited(0) &&
      death.shell_code() != Status::killed(SIGPIPE).shell_code())
    return true;
  return death.kind != Status::Kind::exited && death.kind != Status::Kind::killed &&
         death.kind != Status::Kind::dumped_core;
}

// Whether it has died of a signal that was in its queue when SIGKILL came.
bool was_overtaken(const Resident& process, Status end) {
  return process.state.death() == Status::killed(SIGKILL) && end.kind == Status::Kind::killed &&
         (process.pending() & bit_of(end.code)) != 0;
}

// What finds no heir on this node goes to the parent, with the report.
void find_heirs(const Resident& process, const Resident* parent) {
  Undertaking& left = *process.undertaking();
  left.stage = Undertaking::Stage::closed;
  const auto takes_the_rest = [&left](const Resident* heir) {
    if (heir != nullptr && heir->undertaking() != nullptr && heir->state.is_resident())
      heir->undertaking()->inherit(left);
    return left.shares.empty();
  };
  const auto is_whole = [](const Undertaking::Share& share) { return share.tickets == 0; };
  std::erase_if(left.shares, is_whole);
  if (!takes_the_rest(parent))
    std::ranges::find_if(process.presence[Resident::in_job]->residents, takes_the_rest);
}

}  // namespace

Exits::Exits(const Roster& roster, const KernelHooks& hooks, Claims& claims, const Presences& presences,
             Scheduler& scheduler, const ParentLinks& parent_links, GroupRoles& group_roles,
             Residents& residents, InFlight& in_flight, Debts& debts, JobNotices& job_notices,
             KeptJobs& kept_jobs, Courier& courier, OrphanedGroups& orphaned_groups, Parents& parents,
             Orphans& orphans)
    : roster_(roster),
      hooks_(hooks),
      claims_(claims),
      presences_(presences),
      scheduler_(scheduler),
      parent_links_(parent_links),
      group_roles_(group_roles),
      residents_(residents),
      in_flight_(in_flight),
      debts_(debts),
      job_notices_(job_notices),
      kept_jobs_(kept_jobs),
      courier_(courier),
      orphaned_groups_(orphaned_groups),
      parents_(parents),
      orphans_(orphans) {}

void Exits::begin(Resident& process, Status status) {
  if (process.state.has_died() || !process.state.is_resident()) return;
  if (process.is_tenant() && hooks_.room != nullptr) status = hooks_.room->on_dying(process, status);
  if (process.pv.pid == leader_of(process.pv.job) && hooks_.leader_dying)
    status = hooks_.leader_dying(process, status);
  const Stage before = process.state.stage();
  process.state.die(status, process.pv.pid);
  died(process, before);
  scheduler_.wake(process);
}

void Exits::finish(Resident& process) {
  if (process.state.has_finished()) return resume(process);
  // The process's exit may orphan the group that it is stopping, which is owed a hang-up only if the stop
  // came first.
  if (process.children && process.is_sending_stop()) {
    RARE("exit waits for its stop to be decided");
    return;
  }
  if (awaits_receipt(process) || awaits_debt(process)) return;
  const auto closes = hooks_.watch_holdings([&] {
    if (process.pproc->finish()) process.state.become(Stage::finished, process.pv.pid);
  });
  if (!process.state.has_finished()) return;
  // The cluster kills a pipeline's members one by one, so one may have ended because it saw another die.
  const std::optional<Status> end = process.pproc->real_end();
  if (end && (process.was_killed_by_process || was_overtaken(process, *end)))
    process.state.correct_death(*end);
  if (process.state.death()->is_loss() && process.state.death() != status_of_requeued() &&
      is_loss_final(process))
    job_notices_.add_for(process, {std::string(work_lost)});
  if (process.debt != 0) leave_debt(process);
  const Pid pid = process.pv.pid;
  if (!may_leave_things(process) || hooks_.ties == nullptr) {
    if (process.awaited_kin == 0) return conclude(process, closes);
    bequeathing_[pid] = {.closes = closes, .may_go = true, .is_settled = true};
    return;
  }
  bequeathing_[pid] = {closes, process.state.death() == Status::killed(SIGKILL)};
  hooks_.ties->bequeath(process, [this, pid] {
    const auto waiting = bequeathing_.find(pid);
    if (waiting == bequeathing_.end()) return;
    waiting->second.is_settled = true;
    hooks_.tied_process_ended(pid, [this, pid] {
      if (Resident* ended = residents_.find(pid)) hurry(*ended);
    });
  });
  resume(process);
}

// The process may be dying already, and waiting for a silent client or for its leftovers. SIGKILL does not.
void Exits::on_sigkill(Resident& process) {
  process.has_had_sigkill = true;
  hurry(process);
  scheduler_.wake(process);
}

void Exits::hurry(Resident& process) {
  const auto waiting = bequeathing_.find(process.pv.pid);
  if (waiting == bequeathing_.end()) return;
  waiting->second.may_go = true;
  scheduler_.wake(process);
}

// Its last deposit must not overtake one that is still on its way.
void Exits::resume(Resident& process) {
  if (process.awaited_kin != 0) return;
  const auto waiting = bequeathing_.find(process.pv.pid);
  if (waiting == bequeathing_.end() || !waiting->second.may_go) return;
  if (!waiting->second.is_settled) hooks_.ties->hurry(process.pv.pid, job_notices_.expect(process.pv.job));
  conclude(process, bequeathing_.extract(waiting).mapped().closes);
}

void Exits::conclude(Resident& process, const KernelHooks::Confirm& closes) {
  // Once adopted, its children may anchor its group in its place.
  if (process.children && process.has_subreapers())
    return orphans_.orphan_all(process, [this, &process, closes] { conclude(process, closes); });
  group_roles_.drop(process);
  if (!process.children && !process.pv.is_relied_on) {
    announce(process);
    return leave(process, closes);
  }
  const WaitGroup told([this, &process, closes] { leave(process, closes); });
  // Until they have heard, only this node would know that one of them had been lost.
  const bool counts_orphans = process.pv.pid == leader_of(process.pv.job) && process.has_children();
  if (counts_orphans) change_orphan_count(hooks_, process, +1);
  // A child that is hung up for this exit must know already that it is init's.
  orphans_.orphan_all(process, [this, &process, counts_orphans, done = told.add()] {
    if (counts_orphans) change_orphan_count(hooks_, process, -1);
    orphaned_groups_.follow_up(process, done);
  });
  announce(process);
  told.close();
}

// Invariant: once the last exit of a finished undertaking has been reported, it has its receipt, unless
// SIGKILL would not wait for that.
bool Exits::awaits_receipt(Resident& process) {
  using enum Undertaking::Stage;
  Undertaking* undertaking = process.undertaking();
  if (undertaking == nullptr || undertaking->stage == closed || !hooks_.record_end) return false;
  const auto go_on = [this, pid = process.pv.pid](KernelHooks::Outcome outcome) {
    Resident* recorded = residents_.find(pid);
    if (recorded == nullptr || recorded->undertaking()->stage == closed) return;
    recorded->undertaking()->stage = open;
    if (outcome.has_failed) {
      recorded->state.correct_death(Status::exited(1));
    } else if (!outcome.receipts.empty()) {
      recorded->undertaking()->shares.back().receipts = std::move(outcome.receipts);
    }
    scheduler_.wake(*recorded);
  };
  const Status death = *process.state.death();
  const bool was_cut_short = process.has_had_sigkill || undertaking->is_disturbed ||
                             death.kind == Status::Kind::evicted || death == Status::timed_out() ||
                             death == Status::node_failure();
  note_doubt_of_death(residents_, process);
  if (auto pledges = std::exchange(undertaking->pledges, {}); !pledges.empty()) {
    undertaking->stage = being_judged;
    hooks_.record_end(process, {death, was_cut_short, undertaking->shares.back().doubt}, std::move(pledges),
                      go_on);
  }
  undertaking->is_disturbed = was_disturbed(process);
  if (undertaking->stage == open) {
    if (const auto due = undertaking->take_due_receipts(); !due.empty()) {
      undertaking->stage = being_recorded;
      hooks_.issue_receipts(process, due, [go_on] { go_on({}); });
    }
  }
  if (undertaking->stage != open && !process.has_had_sigkill) return true;
  // No run is done without its verdict.
  if (undertaking->stage == being_judged && death == Status::exited(0))
    process.state.correct_death(Status::killed(SIGKILL));
  find_heirs(process, residents_.find(process.pv.parent.pid));
  return false;
}

// A drain cannot move a process that is dying, and does not wait for a silent client.
bool Exits::awaits_debt(Resident& process) {
  debts_.add_last_debt(process);
  if (process.debt == 0 || can_leave_debt(process)) return false;
  const bool passes =
      process.has_had_sigkill || (process.state.has_died() && roster_.is_draining(roster_.here()));
  return debts_.holds_up(process, passes ? Debts::IfStalled::pass : Debts::IfStalled::wait);
}

// A process may leave its debt to its parent only if nobody else will hear of its end. So the last line of a
// job is safe before the job's status is told.
bool Exits::can_leave_debt(Resident& process) const {
  const Pvproc& pv = process.pv;
  if (debts_.is_safe(process) || pv.parent.pid == init_pid || pv.is_relied_on || process.has_subreapers() ||
      pv.pid == leader_of(pv.sid) || may_leave_things(process))
    return false;
  const auto is_alive = [](const ChildTable::Entry& entry) { return !entry.child.is_zombie(); };
  if (process.children && std::ranges::any_of(process.children->entries(), is_alive)) return false;
  Backlogs& backlogs = debts_.backlogs();
  if (process.has_had_sigkill && backlogs.standing(pv.job, process.debt) == Backlogs::Standing::stalled)
    return false;
  const Resident* parent = residents_.find(pv.parent.pid);
  if (parent != nullptr)
    return !parent->state.is_leaving() && !parent->state.has_finished() && parent->can_bear_debt();
  return backlogs.can_carry(pv.job, process.debt, pv.pid, pv.parent.pid);
}

// What is left of the debt afterwards goes with the report.
void Exits::leave_debt(Resident& process) {
  const Pvproc& pv = process.pv;
  if (!can_leave_debt(process)) {
    if (!debts_.is_safe(process)) job_notices_.note_doubt(pv.job);
    process.debt = 0;
    return;
  }
  debts_.backlogs().bequeath(pv.job, pv.pid, pv.parent.pid);
  if (Resident* parent = residents_.find(pv.parent.pid)) parent->add_debt(std::exchange(process.debt, 0));
}

// A job's status does not wait for the leader's children to hear: it could be lost with this node meanwhile.
void Exits::announce(const Resident& process) {
  const Pvproc& pv = process.pv;
  if (pv.pid == leader_of(pv.job)) {
    PROTOCOL_INVARIANT(pv.left_orphans || process.presence[Resident::in_job]->residents.size() == 1,
                       "job {} is said to end with its leader, but has other processes here", pv.job.number);
    if (hooks_.leader_exited)
      hooks_.leader_exited({pv.job, *process.state.death(), !pv.left_orphans, process.job().uid,
                            pv.was_told_to_end, process.job().overlapped});
  } else if (pv.pid == leader_of(pv.sid) && hooks_.session_leader_exited) {
    hooks_.session_leader_exited(pv.sid);
  }
}

void Exits::leave(Resident& process, const KernelHooks::Confirm& closes) {
  const Pvproc& pv = process.pv;
  const auto again = [this, &process, &closes] {
    return [this, &process, closes] { leave(process, closes); };
  };
  if (process.awaits_adoption) return parents_.once_adopted(pv.pid, again());
  if (process.is_tenant() && hooks_.room != nullptr &&
      hooks_.room->awaits_remains(process, *process.state.death(), again()))
    return;
  INVARIANT(!process.has_children() && !orphans_.has_untold_children(pv.pid),
            "the exit of process {} is reported before its children are init's", pv.pid.number);
  INVARIANT(process.group_roles == 0, "process {} has ended, and its group still counts on it",
            pv.pid.number);
  const NodeId parent_node = parent_links_.node_of(pv.parent.pid);
  const ViewNumber parent_seen_in = process.has_subreapers() ? parents_.last_seen(pv.parent.pid).view : 0;
  std::unique_ptr<Resident> ended = residents_.withdraw(process);
  process.next_pproc.reset();
  process.pproc.reset();
  if (pv.parent.pid == init_pid) return residents_.let_go(process, true);

  request::Report report = parents_.describe(process);
  report.status = *process.state.death();
  report.left_orphans = pv.left_orphans;
  if (const Undertaking* left = process.undertaking(); left != nullptr && !left->shares.empty())
    report.undertaking = *left;
  report.has_execed = pv.has_execed;
  report.regrouped_by = pv.regrouped_by;
  if (process.extras) {
    if (process.extras->usage != Usage{}) report.usage = process.extras->usage;
    report.user = process.extras->user;
  }
  const InFlight::Token token = in_flight_.begin_exit(process);
  Unsent unsent{pv.parent.pid, parent_node, token, std::move(report), &process};
  reporting_.emplace_hint(reporting_.end(), token.order, std::move(ended));
  if (!closes) return deposit(std::move(unsent), parent_seen_in);
  // The parent must not hear of the exit while the process's descriptors are open anywhere. If the process
  // has only just moved here, its source holds them until our claims are confirmed.
  const NodeSet origins = presences_.unconfirmed_origins(process.presence);
  closes([=, this] { claims_.confirm(origins, [=, this] { deposit(unsent, parent_seen_in); }); });
}

// Leaves a copy of the status with the subreapers above the parent, and then reports.
void Exits::deposit(Unsent unsent, ViewNumber parent_seen_in) {
  if (!unsent.process->has_subreapers()) return unsent_.push_back(std::move(unsent));
  parents_.deposit(*unsent.process, unsent.report, parent_seen_in,
                   [this, unsent] { unsent_.push_back(unsent); });
}

void Exits::send_reports() {
  if (unsent_.empty()) return;
  std::vector<Unsent> ready = std::exchange(unsent_, {});
  if (!std::ranges::is_sorted(ready, {}, &Unsent::parent))
    std::ranges::stable_sort(ready, {}, &Unsent::parent);
  for (auto first = ready.begin(), last = first; first != ready.end(); first = last) {
    while (last != ready.end() && last->parent == first->parent) ++last;
    send({first, last});
  }
}

void Exits::send(std::span<Unsent> siblings) {
  request::Exited exited;
  exited.reports.reserve(siblings.size());
  Tokens tokens;
  Resident* deepest_in_debt = siblings.front().process;
  for (Unsent& each : siblings) {
    if (each.process->debt > deepest_in_debt->debt) deepest_in_debt = each.process;
    INVARIANT(claims_.holds({each.report.child, Role::host}),
              "the status of process {} is let go before its parent has it", each.report.child.number);
    exited.reports.push_back(std::move(each.report));
    tokens.push_back(each.token);
  }
  exited.output = debts_.copy(*deepest_in_debt);
  const Unsent& last = siblings.back();
  exited.notices = job_notices_.unstored(last.process->pv.job);
  const auto acknowledged = [this, tokens](const request::Answer& answer, NodeId parent_node) {
    on_acknowledged(tokens, answer.error ? no_node : parent_node);
  };
  courier_.send(last.parent, std::move(exited), acknowledged, last.parent_node,
                Bearing::of(last.process->pv.job));
}

// `parent_node` is no_node if the parent has gone.
void Exits::on_acknowledged(const Tokens& tokens, NodeId parent_node) {
  if (parent_node == no_node) RARE("exit finds no parent");
  for (const InFlight::Token token : tokens) {
    Resident& ended = *reporting_.at(token.order);
    if (parent_node == no_node) kept_jobs_.keep_until_safe(ended);
    if (ended.debt != 0) kept_jobs_.keep(ended, parent_node);
    residents_.let_go(ended);
  }
  for (const InFlight::Token token : tokens) {
    in_flight_.end(token);
    reporting_.erase(token.order);
  }
}

bool Exits::is_reporting(Pid pid) const {
  return std::ranges::any_of(reporting_, [&](const auto& entry) { return entry.second->pv.pid == pid; });
}

}  // namespace vproc
