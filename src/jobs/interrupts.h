// Ctrl-C and hang-up: one signal to a whole job, a grace, then SIGKILL for what is left.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "jobs/ledger.h"

namespace vproc {

class Interrupts {
 public:
  struct Order {
    RequestId id;  // The same in every retry, on whichever node.
    JobId job;
    Uid uid{};
    int signal = SIGINT;  // With 0, only the grace and the SIGKILL remain to be done.
    Duration grace;
  };

  // Takes Ledger::on_kill_owed.
  Interrupts(const Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger);
  ~Interrupts();

  // `delivered` is called when every process has the signal. The grace starts only then, so it does not run
  // while a silent node holds up the delivery. It goes on whatever becomes of the caller. Once it has
  // outlasted its first slice it is on record, and goes on whatever becomes of this node.
  void interrupt(const Order& order, std::function<void(Result<>)> delivered);
  // The same with SIGHUP, and then detaches the job. However many nodes do this for one job, each process
  // gets it once.
  void hang_up(JobRecord job);

  std::size_t graces_running() const { return graces_.size(); }
  bool has_unrecorded_grace() const;

 private:
  struct Grace;
  // A grace acts with the rights of the user who began it, so one user's has no bearing on another's.
  struct Target {
    JobId job;
    Uid as{};
    auto operator<=>(const Target&) const = default;
  };

  void start_grace(Target target, Duration length, Duration delivery = {});
  void record_kill_after(Target target, Duration grace);
  void take_roll(Grace& grace);
  void on_roll(Grace& grace, Result<> answer);
  void signal(Target target, int signal, std::function<void(Result<>)> done);

  const Roster& roster_;
  Timers& timers_;
  Kernel& kernel_;
  Ledger& ledger_;
  std::map<Target, std::unique_ptr<Grace>> graces_;
  std::uint64_t signals_sent_ = 0;
};

}  // namespace vproc
