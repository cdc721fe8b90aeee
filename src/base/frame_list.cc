#include "base/frame_list.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <optional>

#include "base/numbers.h"

namespace vproc {
namespace {

constexpr std::size_t most_with_repeats = 4 * most_frames;  // A daemon reads the list in one step.

struct WrittenRange {
  FrameNumber first = 0, last = 0, step = 1;
};

std::optional<WrittenRange> read_range(std::string_view text) {
  constexpr std::size_t none = std::string_view::npos;
  const std::size_t cross = text.find('x');
  const std::string_view ends = text.substr(0, cross);
  const std::size_t dash = ends.find('-', 1);
  const auto first = parse_number<FrameNumber>(ends.substr(0, dash));
  const auto last = dash == none ? first : parse_number<FrameNumber>(ends.substr(dash + 1));
  const auto step = cross == none ? 1 : parse_number<FrameNumber>(text.substr(cross + 1));
  if (!first || !last || !step || (dash == none && cross != none)) return std::nullopt;
  return WrittenRange{*first, *last, *step};
}

// Other programs' notations, and the dashes that word processors put in.
std::string explain_bad_range(const std::string& text) {
  if (text.empty()) return "a frame is missing before or after a comma";
  const std::string respelt = absl::StrReplaceAll(text, {{"..", "-"},
                                                         {":", "-"},
                                                         {"\u2013", "-"},
                                                         {"\u2014", "-"},
                                                         {"\u2212", "-"},
                                                         {" - ", "-"},
                                                         {" to ", "-"},
                                                         {" x", "x"},
                                                         {"X", "x"},
                                                         {"{", ""},
                                                         {"}", ""}});
  if (read_range(respelt)) return fmt::format("'{:.40}' is not a range: write {:.40}", text, respelt);
  return fmt::format("'{:.40}' is not a frame or a range: write them like 1-240, 1-240x2 or 1,5,9-12", text);
}

}  // namespace

tl::expected<std::vector<FrameNumber>, std::string> parse_frames(std::string_view text) {
  const absl::string_view list = absl::StripAsciiWhitespace(absl::string_view(text.data(), text.size()));
  if (list.empty()) return tl::unexpected(std::string("no frames are given"));
  std::vector<FrameNumber> frames;
  absl::flat_hash_set<FrameNumber> seen;
  std::size_t written = 0;
  for (const absl::string_view padded : absl::StrSplit(list, ',')) {
    const std::string item(absl::StripAsciiWhitespace(padded));
    const std::optional<WrittenRange> range = read_range(item);
    if (!range) return tl::unexpected(explain_bad_range(item));
    if (range->last < range->first) return tl::unexpected(fmt::format("'{:.40}' runs backwards", item));
    if (range->step < 1) return tl::unexpected(fmt::format("the step of '{:.40}' is less than 1", item));
    for (std::int64_t frame = range->first; frame <= range->last; frame += range->step) {
      const auto number = static_cast<FrameNumber>(frame);
      if (seen.insert(number).second) frames.push_back(number);
      if (frames.size() > most_frames)
        return tl::unexpected(fmt::format("with '{:.40}' there are more than {} frames", item, most_frames));
      if (++written > most_with_repeats)
        return tl::unexpected(fmt::format("with repeats there are more than {} frames", most_with_repeats));
    }
  }
  return frames;
}

std::vector<FrameSpan> spans_of(std::span<const FrameNumber> frames, std::size_t longest) {
  std::vector<FrameSpan> spans;
  for (const FrameNumber frame : frames) {
    const bool follows = !spans.empty() && std::int64_t{frame} - spans.back().last == 1 &&
                         static_cast<std::size_t>(frame - spans.back().first) < longest;
    if (!follows) spans.push_back({frame, frame});
    spans.back().last = frame;
  }
  return spans;
}

std::string describe_frames(std::span<const FrameNumber> frames) {
  std::string text;
  for (const auto [first, last] : spans_of(frames)) {
    text += fmt::format("{}{}", text.empty() ? "" : ",", first);
    if (last != first) text += fmt::format("-{}", last);
  }
  return text;
}

}  // namespace vproc
