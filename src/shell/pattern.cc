#include "shell/pattern.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <span>

#include <cstring>
#include "shell/error.h"

namespace vproc::shell {
namespace {

constexpr std::size_t none = std::string_view::npos;
constexpr std::size_t max_bracket = 1024;  // Or a run of [ would take quadratic time.

using Test = bool (*)(unsigned char);
Test named_class(std::string_view name) {
  constexpr auto classes =
      std::to_array<std::pair<std::string_view, Test>>({{"alnum", absl::ascii_isalnum},
                                                        {"alpha", absl::ascii_isalpha},
                                                        {"blank", absl::ascii_isblank},
                                                        {"cntrl", absl::ascii_iscntrl},
                                                        {"digit", absl::ascii_isdigit},
                                                        {"graph", absl::ascii_isgraph},
                                                        {"lower", absl::ascii_islower},
                                                        {"print", absl::ascii_isprint},
                                                        {"punct", absl::ascii_ispunct},
                                                        {"space", absl::ascii_isspace},
                                                        {"upper", absl::ascii_isupper},
                                                        {"xdigit", absl::ascii_isxdigit}});
  const auto* found = std::ranges::find(classes, name, &std::pair<std::string_view, Test>::first);
  return found != classes.end() ? found->second : nullptr;
}

struct Bracket {
  std::size_t length = 0;  // 0 if the [ is an ordinary character.
  std::bitset<256> members;
};

// Reads the bracket expression at the front of `pattern`.
Bracket read_bracket(std::string_view pattern, Effort& effort) {
  std::string_view rest = pattern.substr(1, max_bracket);
  const auto take_member = [&] {
    const bool named = rest.size() > 4 && rest[0] == '[' && (rest[1] == '.' || rest[1] == '=') &&
                       rest[3] == rest[1] && rest[4] == ']';
    const std::size_t at = named ? 2 : static_cast<std::size_t>(rest[0] == '\\' && rest.size() > 1);
    const auto member = static_cast<std::uint8_t>(rest[at]);
    rest.remove_prefix(named ? 5 : at + 1);
    return member;
  };
  const bool negated = rest.starts_with('!') || rest.starts_with('^');
  if (negated) rest.remove_prefix(1);
  std::bitset<256> members;
  for (bool first = true; !rest.empty(); first = false) {
    effort.add(1);
    if (rest[0] == ']' && !first)
      return {static_cast<std::size_t>(rest.data() + 1 - pattern.data()), negated ? ~members : members};
    const std::size_t close = rest.starts_with("[:") ? rest.substr(0, 10).find(":]", 2) : none;
    if (const Test test = close != none ? named_class(rest.substr(2, close - 2)) : nullptr) {
      effort.add(8);
      for (unsigned char c = 0; c < 128; ++c) members[c] = members[c] || test(c);
      rest.remove_prefix(close + 2);
      continue;
    }
    const std::uint8_t low = take_member();
    std::uint8_t high = low;
    if (rest.size() > 1 && rest[0] == '-' && rest[1] != ']') {
      rest.remove_prefix(1);
      high = take_member();
    }
    if (low <= high) members |= std::bitset<256>().set() >> (255 - (high - low)) << low;
  }
  return {};
}

bool is_special(char c) { return c == '*' || c == '?' || c == '[' || c == '\\'; }

}  // namespace

Pattern::Pattern(std::string_view text, Effort& effort) : effort_(effort), runs_(1) {
  effort.add(text.size() / 2);
  while (!text.empty()) {
    if (text.front() == '*') {
      runs_.push_back({bytes_.size()});
      text.remove_prefix(1);
      continue;
    }
    Bracket set;
    if (text.front() == '?') set = {1, std::bitset<256>().set()};
    if (text.front() == '[') set = read_bracket(text, effort);
    const bool is_escape = text.front() == '\\' && text.size() > 1;
    if (set.length != 0) sets_.push_back(set.members);
    bytes_.push_back(text[is_escape ? 1 : 0]);
    set_numbers_.push_back(set.length != 0 ? sets_.size() : 0);
    ++runs_.back().size;
    runs_.back().is_literal &= set.length == 0;
    text.remove_prefix(is_escape ? 2 : std::max<std::size_t>(set.length, 1));
  }
}

// How many of the run's atoms fit, from its first. `text` must be as long as the run.
std::size_t Pattern::count_fitting(const Run& run, const char* text) const {
  const char* bytes = bytes_.data() + run.begin;
  const std::uint32_t* set_numbers = set_numbers_.data() + run.begin;
  const std::bitset<256>* sets = sets_.data();
  for (std::size_t at = 0; at < run.size; ++at) {
    const std::uint32_t set = set_numbers[at];
    if (set == 0 ? bytes[at] != text[at] : !sets[set - 1][static_cast<std::uint8_t>(text[at])]) return at;
  }
  return run.size;
}

// Takes the run off that very end of `text`, if it is there.
bool Pattern::strip(const Run& run, std::string_view& text, End end) const {
  if (run.size > text.size()) return false;
  effort_.add_scan(run.size);
  const std::size_t left = text.size() - run.size;
  if (count_fitting(run, text.data() + (end == End::front ? 0 : left)) != run.size) return false;
  text = text.substr(end == End::front ? run.size : 0, left);
  return true;
}

std::size_t Pattern::find(const Run& run, std::string_view text, End from) const {
  if (run.size > text.size()) return none;
  const std::size_t latest = text.size() - run.size;
  if (run.size == 0) return from == End::front ? 0 : latest;
  if (run.is_literal && from == End::front) {  // memmem takes linear time.
    const auto* found =
        static_cast<const char*>(memmem(text.data(), text.size(), &bytes_[run.begin], run.size));
    const std::size_t at = found != nullptr ? found - text.data() : none;
    effort_.add((std::min(at, latest) + run.size) / (run.size == 1 ? 256 : 16));
    return at;
  }
  if (run.is_literal && run.size == 1) {
    const auto* found = static_cast<const char*>(memrchr(text.data(), bytes_[run.begin], text.size()));
    const std::size_t at = found != nullptr ? found - text.data() : none;
    effort_.add((at != none ? latest - at : latest) / 256);
    return at;
  }
  constexpr std::size_t instalment = 256;
  std::size_t comparisons = 0;
  for (std::size_t step = 0; step <= latest; ++step) {
    const std::size_t at = from == End::front ? step : latest - step;
    const std::size_t fitting = count_fitting(run, text.data() + at);
    comparisons += fitting + 1;
    if (comparisons >= instalment || fitting == run.size) effort_.add_scan(std::exchange(comparisons, 0));
    if (fitting == run.size) return at;
  }
  return none;
}

// Takes off that end of `text` all up to and including the run's nearest place, or else its farthest.
bool Pattern::strip_through(const Run& run, std::string_view& text, End end, bool farthest) const {
  effort_.add(1);
  const std::size_t at = find(run, text, (end == End::front) != farthest ? End::front : End::back);
  if (at == none) return false;
  text = end == End::front ? text.substr(at + run.size) : text.substr(0, at);
  return true;
}

bool Pattern::matches(std::string_view text) const {
  if (!strip(runs_.front(), text, End::front)) return false;
  if (runs_.size() == 1) return text.empty();
  return strip(runs_.back(), text, End::back) &&
         std::all_of(runs_.begin() + 1, runs_.end() - 1,
                     [&](const Run& run) { return strip_through(run, text, End::front, false); });
}

std::string_view Pattern::trim(std::string_view text, End end, bool longest) const {
  const std::size_t last = runs_.size() - 1;
  const auto run_at = [&](std::size_t index) -> const Run& {
    return runs_[end == End::front ? index : last - index];
  };
  std::string_view rest = text;
  if (!strip(run_at(0), rest, end)) return text;
  for (std::size_t index = 1; index <= last; ++index) {
    if (!strip_through(run_at(index), rest, end, longest && index == last)) return text;
  }
  return rest;
}

bool matches(std::string_view pattern, std::string_view text, Effort& effort) {
  if (pattern == "*") return true;
  effort.add_scan(pattern.size());
  if (std::ranges::none_of(pattern, is_special)) return pattern == text;
  return Pattern(pattern, effort).matches(text);
}

bool has_wildcard(std::string_view pattern) {
  bool open = false;
  for (std::size_t at = 0; at < pattern.size(); ++at) {
    const char c = pattern[at];
    if (c == '*' || c == '?' || (c == ']' && open)) return true;
    if (c == '[' || c == '/') open = c == '[';
    if (c == '\\') ++at;
  }
  return false;
}

void append_escaped(std::string& pattern, std::string_view literal) {
  for (const char c : literal) {
    if (is_special(c) || c == ']' || c == '-' || c == '!' || c == '^') pattern += '\\';
    pattern += c;
  }
}

std::string unescaped(std::string_view pattern) {
  std::string literal;
  for (std::size_t at = 0; at < pattern.size(); ++at) {
    if (pattern[at] == '\\' && at + 1 < pattern.size()) ++at;
    literal += pattern[at];
  }
  return literal;
}

}  // namespace vproc::shell
