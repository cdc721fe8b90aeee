// A script's `#!` line.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace vproc {

// The words after the `#!` with which `text` begins, less any `env`, any comment and any `-` or `--` at the
// end.
inline std::vector<std::string> interpreter_and_options(std::string_view text) {
  const std::string_view line = text.substr(2, text.find('\n') - 2);
  std::vector<std::string> words;
  for (std::size_t end = 0, start = 0; (start = line.find_first_not_of(" \t", end)) != line.npos;) {
    if (line[start] == '#') break;
    end = line.find_first_of(" \t", start);
    words.emplace_back(line.substr(start, end - start));
  }
  if (!words.empty() && (words.front() == "env" || words.front().ends_with("/env"))) {
    words.erase(words.begin());
    if (!words.empty() && words.front() == "-S") words.erase(words.begin());
  }
  if (!words.empty() && (words.back() == "-" || words.back() == "--")) words.pop_back();
  return words;
}

}  // namespace vproc
