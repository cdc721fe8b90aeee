#include "vproc/process/kept_jobs.h"

#include "base/invariant.h"
#include "vproc/core.h"

namespace vproc {

KeptJobs::KeptJobs(Core& core) : core_(core) {
  core.roster.on_change([this](const ViewChange& change) {
    std::vector<JobId> all;
    for (auto& [job, kept] : jobs_) {
      kept.has_lost_carrier |= (kept.carriers & change.died).any();
      all.push_back(job);
    }
    for (const JobId job : all) review(job);  // A drain may have begun.
  });
}

void KeptJobs::keep(Resident& process, NodeId carrier) {
  if (core_.debts.is_safe(process)) return;
  Kept& kept = jobs_[process.pv.job];
  if (kept.presence == nullptr) kept.presence = &Presences::retain(*process.presence[Resident::in_job]);
  kept.debt = std::max(kept.debt, process.debt);
  kept.carriers.set(number_of(carrier));
  review(process.pv.job);
}

void KeptJobs::on_job_killed(JobId job) {
  const auto kept = jobs_.find(job);
  if (kept == jobs_.end()) return;
  kept->second.is_killed = true;
  review(job);
}

// Neither SIGKILL nor a drain waits for a silent client.
void KeptJobs::review(JobId job) {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return;
  Kept& kept = found->second;
  Backlogs& backlogs = core_.debts.backlogs();
  const Backlogs::Standing standing = backlogs.standing(job, kept.debt);
  const bool passes = standing == Backlogs::Standing::stalled &&
                      (kept.is_killed || core_.roster.is_draining(core_.roster.here()));
  if (standing == Backlogs::Standing::safe || passes) {
    const Kept ended = jobs_.extract(found).mapped();
    if (passes && (ended.is_killed || ended.has_lost_carrier)) core_.exits.note_doubt(job);
    return core_.presences.release(*ended.presence);
  }
  if (kept.awaited == kept.debt) return;
  kept.awaited = kept.debt;
  backlogs.await(job, kept.debt, [this, job, debt = kept.debt] {
    const auto still_kept = jobs_.find(job);
    if (still_kept == jobs_.end() || still_kept->second.awaited != debt) return;
    still_kept->second.awaited = 0;
    review(job);
  });
}

}  // namespace vproc
