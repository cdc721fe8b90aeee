// Runs a detached job again when it is lost (JobRecord::is_lost), or at `vp resume`. The first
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

#include "jobs/job_kills.h"
#include "jobs/job_stops.h"
#include "jobs/ledger.h"

namespace vproc {

inline constexpr std::string_view cannot_run_again = "the job cannot be run again: ";

class Reruns {
 public:
  // Starts a job from the plan of one that has ended, and opens its record. `refused` comes with the reason.
  // After another error it is asked again.
  struct Refusal {
    Error error;
    std::string reason;
    Duration patience{};  // For `refused`: it is asked again for so long.
  };
  using Start = std::function<tl::expected<JobId, Refusal>(const JobRecord& ended)>;

  // Takes Ledger::on_rerun_owed, and KernelHooks::attempt_orphaned and models_programs_seen.
  Reruns(Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger, Start start);

  JobKills& kills() { return kills_; }
  JobStops& stops() { return stops_; }
  // As Ledger::get, for the last of the job's successors.
  void find_latest(JobId job, Duration patience, const Ledger::Answer& done);

  // See client::RunJobAgain.
  using Resumed = std::function<void(tl::expected<JobId, Refusal>)>;
  void resume(JobId job, Uid caller, const UsersGroups& groups, Resumed done);

 private:
  struct Owed {
    Uid user{};
    Ledger::Token question{};
    bool has_ended = false, is_being_swept = false;
    Instant start_at{};
    Duration delay{};  // After the last try.
    std::optional<Instant> first_refused;
  };

  void await_successor(JobId job, std::uint32_t resumes, Resumed done);
  void end_unless_script_is_lost(const Vproc& attempt);
  void see_to_end(const JobRecord& job);
  void sweep(JobId job);
  void sweep_all();
  void start_next();
  bool start(JobId job);

  Roster& roster_;
  Timers& timers_;
  Kernel& kernel_;
  Ledger& ledger_;
  Start start_;
  JobKills kills_{timers_, kernel_, ledger_};
  JobStops stops_;
  ViewNumber term_ = 0;
  std::map<JobId, Owed> owed_;  // In this term.
  std::set<JobId> settled_;     // Our own word of them may not have reached the ledger yet.
  std::uint64_t sweeps_ = 0;
  Uid last_user_{};  // Whose job was last started.
  Timer sweep_timer_{timers_, [this] { sweep_all(); }};
  Timer start_timer_{timers_, [this] { start_next(); }};
};

}  // namespace vproc
