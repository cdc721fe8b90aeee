#include "daemon/turn_watch.h"

#include <gtest/gtest.h>

#include "membership/types.h"

namespace vproc {
namespace {

class TurnWatchTest : public testing::Test {
 protected:
  TurnWatchTest() {
    turns.watch(node, [this] { return now; });
    node.install({1, {{NodeId{1}, 1}}, {NodeId{1}}});
  }

  void spend(Duration time, bool answers) {
    turns.begin_turn(now);
    now += time;
    if (answers) node.turn(now);
    turns.end_turn(now);
  }

  Instant now{};
  std::vector<std::string> lines;
  TurnWatch turns{[this](std::string_view line) { lines.emplace_back(line); }};
  Node node{{NodeId{1}, 1}, {}, {}};
};

TEST_F(TurnWatchTest, AStallIsLoggedOnceAndWithItsJobIfItHasOne) {
  turns.begin_turn(now);
  node.kernel().hooks().stalled({.id = {7}, .uid = Uid{9}}, 150ms);
  turns.end_turn(now + 150ms);
  spend(99ms, true);
  spend(101ms, true);
  ASSERT_EQ(lines.size(), 2);
  EXPECT_EQ(lines[0], "stall: job 7 of user 9 held this node for 150 ms");
  EXPECT_TRUE(lines[1].ends_with("101 ms"));
}

TEST_F(TurnWatchTest, ANodeThatIsOnlyBusyOrWasPausedKeepsItsHeartbeats) {
  for (int turn = 0; turn < 10'000; ++turn) spend(90ms, turn % 100 == 0);
  spend(1h, false);
  EXPECT_FALSE(turns.must_be_silent(now));
}

TEST_F(TurnWatchTest, ANodeThatAnswersNobodyFallsSilent) {
  while (now < Instant{} + TurnWatch::deafness) spend(50ms, false);
  EXPECT_TRUE(turns.must_be_silent(now + MembershipTiming().verdict));
  EXPECT_FALSE(turns.must_be_silent(now + TurnWatch::silence));
}

}  // namespace
}  // namespace vproc
