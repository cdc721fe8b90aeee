// For a job, a folder in `local_places` is always that of the machine where it was submitted, its *home*.
// This takes a process there when it reaches such a folder elsewhere. It waits while no node there admits it,
// and ends aloud if it could never go.
#pragma once

#include <set>

#include "ties/places.h"
#include "vproc/kernel.h"

namespace vproc::ties {

class Homeward {
 public:
  // As Locality::travel.
  using Travel = std::function<std::optional<std::string>(Vproc&, NodeId)>;
  static constexpr int stuck_status = 126;

  Homeward(const Roster& roster, Timers& timers, Kernel& kernel, const Places& places, Travel travel);

  std::vector<std::string> covered_for(const Job& job) const;
  // The process is woken whenever it should try its call again.
  void send(Vproc& process);
  std::size_t size() const { return waiting_.size(); }

  // The job has changed something in a local place of this machine.
  std::function<void(JobId)> on_written = [](JobId) {};

 private:
  NodeId node_at_home(const Vproc& process) const;
  void give_up(Vproc& process, std::string_view why) const;

  const Roster& roster_;
  Kernel& kernel_;
  const Places& places_;
  Travel travel_;
  std::set<Pid> waiting_;
  std::size_t round_ = 0;
  Timer retry_timer_;
};

}  // namespace vproc::ties
