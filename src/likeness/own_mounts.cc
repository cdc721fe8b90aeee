#include "likeness/own_mounts.h"

#include <fmt/core.h>

namespace vproc::likeness {
namespace {

constexpr Duration sweep_period = 1s;

}  // namespace

void OwnMounts::note(JobId job, std::string path, std::shared_ptr<void> agent) {
  if (path.empty()) return void(jobs_.erase(job));
  jobs_[job] = {std::move(path), std::move(agent)};
  sweep_timer_.set_within(sweep_period);
}

std::optional<std::string> OwnMounts::objection_to_leaving(JobId job) const {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return std::nullopt;
  return fmt::format("its job has mounted {} on this node", found->second.path);
}

void OwnMounts::sweep() {
  std::erase_if(jobs_, [this](const auto& entry) { return !kernel_.has_processes(entry.first); });
  if (!jobs_.empty()) sweep_timer_.set(sweep_period);
}

}  // namespace vproc::likeness
