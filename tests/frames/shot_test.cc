#include "frames/shot.h"

#include <gtest/gtest.h>

#include "frames/placeholders.h"

namespace vproc::frames {
namespace {

using Names = std::vector<std::string>;

room::Parsed<Shot> plan_of(const std::vector<std::string_view>& words) {
  return room::parse_need(words).and_then([&](const room::NeedOptions& options) {
    return Shot::plan(options, std::span(words).subspan(options.length));
  });
}

// Empty if there is none.
std::string complaint_about(const std::vector<std::string_view>& words) {
  const room::Parsed<Shot> shot = plan_of(words);
  if (!shot) return shot.error();
  for (OutputCheck check; check.done() < shot->chunks.size();) {
    if (const auto checked = check.check_next(*shot, "/shot"); !checked) return checked.error();
  }
  return "";
}

TEST(Placeholders, GiveTheFrameAndAChunksEnds) {
  EXPECT_EQ(fill_in("{} {04} {01} {first} {last} {first:03} {last:010}", {7, 12}, 9),
            "9 0009 9 7 12 007 0000000012");
  EXPECT_EQ(fill_in("{04}", {-5, -5}, -5), "-005");
  EXPECT_EQ(fill_in("{{}} {{04}} {a{}}", {1, 1}, 1), "{} {0001} {a1}");
}

TEST(Placeholders, LeaveOtherBraces) {
  for (const char* word : {"${first}", "${}", "${04}", "${{}}", "{print $1}", "a{4}", "{0}", "{00}", "{0100}",
                           "{", "}{", "{frame}", "{first:}", "{first:4}", "{:04}", "{ }", "{0-4}"})
    EXPECT_EQ(fill_in(word, {1, 2}, 1), word);
}

TEST(Shot, AChunkNamesEachOfItsFilesAndOneLog) {
  const auto shot = plan_of({"--each", "9-13", "--chunk=2", "-i", "scene", "-i", "sim/{}", "-o", "out/{03}/",
                             "-o", "{first}-{last}.mov", "--log", "logs/a/{03}", "/bin/render", "{first}"});
  ASSERT_TRUE(shot) << shot.error();
  EXPECT_EQ(shot->chunks, (std::vector<FrameSpan>{{9, 10}, {11, 12}, {13, 13}}));
  const room::NeedOptions need = shot->options_for({9, 10});
  EXPECT_EQ(need.files.inputs, (Names{"scene", "sim/9", "sim/10"}));
  EXPECT_EQ(need.files.outputs, (Names{"out/009/", "out/010/", "9-10.mov"}));
  EXPECT_EQ(need.labels->name, "render.9");
  EXPECT_EQ(need.labels->log, "logs/a/009");
  EXPECT_EQ(folders_of(need), (std::set<std::string>{"logs/a", "out"}));
}

TEST(Shot, ShowsTheMistake) {
  const std::string long_word(1 << 20, 'a'), long_name = std::string(200, 'a') + "{}";
  const std::vector<std::pair<std::vector<std::string_view>, std::string_view>> mistakes{
      {{"--each", "1-3", "-o", "out/{frame}", "a"}, "frames 1 and 2 would both write 'out/{frame}'"},
      {{"--each", "1-11", "-o", "{}", "-o", "/shot/.//1{}", "a"}, "frames 1 and 11 would both write"},
      {{"--each", "1-4", "--chunk", "2", "-o", "a", "a"}, "frames 1 and 3 would both write"},
      {{"--each", "1-4", "--chunk", "1", "a", "-f{04}"}, "'-f{04}' names one frame of several"},
      {{"--each", "1", "2", "3", "a"}, "'2' stands where the command should"},
      {{"--each", "1", "--name", "beauty.{}", "a"}, "leave the frame out of 'beauty.{}'"},
      {{"--each", "1", "--each", "2", "a"}, "given twice"},
      {{"--each", "1", "--chunk", "0", "a"}, "--chunk: '0' is not"},
      {{"--chunk", "2", "a"}, "--chunk needs --each"},
      {{"--each", "1", long_word}, "may have 1 MiB"},
      {{"--each", "1-100000", "--chunk", "100000", "-i", long_name, "a"}, "may have 16 MiB"}};
  for (const auto& [words, message] : mistakes)
    EXPECT_NE(complaint_about(words).find(message), std::string::npos) << message;
  EXPECT_EQ(complaint_about({"--each", "1-4", "--chunk", "4", "-o", "a", "-o", "a", "a"}), "");
  EXPECT_FALSE(room::parse_program_needs({"blender: --each 1-3"}));
}

}  // namespace
}  // namespace vproc::frames
