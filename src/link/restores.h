// A restore of the store begins a new cluster, whose first view is far beyond all earlier ones. One setting
// marks it, so that nothing which was asked for or granted before it counts afterwards.
#pragma once

#include "base/numbers.h"
#include "link/roster.h"

namespace vproc {

// Its value is that first view, a blank, and a random stamp for tickets (daemon/revocations.h).
inline constexpr const char* restore_key = "restored";

// The first view since the latest restore. 0 if there has been none.
inline ViewNumber restored_in(const View& view) {
  const auto setting = view.settings.find(restore_key);
  if (setting == view.settings.end()) return 0;
  const std::string_view text = setting->second;
  return parse_number<ViewNumber>(text.substr(0, text.find(' '))).value_or(0);
}

}  // namespace vproc
