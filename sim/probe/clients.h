// Users outside the cluster. Like `vp`, they retry a kill through other nodes under one request ID.
#pragma once

#include <map>

#include "sim/probe/testbed.h"

namespace vproc::sim {

// `via` is the node to ask first. If it is `no_node`, or down, any other serves.
class Clients {
 public:
  explicit Clients(Testbed& testbed) : testbed_(testbed), cluster_(testbed.cluster()) {}

  using Done = std::function<void(std::optional<Error>)>;
  void start_job(NodeId via, Uid uid, std::function<void(Process&)> started = {});
  // The first retry comes after `patience`, and each later one after twice as long as the last.
  void kill(NodeId via, const Kill& request, Duration patience, Done done = {});
  // As a new command with the last one's request ID would.
  void repeat_last_kill(NodeId via);
  void migrate(NodeId via, Uid caller, Pid pid, NodeId to, Done done = {});
  void list(NodeId via, Scope scope, bool partial, std::function<void(const Result<Listing>&)> done = {},
            Duration patience = 5s);
  void await_job_end(NodeId via, JobId job);

  // A call that is still owed an answer, not counting those that wait for a job to end.
  std::optional<std::string> unanswered() const;
  bool awaits_job_end() const;

 private:
  struct Attempt {
    const char* what;
    Incarnation via;
  };
  struct KillInProgress;
  using Call = std::function<void(Node&, std::function<void()> answered)>;
  bool attempt(NodeId via, const char* what, Call call);
  void attempt_kill(NodeId via, const std::shared_ptr<KillInProgress>& kill);
  void try_kill(NodeId via, const std::shared_ptr<KillInProgress>& kill, Duration patience);

  Testbed& testbed_;
  Cluster& cluster_;
  std::map<std::uint64_t, Attempt> attempts_;
  std::uint64_t next_attempt_ = 0;
  std::shared_ptr<KillInProgress> last_kill_;
  std::vector<RequestId> idle_callers_;  // With the sequence number of their last call.
  int kills_in_progress_ = 0;
};

}  // namespace vproc::sim
