// One digest for all the entries of a folder on the machine's own disk, by their names, sizes and times.
#pragma once

#include <cstdint>
#include <string>

namespace vproc::files {

// If it `is_deep`, the folders below count too, but for those that each machine fills for itself. Gives 0 if
// there are too many entries, or some cannot be seen.
std::uint64_t digest_of_folder(const std::string& path, bool is_deep);

}  // namespace vproc::files
