#include "sim/scenario/script.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <fstream>

#include "vproc/signal.h"

namespace vproc::sim {

std::vector<Scenario> read_scenarios(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw ScriptError("cannot read " + path);
  std::vector<Scenario> scenarios;
  for (std::string line; std::getline(file, line);) {
    line = line.substr(0, line.find('#'));
    absl::RemoveExtraAsciiWhitespace(&line);
    Words words(line);
    if (words.skip("scenario")) {
      const std::string_view label = words.next();
      scenarios.push_back({std::string(label.substr(0, label.find(':'))), std::string(words.rest())});
    } else if (!words.empty()) {
      if (scenarios.empty()) words.reject("scenario");
      scenarios.back().lines.push_back(line);
    }
  }
  return scenarios;
}

void expand(const std::string& line, const std::function<void(const std::string&)>& take) {
  Words words(line);
  if (!words.skip("for")) return take(line);
  const std::string variable = fmt::format("${}", words.next());
  const int count = words.number();
  const std::string body(words.rest());
  for (int i = 1; i <= count; ++i) expand(absl::StrReplaceAll(body, {{variable, std::to_string(i)}}), take);
}

std::string_view Words::next() {
  if (empty()) reject("more");
  const std::string_view word = peek();
  rest_.remove_prefix(std::min(word.size() + 1, rest_.size()));
  return word;
}

bool Words::skip(std::string_view word) { return !empty() && peek() == word && !next().empty(); }

int Words::number() {
  int value = 0;
  if (!absl::SimpleAtoi(std::string(peek()), &value)) reject("a number");
  next();
  return value;
}

int Words::signal() {
  const std::optional<int> value = parse_signal(peek());
  if (!value) reject("a signal");
  next();
  return *value;
}

void Words::finish() const {
  if (!empty()) reject("the end of the line");
}

void Words::reject(std::string_view expected) const {
  throw ScriptError(fmt::format("in '{}': expected {} at '{}'", line_, expected, rest_));
}

}  // namespace vproc::sim
