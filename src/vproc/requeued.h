// How a frame with no attempts of its own ends when `vp requeue` names it. Unlike any other eviction of such
// a need, that is no loss: its `need --each` starts another.
#pragma once

#include "vproc/signal.h"

namespace vproc {

inline Status status_of_requeued() { return {Status::Kind::evicted, SIGHUP}; }

}  // namespace vproc
