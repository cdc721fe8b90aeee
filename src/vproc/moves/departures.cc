#include "vproc/moves/departures.h"

#include "base/invariant.h"
#include "vproc/process/lost_work.h"
#include "vproc/process/orphan_count.h"

namespace vproc {

Departures::Departures(const Roster& roster, const Timers& timers, Post& post, Barrier& barrier,
                       const KernelHooks& hooks, Claims& claims, HandOffs& hand_offs,
                       const Presences& presences, Residents& residents, ChildTables& child_tables,
                       InFlight& in_flight, const Debts& debts, KeptJobs& kept_jobs, const Parents& parents,
                       const JobNotices& job_notices, const ActiveWaves& active_waves)
    : roster_(roster),
      timers_(timers),
      post_(post),
      hooks_(hooks),
      claims_(claims),
      hand_offs_(hand_offs),
      presences_(presences),
      residents_(residents),
      child_tables_(child_tables),
      in_flight_(in_flight),
      debts_(debts),
      kept_jobs_(kept_jobs),
      parents_(parents),
      job_notices_(job_notices),
      active_waves_(active_waves) {
  post.on<move::Landed>([this](Incarnation from, const move::Landed& news) {
    const auto found = departures_.find(news.token);
    if (found != departures_.end() && found->second.to == from) end(news.token);
  });
  barrier.add_participant([this](Barrier::Done done) {
    // A draining node takes a settled view to mean that nothing more is coming.
    on_none_for_draining_ = std::move(done);
    end_those_to_the_dead();  // Only now, since the copies' descriptors belong to a layer that hears later.
    check_draining();
  });
}

void Departures::send(Incarnation to, move::Commit commit, const std::vector<Resident*>& processes,
                      std::function<void()> landed) {
  commit.token = ++last_token_;
  commit.parcels.reserve(processes.size());
  Departure& departure = departures_[commit.token] = {to, {}, std::move(landed)};
  for (Resident* process : processes) {
    check_may_leave(*process, to);
    if (auto names = hand_offs_.name(process->pv.pid, process->pv.job, to.node);
        departure.names.empty() || departure.names.back() != names) {
      INVARIANT(hand_offs_.unconfirmed_origins(names).none(),
                "process {} leaves for a node that has not been named", process->pv.pid.number);
      departure.names.push_back(std::move(names));
    }
    if (process->has_ties() && !roster_.is_on_this_machine(to.node)) process->extras->ties = {};
    if (hooks_.leaving) hooks_.leaving(*process, to);
    commit.parcels.push_back(pack(*process, commit));
    if (auto& extras = commit.parcels.back().extras; extras && extras->alarm)
      extras->alarm->shift(-timers_.now().time_since_epoch());
    commit.parcels.back().backlog = debts_.copy(*process);
    commit.parcels.back().notices = job_notices_.unstored(process->pv.job);
    if (process->debt != 0) {
      debts_.backlogs().note_move(process->pv.job, process->debt, to);
      kept_jobs_.keep(*process, to.node);
    }
    if (process->is_orphan()) change_orphan_count(hooks_, *process, +1);  // Until it has landed.
    if (process->extras) {
      for (const auto& [child, deposit] : process->extras->deposits)
        child_tables_.hold_deposit(deposit.ids_with(child));
    }
    child_tables_.withdraw(*process);
    departure.copies.push_back(residents_.withdraw(*process));
    departure.tokens.push_back(in_flight_.begin_departure(*process));
  }
  post_.send(to, commit, Urgency::prompt, commit.bearing());
}

// What the destination relies on, whichever part chose to send the process.
void Departures::check_may_leave(const Resident& process, Incarnation to) const {
  const Pid pid = process.pv.pid;
  INVARIANT(!process.changing_group && !process.asking_to_stop && !in_flight_.pins(pid),
            "process {} leaves in the middle of a change that does not travel", pid.number);
  INVARIANT(presences_.unconfirmed_origins(process.presence).none(),
            "process {} leaves a node that its waves may not know of", pid.number);
  const ChildTable::Entry* entry = child_tables_.find(pid);
  const bool is_parent_here = entry != nullptr && entry->parent->pv.pid == process.ppid();
  PROTOCOL_INVARIANT(!is_parent_here || entry->child.where.moving_to == to,
                     "process {} leaves for node {}, and its parent has not been told", pid.number,
                     number_of(to.node));
}

move::Parcel Departures::pack(const Resident& process, move::Commit& commit) const {
  const Pvproc& pv = process.pv;
  move::Parcel parcel{pv, parents_.last_seen(pv.parent.pid), process.pproc->kind()};
  const auto carry_marks = [&](const Presence* presence) {
    if (!presence->marks.empty()) commit.marks.try_emplace(presence->scope, presence->marks);
  };
  commit.jobs.try_emplace(pv.job, process.job());
  std::ranges::for_each(process.presence, carry_marks);
  active_waves_.name_latecomers(process, commit.latecomers);
  if (process.extras) parcel.extras = *process.extras;
  if (process.signals) parcel.signals.assign(process.signals->all().begin(), process.signals->all().end());
  if (process.children) {
    parcel.children_usage = process.children->usage;
    for (const auto& entry : process.children->entries()) {
      parcel.children.push_back(entry.child);
      carry_marks(entry.group);
    }
  }
  return parcel;
}

// An orphan has no parent to report its loss, and the destination may not have told anybody that it had it.
void Departures::report_lost_orphans(const Departure& departure) const {
  for (const auto& copy : departure.copies) {
    if (!copy->is_orphan()) continue;
    hooks_.perhaps_lost(copy->pv.job, departure.to.node);
    if (is_loss_final(*copy)) hooks_.work_lost(copy->pv.job);
  }
}

void Departures::end(std::uint64_t token) {
  const Departure departure = std::move(departures_.extract(token).mapped());
  for (const auto& copy : departure.copies) {
    auto* entry = child_tables_.find(copy->pv.pid);
    const bool unreported = entry != nullptr && entry->child.version == copy->pv.report_version;
    if (unreported && roster_.is_alive(departure.to) && entry->child.where.moving_to == departure.to) {
      entry->child.where = {departure.to};
    }
    if (copy->is_orphan()) change_orphan_count(hooks_, *copy, -1);
    if (copy->extras) {
      for (const auto& [child, deposit] : copy->extras->deposits)
        child_tables_.release_deposit(deposit.ids_with(child));
    }
    child_tables_.let_go(*copy);
    residents_.let_go(*copy);
  }
  for (const InFlight::Token copy : departure.tokens) in_flight_.end(copy);
  if (departure.landed) departure.landed();
  check_draining();
}

bool Departures::has_lost_copy(JobId job) const {
  const auto is_of_job = [job](const auto& copy) { return copy->pv.job == job; };
  return std::ranges::any_of(departures_, [&](const auto& entry) {
    return !roster_.is_alive(entry.second.to) && std::ranges::any_of(entry.second.copies, is_of_job);
  });
}

void Departures::check_draining() {
  const auto is_for_draining = [this](const auto& entry) {
    return roster_.is_alive(entry.second.to) && roster_.is_draining(entry.second.to.node);
  };
  if (on_none_for_draining_ && std::ranges::none_of(departures_, is_for_draining))
    std::exchange(on_none_for_draining_, nullptr)();
}

// A destination that died unconfirmed has passed on no member of a node set, so those need no ghost. But it
// did not wait for word of the PIDs that this node tracks, and a subreaper may get what was lost with it.
void Departures::leave_ghosts(const Resident& copy) {
  const auto haunt = [this](Claim claim, Pgid group, Sid session) {
    claims_.haunt(claim);
    for (const Pid id : {leader_of(group), leader_of(session)}) claims_.haunt({id, Role::deposit});
  };
  haunt({copy.pv.pid, Role::host}, copy.pv.pgid, copy.pv.sid);
  if (!copy.children) return;
  for (const auto& entry : copy.children->entries())
    haunt({entry.child.pid, Role::parent}, entry.child.pgid, entry.child.sid);
}

void Departures::end_those_to_the_dead() {
  std::vector<std::uint64_t> lost;
  for (const auto& [token, departure] : departures_) {
    if (!roster_.is_alive(departure.to)) lost.push_back(token);
  }
  for (const std::uint64_t token : lost) {
    RARE("destination dies before the landing");
    report_lost_orphans(departures_.at(token));
    for (const auto& copy : departures_.at(token).copies) leave_ghosts(*copy);
    end(token);
  }
}

}  // namespace vproc
