#include "jobs/request_ids.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace vproc {

std::uint64_t caller_named(std::string_view name) {
  return XXH3_64bits(name.data(), name.size()) | std::uint64_t{1} << 63;
}

}  // namespace vproc
