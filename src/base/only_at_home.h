// The error of a call that has reached one of `local_places` on another machine than its job's own. The
// process goes there, and makes the call again.
#pragma once

#include <cerrno>

namespace vproc {

inline constexpr int only_at_home = EREMOTE;

}  // namespace vproc
