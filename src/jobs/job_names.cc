#include "jobs/job_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace vproc {
namespace {

bool is_unfinished(const JobsAttempts* job) { return !job->back().is_settled(); }

// The last attempt that a user has asked for.
const JobRecord& last_requested(const JobsAttempts& job) {
  std::size_t place = job.size() - 1;
  while (place != 0 && job[place - 1].resumes % 2 == 0) --place;
  return job[place];
}

tl::unexpected<std::string> ambiguous(std::string_view whose, const std::vector<const JobsAttempts*>& jobs) {
  constexpr std::size_t most_listed = 20;
  std::vector<std::uint32_t> ids;
  for (auto job = jobs.rbegin(); job != jobs.rend() && ids.size() < most_listed; ++job)
    ids.push_back((*job)->back().id.number);
  return tl::unexpected(fmt::format("{} {} have that name, so give an ID: {}{}", jobs.size(), whose,
                                    fmt::join(ids, ", "), ids.size() < jobs.size() ? ", ..." : ""));
}

}  // namespace

std::vector<JobsAttempts> group_attempts(std::vector<JobRecord> records) {
  std::map<JobId, JobRecord*> unplaced;
  std::set<JobId> successors;
  for (JobRecord& record : records) {
    unplaced[record.id] = &record;
    if (record.successor) successors.insert(*record.successor);
  }
  std::vector<JobsAttempts> jobs;
  for (const JobRecord& first : records) {
    if (successors.contains(first.id) || !unplaced.contains(first.id)) continue;
    JobsAttempts& attempts = jobs.emplace_back();
    for (std::optional next = first.id; next && unplaced.contains(*next); next = attempts.back().successor)
      attempts.push_back(std::move(*unplaced.extract(*next).mapped()));
  }
  std::ranges::stable_sort(jobs, &JobRecord::began_before, last_requested);
  return jobs;
}

tl::expected<JobsAttempts, std::string> choose_named(const std::vector<JobsAttempts>& jobs, Uid caller) {
  std::vector<const JobsAttempts*> own, others, unfinished;
  for (const JobsAttempts& job : jobs) (job.back().uid == caller ? own : others).push_back(&job);
  std::ranges::copy_if(own, std::back_inserter(unfinished), is_unfinished);
  if (unfinished.size() > 1) return ambiguous("unfinished jobs of yours", unfinished);
  // To have resumed an older job for a while does not take the name from a later one that is still at work.
  if (!unfinished.empty() && own.back()->front().began_before(unfinished.front()->front()))
    return *unfinished.front();
  if (!own.empty()) return *own.back();
  if (others.size() > 1) return ambiguous("jobs of other users", others);
  if (others.empty()) return tl::unexpected<std::string>("no job has that name");
  return *others.front();
}

}  // namespace vproc
