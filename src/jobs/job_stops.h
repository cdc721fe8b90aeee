// Keeps on a job's record whether it is stopped, since a stopped job is not run again.
//
// Invariant: while the first process lives, a job is stopped if that process is, and only its node says so.
// Once it has gone, a signal to the job changes the record itself (jobs/job_kills.h).
#pragma once

#include <map>
#include <set>

#include "jobs/ledger.h"

namespace vproc {

class JobStops {
 public:
  // Takes KernelHooks::leader_changed.
  JobStops(Timers& timers, Kernel& kernel, Ledger& ledger);

 private:
  struct Stop {
    Uid user{};
    std::uint32_t changes = 0;
  };

  void note(const Job& job, std::uint32_t changes, bool is_stopped);
  void send_stops();

  Ledger& ledger_;
  std::map<JobId, Stop> unsent_;
  std::multiset<JobId> unstored_;
  Timer timer_;
};

}  // namespace vproc
