#include "base/frame_list.h"

#include <gtest/gtest.h>

namespace vproc {
namespace {

std::string reading_of(std::string_view text) {
  const auto frames = parse_frames(text);
  return frames ? describe_frames(*frames) : frames.error();
}

TEST(FrameList, KeepsTheOrderWrittenAndDropsRepeats) {
  for (const auto& [text, frames] : std::initializer_list<std::pair<const char*, const char*>>{
           {"7", "7"},
           {"1-6x2", "1,3,5"},
           {"-5--1", "-5--1"},
           {"-1-1", "-1-1"},
           {"1,120,240,1-240", "1,120,240,2-119,121-239"},
           {"0008-0240", "8-240"},
           {" 1, 5 ,9-12\r\n", "1,5,9-12"},
           {"1-100000,1-100000", "1-100000"},
           {"2147483646-2147483647,-2147483648", "2147483646-2147483647,-2147483648"}})
    EXPECT_EQ(reading_of(text), frames);
}

TEST(FrameList, ShowsTheMistake) {
  for (const auto& [text, message] : std::initializer_list<std::pair<const char*, const char*>>{
           {" ", "no frames are given"},
           {"1,", "a frame is missing"},
           {"1,9-3", "'9-3' runs backwards"},
           {"1-9x0", "the step of '1-9x0'"},
           {"1:240", "'1:240' is not a range: write 1-240"},
           {"{1..240}", "write 1-240"},
           {"1\u2013240", "write 1-240"},
           {"1 - 240 x2", "write 1-240x2"},
           {"1 2", "'1 2' is not a frame or a range"},
           {"1.5", "'1.5' is not a frame"},
           {"1-", "'1-' is not a frame"},
           {"4x2", "'4x2' is not a frame"},
           {"2147483648", "is not a frame"},
           {"0-100000", "more than 100000 frames"},
           {"1-99999,1-99999,1-99999,1-99999,1-99999", "with repeats"}}) {
    EXPECT_FALSE(parse_frames(text)) << text;
    EXPECT_NE(reading_of(text).find(message), std::string::npos) << reading_of(text);
  }
}

TEST(FrameList, ChunksFollowEachOtherInTheListAndInNumber) {
  EXPECT_EQ(spans_of(*parse_frames("5,1-9,12,11"), 3),
            (std::vector<FrameSpan>{{5, 5}, {1, 3}, {4, 4}, {6, 8}, {9, 9}, {12, 12}, {11, 11}}));
}

}  // namespace
}  // namespace vproc
