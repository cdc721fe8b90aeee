#include "vproc/process/residents.h"

#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {
namespace {

constexpr std::array circles = {Resident::in_group, Resident::in_session, Resident::in_job};

}  // namespace

Resident* Residents::find(Pid pid) const {
  const auto found = table_.find(pid.number);
  return found != table_.end() && pid.matches(found->second->pv.pid) ? found->second.get() : nullptr;
}

Resident& Residents::start(const Pvproc& pv, std::shared_ptr<const Job> job, std::unique_ptr<Pproc> pproc) {
  Resident& process = admit(std::make_unique<Resident>(core_, pv, std::move(job)),
                            {core_.roster.here(), core_.roster.view().number});
  process.pproc = std::move(pproc);
  process.pproc->bind(process);
  return process;
}

Resident& Residents::admit(std::unique_ptr<Resident> resident, Sighting parent) {
  Resident& process = *resident;
  const Pvproc& pv = process.pv;
  const bool fresh = table_.emplace(pv.pid.number, std::move(resident)).second;
  INVARIANT(fresh, "PID {} is in use twice", pv.pid.number);
  core_.claims.hold({pv.pid, Role::host});
  Presence& job = core_.presences.acquire(Scope::of(pv.job), process.shared_job);
  process.shared_job = job.job;
  process.presence = {&core_.presences.acquire(Scope::of(pv.pgid), job.job, pv.sid),
                      &core_.presences.acquire(Scope::of(pv.sid), job.job), &job};
  for (const auto circle : circles) enlist(process, circle);
  ++job.user->processes;
  job.memory->add(Users::bytes_per_process);
  core_.parents.link(process, parent);
  core_.orphaned_groups.update_claims(process);
  core_.job_sizes.changed(job);
  process.residency = Residency::settled;
  process.wake();
  return process;
}

std::unique_ptr<Resident> Residents::withdraw(Resident& resident) {
  if (resident.is_tenant() && core_.hooks.room != nullptr)
    core_.hooks.room->on_left(resident, resident.dying);
  core_.scheduler.remove(resident);
  for (const auto circle : circles) delist(resident, circle);
  core_.parents.unlink(resident);
  Presence& job = *resident.presence[Resident::in_job];
  --job.user->processes;
  job.memory->remove(Users::bytes_per_process);
  core_.job_sizes.changed(job);
  resident.residency = Residency::departed;
  return std::move(table_.extract(resident.pv.pid.number).mapped());
}

void Residents::let_go(Resident& withdrawn, bool reaped) {
  core_.orphaned_groups.drop_claims(withdrawn);
  const Claim claim{withdrawn.pv.pid, Role::host};
  reaped ? core_.claims.release_reaped(claim) : core_.claims.release(claim);
  for (Presence* presence : withdrawn.presence) core_.presences.release(*presence);
}

void Residents::transfer(Resident& resident, Resident::Circle circle, Presence& to) {
  core_.stops.on_leaving(resident, resident.presence[circle]->scope);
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
    resident->residency = Residency::departed;
    resident->next_pproc.reset();
    resident->pproc.reset();
  }
}

}  // namespace vproc
