// Whoever has waited for a lock's last holder must find it free, and a lock lasts until the kernel has closed
// its file. A file server can hold that close up for any time. So the holder waits for it while it is still
// on its node, where no wave and no view waits for the holder.
//
// Only SIGKILL passes a slow close, and the job then fails.
#pragma once

#include "streams/holder/holdings.h"

namespace vproc::streams {

class Unlocks {
 public:
  Unlocks(Timers& timers, Kernel& kernel, Holdings& holdings);

  bool hold_up_exit(Vproc& self);  // As Streams::unlocks_hold_up_exit.
  std::size_t size() const { return exits_.size(); }

 private:
  void pass_for_the_killed();

  Kernel& kernel_;
  Holdings& holdings_;
  absl::btree_map<Pid, bool> exits_;  // Whether each may go on.
  Timer timer_;
};

}  // namespace vproc::streams
