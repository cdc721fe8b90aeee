// Keeps on a job's record whether it is stopped, since a stopped job is not run again.
//
// Invariant: while the first process lives, a job is stopped if that process is, and only its node says so.
// Once it has gone, a signal to the job changes the record itself (jobs/job_kills.h).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "jobs/ledger.h"

namespace vproc {

class JobStops {
 public:
  // Takes KernelHooks::leader_changed.
  JobStops(Timers& timers, Kernel& kernel, Ledger& ledger);

  // On any node, once the signal has been delivered. Succeeds when the store has the change or a later one,
  // or if the job could not be run again anyway.
  using Done = std::function<void(Result<>)>;
  void confirm(JobId job, Uid caller, bool is_stop, Done done);

 private:
  struct Stop {
    Uid user{};
    std::uint32_t changes = 0;
  };

  struct Confirmation;
  using ConfirmationPtr = std::shared_ptr<Confirmation>;

  void read_record(const ConfirmationPtr& call, JobId attempt);
  void compare_with_leader(const ConfirmationPtr& call, const JobRecord& record);
  void await_store(const ConfirmationPtr& call, const JobRecord& record);
  void note(const Job& job, std::uint32_t changes, bool is_stopped);
  void send_stops();

  Timers& timers_;
  Kernel& kernel_;
  Ledger& ledger_;
  std::map<JobId, Stop> unsent_;
  std::multiset<JobId> unstored_;
  Timer timer_;
};

}  // namespace vproc
