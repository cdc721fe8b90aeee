// Lengths of time as users write them.
#pragma once

#include <chrono>
#include <optional>
#include <string_view>

#include "base/numbers.h"

namespace vproc {

// Such as "90s", "20m", "12h", "14d" or "2w".
inline std::optional<std::chrono::seconds> parse_span(std::string_view text) {
  using namespace std::chrono_literals;
  const auto count = parse_number<std::uint32_t>(text.substr(0, text.size() - 1));
  for (const auto& [letter, unit] :
       {std::pair('s', 1s), {'m', 1min}, {'h', 1h}, {'d', 24h}, {'w', 7 * 24h}}) {
    if (count && text.ends_with(letter)) return *count * unit;
  }
  return std::nullopt;
}

}  // namespace vproc
