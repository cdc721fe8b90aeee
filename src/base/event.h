// A named event: how a part tells the layers above it that something has happened, without knowing them.
#pragma once

#include <functional>
#include <utility>

#include "base/invariant.h"

namespace vproc {

// An event has one listener, which whoever puts the parts together connects. The listener runs inside the
// call that raises the event.
template <class... Arguments>
class Event {
 public:
  void connect(std::function<void(Arguments...)> listener) {
    INVARIANT(!listener_, "an event is connected twice");
    listener_ = std::move(listener);
  }
  void operator()(Arguments... arguments) const { listener_(arguments...); }

 private:
  std::function<void(Arguments...)> listener_;
};

}  // namespace vproc
