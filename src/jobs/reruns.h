// Runs a detached job again when node failure has killed its first process, or at `vp resume`. The first
// coordinator does it, from the plan on the job's record, so it depends on no client and on no particular
// node.
//
// Invariant: attempts never overlap. Of one that has lost its first process, the needs that are running may
// finish, and all else is killed. The next begins once no process is left. So it is for a job in the
// foreground too, whose client then asks for the next.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "jobs/ledger.h"

namespace vproc {

class Reruns {
 public:
  // Starts a job from the plan of one that has ended, and opens its record. `refused` comes with the reason.
  // After another error it is asked again.
  struct Refusal {
    Error error;
    std::string reason;
  };
  using Start = std::function<tl::expected<JobId, Refusal>(const JobRecord& ended)>;

  // Takes Ledger::on_rerun_owed and KernelHooks::attempt_orphaned.
  Reruns(Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger, Start start);

  // Whether a user who sends this signal to a whole job means it to end, to stop or to go on.
  static bool is_affected_by(int signal);
  // For a job that is being sent such a signal. After SIGSTOP it is not run again until SIGCONT, and after
  // the others never. If it has been, its last attempt gets the signal too. `done` says whether a rerun was
  // pending or running. It does not wait long for a ledger that cannot say whether the job has any retries,
  // and the work then goes on without it.
  void note_signal(RequestId id, JobId job, const SignalInfo& info,
                   std::function<void(bool has_met_rerun)> done);

  // See client::RunJobAgain.
  using Resumed = std::function<void(tl::expected<JobId, Refusal>)>;
  void resume(JobId job, Uid caller, Resumed done);

 private:
  struct Ban {
    RequestId id;
    JobId job;
    SignalInfo info;
    std::function<void(bool)> done;
    bool has_met_rerun = false;
    bool is_on_record = false;
  };
  struct Owed {
    Ledger::Token question{};
    bool has_ended = false, is_being_swept = false;
  };

  void impose(const Ban& ban, Duration patience);
  void pass_on(Ban ban, JobId successor);
  void await_successor(JobId job, std::uint32_t resumes, Resumed done);
  void end_unless_script_is_lost(const Vproc& attempt);
  void see_to_end(const JobRecord& job);
  void sweep(JobId job);
  void review_all();
  bool start(JobId job);

  Roster& roster_;
  Kernel& kernel_;
  Ledger& ledger_;
  Start start_;
  ViewNumber term_ = 0;
  std::map<JobId, Owed> owed_;  // In this term.
  std::set<JobId> settled_;     // Our own word of them may not have reached the ledger yet.
  std::uint64_t sweeps_ = 0;
  Timer timer_;
};

}  // namespace vproc
