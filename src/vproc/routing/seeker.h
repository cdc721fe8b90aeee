// Finds processes and groups without their tracker, by asking every node. It can only say "found".
#pragma once

#include <absl/container/btree_set.h>

#include "link/post.h"
#include "vproc/types.h"

namespace vproc {

struct Core;

class Seeker {
 public:
  explicit Seeker(Core& core);

  // Seeks made close together share one broadcast. The courier and the waves hear what is found.
  void seek(Scope scope);

 private:
  struct Seek;
  struct Found;
  void broadcast();
  void on(const Seek& seek);

  Core& core_;
  absl::btree_set<Scope> wanted_;
  Timer timer_;
  Instant quiet_until_;
};

}  // namespace vproc
