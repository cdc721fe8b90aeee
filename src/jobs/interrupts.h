// Ctrl-C and hang-up: one signal to a whole job, a grace, then SIGKILL for what is left.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "vproc/kernel.h"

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

  Interrupts(const Roster& roster, Timers& timers, Kernel& kernel);
  ~Interrupts();

  // `delivered` is called when every process has the signal. The grace starts only then, so it does not run
  // while a silent node holds up the delivery. It goes on whatever becomes of the caller.
  void interrupt(const Order& order, std::function<void(Result<>)> delivered);
  // The same with SIGHUP. However many nodes do this for one job, each process gets it once.
  void hang_up(JobId job, Duration grace);

  std::size_t graces_running() const { return graces_.size(); }

 private:
  struct Grace;

  void start_grace(JobId job, Duration length);
  void take_roll(Grace& grace);
  void on_roll(Grace& grace, Result<> answer);
  void signal(JobId job, int signal, std::function<void(Result<>)> done);

  const Roster& roster_;
  Timers& timers_;
  Kernel& kernel_;
  std::map<JobId, std::unique_ptr<Grace>> graces_;
  std::uint64_t signals_sent_ = 0;
};

}  // namespace vproc
