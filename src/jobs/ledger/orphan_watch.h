// Notices when node failure kills a process that has no parent to report it.
//
// A node tells the coordinators which jobs have orphans on it, and they keep that in memory. When the node dies,
// they put a notice on each of those jobs, before the view settles and so before any of them can end.
#pragma once

#include <set>

#include "jobs/ledger/scribe.h"
#include "jobs/ledger/shelf.h"

namespace vproc::ledger {

class OrphanWatch {
 public:
  // Takes KernelHooks::orphans_changed.
  OrphanWatch(Context& context, Scribe& scribe, const Shelf& shelf);

  void on_view_change();
  std::size_t size() const { return here_.size() + elsewhere_.size(); }

 private:
  struct Orphans;

  void note(JobId job, bool has_orphans);
  void tell();

  Context& context_;
  Scribe& scribe_;
  const Shelf& shelf_;
  std::set<JobId> here_;
  std::set<NodeId> told_;  // Those that were last told of some.
  Timer timer_;
  std::map<Incarnation, std::set<JobId>> elsewhere_;
};

}  // namespace vproc::ledger
