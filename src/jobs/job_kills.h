// A user's signal to a whole job. It reaches every attempt of the job that still runs, and bears on whether
// there is a next: after SIGSTOP there is none until SIGCONT, and after a signal that means the job to end,
// none at all.
#pragma once

#include <functional>
#include <memory>

#include "jobs/ledger.h"

namespace vproc {

class JobKills {
 public:
  using Done = std::function<void(Result<>)>;
  using Send = std::function<void(RequestId, JobId attempt, Done)>;

  JobKills(Timers& timers, Kernel& kernel, Ledger& ledger)
      : timers_(timers), kernel_(kernel), ledger_(ledger) {}

  static bool ends_job(int signal);
  // In place of Kernel::kill, for a job, or for a session or group that may be a job's first. Once a process
  // has the signal, it does not wait long for the ledger, and the work there goes on without the caller.
  void kill(RequestId id, const Kill& kill, Done done);
  // For a signal that ends the job, and that the caller sends to this attempt's processes itself.
  // Each later attempt is given to `send`.
  void call_off(RequestId id, JobId job, const SignalInfo& info, Send send);

 private:
  struct Call {
    RequestId id;
    Kill kill;
    Done done;  // Null once it has been called.
    Send send;
    Result<> result = fail(Error::no_such_process);
    bool is_delivered = false;         // To the attempt that was named.
    bool is_followed = false;          // To the latest, or as far as the ledger allowed.
    bool is_late = false;              // The ledger is slow.
    bool has_looked_back = false;      // From the attempt that was named, to those that it has overlapped.
    std::size_t earlier_attempts = 0;  // That it has yet to reach.
    std::optional<JobId> noted_on;     // The last attempt whose record it has been added to.

    void note(Result<> outcome);
    void answer_if_known();
  };
  using CallPtr = std::shared_ptr<Call>;

  void deliver(const CallPtr& call, JobId attempt);
  void deliver_to_overlapped(const CallPtr& call, const JobRecord& named);
  void follow(const CallPtr& call, JobId attempt);
  void read(const CallPtr& call, JobId attempt, bool may_toggle);
  void on_record(const CallPtr& call, JobRecord record, bool may_toggle);
  void note_if_continued(const JobRecord& stopped);
  static void finish(const CallPtr& call);

  Timers& timers_;
  Kernel& kernel_;
  Ledger& ledger_;
};

}  // namespace vproc
