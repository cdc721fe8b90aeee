#include "vproc/process/kept_jobs.h"

#include "base/invariant.h"

namespace vproc {

KeptJobs::KeptJobs(const Roster& roster, Presences& presences, Debts& debts, JobNotices& job_notices)
    : roster_(roster), presences_(presences), debts_(debts), job_notices_(job_notices) {}

void KeptJobs::keep(Resident& process, NodeId carrier) {
  if (debts_.is_safe(process)) return;
  Kept& kept = jobs_[process.pv.job];
  if (kept.presence == nullptr) kept.presence = &Presences::retain(*process.presence[Resident::in_job]);
  kept.debt = std::max(kept.debt, process.debt);
  kept.carriers.set(number_of(carrier));
  review(process.pv.job);
}

void KeptJobs::on_job_killed(JobId job) {
  presences_.find(Scope::of(job))->is_killed = true;
  review(job);
}

// Neither SIGKILL nor a drain waits for a silent client.
void KeptJobs::review(JobId job) {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return;
  Kept& kept = found->second;
  Backlogs& backlogs = debts_.backlogs();
  const Backlogs::Standing standing = backlogs.standing(job, kept.debt);
  const bool is_killed = kept.presence->is_killed;
  const bool passes =
      standing == Backlogs::Standing::stalled && (is_killed || roster_.is_draining(roster_.here()));
  if (standing == Backlogs::Standing::safe || passes) {
    const Kept ended = jobs_.extract(found).mapped();
    if (passes && (is_killed || ended.has_lost_carrier)) job_notices_.note_doubt(job);
    return presences_.release(*ended.presence);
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

void KeptJobs::on_view(const ViewChange& change) {
  std::vector<JobId> all;
  for (auto& [job, kept] : jobs_) {
    kept.has_lost_carrier |= (kept.carriers & change.died).any();
    all.push_back(job);
  }
  for (const JobId job : all) review(job);  // A drain may have begun.
}

// For output that no living process answers for. A job with an orphan ends only when no node has a part in
// it.
void KeptJobs::keep_until_safe(Resident& process) {
  if (debts_.is_safe(process)) return;
  process.pv.left_orphans = true;
  Presence& presence = Presences::retain(*process.presence[Resident::in_job]);
  const JobId job = process.pv.job;
  const Debt debt = std::exchange(process.debt, 0);
  debts_.after(job, debt, Debts::IfStalled::pass, [this, &presence, job, debt] {
    if (!debts_.is_safe(job, debt)) job_notices_.note_doubt(job);
    presences_.release(presence);
  });
}

}  // namespace vproc
