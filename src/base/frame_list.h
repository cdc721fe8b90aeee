// Frames as users write them, such as 1-240, 1-240x2, -5--1 or 1,5,9-12.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

namespace vproc {

using FrameNumber = std::int32_t;
inline constexpr std::size_t most_frames = 100'000;

// Frames that follow each other, with both ends.
struct FrameSpan {
  FrameNumber first = 0, last = 0;
  auto operator<=>(const FrameSpan&) const = default;
};

// In the order written, with repeats dropped, and never empty. The error shows the mistake.
tl::expected<std::vector<FrameNumber>, std::string> parse_frames(std::string_view text);
// Joins up to `longest` frames that follow each other, in the list and in number.
std::vector<FrameSpan> spans_of(std::span<const FrameNumber> frames, std::size_t longest = most_frames);
// As `parse_frames` reads them.
std::string describe_frames(std::span<const FrameNumber> frames);

}  // namespace vproc
