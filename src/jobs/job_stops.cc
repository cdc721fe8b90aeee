#include "jobs/job_stops.h"

namespace vproc {

JobStops::JobStops(Timers& timers, Kernel& kernel, Ledger& ledger)
    : ledger_(ledger), timer_(timers, [this] { send_stops(); }) {
  kernel.hooks().leader_changed = std::bind_front(&JobStops::note, this);
}

void JobStops::note(const Job& job, std::uint32_t changes, bool is_stopped) {
  if (job.attempt == 0) return;
  if (is_stopped) {
    unsent_[job.id] = {job.uid, changes};
    return send_stops();
  }
  const auto stop = unsent_.extract(job.id);
  if (!stop || stop.mapped().changes + 1 != changes) ledger_.amend({.id = job.id, .stops = 2 * changes});
}

// Each has the whole record written again, so it waits while its user is beyond their
// allowance.
void JobStops::send_stops() {
  constexpr std::size_t most_unstored = 64;  // Of one job, while etcd stalls.
  std::erase_if(unsent_, [this](const auto& entry) {
    const JobId job = entry.first;
    if (ledger_.excess_of(entry.second.user) == Excess::written || unstored_.count(job) >= most_unstored)
      return false;
    unstored_.insert(job);
    ledger_.amend({.id = job, .stops = 2 * entry.second.changes + 1}, [this, job] {
      unstored_.erase(unstored_.find(job));
      send_stops();
    });
    return true;
  });
  if (!unsent_.empty()) timer_.set_within(100ms);
}

}  // namespace vproc
