// All that one incarnation of a node offers its clients.
#pragma once

#include "daemon/history_service.h"
#include "daemon/job_service.h"
#include "membership/node_directory.h"

namespace vproc {

// Must be destroyed before the parts that it is given, with no turn in between.
class ClientServices {
 public:
  ClientServices(Node& node, Store& store, Ledger& ledger, Streams& streams, NodeDirectory& directory,
                 ShellHost& shell, ScratchFolders& scratch, const HostFacts& host = {});

  Sessions& sessions() { return sessions_; }
  JobService& jobs() { return jobs_; }
  HistoryService& history() { return history_; }

 private:
  Sessions sessions_;
  JobService jobs_;
  HistoryService history_;
};

}  // namespace vproc
