// Finds processes and groups without their tracker, by asking every node. It can only say "found".
#pragma once

#include <absl/container/btree_set.h>

#include "link/post.h"
#include "vproc/types.h"

namespace vproc {

struct Core;

class Seeker {
 public:
  using Broadcast = std::uint64_t;  // Counts this node's.

  explicit Seeker(Core& core);

  // Seeks made close together share one broadcast. The courier and the resolver hear what is found.
  void seek(Scope scope);
  Broadcast last_broadcast() const { return last_broadcast_; }

 private:
  struct Seek;
  struct Found;
  void broadcast();
  void on(const Seek& seek);

  Core& core_;
  absl::btree_set<Scope> wanted_;
  Broadcast last_broadcast_ = 0;
  Timer timer_;
  Instant quiet_until_;
};

}  // namespace vproc
