// Starts a job's first process on another node than the one that was asked for it: for a detached job, which
// must not depend on this node, and for every job if this node takes no work.
//
// It is an ordinary move of a process that has not run yet, so whatever ties the job to this machine, such as
// its working directory, is respected.
#pragma once

#include <functional>
#include <string>

#include "vproc/kernel.h"

namespace vproc {

class SendOff {
 public:
  // Given the reason why the process is still on this machine though others take work, or nothing.
  using Done = std::function<void(bool is_here, const std::string& reason)>;

  // `next_peer` gives another node that takes work, a different one each time, or no_node.
  SendOff(const Roster& roster, Kernel& kernel, std::function<NodeId()> next_peer)
      : roster_(roster), kernel_(kernel), next_peer_(std::move(next_peer)) {}

  // The job's leader is held back here. If `done` says that it is still here, it is still held back.
  // It goes to one of `shunned` only if there is no other peer.
  void begin(JobId job, const NodeSet& shunned, Done done);

 private:
  struct Errand {
    JobId job;
    NodeSet shunned;
    Done done;
    int refusals = 0;
    std::string reason;  // For the first refusal by another machine.
  };

  void try_next(Errand errand);
  bool is_neighbour(NodeId node) const;
  NodeId choose(bool wants_neighbour, const NodeSet& shunned) const;

  const Roster& roster_;
  Kernel& kernel_;
  std::function<NodeId()> next_peer_;
};

}  // namespace vproc
