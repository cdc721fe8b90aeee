#include "vproc/relatives/exits.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {
namespace {

bool may_leave_things(const Resident& process) {
  return process.more && process.more->ties.things() != nullptr;
}

}  // namespace

void Exits::begin(Resident& process, Status status) {
  if (process.dying || process.residency >= Residency::arriving) return;
  process.dying = status;
  core_.moves.abandon(process, {Error::no_such_process});
  if (process.residency == Residency::newborn) core_.newborns.keep(process);
  process.residency = Residency::settled;
  process.wake();
}

void Exits::add_notice(JobId job, const Notice& notice, std::function<void()> stored) {
  if (!core_.hooks.noticed) return stored();
  Presence* presence = core_.presences.find(Scope::of(job));
  if (presence == nullptr) return core_.hooks.noticed(job, notice, std::move(stored));
  for (Resident* resident : presence->residents) resident->pv.left_orphans = true;
  Presences::retain(*presence);
  core_.hooks.noticed(job, notice, [this, presence, stored = std::move(stored)] {
    core_.presences.release(*presence);
    stored();
  });
}

void Exits::finish(Resident& process) {
  if (process.finished) return resume(process);
  // Its exit may orphan the group that it is stopping, which is owed a hang-up only if the stop came first.
  if (process.children && Calls::is_sending_stop(process)) {
    RARE("exit waits for its stop to be decided");
    return;
  }
  if (awaits_debt(process)) return;
  const auto closes = core_.hooks.watch_holdings([&] { process.finished = process.pproc->finish(); });
  if (!process.finished) return;
  if (process.debt != 0) leave_debt(process);
  if (!may_leave_things(process) || core_.hooks.ties == nullptr) return conclude(process, closes);
  const Pid pid = process.pv.pid;
  bequeathing_[pid] = {closes, process.dying == Status::killed(SIGKILL)};
  core_.hooks.ties->bequeath(process, [this, pid] {
    if (Resident* waiting = core_.residents.find(pid)) hurry(*waiting);
  });
  resume(process);
}

void Exits::hurry(Resident& process) {
  const auto waiting = bequeathing_.find(process.pv.pid);
  if (waiting == bequeathing_.end()) return;
  waiting->second.may_go = true;
  process.wake();
}

void Exits::resume(Resident& process) {
  const auto waiting = bequeathing_.find(process.pv.pid);
  if (waiting == bequeathing_.end() || !waiting->second.may_go) return;
  conclude(process, bequeathing_.extract(waiting).mapped().closes);
}

void Exits::conclude(Resident& process, const KernelHooks::Confirm& closes) {
  core_.orphaned_groups.drop_claims(process);
  if (!process.children && !process.pv.is_witness) {
    announce(process);
    return leave(process, closes);
  }
  const auto told = after_all(3, [this, &process, closes] { leave(process, closes); });
  core_.children.orphan_all(process, told);
  core_.orphaned_groups.follow_up(process, told);
  announce(process);
  told();
}

// A drain cannot move a process that is dying, and does not wait for a silent client.
bool Exits::awaits_debt(Resident& process) {
  if (process.debt == 0 || can_leave_debt(process)) return false;
  const bool passes =
      process.has_had_sigkill || (process.dying && core_.roster.is_draining(core_.roster.here()));
  return core_.debts.holds_up(process, passes ? Debts::IfStalled::pass : Debts::IfStalled::wait);
}

// Only if its parent is all that will hear of its end. So the last line of a job is safe before its status is
// told.
bool Exits::can_leave_debt(Resident& process) const {
  const Pvproc& pv = process.pv;
  if (core_.debts.is_safe(process) || pv.parent.pid == init_pid || pv.is_witness ||
      pv.pid == leader_of(pv.sid) || may_leave_things(process))
    return false;
  const auto is_alive = [](const ChildTable::Entry& entry) { return !entry.child.is_zombie(); };
  if (process.children && std::ranges::any_of(process.children->entries(), is_alive)) return false;
  Backlogs& backlogs = core_.debts.backlogs();
  if (process.has_had_sigkill && backlogs.standing(pv.job, process.debt) == Backlogs::Standing::stalled)
    return false;
  const Resident* parent = core_.residents.find(pv.parent.pid);
  if (parent != nullptr)
    return parent->residency == Residency::settled && !parent->finished && parent->can_bear_debt();
  return backlogs.can_carry(pv.job, process.debt, pv.pid, pv.parent.pid);
}

