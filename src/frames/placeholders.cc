#include "frames/placeholders.h"

#include <fmt/format.h>

#include <optional>

#include "base/numbers.h"

namespace vproc::frames {
namespace {

constexpr std::string_view escaped_braces = "{{}}";
constexpr std::string_view longest_placeholder = "{first:099}";

// Of "04". Without its zero it would be a regular expression's count, as in a{4}.
std::optional<unsigned> width_in(std::string_view padding) {
  if (padding.size() > 3 || !padding.starts_with('0') || padding.starts_with("00")) return std::nullopt;
  return parse_number<unsigned>(padding.substr(1));
}

std::optional<std::string> value_of_placeholder(std::string_view inside, FrameSpan chunk, FrameNumber frame) {
  const std::string_view name = inside.substr(0, inside.find(':'));
  const bool is_end = name == "first" || name == "last";
  if (is_end) frame = name == "first" ? chunk.first : chunk.last;
  if (inside.empty() || (is_end && inside == name)) return std::to_string(frame);
  const std::optional<unsigned> width = width_in(is_end ? inside.substr(name.size() + 1) : inside);
  if (!width) return std::nullopt;
  return fmt::format("{:0{}}", frame, *width);
}

}  // namespace

std::string fill_in(std::string_view word, FrameSpan chunk, FrameNumber frame) {
  std::string filled;
  for (std::size_t open = word.find('{'); open != word.npos; open = word.find('{')) {
    const bool follows_dollar = word.substr(0, open).ends_with('$');
    filled += word.substr(0, open);
    word.remove_prefix(open);
    if (word.starts_with(escaped_braces)) {
      filled += follows_dollar ? escaped_braces : "{}";
      word.remove_prefix(escaped_braces.size());
      continue;
    }
    const std::size_t close = word.substr(0, longest_placeholder.size()).find('}');
    const std::optional<std::string> value =
        follows_dollar || close == word.npos ? std::nullopt
                                             : value_of_placeholder(word.substr(1, close - 1), chunk, frame);
    filled += value.value_or("{");
    word.remove_prefix(value ? close + 1 : 1);
  }
  return filled.append(word);
}

bool names_each_frame(std::string_view word) { return fill_in(word, {1, 2}, 1) != fill_in(word, {1, 2}, 2); }

bool has_placeholder(std::string_view word) { return fill_in(word, {1, 1}, 1) != fill_in(word, {2, 2}, 2); }

}  // namespace vproc::frames
