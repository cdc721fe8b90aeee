// A former coordinator keeps its jobs' IDs reserved until the reservations of its successors are in force.
#pragma once

#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class Reservations {
 public:
  // `await_load` calls back once this node has loaded the records, as a coordinator.
  Reservations(Context& context, const std::function<void(std::function<void()>)>& await_load);

  void hand_over(const std::vector<JobId>& jobs) { kept_.insert(kept_.end(), jobs.begin(), jobs.end()); }
  void on_new_term();
  std::size_t size() const { return kept_.size(); }

 private:
  struct Ask;
  struct InForce;

  void release_some();

  Context& context_;
  std::vector<JobId> kept_;
  Seats in_force_;
  Timer timer_;
};

}  // namespace vproc::ledger
