// Names for the kills that are sent from outside any process.
#pragma once

#include "base/wire.h"
#include "vproc/types.h"

namespace vproc {

std::uint64_t caller_named(std::string_view name);

// The first call of a caller that `parts` identify. The same parts give the same ID on every machine, and
// different callers never wait for each other.
template <class... Parts>
RequestId request_named(const Parts&... parts) {
  std::string name;
  Writer{name}(parts...);
  return {caller_named(name), 1};
}

}  // namespace vproc
