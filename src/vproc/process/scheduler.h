// Gives runnable processes a slice each. Jobs take turns, so a job of busy loops delays no other.
#pragma once

#include "vproc/process/resident.h"

namespace vproc {

class Scheduler {
 public:
  explicit Scheduler(Core& core) : core_(core) {}

  void wake(Resident& resident);
  void forget(Resident& resident);
  void remove(Resident& resident);  // It is leaving this node.
  void run(std::size_t slices);
  std::size_t runnable() const { return runnable_; }
  std::vector<Vproc*> running() const;

 private:
  void step(Resident& resident);
  static void swap_pproc(Resident& resident);

  Core& core_;
  Queue<Presence> jobs_;
  std::size_t runnable_ = 0;
  absl::btree_map<Pid, Resident*> ever_busy_;  // So that finding the busy ones visits no sleeping shell.
};

}  // namespace vproc
