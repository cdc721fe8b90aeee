// Gives the children of an exiting parent to init, and waits until each knows it or has ended.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/resident.h"
#include "vproc/routing/courier.h"

namespace vproc {

class Orphans {
 public:
  Orphans(const Roster& roster, const KernelHooks& hooks, ChildTables& child_tables, Courier& courier);

  // Init takes the parent's children, and reaps its zombies. `done` runs, perhaps at once, when they know.
  void orphan_all(Resident& parent, std::function<void()> done);
  // The child knows, or has ended. This call may be the end of the parent.
  void on_orphaned(Pid parent, Pid child);
  std::size_t size() const { return families_.size(); }

 private:
  struct Family {
    absl::btree_set<Pid> untold;
    std::function<void()> done;
  };

  void note_if_lost(Pid parent, Pid child, JobId job, const Whereabouts& where);

  const Roster& roster_;
  const KernelHooks& hooks_;
  ChildTables& child_tables_;
  Courier& courier_;
  absl::btree_map<Pid, Family> families_;  // By parent.
};

}  // namespace vproc
