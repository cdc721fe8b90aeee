// Users know a job by its name, or by the ID of any of its attempts.
#pragma once

#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "jobs/job_record.h"

namespace vproc {

using JobsAttempts = std::vector<JobRecord>;  // Of one job, from the first to the latest. Never empty.

// In the order in which they were last submitted or resumed. No automatic attempt changes it, nor any clock.
std::vector<JobsAttempts> group_attempts(std::vector<JobRecord> records);

// Of jobs that have one name, in that order: the caller's latest, or else the only one. The error lists the
// candidates.
tl::expected<JobsAttempts, std::string> choose_named(const std::vector<JobsAttempts>& jobs, Uid caller);

}  // namespace vproc
