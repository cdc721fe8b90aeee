// Checks each process from fork to wait: one place, unique IDs, and one true report of its end.
#pragma once

#include "sim/model/world.h"
#include "vproc/kernel.h"

namespace vproc::sim {

class Lives {
 public:
  explicit Lives(World& world) : world_(world) {}

  Process& start_job(const Vproc& leader, Incarnation at);
  Process& fork(Process& parent, const Vproc& child, const ForkOptions& options);

  void fail_to_fork(const Process& parent, const ForkOptions& options, Error error);

  // Its host was called on `at`: the process is there, and must have kept all its attributes.
  void see(Process& process, const Vproc& self, Incarnation at);
  void check_parent(Process& process, std::uint32_t ppid, Stamp from, ViewNumber view);
  void run(Process& process, std::uint64_t steps_in_image);
  void stop(Process& process);
  void set_disposition(Process& process, int signal, Disposition disposition);
  void exit(Process& process, Status status);
  void finish(Process& process);

  void wait(Process& parent, const WaitFor& what, const Result<std::optional<Waited>>& answer);
  // Whether, now that all is quiet, a wait for `what` has something to return.
  bool has_news(const Process& parent, const WaitFor& what) const;
  // Someone was told how the process ended.
  void report(Process& process, Status status);

  // For when every fault has been dealt with: what was at risk is lost, and orphans are reaped.
  void close_accounts();

 private:
  Process& add(Process process);
  void check_reuse(std::uint32_t number);
  void check_attributes(Process& process, const Vproc& self);
  void take_report(Process& parent, const WaitFor& what, const Waited& waited);
  bool surely_matches(const Process& child, const WaitFor& what) const;
  bool maybe_matches(const Process& child, const WaitFor& what) const;

  World& world_;
};

}  // namespace vproc::sim
