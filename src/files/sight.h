// Finds what this machine has at a path: see likeness/sighting.h.
#pragma once

#include "base/errnos.h"
#include "likeness/footing.h"

namespace vproc::files {

inline constexpr std::size_t largest_digested = 1 << 20;

const std::string& boot_id();  // Names the running kernel, which gives a device number its meaning.

// It goes no further into a file server than a link leads.
OrErrno<likeness::Sighting> sight(const likeness::Question& question);
// Of a small file on the machine's own disk. 0 if it may not be read.
OrErrno<std::uint64_t> digest_of_file(const std::string& path);

}  // namespace vproc::files
