// What a daemon must hand over in a drain, besides its processes.
#pragma once

#include "daemon/job_service.h"
#include "ties/homeward.h"

namespace vproc {

void add_drain_duties(Node& node, Streams& streams, const Ledger& ledger, const JobService& jobs);
// A job that has written in this machine's local places may come back for that, so it keeps the node from
// being sealed until it has ended, unless there is a deadline.
void keep_disks_through_drains(Node& node, Ledger& ledger, ties::Homeward& homeward);

}  // namespace vproc
