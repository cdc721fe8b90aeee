// The end of a process.
//
// Invariant: we hold a child's status until its parent acknowledges that it holds a copy. Releasing it on
// sending would lose the status whenever the report reaches a node that the parent has just left.
// No parent hears of an exit before its children are init's, and any group that it orphans has been hung up.
// Init is PID 1 on every node: an orphan is reaped where it ends.
#pragma once

#include <absl/container/btree_map.h>

#include "vproc/kernel.h"
#include "vproc/process/resident.h"
#include "vproc/routing/requests.h"

namespace vproc {

class Exits {
 public:
  explicit Exits(Core& core) : core_(core) {}

  // Only marks it, so it is safe while the members of a group are being visited.
  void begin(Resident& process, Status status);
  // Kernel::add_notice. The job's end is not told until the notice is stored.
  void add_notice(JobId job, const Notice& notice, std::function<void()> stored);
  // Once its pproc has finished, takes it off this node and reports. It may be destroyed by this call.
  void finish(Resident& process);
  // Its report waits no longer for what it left to reach its parent.
  void hurry(Resident& process);

  bool awaits_debt(Resident& process);  // Whether its exit must. If so, it will be woken.
  void keep_job_until_safe(Resident& process);
  void note_doubt(JobId job);  // That output of the job has been passed, and may be lost.

  // Sends the reports that are ready, siblings together.
  void send_reports();

  bool is_reporting(Pid pid) const;
  std::uint64_t last_ticket() const { return last_ticket_; }
  bool in_flight(Scope scope, std::uint64_t up_to_ticket) const;
  std::size_t size() const { return reporting_.size(); }

 private:
  struct Bequeathing {
    KernelHooks::Confirm closes;
    bool may_go = false;
  };

  void resume(Resident& process);
  void conclude(Resident& process, const KernelHooks::Confirm& closes);
  bool can_leave_debt(Resident& process) const;
  void leave_debt(Resident& process);
  void announce(const Resident& process);
  void leave(Resident& process, const KernelHooks::Confirm& closes);
  struct Unsent {
    Pid parent;
    NodeId parent_node;
    std::uint64_t ticket;
    request::Report report;
    Resident* process;  // In `reporting_`.
  };

  void send(std::span<Unsent> siblings);

  Core& core_;
  absl::btree_map<Pid, Bequeathing> bequeathing_;
  absl::btree_map<std::uint64_t, std::unique_ptr<Resident>> reporting_;
  std::vector<Unsent> unsent_;
  std::uint64_t last_ticket_ = 0;
};

}  // namespace vproc
