// Serves ps, kill and migrate.
#pragma once

#include "daemon/sessions.h"
#include "jobs/reruns.h"
#include "membership/store.h"

namespace vproc {

void serve_processes(Sessions& sessions, Reruns& reruns, Store& store);

}  // namespace vproc
