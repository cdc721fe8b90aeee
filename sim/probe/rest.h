// What must happen once the faults stop: every call is answered, every job can end, and nothing is left.
#pragma once

#include "sim/probe/clients.h"

namespace vproc::sim {

class Rest {
 public:
  Rest(Testbed& testbed, Clients& clients)
      : testbed_(testbed), clients_(clients), cluster_(testbed.cluster()), world_(testbed.world()) {}

  // Runs until nothing is under way, then compares a listing with the model. The director must be idle.
  void settle();
  // Sends `signal` to every job, wakes every process, and runs until all have ended. With SIGCONT it is for
  // the director to end them.
  void end_jobs(int signal);
  // Lets the duplicate filters expire, and then expects every table of every node to be empty.
  void check_nothing_left();

 private:
  using Obstacle = std::optional<std::string>;
  void run_until_clear(const std::function<Obstacle()>& obstacle);
  Obstacle anything_under_way();
  Obstacle under_way(const Process& process);
  Obstacle anything_left();

  Testbed& testbed_;
  Clients& clients_;
  Cluster& cluster_;
  World& world_;
};

}  // namespace vproc::sim
