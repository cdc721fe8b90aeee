#include "likeness/marks.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <map>

#include "likeness/inventory.h"

namespace vproc::likeness {
namespace {

struct Marking : testing::Test {
  Match match_of(const std::vector<std::string>& steps, Way way) {
    way.steps = steps;
    const auto compare = [this](const Item& item) {
      const auto found = agrees.find({item.path, item.facet});
      return found != agrees.end() ? Match{found->second} : Match{.wanted = item};
    };
    return match(way, compare, [](const std::string& path) { return path == "/opt/tiles"; });
  }

  std::map<std::pair<std::string, Facet>, bool> agrees;
  const Way reading{.is_opened = true, .type = S_IFREG, .size = 4};
};

TEST_F(Marking, AFileThatIsReadNeedsItsBytesAndEveryLinkOnItsWay) {
  const std::vector<std::string> steps{"/opt/current", "/opt/new/render.py"};
  agrees = {{{steps[1], Facet::time}, true}, {{steps[1], Facet::status}, true}};
  EXPECT_EQ(match_of(steps, reading).wanted->path, steps[0]);
  agrees[{steps[0], Facet::status}] = true;
  EXPECT_TRUE(match_of(steps, {.type = S_IFREG}).is_alike);
  EXPECT_EQ(match_of(steps, reading).wanted->facet, Facet::bytes);
  agrees[{steps[1], Facet::bytes}] = false;
  EXPECT_FALSE(match_of(steps, reading).is_alike || match_of(steps, reading).wanted);
  agrees[{steps[1], Facet::time}] = false;
  EXPECT_FALSE(match_of(steps, {.type = S_IFREG}).is_alike);
  agrees[{steps[1], Facet::bytes}] = true;
  EXPECT_TRUE(match_of(steps, {.type = S_IFREG}).is_alike);
}

TEST_F(Marking, ANameThatBothLackIsNotAlikeInABareFolder) {
  agrees = {{{"/shows/new", Facet::status}, true}, {{"/shows", Facet::filled}, false}};
  EXPECT_FALSE(match_of({"/shows/new"}, {}).is_alike);
  agrees[{"/shows", Facet::filled}] = true;
  EXPECT_TRUE(match_of({"/shows/new"}, {}).is_alike);
}

TEST_F(Marking, CachesNeedOnlyBeOffTheModelsFileServers) {
  agrees = {{{"/opt/__pycache__", Facet::disk}, true}, {{"/opt/tiles", Facet::disk}, true}};
  EXPECT_TRUE(match_of({"/opt/__pycache__/a.pyc"}, reading).is_alike);
  EXPECT_TRUE(match_of({"/opt/tiles/1"}, {}).is_alike);
  EXPECT_FALSE(match_of({"/opt/tiles/1"}, {.has_more_names = true}).is_alike);
  EXPECT_FALSE(match_of({"/var/shows/scene"}, reading).is_alike);
}

TEST(Inventory, GivesWhatWasAskedNextOnceThatHasBeenLookedAtAgain) {
  Inventory inventory;
  const Instant first = Instant() + 1s, later = first + 1h;
  const auto item = [](int number) { return Item{"/" + std::to_string(number) + "/part"}; };
  for (int i = 0; i < 100; ++i) inventory.note(inventory.plan(item(i), 16, first).lines, first);
  EXPECT_TRUE(inventory.lines_near(item(20), 16, later).empty());
  inventory.note(inventory.plan(item(20), 16, later).lines, later);
  EXPECT_TRUE(inventory.plan(item(21), 16, later).lines.empty());
  const std::vector<const Line*> lines = inventory.lines_near(item(20), 16, later);
  ASSERT_EQ(lines.size(), 32);
  EXPECT_EQ(lines.back()->item.path, item(47).path);
}

}  // namespace
}  // namespace vproc::likeness
