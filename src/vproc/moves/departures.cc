#include "vproc/moves/departures.h"

#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {

namespace {

// A parent can fork into the group of any of its children.
bool is_or_may_fork_in(const Resident& process, Scope scope) {
  if (process.is_in(scope)) return true;
  return scope.kind == Scope::Kind::group && process.children &&
         std::ranges::any_of(process.children->entries(),
                             [&](const auto& entry) { return entry.group->scope == scope; });
}

}  // namespace

Departures::Departures(Core& core) : core_(core) {
  core.post.on<move::Landed>([this](Incarnation from, const move::Landed& news) {
    const auto found = departures_.find(news.ticket);
    if (found != departures_.end() && found->second.to == from) end(news.ticket);
  });
  // A draining node takes a settled view to mean that nothing more is coming.
  core.barrier.add_participant([this](Barrier::Done done) {
    on_none_for_draining_ = std::move(done);
    check_draining();
  });
  // Not at the verdict: the dead node may have passed a process on, to one whose claims are still in flight.
  core.barrier.on_settled([this] {
    std::vector<std::uint64_t> lost;
    for (const auto& [ticket, departure] : departures_) {
      if (!core_.roster.is_alive(departure.to)) lost.push_back(ticket);
    }
    for (const std::uint64_t ticket : lost) {
      RARE("destination dies before the landing");
      report_lost_orphans(departures_.at(ticket));
      end(ticket);
    }
  });
}

void Departures::send(Incarnation to, move::Commit commit, const std::vector<Resident*>& processes,
                      std::function<void()> landed) {
  commit.ticket = ++last_ticket_;
  commit.parcels.reserve(processes.size());
  Departure& departure = departures_[commit.ticket] = {to, {}, std::move(landed)};
  for (Resident* process : processes) {
    if (process->has_ties() && !core_.roster.is_on_this_machine(to.node)) process->more->ties.leave_machine();
    commit.parcels.push_back(pack(*process, commit));
    commit.parcels.back().backlog = core_.debts.copy(*process);
    if (process->debt != 0) {
      core_.debts.backlogs().note_move(process->pv.job, process->debt, to);
      core_.kept_jobs.keep(*process, to.node);
    }
    core_.children.withdraw(*process);
    departure.copies.push_back(core_.residents.withdraw(*process));
  }
  core_.post.send(to, commit);
}

move::Parcel Departures::pack(const Resident& process, move::Commit& commit) const {
  const Pvproc& pv = process.pv;
  move::Parcel parcel{pv, core_.parents.last_seen(pv.parent.pid), process.pproc->kind()};
  const auto carry_marks = [&](const Presence* presence) {
    if (!presence->marks.empty()) commit.marks.try_emplace(presence->scope, presence->marks);
  };
  commit.jobs.try_emplace(pv.job, process.job());
  std::ranges::for_each(process.presence, carry_marks);
  if (process.more) parcel.more = *process.more;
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

// They have no parent to do it, and their destination may not have told anybody that it had them.
void Departures::report_lost_orphans(const Departure& departure) const {
  for (const auto& copy : departure.copies) {
    if (copy->is_orphan()) core_.hooks.perhaps_lost(copy->pv.job, departure.to.node);
  }
}

void Departures::end(std::uint64_t ticket) {
  const Departure departure = std::move(departures_.extract(ticket).mapped());
  for (const auto& copy : departure.copies) {
    auto* entry = core_.children.find(copy->pv.pid);
    const bool unreported = entry != nullptr && entry->child.version == copy->pv.report_version;
    if (unreported && core_.roster.is_alive(departure.to) && entry->child.where.moving_to == departure.to) {
      entry->child.where = {departure.to};
    }
    core_.children.let_go(*copy);
    core_.residents.let_go(*copy);
  }
  core_.echoes.on_landing();
  if (departure.landed) departure.landed();
  check_draining();
}

void Departures::check_draining() {
  const auto is_for_draining = [this](const auto& entry) {
    return core_.roster.is_alive(entry.second.to) && core_.roster.is_draining(entry.second.to.node);
  };
  if (on_none_for_draining_ && std::ranges::none_of(departures_, is_for_draining))
    std::exchange(on_none_for_draining_, nullptr)();
}

bool Departures::in_flight(Scope scope, bool with_zombies, std::uint64_t up_to_ticket) const {
  const Presence* presence = with_zombies ? core_.presences.find(scope) : nullptr;
  if (presence != nullptr) scope = Scope::of(presence->job->id);  // Any process of the job may carry one.
  return std::any_of(departures_.begin(), departures_.upper_bound(up_to_ticket), [&](const auto& entry) {
    return std::ranges::any_of(entry.second.copies,
                               [&](const auto& copy) { return is_or_may_fork_in(*copy, scope); });
  });
}

}  // namespace vproc
