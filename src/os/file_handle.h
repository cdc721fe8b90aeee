// Digests by which machines can compare what they call a file.
#pragma once

#include <cstdint>
#include <string_view>

namespace vproc::os {

std::uint64_t digest(std::string_view bytes);  // The same in every build.
std::uint64_t digest_of_handle(int fd);        // 0 if its file system gives none.

}  // namespace vproc::os
