// What a daemon must hand over in a drain, besides its processes.
#pragma once

#include "daemon/job_service.h"

namespace vproc {

void add_drain_duties(Node& node, Streams& streams, const Ledger& ledger, const JobService& jobs);

}  // namespace vproc
