// Numbers from text.
#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace vproc {

// Empty unless all of `text` is one number that fits. Unlike strtol, it allows no blanks and no plus sign.
template <class Integer>
std::optional<Integer> parse_number(std::string_view text, int base = 10) {
  Integer value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace vproc
