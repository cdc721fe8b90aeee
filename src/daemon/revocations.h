// Revoked tickets are named in the cluster's settings, so a node that has a view knows of them. For each
// user, those that were issued up to some view are void.
#pragma once

#include <fmt/core.h>

#include "base/numbers.h"
#include "membership/types.h"

namespace vproc {

inline constexpr std::string_view revocation_prefix = "revoked ";

inline std::string revocation_key(Uid user) {
  return fmt::format("{}{}", revocation_prefix, static_cast<std::uint32_t>(user));
}

inline ViewNumber revoked_up_to(const View& view, Uid user) {
  const auto setting = view.settings.find(revocation_key(user));
  return setting == view.settings.end() ? 0 : parse_number<ViewNumber>(setting->second).value_or(0);
}

// Of any user's.
inline ViewNumber latest_revocation(const View& view) {
  ViewNumber latest = 0;
  for (const auto& [key, value] : view.settings) {
    if (key.starts_with(revocation_prefix))
      latest = std::max(latest, parse_number<ViewNumber>(value).value_or(0));
  }
  return latest;
}

}  // namespace vproc
