// Serves ps, kill and migrate.
#pragma once

#include "daemon/sessions.h"
#include "jobs/reruns.h"

namespace vproc {

void serve_processes(Sessions& sessions, Reruns& reruns);

}  // namespace vproc
