// The request behind `vp frames`, `vp failures` and `vp usage`, which read the rest from the history's
// folder.
#pragma once

#include "client/protocol.h"
#include "history/book.h"

namespace vproc::client {

struct ListUnwritten {
  static constexpr std::string_view name = "unwritten";
  using Reply = history::Unwritten;
  history::Inquiry inquiry;
};

}  // namespace vproc::client
