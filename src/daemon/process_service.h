// Serves ps, kill and migrate.
#pragma once

#include "daemon/sessions.h"

namespace vproc {

void serve_processes(Sessions& sessions);

}  // namespace vproc
