// Runs a detached job again when it is lost (JobRecord::is_lost), or at `vp resume`. The first
// coordinator does it, from the plan on the job's record, so it depends on no client and on no particular
// node.
//
// Of an attempt that has lost its first process, the needs that are running may finish, and all else is
// killed. The next begins once no process is left. So it is for a job in the foreground too, whose client
// then asks for the next.
//
// With JobRecord::may_overlap it begins as soon as all that is left is under needs that have -o. Its own
// needs then keep clear of those (frames/survivors.h). models/receipts.py has the rules.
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
  // Starts a job from the plan of its last attempt, and opens its record. `refused` comes with the reason.
  // After another error it is asked again, and any reason is what the attempt waits for.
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

  // Kills all of a lost attempt but its running needs. Then gives whether all of those have -o, and the
  // attempt may be long in ending: for them, or for the attempts that it has overlapped.
  void sweep_for_overlap(const JobRecord& lost, std::function<void(bool)> done);
  // For `Start`: this attempt and those that it has overlapped, unless they have ended.
  std::vector<JobId> unfinished_attempts(const JobRecord& last) const;

  // See client::RunJobAgain.
  using Resumed = std::function<void(tl::expected<JobId, Refusal>)>;
  struct Resumer {
    Uid uid{};
    UsersGroups groups;
    bool is_operator = false;
    std::vector<Redo> redos;
    std::optional<std::uint32_t> ticket_stamp;  // As in Job.
    // Why it may start no job of its own, if it may not. An operator can still resume another user's.
    std::optional<Refusal> ban;
  };
  void resume(JobId job, const Resumer& caller, Resumed done);

 private:
  struct Owed {
    Uid user{};
    Ledger::Token question{};
    bool has_ended = false, is_being_swept = false;
    enum class Overlap : std::uint8_t { not_yet, possible, refused } overlap = Overlap::not_yet;
    Instant start_at{};
    Duration delay{};  // After the last try.
    std::optional<Instant> first_refused, first_barred;

    bool may_start() const { return has_ended || overlap == Overlap::possible; }
  };

  void await_successor(JobId job, std::uint32_t resumes, const std::vector<Redo>& redos, Resumed done);
  void await_script(JobId attempt, std::function<void()> done);
  void note_bar(const JobRecord& ended, const std::string& reason);
  void end_unless_script_is_lost(const Vproc& attempt);
  void see_to_end(const JobRecord& job);
  void sweep(JobId job);
  void spare_only_needs(JobId job, std::function<void()> done);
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
