#include "shell/pattern.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <span>

#include "shell/error.h"

namespace vproc::shell {
namespace {

constexpr std::size_t none = std::string_view::npos;
constexpr std::size_t max_comparisons = std::size_t{1} << 27;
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
  bool contains = false;
};

// Reads the bracket expression at the front of `pattern`, and says whether it contains `c`.
Bracket read_bracket(std::string_view pattern, std::uint8_t c) {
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
  bool found = false;
  for (bool first = true; !rest.empty(); first = false) {
    if (rest[0] == ']' && !first)
      return {static_cast<std::size_t>(rest.data() + 1 - pattern.data()), found != negated};
    const std::size_t close = rest.starts_with("[:") ? rest.substr(0, 10).find(":]", 2) : none;
    if (const Test test = close != none ? named_class(rest.substr(2, close - 2)) : nullptr) {
      found = found || test(c);
      rest.remove_prefix(close + 2);
      continue;
    }
    const std::uint8_t low = take_member();
    std::uint8_t high = low;
    if (rest.size() > 1 && rest[0] == '-' && rest[1] != ']') rest.remove_prefix(1), high = take_member();
    found = found || (low <= c && c <= high);
  }
  return {};
}

// A pattern is runs of one-character atoms, between stars. Each run has a fixed length, so the earliest
// place for it is always the best, except for the last run of a longest match.
class Matcher {
 public:
  Matcher(std::string_view pattern, std::string_view text, End from) : text_(text), from_(from) {
    for (std::size_t at = 0; at < pattern.size(); at += atoms_.back().size()) {
      std::size_t length = pattern[at] == '\\' ? 2 : 1;
      if (pattern[at] == '[') {
        length = std::max<std::size_t>(1, read_bracket(pattern.substr(at), 0).length);
        spend(std::min(pattern.size() - at, max_bracket));
      }
      spend(16);
      atoms_.push_back(pattern.substr(at, length));
    }
    if (from == End::back) std::ranges::reverse(atoms_);
  }

  // The length of a match that starts at our end of the text.
  std::optional<std::size_t> match(bool longest) {
    Run rest(atoms_.data(), atoms_.size());
    Run run = take_run(rest);
    if (!fits(run, 0)) return std::nullopt;
    std::size_t at = run.size();
    while (!rest.empty()) {
      rest = rest.subspan(1);
      run = take_run(rest);
      const std::size_t start = find(run, at, longest && rest.empty());
      if (start == none) return std::nullopt;
      at = start + run.size();
    }
    return at;
  }

 private:
  using Run = std::span<const std::string_view>;

  static Run take_run(Run& rest) {
    const Run run(rest.begin(), std::ranges::find(rest, "*"));
    rest = rest.subspan(run.size());
    return run;
  }

  static bool accepts(std::string_view atom, char c) {
    if (atom.size() > 2) return read_bracket(atom, c).contains;
    return atom.back() == c || atom == "?";
  }

  void spend(std::size_t comparisons) {
    comparisons_ += comparisons;
    if (comparisons_ > max_comparisons) raise_error("pattern is too costly to match");
  }

  bool fits(Run run, std::size_t at) {
    if (at + run.size() > text_.size()) return false;
    for (const std::string_view atom : run) {
      spend(atom.size());
      if (!accepts(atom, text_[from_ == End::front ? at : text_.size() - 1 - at])) return false;
      ++at;
    }
    return true;
  }

  std::size_t find(Run run, std::size_t from, bool last) {
    if (from + run.size() > text_.size()) return none;
    const std::size_t latest = text_.size() - run.size();
    for (std::size_t step = 0; step <= latest - from; ++step) {
      const std::size_t at = last ? latest - step : from + step;
      if (fits(run, at)) return at;
    }
    return none;
  }

  absl::InlinedVector<std::string_view, 32> atoms_;
  std::string_view text_;
  End from_;
  std::size_t comparisons_ = 0;
};

bool is_special(char c) { return c == '*' || c == '?' || c == '[' || c == '\\'; }

}  // namespace

bool matches(std::string_view pattern, std::string_view text) {
  if (pattern == "*") return true;
  if (std::ranges::none_of(pattern, is_special)) return pattern == text;
  return Matcher(pattern, text, End::front).match(true) == text.size();
}

std::string_view trim(std::string_view text, std::string_view pattern, End end, bool longest) {
  const std::size_t length = Matcher(pattern, text, end).match(longest).value_or(0);
  return end == End::front ? text.substr(length) : text.substr(0, text.size() - length);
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
