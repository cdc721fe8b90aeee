// The first coordinator's copy in the store of which nodes have orphans, for when every coordinator that knew
// has died. It is written a moment late, and nothing waits for that.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class OrphanArchive {
 public:
  using Lists = std::map<Incarnation, std::set<JobId>>;
  OrphanArchive(Context& context, const Lists& lists);

  // Gives what the store has, unless the view changes first. It is kept there until a view has settled.
  void load(std::function<void(const Lists&)> done);
  void note_change();
  void on_view_change();

 private:
  void read();
  void write();

  Context& context_;
  const Lists& lists_;
  std::optional<Lists> stored_;  // Empty while it is not known.
  std::function<void(const Lists&)> loaded_;
  bool is_busy_ = false;
  bool has_read_ = false;  // Until then, a farm without orphans does not call the store.
  Timer timer_;
  std::optional<Lifetime> view_;  // Only on the first coordinator.
};

}  // namespace vproc::ledger
