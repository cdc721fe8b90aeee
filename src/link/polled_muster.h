// A muster for a caller that asks again and again whether it is over, and so keeps no callback waiting.
#pragma once

#include "link/musters.h"

namespace vproc {

class PolledMuster {
 public:
  explicit PolledMuster(ViewNumber view) : view_(view) {}

  // The members are not called until this is first asked.
  bool is_over(Musters& musters) {
    if (!std::exchange(is_called_, true)) musters.await(view_, [] {});
    return musters.is_over(view_);
  }

 private:
  ViewNumber view_;
  bool is_called_ = false;
};

}  // namespace vproc
