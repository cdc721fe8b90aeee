// A detached job's stdin is taken when the job is submitted.
#pragma once

#include "client/job_requests.h"
#include "net/system.h"

namespace vproc::cli {

// A file is taken from its offset, which does not move. Anything else is read only if the user has asked for
// that, since it may be the list of a loop that submits jobs.
net::Outcome<> take_detached_input(client::Launch& launch, bool is_asked_for);

}  // namespace vproc::cli
