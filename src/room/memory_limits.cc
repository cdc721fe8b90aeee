#include "room/memory_limits.h"

#include <algorithm>
#include <utility>

namespace vproc::room {
namespace {

constexpr Duration review_period = 2s, answers_life = 250ms;

}  // namespace

Need under_limit(Need need, MemoryLimits::Limit limit) {
  if (limit && !need.is_memory_fixed) need.memory = std::max(*limit, need.least_memory);
  return need;
}

MemoryLimits::Limit MemoryLimits::of(JobId job) const {
  const auto known = jobs_.find(job);
  return known != jobs_.end() ? known->second.limit : std::nullopt;
}

bool MemoryLimits::is_known(const Vproc& process) {
  if (!read) return true;
  const JobId job = process.job().id;
  watch(job);
  if (timers_.now() < jobs_.at(job).fresh_until) return true;
  jobs_.at(job).askers.insert(process.pid());
  refresh(job);
  return false;
}

void MemoryLimits::watch(JobId job) {
  if (read && jobs_.try_emplace(job).second) review_timer_.set_within(review_period);
}

// An answer that does not come is asked for again at the next review.
void MemoryLimits::refresh(JobId job) {
  if (std::exchange(jobs_.at(job).is_being_read, true)) return;
  read(job, lifetime_.guard([this, job](Result<Limit> limit) {
    Known& known = jobs_.at(job);
    known.is_being_read = false;
    if (!limit && is_retryable(limit.error())) return;
    known.limit = limit.value_or(std::nullopt);
    known.fresh_until = timers_.now() + answers_life;
    for (const Pid pid : std::exchange(known.askers, {})) {
      if (Vproc* asker = kernel_.find(pid)) asker->wake();
    }
    on_read(job);
  }));
}

void MemoryLimits::review() {
  std::erase_if(jobs_, [this](const auto& entry) {
    return !entry.second.is_being_read && entry.second.askers.empty() && !has_queued(entry.first);
  });
  for (const auto& [job, known] : jobs_) refresh(job);
  if (!jobs_.empty()) review_timer_.set(review_period);
}

}  // namespace vproc::room
