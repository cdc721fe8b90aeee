#include "frames/names.h"

#include <algorithm>

#include "base/numbers.h"

namespace vproc::frames {
namespace {

std::string_view without_repeat(std::string_view name) {
  const std::size_t mark = name.rfind('~');
  return mark != name.npos && parse_number<std::uint32_t>(name.substr(mark + 1)) ? name.substr(0, mark)
                                                                                 : name;
}

}  // namespace

NameParts NameParts::of(std::string_view name) {
  name = without_repeat(name);
  const std::size_t dot = name.rfind('.');
  const auto first = dot != name.npos ? parse_number<FrameNumber>(name.substr(dot + 1)) : std::nullopt;
  return {first ? name.substr(0, dot) : name, first};
}

NamePattern::NamePattern(std::string word) : word_(std::move(word)) {
  const std::size_t dot = word_.rfind('.');
  if (dot == word_.npos || word_.find_first_of("-0123456789", dot) != dot + 1 ||
      without_repeat(word_) != word_)
    return;
  auto frames = parse_frames(std::string_view(word_).substr(dot + 1));
  if (!frames) {
    mistake_ = std::move(frames.error());
    return;
  }
  layer_ = word_.substr(0, dot);
  frames_ = std::move(*frames);
  std::ranges::sort(frames_);
}

bool NamePattern::matches(std::string_view name, std::uint64_t frames) const {
  if (name.empty()) return false;
  const auto [layer, first] = NameParts::of(name);
  if (name == word_ || layer == word_) return true;
  if (!first || layer != layer_) return false;
  const auto next = std::ranges::lower_bound(frames_, *first);
  return next != frames_.end() &&
         static_cast<std::uint64_t>(std::int64_t{*next} - *first) < std::max<std::uint64_t>(frames, 1);
}

}  // namespace vproc::frames
