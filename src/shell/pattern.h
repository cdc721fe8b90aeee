// Pattern matching notation (XCU 2.13), on bytes. A backslash quotes the next character.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace vproc::shell {

// Matching never backtracks past a star. It throws ShellError rather than hold up the node for long.
bool matches(std::string_view pattern, std::string_view text);

enum class End : bool { front, back };
// What is left of `text` without the shortest or longest match at that end.
std::string_view trim(std::string_view text, std::string_view pattern, End end, bool longest);

bool has_wildcard(std::string_view pattern);
void append_escaped(std::string& pattern, std::string_view literal);
std::string unescaped(std::string_view pattern);

}  // namespace vproc::shell
