// Waits until the coordinators have every record that any node has submitted so far. It goes down and up the
// barrier's tree, whose connections a view change has just warmed.
#pragma once

#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

class Flush {
 public:
  Flush(Context& context, Submitter& submitter);

  // Only the first coordinator starts one, and one at a time. A view change abandons it.
  void start(std::function<void()> done);

 private:
  struct Down;
  struct Up;
  void count_down();

  Context& context_;
  Submitter& submitter_;
  std::function<void()> done_;
  NodeId asker_{};
  std::size_t awaited_ = 0;
};

}  // namespace vproc::ledger
