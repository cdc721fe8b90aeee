// Serves ps, kill and migrate.
#pragma once

#include "daemon/sessions.h"

namespace vproc {

void serve_processes(Sessions& sessions);

// `request` as the caller's own, so that no user can spend the request IDs of another.
RequestId owned_by(const Caller& caller, RequestId request);

}  // namespace vproc
