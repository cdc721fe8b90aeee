// The first coordinator's copy in the store of which nodes have orphans, for when every coordinator that knew
// has died. It is written a moment late, and nothing waits for that.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

// The jobs that have orphans on one node.
struct OrphanedJobs {
  std::set<JobId> all;
  std::set<JobId> with_work;  // By Kernel::has_orphaned_work.
  bool operator==(const OrphanedJobs&) const = default;
};

class OrphanArchive {
 public:
  using Lists = std::map<Incarnation, OrphanedJobs>;
  // It lasts for one term. `loaded` is given what earlier terms have left in the store.
  OrphanArchive(Context& context, std::function<void(const Lists&)> loaded);

  // From now on the store is to have these lists, and no others.
  void keep(const Lists& lists);
  void note_change();

 private:
  void read();
  void write();

  Context& context_;
  const Lists* lists_ = nullptr;
  std::optional<Lists> stored_;  // Empty while it is not known.
  std::function<void(const Lists&)> loaded_;
  bool is_busy_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
