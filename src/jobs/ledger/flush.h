// Waits until this coordinator has heard every record that any node has submitted so far, and that could ever
// reach the store. It needs no settled view. models/ledger_inquest.pml checks it.
//
// Every member answers, behind its submissions, or dies. One that died may have reached only another
// coordinator, which hands that on at the verdict. So the coordinators then answer again.
#pragma once

#include <set>

#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class Flush {
 public:
  explicit Flush(Context& context);

  // Flushes may overlap. A new term abandons them.
  void start(std::function<void()> done);
  void on_view_change();

 private:
  struct Ask;
  struct Answer;
  struct Round {
    ViewNumber term = 0;
    std::set<Incarnation> awaited;
    std::function<void()> done;
  };

  void begin_round(const std::vector<NodeId>& nodes, std::function<void()> done);
  void end_rounds();

  Context& context_;
  std::map<std::uint64_t, Round> rounds_;
  std::uint64_t last_round_ = 0;
};

}  // namespace vproc::ledger
