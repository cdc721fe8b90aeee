// Revoked tickets are named in the cluster's settings, so a node that has a view knows of them. Each
// revocation has a random stamp, and a ticket is good only if it bears that of its user's latest. Numbers of
// views could not say which tickets are older, since they go back when the store is put back from a copy.
#pragma once

#include <fmt/core.h>

#include "base/numbers.h"
#include "link/restores.h"
#include "membership/types.h"

namespace vproc {

inline constexpr std::string_view revocation_prefix = "revoked ";

inline std::string revocation_key(Uid user) {
  return fmt::format("{}{}", revocation_prefix, static_cast<std::uint32_t>(user));
}

struct Revocation {
  ViewNumber asked_in = 0;
  std::uint32_t stamp = 0;  // That of an earlier release is 0.

  std::string text() const { return fmt::format("{} {}", asked_in, stamp); }
};

inline Revocation revocation_under(const std::string& key, const View& view) {
  const auto setting = view.settings.find(key);
  if (setting == view.settings.end()) return {};
  const std::string_view text = setting->second;
  const std::size_t blank = text.find(' ');
  Revocation revocation{parse_number<ViewNumber>(text.substr(0, blank)).value_or(0)};
  if (blank != std::string_view::npos)
    revocation.stamp = parse_number<std::uint32_t>(text.substr(blank + 1)).value_or(0);
  return revocation;
}

// All zero if there has been none. A restore may have lost anybody's, so it revokes everybody's tickets.
inline Revocation latest_revocation(const View& view, Uid user) {
  return std::ranges::max({revocation_under(restore_key, view), revocation_under(revocation_key(user), view)},
                          {}, &Revocation::asked_in);
}

// Of all users. It changes with each new one.
inline std::string revocations_in(const View& view) {
  std::string all;
  for (const auto& [key, value] : view.settings) {
    if (key.starts_with(revocation_prefix)) all += fmt::format("{}={};", key, value);
  }
  return all;
}

}  // namespace vproc
