#include "vproc/process/residents.h"

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr std::array circles = {Resident::in_group, Resident::in_session, Resident::in_job};

}  // namespace

Residents::Residents(const Roster& roster, const KernelHooks& hooks, Claims& claims, Presences& presences,
                     Scheduler& scheduler, JobSizes& job_sizes, ParentLinks& parent_links,
                     GroupRoles& group_roles)
    : roster_(roster),
      hooks_(hooks),
      claims_(claims),
      presences_(presences),
      scheduler_(scheduler),
      job_sizes_(job_sizes),
      parent_links_(parent_links),
      group_roles_(group_roles) {}

Resident* Residents::find(Pid pid) const {
  const auto found = table_.find(pid.number);
  return found != table_.end() && pid.matches(found->second->pv.pid) ? found->second.get() : nullptr;
}

void Residents::wake(Pid pid) {
  if (Resident* resident = find(pid)) scheduler_.wake(*resident);
}

Resident& Residents::start(const Pvproc& pv, std::shared_ptr<const Job> job, std::unique_ptr<Pproc> pproc) {
  Resident& process = admit(make(pv, std::move(job)), {roster_.here(), roster_.view().number});
  process.pproc = std::move(pproc);
  process.pproc->bind(process);
  return process;
}

Resident& Residents::admit(std::unique_ptr<Resident> resident, Sighting parent) {
  Resident& process = *resident;
  const Pvproc& pv = process.pv;
  const bool fresh = table_.emplace(pv.pid.number, std::move(resident)).second;
  INVARIANT(fresh, "PID {} is in use twice", pv.pid.number);
  claims_.hold({pv.pid, Role::host});
  Presence& job = presences_.acquire(Scope::of(pv.job), process.shared_job);
  process.shared_job = job.job;
  process.presence = {&presences_.acquire(Scope::of(pv.pgid), job.job, pv.sid),
                      &presences_.acquire(Scope::of(pv.sid), job.job), &job};
  for (const auto circle : circles) enlist(process, circle);
  ++job.user->processes;
  job.memory->add(Users::bytes_per_process);
  parent_links_.link(process, parent);
  group_roles_.update(process);
  job_sizes_.changed(job);
  process.state.become(Stage::settled, process.pv.pid);
  scheduler_.wake(process);
  return process;
}

std::unique_ptr<Resident> Residents::withdraw(Resident& resident) {
  if (resident.is_tenant() && hooks_.room != nullptr) hooks_.room->on_left(resident, resident.state.death());
  if (resident.is_parked()) hooks_.room->on_parked_left(resident, resident.state.death());
  scheduler_.remove(resident);
  for (const auto circle : circles) delist(resident, circle);
  parent_links_.unlink(resident);
  Presence& job = *resident.presence[Resident::in_job];
  --job.user->processes;
  job.memory->remove(Users::bytes_per_process);
  job_sizes_.changed(job);
  resident.state.become(resident.state.has_died() ? Stage::ended : Stage::departed, resident.pv.pid);
  return std::move(table_.extract(resident.pv.pid.number).mapped());
}

void Residents::let_go(Resident& withdrawn, bool reaped) {
  INVARIANT(!withdrawn.state.is_resident(), "the claims of process {} go while it is here",
            withdrawn.pv.pid.number);
  group_roles_.drop(withdrawn);
  const Claim claim{withdrawn.pv.pid, Role::host};
  if (reaped) {
    claims_.release_reaped(claim);
  } else {
    claims_.release(claim);
  }
  for (Presence* presence : withdrawn.presence) presences_.release(*presence);
}

void Residents::transfer(Resident& resident, Resident::Circle circle, Presence& to) {
  delist(resident, circle);
  resident.presence[circle] = &to;
  enlist(resident, circle);
}

void Residents::enlist(Resident& resident, Resident::Circle circle) {
  auto& members = resident.presence[circle]->residents;
  resident.slot[circle] = members.size();
  members.push_back(&resident);
}

void Residents::delist(Resident& resident, Resident::Circle circle) {
  auto& members = resident.presence[circle]->residents;
  members.back()->slot[circle] = resident.slot[circle];
  members[resident.slot[circle]] = members.back();
  members.pop_back();
}

std::vector<Resident*> Residents::in_order() const {
  std::vector<Resident*> all;
  all.reserve(table_.size());
  for (const auto& [number, resident] : table_) all.push_back(resident.get());
  std::ranges::sort(all, {}, [](const Resident* resident) { return resident->pv.pid; });
  return all;
}

void Residents::destroy_pprocs() {
  for (Resident* resident : in_order()) {
    resident->state.disown();
    resident->next_pproc.reset();
    resident->pproc.reset();
  }
}

}  // namespace vproc
