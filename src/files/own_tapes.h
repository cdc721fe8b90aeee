// A job with no TMPDIR keeps its parked programs' files, their tapes, in its machine's /var/tmp. Their names
// say whose they are, so that those of a killed node can be found.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace vproc::files {

inline constexpr std::string_view tape_prefix = ".vp-parked-";

// How the paths of the job's tapes begin.
std::string own_tapes_of(std::string_view cluster, JobId job);
// Removes the tapes of the cluster's jobs that have ended, and gives the other jobs that have any. It blocks.
std::set<JobId> sweep_own_tapes(std::string_view cluster, const std::function<bool(JobId)>& has_ended);

}  // namespace vproc::files
