#include "shell/escapes.h"

#include <charconv>

namespace vproc::shell {
namespace {

// Consumes up to `digits` digits. With none, the value is 0.
char take_number(std::string_view& rest, std::size_t digits, int base) {
  const std::string_view front = rest.substr(0, digits);
  unsigned value = 0;
  rest.remove_prefix(std::from_chars(front.begin(), front.end(), value, base).ptr - front.begin());
  return static_cast<char>(value);
}

}  // namespace

void decode_escape(std::string_view& rest, EscapeStyle style, std::string& out) {
  constexpr std::string_view letters = "\\abefnrtv'\"", meanings = "\\\a\b\033\f\n\r\t\v'\"";
  const bool dollar = style == EscapeStyle::dollar_quotes;
  const char c = rest.empty() ? ' ' : rest.front();
  const std::size_t letter = letters.substr(0, letters.size() - (dollar ? 0 : 2)).find(c);
  if (letter != std::string_view::npos) {
    out += meanings[letter];
    rest.remove_prefix(1);
  } else if (c >= '0' && c <= '7') {
    out += take_number(rest, style == EscapeStyle::echo && c == '0' ? 4 : 3, 8);
  } else if (dollar && c == 'x' && rest.size() > 1 &&
             std::isxdigit(static_cast<std::uint8_t>(rest[1])) != 0) {
    rest.remove_prefix(1);
    out += take_number(rest, 2, 16);
  } else if (dollar && c == 'c' && rest.size() > 1) {
    out += static_cast<char>(rest[1] == '?' ? 0x7f : rest[1] & 0x1f);
    rest.remove_prefix(2);
  } else {
    out += '\\';
  }
}

bool decode_escapes(std::string_view text, EscapeStyle style, std::string& out) {
  for (std::size_t at = text.find('\\'); at != std::string_view::npos; at = text.find('\\')) {
    out.append(text.substr(0, at));
    text.remove_prefix(at + 1);
    if (style == EscapeStyle::echo && text.starts_with('c')) return false;
    decode_escape(text, style, out);
  }
  out.append(text);
  return true;
}

}  // namespace vproc::shell
