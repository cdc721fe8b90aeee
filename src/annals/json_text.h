// Strings for JSON that is written piece by piece, since a tree for each of many rows would be slow.
#pragma once

#include <string>
#include <string_view>

namespace vproc::annals {

// With its quotes. Bytes that are not UTF-8 are replaced, and every control code is escaped.
void append_json_string(std::string& out, std::string_view text);
// All its bytes in hexadecimal, if append_json_string would replace some. Otherwise empty.
std::string hex_unless_utf8(std::string_view text);
// What a reader finds where append_json_string has written `text`.
std::string as_utf8(std::string_view text);
// `json` is the library's. That escapes only the codes below the space, and a terminal obeys U+007F to U+009F
// too.
void append_without_control_codes(std::string& out, std::string_view json);

}  // namespace vproc::annals
