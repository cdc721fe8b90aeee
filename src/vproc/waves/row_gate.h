// A process that has arrived during a listing moves on only once the lister has its row.
//
// It may have come here after this node gave its first rows. If it went on to a node that had given its last,
// and this node then died, the listing would miss it. A listing that reaches this node after the process has
// been confirmed here needs no such care, since the process is then among the first rows.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/resident.h"
#include "vproc/waves/active_waves.h"

namespace vproc {

class RowGate {
 public:
  RowGate(const Roster& roster, Post& post, ActiveWaves& active_waves);

  // Calls `done`, perhaps at once, when each node that is listing the process has its row or has died.
  void show(const Resident& process, std::function<void()> done);
  // The same for a process that has a new subreaper, which a census must know before it can lose its parent.
  void show_again(const Resident& process, std::function<void()> done);
  std::size_t size() const { return unseen_.size(); }

  void on_view();

 private:
  struct Show;
  struct Seen;
  struct Unseen {
    Incarnation lister;
    std::function<void()> done;
  };

  void show(const Resident& process, std::uint64_t up_to, std::function<void()> done);

  const Roster& roster_;
  Post& post_;
  ActiveWaves& active_waves_;
  absl::btree_map<std::uint64_t, Unseen> unseen_;
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc
