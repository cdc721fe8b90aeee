#include "vproc/process/job_notices.h"

#include "vproc/process/resident.h"

namespace vproc {

JobNotices::JobNotices(const Roster& roster, const KernelHooks& hooks, Presences& presences)
    : roster_(roster), hooks_(hooks), presences_(presences) {}

// Invariant: a job ends by its leader's word only if no process was marked as having left something behind,
// and otherwise only when no node claims it.
std::function<void()> JobNotices::expect(JobId job) {
  Presence* presence = presences_.find(Scope::of(job));
  if (presence == nullptr) return [] {};
  for (Resident* resident : presence->residents) resident->pv.left_orphans = true;
  Presences::retain(*presence);
  return [this, presence] { presences_.release(*presence); };
}

void JobNotices::add(JobId job, const Notice& notice, std::function<void()> stored) {
  if (!hooks_.noticed) return stored();
  hooks_.noticed(job, notice, [release = expect(job), stored = std::move(stored)] {
    release();
    stored();
  });
}

void JobNotices::note_doubt(JobId job) {
  add(job, {.text = std::string(output_in_doubt), .nodes = {roster_.here()}}, [] {});
}

}  // namespace vproc
