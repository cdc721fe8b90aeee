#include "vproc/process/scheduler.h"

#include "vproc/core.h"

namespace vproc {

void Scheduler::wake(Resident& resident) {
  if (resident.residency == Residency::arriving) return core_.arrivals.wake();
  if (resident.residency == Residency::departed || resident.is_linked()) return;
  Presence& job = *resident.presence[Resident::in_job];
  job.runnable.push_back(resident);
  ++runnable_;
  if (!job.is_linked()) jobs_.push_back(job);
}

void Scheduler::forget(Resident& resident) {
  if (!resident.is_linked()) return;
  resident.unlink();
  --runnable_;
  Presence& job = *resident.presence[Resident::in_job];
  if (job.runnable.empty()) job.unlink();
}

void Scheduler::remove(Resident& resident) {
  forget(resident);
  ever_busy_.erase(resident.pv.pid);
}

std::vector<Vproc*> Scheduler::running() const {
  std::vector<Vproc*> all;
  for (const Presence& job : jobs_) {
    for (const Runnable& queued : job.runnable) {
      all.push_back(core_.residents.find(static_cast<const Resident&>(queued).pv.pid));
    }
  }
  for (const auto& [pid, resident] : ever_busy_) {
    if (!resident->is_linked() && resident->pproc->is_busy()) all.push_back(resident);
  }
  return all;
}

void Scheduler::run(std::size_t slices) {
  for (; slices > 0 && !jobs_.empty() && !core_.newborns.is_bursting(); --slices) {
    Presence& job = jobs_.front();
    job.unlink();
    jobs_.push_back(job);
    auto& resident = static_cast<Resident&>(job.runnable.front());
    forget(resident);
    step(resident);
  }
}

void Scheduler::step(Resident& resident) {
  swap_pproc(resident);
  core_.signals.take_default_actions(resident);
  if (resident.dying) return core_.exits.finish(resident);
  if (resident.residency == Residency::frozen) return core_.moves.advance(resident);
  if (resident.residency != Residency::settled || resident.held_back) return;

  const bool held = resident.must_yield();
  if (std::exchange(resident.pproc_stopped, held) != held) {
    held ? resident.pproc->stop() : resident.pproc->resume();
  }
  if (held) return;

  resident.pproc->run();
  swap_pproc(resident);
  if (resident.pproc->is_busy()) ever_busy_[resident.pv.pid] = &resident;
  // Its handlers may have returned, which lets a default action that waited for them go ahead.
  core_.signals.take_default_actions(resident);
  if (resident.dying) core_.exits.finish(resident);
}

void Scheduler::swap_pproc(Resident& resident) {
  if (!resident.next_pproc) return;
  resident.pproc = std::move(resident.next_pproc);
  resident.pproc_stopped = false;
  resident.pproc->bind(resident);
}

}  // namespace vproc
