// Finds what this machine has at a path: see likeness/sighting.h.
#pragma once

#include <sys/stat.h>

#include "base/errnos.h"
#include "likeness/footing.h"

namespace vproc::files {

const std::string& boot_id();  // Names the running kernel, which gives a device number its meaning.

// It goes no further into a file server than a link leads.
OrErrno<likeness::Sighting> sight(const likeness::Question& question);

// Whether a job of this user's that began at that time may have changed it. `thing` has STATX_BASIC_STATS.
bool may_be_jobs_change(const std::string& path, const struct statx& thing, std::int64_t job_began_ns);

}  // namespace vproc::files
