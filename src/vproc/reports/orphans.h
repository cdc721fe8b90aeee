// Gives the children of an exiting parent to a subreaper or to init, and waits until each has its new parent.
//
// A living child is told, and asks for adoption itself. For one that has ended this node does so, with its
// status, and then reports its exit. So the subreaper has the status once, whatever is sent again.
#pragma once

#include <absl/container/btree_map.h>

#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/in_flight.h"
#include "vproc/process/resident.h"
#include "vproc/routing/courier.h"

namespace vproc {

class Orphans {
 public:
  Orphans(const Roster& roster, const KernelHooks& hooks, ChildTables& child_tables, InFlight& in_flight,
          Courier& courier);

  // `done` runs, perhaps at once, when they all have their new parent.
  void orphan_all(Resident& parent, std::function<void()> done);
  // A child has ended before it heard. `passed_on` runs once a subreaper has its status, or at once if none
  // is to have it from this call. This call may be the end of the parent.
  void on_exit(Pid parent, const request::Report& exit, std::function<void()> passed_on);
  bool is_handing_over(Pid parent, Pid child) const { return is_at(parent, child, Step::handing_over); }
  // Whether another parent here sees to a child that `former` has left, and is looking for. A lost child may
  // have been adopted, and only its last parent knows of all the subreapers that may have it next.
  bool is_taken_over(Pid former, Pid child) const;
  bool has_untold_children(Pid parent) const { return families_.contains(parent); }
  std::size_t size() const { return families_.size(); }

 private:
  enum class Step : std::uint8_t { telling, handing_over };
  struct Unsettled {
    Step step;
    std::uint64_t errand = 0;  // That tells the child.
  };
  struct Family {
    std::vector<Pid> subreapers;
    absl::btree_map<Pid, Unsettled> unsettled;
    std::function<void()> done;
    bool is_loss_final = false;  // That of a child.
  };

  void tell(Pid parent, const ChildTable::Entry& entry, JobId job);
  void hand_over(Pid parent, request::Adopt adoption, std::size_t subreaper, std::function<void()> passed_on);
  void settle(Pid parent, Pid child, Step step);
  bool is_at(Pid parent, Pid child, Step step) const;
  void on_not_found(Pid parent, const Child& child, JobId job, std::function<void()> done);

  const Roster& roster_;
  const KernelHooks& hooks_;
  ChildTables& child_tables_;
  InFlight& in_flight_;
  Courier& courier_;
  absl::btree_map<Pid, Family> families_;  // By parent.
};

}  // namespace vproc
