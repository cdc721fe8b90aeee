// Pattern matching notation (XCU 2.13), on bytes. A backslash quotes the next character.
#pragma once

#include <absl/container/inlined_vector.h>
#include <bitset>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "shell/effort.h"

namespace vproc::shell {

enum class End : bool { front, back };

// A pattern is runs of one-character atoms, between stars. Each run has a fixed length, so the nearest place
// for it is always the best, and matching never backtracks past a star. All the work is added to `effort`,
// which throws ShellError rather than hold up the node.
class Pattern {
 public:
  Pattern(std::string_view text, Effort& effort);

  bool matches(std::string_view text) const;
  // What is left of `text` without the shortest or longest match at that end.
  std::string_view trim(std::string_view text, End end, bool longest) const;

 private:
  struct Run {
    std::size_t begin = 0, size = 0;  // In the atoms.
    bool is_literal = true;
  };

  std::size_t count_fitting(const Run& run, const char* text) const;
  bool strip(const Run& run, std::string_view& text, End end) const;
  std::size_t find(const Run& run, std::string_view text, End from) const;
  bool strip_through(const Run& run, std::string_view& text, End end, bool farthest) const;

  Effort& effort_;
  // An atom is its byte if its set is 0, and otherwise any member of that set, counted from 1.
  absl::InlinedVector<char, 32> bytes_;
  absl::InlinedVector<std::uint32_t, 32> set_numbers_;
  absl::InlinedVector<std::bitset<256>, 4> sets_;
  absl::InlinedVector<Run, 4> runs_;  // One more than there are stars.
};

bool matches(std::string_view pattern, std::string_view text, Effort& effort);

bool has_wildcard(std::string_view pattern);
void append_escaped(std::string& pattern, std::string_view literal);
std::string unescaped(std::string_view pattern);

}  // namespace vproc::shell
