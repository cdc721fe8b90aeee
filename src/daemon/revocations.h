// Revoked tickets are named in the cluster's settings, so a node that has a view knows of them. For each
// user, those that were issued up to some view are void.
#pragma once

#include <fmt/core.h>

#include "base/numbers.h"
#include "membership/types.h"

namespace vproc {

inline std::string revocation_key(Uid user) {
  return fmt::format("revoked {}", static_cast<std::uint32_t>(user));
}

inline ViewNumber revoked_up_to(const View& view, Uid user) {
  const auto setting = view.settings.find(revocation_key(user));
  return setting == view.settings.end() ? 0 : parse_number<ViewNumber>(setting->second).value_or(0);
}

}  // namespace vproc
