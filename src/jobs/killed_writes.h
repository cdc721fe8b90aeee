// A job that is killed must end at once, even if its programs' writes wait for a stalled mount. So its record
// names each node where they do, and its next attempt waits until that has flushed them, or has died.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/lifetime.h"
#include "jobs/gate.h"
#include "jobs/ledger.h"
#include "jobs/owed_outputs.h"
#include "link/post.h"
#include "vproc/kernel.h"

namespace vproc {

class KilledWrites {
 public:
  using Flush =
      std::function<bool(JobId job, std::function<void()> done)>;  // As room::Flushes::Hooks has it.
  KilledWrites(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Ledger& ledger, Flush flush);

  std::function<std::optional<std::string>(const JobRecord& detached)> directory_of = [](const JobRecord&) {
    return std::nullopt;
  };

  void on_leaving(const Vproc& program);  // A real one, which has died.
  // Whether a killed need of any job has unsent writes to one of these files. It is asked until it is false.
  bool may_spoil(const WorkingFolder& folder, const room::NeedFiles& files);
  // An attempt waits for the writes of its job's earlier ones, and of killed jobs that were like it.
  std::optional<Gate::Bar> bar_to(const Gate::Entrant& entrant);

 private:
  struct Ask;
  struct Landed;
  struct Unsent;
  // From the first coordinator to every node, once for each job. One that joins later hears from the nodes
  // that have the writes.
  struct Warning {
    static constexpr std::string_view name = "KilledJobsWritesWait";
    JobId job;
    Uid user{};
    std::uint64_t command = 0;  // A digest.
    // Likewise, of a detached job. It holds back whoever works there, since nobody may have seen its notice.
    std::optional<std::uint64_t> directory;
  };
  struct Unflushed {
    std::function<void()> let_job_end;  // Null once it may.
    std::unique_ptr<Timer> patience;
    bool has_more = false;            // Another program was killed since the flush began.
    std::set<std::uint64_t> outputs;  // Of the needs that they were part of.
  };
  struct Answers {
    bool follow_end = false;  // Of the job. Earlier ones say nothing of what was killed since.
    std::set<NodeId> nodes;
  };
  struct Suspect {  // A job that there is a warning of, and that has held an attempt back.
    std::optional<JobRecord> record;
    bool is_being_read = false, is_unlisted = false;
  };
  // It is asked again until it is false. Of an attempt that has not ended, any node may have such writes.
  bool hold_back_successor(const JobRecord& last);
  std::optional<JobId> find_obstacle(Uid user, std::string_view command, std::string_view directory) const;
  bool may_have_writes_out(JobId killed);
  void forget(JobId job);
  void review_exits();
  void begin_flush(const Vproc& program);
  void on_flushed(JobId job);
  void warn(JobId job);
  void tell_all(JobId job);
  void note(const Warning& warning);
  void warn_joiners(const NodeSet& joined);

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  Ledger& ledger_;
  Flush flush_;
  std::map<JobId, Unflushed> unflushed_;
  std::map<JobId, Answers> landed_;
  std::map<JobId, Suspect> suspects_;
  std::deque<std::pair<Instant, Pid>> ending_;  // Each is stuck if it is still here by then.
  std::deque<Warning> warnings_;                // The latest.
  std::deque<JobId> told_;                      // By this node, to all. Likewise.
  OwedOutputs owed_outputs_;
  Timer exit_timer_{timers_, [this] { review_exits(); }};
  Lifetime lifetime_;
};

}  // namespace vproc
