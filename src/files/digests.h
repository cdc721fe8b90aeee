// The digests of files on the machine's own disk. This process remembers them while the files stay unchanged.
// Several threads may use them.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>

#include "base/errnos.h"

namespace vproc::files {

// A larger file is read only if its size is like another machine's and its time is not.
inline constexpr std::size_t largest_digested = 1 << 20;

// 0 if it may not be read.
OrErrno<std::uint64_t> digest_of_file(const std::string& path);
// 0 unless it is known already. It reads nothing.
std::uint64_t known_digest(const struct statx& file);

}  // namespace vproc::files
