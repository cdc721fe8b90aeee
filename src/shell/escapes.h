// Backslash escapes, as `echo`, `printf` and $'...' read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace vproc::shell {

enum class EscapeStyle : std::uint8_t {
  echo,           // Also printf's %b: octal may start with an extra 0.
  format,         // printf's format.
  dollar_quotes,  // Adds \' \" \xHH and \cX.
};

// Appends what the escape at the front of `rest`, after its backslash, stands for, and consumes it.
void decode_escape(std::string_view& rest, EscapeStyle style, std::string& out);
// Appends all of `text`. False if it stopped at echo's \c.
bool decode_escapes(std::string_view text, EscapeStyle style, std::string& out);

}  // namespace vproc::shell
