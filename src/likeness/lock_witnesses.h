// Has another machine look whether a lock that is held here shows there. A FUSE program may take locks and
// keep them to its own machine, which nothing on that machine reveals.
#pragma once

#include "base/lifetime.h"
#include "streams/file_system.h"
#include "vproc/kernel.h"

namespace vproc::likeness {

class LockWitnesses {
 public:
  // Empty if no machine that was asked has the file, or none has answered in time.
  using Done = std::function<void(std::optional<bool> is_seen)>;

  LockWitnesses(const Roster& roster, Timers& timers, Post& post, FileSystem& files);

  // Nobody else may have a lock on the file.
  void ask(const Job& job, local::TestLock test, Done done);

 private:
  struct Ask;
  struct Told;
  struct Inquiry {
    Job job;
    local::TestLock test;
    Done done;
    Instant until;
    std::vector<NodeId> unasked;  // The last is next.
    int unanswered = 0;
  };

  std::vector<NodeId> choose_witnesses(const Job& job) const;
  void ask_next(std::uint64_t id);
  void review();

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  std::map<std::uint64_t, Inquiry> inquiries_;
  std::uint64_t last_id_ = 0;
  Timer review_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::likeness
