#include "files/own_tapes.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

#include "base/job_names.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view folder = "/var/tmp";

std::string prefix_of(std::string_view cluster) {
  return fmt::format("{}/{}{}-", folder, tape_prefix, cluster);
}

}  // namespace

std::string own_tapes_of(std::string_view cluster, JobId job) {
  return fmt::format("{}{}-", prefix_of(cluster), file_name_of(job));
}

std::set<JobId> sweep_own_tapes(std::string_view cluster, const std::function<bool(JobId)>& has_ended) {
  const std::string prefix = prefix_of(cluster);
  std::set<JobId> kept;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const std::string& path = entry->path().native();
    if (!path.starts_with(prefix)) continue;
    const std::string rest = path.substr(prefix.size());
    const std::optional<JobId> job = job_named(rest.substr(0, rest.find('-')));
    if (!job) continue;
    if (has_ended(*job)) {
      ::unlink(path.c_str());
    } else {
      kept.insert(*job);
    }
  }
  return kept;
}

}  // namespace vproc::files
