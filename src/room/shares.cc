#include "room/shares.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/numbers.h"

namespace vproc::room {

std::string Share::as_stored() const {
  return group ? fmt::format("{} {}", weight, *group) : std::to_string(weight);
}

Shares shares_in(const View& view) {
  Shares shares{{std::string(default_account), {}}};
  for (const auto& [key, value] : view.settings) {
    if (!key.starts_with(share_prefix)) continue;
    const std::size_t blank = value.find(' ');
    Share& share = shares[key.substr(share_prefix.size())];
    share.weight = std::max(parse_number<std::uint32_t>(value.substr(0, blank)).value_or(1), 1U);
    if (blank != std::string::npos) share.group = parse_number<std::uint32_t>(value.substr(blank + 1));
  }
  return shares;
}

}  // namespace vproc::room
