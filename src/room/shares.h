// The accounts that `vp share` has made. They are among the settings of every view.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "link/roster.h"

namespace vproc::room {

// Jobs that name no account share this one, which always exists.
inline constexpr std::string_view default_account = "default";
inline std::string_view account_name(std::string_view given) {
  return given.empty() ? default_account : given;
}

}  // namespace vproc::room
