#include "annals/json_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace vproc::annals {

void append_json_string(std::string& out, std::string_view text) {
  const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
  if (std::ranges::all_of(text, is_plain)) {
    out.append(1, '"').append(text).append(1, '"');
    return;
  }
  append_without_control_codes(
      out, nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string hex_unless_utf8(std::string_view text) try {
  if (!std::ranges::all_of(text, absl::ascii_isascii)) std::ignore = nlohmann::json(text).dump();
  return {};
} catch (const nlohmann::json::type_error&) {
  return absl::BytesToHexString(std::string(text));
}

std::string as_utf8(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return std::string(text);
  std::string json;
  append_json_string(json, text);
  return nlohmann::json::parse(json);
}

void append_without_control_codes(std::string& out, std::string_view json) {
  for (const char byte : json) {
    const auto code = static_cast<unsigned char>(byte);
    const bool ends_control_code = code >= 0x80 && code < 0xa0 && out.back() == '\xc2';
    if (ends_control_code) out.pop_back();
    if (ends_control_code || code == 0x7f) {
      out += fmt::format("\\u{:04x}", code);
    } else {
      out += byte;
    }
  }
}

}  // namespace vproc::annals
