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
  Unstored& unstored = unstored_[job];
  unstored.notices.add(notice);
  ++unstored.count;
  hooks_.noticed(job, notice, [this, job, release = expect(job), stored = std::move(stored)] {
    if (--unstored_.at(job).count == 0) unstored_.erase(job);
    release();
    stored();
  });
}

void JobNotices::add_for(Resident& process, const Notice& notice) {
  Presence* presence = process.presence[Resident::in_job];
  if (presence == nullptr || presence->notices.ensure().add_if_room(notice))
    add(process.pv.job, notice, [] {});
  if (unstored_.contains(process.pv.job)) process.pv.left_orphans = true;
}

Notices JobNotices::unstored(JobId job) const {
  const auto found = unstored_.find(job);
  return found == unstored_.end() ? Notices() : found->second.notices;
}

void JobNotices::adopt(Resident& process, const Notices& brought) {
  for (const Notice& notice : brought.all()) add_for(process, notice);
}

void JobNotices::note_doubt(JobId job) {
  add(job, {.text = std::string(output_in_doubt), .forbids_success = true, .nodes = {roster_.here()}}, [] {});
}

}  // namespace vproc
