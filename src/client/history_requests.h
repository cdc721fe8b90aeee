// The requests behind `vp frames`, `vp failures` and `vp usage`.
#pragma once

#include "client/protocol.h"
#include "history/book.h"

namespace vproc::client {

struct ListUnwritten {
  static constexpr std::string_view name = "unwritten";
  using Reply = history::Unwritten;
  history::Inquiry inquiry;
};

struct ReadHistory {
  static constexpr std::string_view name = "read history";
  using Reply = std::string;  // Shorter than Excerpt::longest only at the end.
  history::Excerpt excerpt;
};

}  // namespace vproc::client
