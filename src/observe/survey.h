// Counts the cluster's processes by job, and gathers each node's measures. It is far cheaper than a
// listing, and only approximate: a process that moves meanwhile may be missed, or counted twice.
#pragma once

#include "observe/types.h"
#include "vproc/kernel.h"

namespace vproc::observe {

class Survey {
 public:
  using Done = std::function<void(const Census&)>;

  Survey(Roster& roster, Timers& timers, Post& post, Kernel& kernel, std::function<Measures()> measure);

  // Callers that overlap share one round. Nodes that have not answered within a second are its gaps.
  void take(Done done);

 private:
  struct Ask;
  struct Answer;

  Answer count(std::uint64_t round) const;
  void add(NodeId node, Answer answer);
  void finish();

  Roster& roster_;
  Post& post_;
  Kernel& kernel_;
  std::function<Measures()> measure_;
  std::vector<Done> waiting_;
  std::uint64_t round_ = 0;
  std::size_t awaited_ = 0;
  Census census_;
  Timer patience_;
};

}  // namespace vproc::observe
