// Serves the requests that find a job by its name, and its attempts.
#pragma once

#include "daemon/sessions.h"
#include "jobs/ledger.h"

namespace vproc {

void serve_job_finding(Sessions& sessions, Ledger& ledger);

}  // namespace vproc