// What is left of the debt afterwards goes with the report.
void Exits::leave_debt(Resident& process) {
  const Pvproc& pv = process.pv;
  if (!can_leave_debt(process)) {
    if (!core_.debts.is_safe(process)) note_doubt(pv.job);
    process.debt = 0;
    return;
  }
  core_.debts.backlogs().bequeath(pv.job, pv.pid, pv.parent.pid);
  if (Resident* parent = core_.residents.find(pv.parent.pid))
    parent->add_debt(std::exchange(process.debt, 0));
}

void Exits::note_doubt(JobId job) {
  add_notice(job, {.text = std::string(output_in_doubt), .nodes = {core_.roster.here()}}, [] {});
}

// For output that no living process answers for. A job with an orphan ends only when no node has a part in
// it.
void Exits::keep_job_until_safe(Resident& process) {
  if (core_.debts.is_safe(process)) return;
  process.pv.left_orphans = true;
  Presence& presence = Presences::retain(*process.presence[Resident::in_job]);
  const JobId job = process.pv.job;
  const Debt debt = std::exchange(process.debt, 0);
  core_.debts.after(job, debt, Debts::IfStalled::pass, [this, &presence, job, debt] {
    if (!core_.debts.is_safe(job, debt)) note_doubt(job);
    core_.presences.release(presence);
  });
}

// A job's status does not wait for the leader's children to hear: it could be lost with this node meanwhile.
void Exits::announce(const Resident& process) {
  const Pvproc& pv = process.pv;
  if (pv.pid == leader_of(pv.job)) {
    if (core_.hooks.leader_exited)
      core_.hooks.leader_exited({pv.job, *process.dying, !pv.left_orphans, process.job().uid});
  } else if (pv.pid == leader_of(pv.sid) && core_.hooks.session_leader_exited) {
    core_.hooks.session_leader_exited(pv.sid);
  }
}

void Exits::leave(Resident& process, const KernelHooks::Confirm& closes) {
  const Pvproc& pv = process.pv;
  const NodeId parent_node = core_.parents.node_of(pv.parent.pid);
  std::unique_ptr<Resident> ended = core_.residents.withdraw(process);
  process.next_pproc.reset();
  process.pproc.reset();
  if (pv.parent.pid == init_pid) return core_.residents.let_go(process, true);

  request::Report report = core_.parents.describe(process);
  report.status = *process.dying;
  report.left_orphans = pv.left_orphans;
  report.has_execed = pv.has_execed;
  report.regrouped_by = pv.regrouped_by;
  if (process.more) {
    report.usage = process.more->usage;
    report.user = process.more->user;
  }
  const std::uint64_t ticket = ++last_ticket_;
  Unsent unsent{pv.parent.pid, parent_node, ticket, std::move(report), &process};
  reporting_.emplace_hint(reporting_.end(), ticket, std::move(ended));
  if (!closes) return unsent_.push_back(std::move(unsent));
  // If it has only just arrived, its source holds its descriptors too, until the landing that these bring.
  const NodeSet origins = core_.presences.unconfirmed_origins(process.presence);
  closes([=, this] { core_.claims.confirm(origins, [=, this] { unsent_.push_back(unsent); }); });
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
  absl::InlinedVector<std::uint64_t, 8> tickets;
  Resident* deepest_in_debt = siblings.front().process;
  for (Unsent& each : siblings) {
    if (each.process->debt > deepest_in_debt->debt) deepest_in_debt = each.process;
    exited.reports.push_back(std::move(each.report));
    tickets.push_back(each.ticket);
  }
  exited.output = core_.debts.copy(*deepest_in_debt);
  const Unsent& last = siblings.back();
  const auto acknowledged = [this, tickets](const request::Answer& answer, NodeId parent_node) {
    if (answer.error) RARE("exit finds no parent");
    for (const std::uint64_t ticket : tickets) {
      const std::unique_ptr<Resident> ended = std::move(reporting_.extract(ticket).mapped());
      if (answer.error) keep_job_until_safe(*ended);
      if (ended->debt != 0) core_.kept_jobs.keep(*ended, parent_node);
      core_.residents.let_go(*ended);
    }
    core_.echoes.on_landing();
  };
  core_.courier.send(last.parent, std::move(exited), acknowledged, last.parent_node,
                     Bearing::of(reporting_.at(last.ticket)->pv.job));
}

bool Exits::is_reporting(Pid pid) const {
  return std::ranges::any_of(reporting_, [&](const auto& entry) { return entry.second->pv.pid == pid; });
}

bool Exits::in_flight(Scope scope, std::uint64_t up_to_ticket) const {
  return std::any_of(reporting_.begin(), reporting_.upper_bound(up_to_ticket),
                     [&](const auto& entry) { return entry.second->is_in(scope); });
}

}  // namespace vproc
