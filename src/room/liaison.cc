#include "room/liaison.h"

#include "base/callbacks.h"

namespace vproc::room {

Liaison::Liaison(Post& post, Kernel& kernel) : post_(post), kernel_(kernel) {
  post.on<Call>([this](Incarnation from, Call call) {
    if (latest_caller_ && latest_caller_->tenure >= call.tenure) return;
    latest_caller_ = {from, call.tenure};
    answer();
  });
  add_listener(kernel.hooks().ready, [this] { answer(); });
}

void Liaison::answer() {
  if (!latest_caller_ || !kernel_.is_ready()) return;
  followed_ = latest_caller_;
  called();
}

}  // namespace vproc::room
