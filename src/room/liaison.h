// This node's line to the matcher. The node follows the latest tenure that has called it, and from its answer
// on obeys no earlier one.
#pragma once

#include "link/post.h"
#include "room/protocol.h"
#include "vproc/kernel.h"

namespace vproc::room {

class Liaison {
 public:
  // Adds itself to KernelHooks::ready. A node answers no call until then, since a need could not fork on it.
  Liaison(Post& post, Kernel& kernel);

  bool follows(Tenure tenure) const { return followed_ && followed_->tenure == tenure; }
  // Fills in the message's tenure. If no matcher has called yet, the message is dropped.
  template <class M>
  void tell(M message) {
    if (!followed_) return;
    message.tenure = followed_->tenure;
    post_.send(followed_->matcher, message);
  }

  // A matcher that knows nothing of this node has called. Each listener tells it again all that still holds.
  std::function<void()> called;

 private:
  struct Seat {
    Incarnation matcher;
    Tenure tenure = 0;
  };

  void answer();

  Post& post_;
  const Kernel& kernel_;
  std::optional<Seat> latest_caller_, followed_;
};

}  // namespace vproc::room
