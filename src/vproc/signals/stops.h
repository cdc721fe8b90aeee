// Stop and continue.
//
// A process that is to stop is held at once, but counts as stopped only when we know whether its group is
// orphaned: a terminal stop is discarded if so, and any stop is owed a hang-up if not. A kill that sends
// SIGSTOP waits for that, so a parent that stops its child and then exits has done so in that order.
#pragma once

#include <absl/container/btree_map.h>

#include "vproc/process/resident.h"

namespace vproc {

class Stops {
 public:
  explicit Stops(Core& core) : core_(core) {}

  // With SIGSTOP, or with a terminal stop, which stays in its queue meanwhile.
  void begin(Resident& process, int signal);
  void resume(Resident& process);

  // `done` may run at once.
  void once_decided(const Resident& process, std::function<void()> done);
  bool has_undecided(Scope scope) const;
  std::size_t size() const { return undecided_.size(); }

 private:
  struct Undecided {
    std::uint64_t ticket = 0;  // Of the question whose answer counts.
    bool unconditional = false;
    std::vector<std::function<void()>> waiters;
  };

  void ask(Resident& process);
  void decide(Pid pid, Pgid group, std::uint64_t ticket, bool orphaned);
  void forget(Pid pid);

  Core& core_;
  absl::btree_map<Pid, Undecided> undecided_;
  std::uint64_t last_ticket_ = 0;
};

}  // namespace vproc
