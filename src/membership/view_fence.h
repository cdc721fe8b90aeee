// Lets any transaction in the store depend on the view.
#pragma once

#include "base/ids.h"
#include "membership/store.h"

namespace vproc {

// Holds exactly while `view` is the latest. So a write that expects it is made before the next view is, or
// never. View 0 is an empty store.
inline Store::Entry view_fence(ViewNumber view) {
  return {"view/number", view == 0 ? std::nullopt : std::optional(std::to_string(view))};
}

}  // namespace vproc
