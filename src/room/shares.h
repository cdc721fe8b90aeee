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

inline constexpr std::string_view share_prefix = "%";

struct Share {
  static constexpr std::uint32_t greatest_weight = 1'000'000;
  static constexpr std::size_t most = 64;  // Each view carries them all to every node.

  std::uint32_t weight = 1;
  std::optional<std::uint32_t> group;  // Only its members, and operators, may start jobs in the account.

  std::string as_stored() const;
  bool operator==(const Share&) const = default;
};
using Shares = std::map<std::string, Share, std::less<>>;

Shares shares_in(const View& view);

}  // namespace vproc::room
