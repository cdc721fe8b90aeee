// Finds what this machine has at a path: see likeness/sighting.h.
#pragma once

#include "base/errnos.h"
#include "likeness/footing.h"

namespace vproc::files {

const std::string& boot_id();  // Names the running kernel, which gives a device number its meaning.

// It goes no further into a file server than a link leads.
OrErrno<likeness::Sighting> sight(const likeness::Question& question);

}  // namespace vproc::files
