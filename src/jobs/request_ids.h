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

// `request` as that user's own, so that no user can spend the request IDs of another.
inline RequestId owned_by(Uid user, RequestId request) {
  return {request_named(user, request.caller).caller, request.sequence};
}

// As JobRecord::told_to_end_by has it.
inline std::uint64_t name_on_record(RequestId call) { return request_named(call).caller; }

}  // namespace vproc
