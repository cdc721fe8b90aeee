#pragma once

#include "jobs/ledger.h"

namespace vproc {

// Calls `done` once the job and its successors have all ended, and the cluster will not run it again unasked.
void await_last_attempt(Ledger& ledger, JobId job, const std::function<void()>& done);

}  // namespace vproc
