// The digests of files on the machine's own disk. This process remembers them while the files stay unchanged.
// Several threads may use them.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>

#include "base/errnos.h"
#include "os/users_memory.h"

namespace vproc::files {

// It changes whenever the thing does. 0 if that has changed so lately that a second change might not show.
std::uint64_t settled_version(const struct statx& thing);

// Has them outlast this process. Call it before any other thread runs.
void share_digests(os::SharedWords words);
// 0 if it may not be read.
OrErrno<std::uint64_t> digest_of_file(const std::string& path);
// 0 unless it is known already. It reads nothing.
std::uint64_t known_digest(const struct statx& file);

}  // namespace vproc::files
