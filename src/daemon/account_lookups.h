// Looks users up among the accounts of this machine or of another node's, without waiting. Not every machine
// of a farm need have accounts.
#pragma once

#include <future>
#include <map>

#include "jobs/job_record.h"
#include "link/post.h"
#include "os/accounts.h"

namespace vproc {

class AccountLookups {
 public:
  struct Finding {
    std::optional<os::Memberships> account;
    WallTime since{};  // When the node that has looked began, by its clock,
    WallTime age{};    // and how long ago that was.
  };

  AccountLookups(const Roster& roster, Timers& timers, Post& post, std::function<WallTime()> wall_clock);

  // Null until that node has a recent answer, so ask again. The answer lasts for this turn.
  const Finding* find(Uid user, NodeId node);

 private:
  struct Ask;
  struct Answer;
  struct Lookup {
    std::future<OrErrno<std::optional<os::Memberships>>> pending;  // Only on this machine.
    std::optional<Finding> finding;
    Instant stale_at{};
  };

  void start(Uid user, NodeId node, Lookup& lookup);

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  std::function<WallTime()> wall_clock_;
  WallTime began_;
  std::map<std::pair<Uid, NodeId>, Lookup> lookups_;
};

}  // namespace vproc
