// Decides whether a call may return before it has taken effect, and whether it must first wait for those that
// have.
#pragma once

#include "streams/holder/descriptions.h"
#include "streams/holder/loans.h"

namespace vproc::streams {

class Deferral {
 public:
  Deferral(Kernel& kernel, Homes& homes, Holdings& holdings, Queues& queues, Loans& loans)
      : kernel_(kernel), homes_(homes), holdings_(holdings), queues_(queues), loans_(loans) {}

  // What a process owes before anyone may see it write to that stream.
  std::function<Debt(Vproc&, const Description&)> debt_of_write;
  std::function<void(Holding&, bool is_by_frame)> on_far_write;  // Of a frame or a real program.

  // For a call that is ready, and is not known to fail. True if it has been ended, or made to wait.
  bool intercept(Call& call, Vproc& self);
  // For one that is now going to the job's client.
  void prepare_for_client(Call& call, Vproc& self);
  void prepare_for_home(Call& call, Vproc& self);  // Or to the home of a pipe or file.
  // The job may be about to change a file from this node.
  void forget_file_contents(JobId job);
  bool is_shell(Vproc& self) const { return kernel_.pproc_of(self).kind() == HostKind::shell; }

 private:
  bool defer(Call& call, Vproc& self, const Plain& stream);
  bool defer(Call& call, Vproc& self, const std::shared_ptr<Holding>& holding);
  bool read_from_loan(Call& call, Vproc& self, const Loans::Source& source);
  bool pass_debt_through(const Call& call, Vproc& self, const Holding& holding);
  bool wait_for_debt(Call& call, Vproc& self);

  Kernel& kernel_;
  Homes& homes_;
  Holdings& holdings_;
  Queues& queues_;
  Loans& loans_;
  absl::btree_map<std::pair<JobId, Debt>, std::unique_ptr<Waiters>> waiters_;
};

}  // namespace vproc::streams
