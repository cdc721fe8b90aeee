#include "membership/loop_aid.h"

#include <gtest/gtest.h>

namespace vproc {
namespace {

class LoopAidTest : public testing::Test {
 protected:
  // How much of a minute is lent to a loop that always wants to run, and otherwise has that share of a core.
  Duration lent_in_a_minute(int percent, bool ends_turns, int nodes_per_core = 1) {
    constexpr Duration moment = 100us;
    Duration lent{};
    for (const Instant end = now + 1min; now < end; now += moment) {
      aid.advance(now, ends_turns ? ++rounds : rounds, nodes_per_core);
      if (aid.loan_ends()) lent += moment;
      effort.processor_time += aid.loan_ends() ? moment : moment * percent / 100;
    }
    return lent;
  }

  Instant now{1h};
  std::uint64_t rounds = 1;
  LoopWatch::Effort effort{.is_runnable = true};
  LoopAid aid{[this] { return effort; }};
};

TEST_F(LoopAidTest, AStarvedLoopIsLentUpToAQuarterOfACore) {
  const Duration lent = lent_in_a_minute(0, false);
  EXPECT_GT(lent, 12s);
  EXPECT_LE(lent, 15s);
  EXPECT_FALSE(aid.keeps_up(now));
}

TEST_F(LoopAidTest, NodesThatShareACoreShareThatQuarter) {
  EXPECT_LE(lent_in_a_minute(0, false, 5), 3s);
  lent_in_a_minute(1, true);
  EXPECT_EQ(lent_in_a_minute(0, false, 30), 0s);
}

TEST_F(LoopAidTest, ALoopThatEndsItsTurnsOrHasACoreIsLentNothing) {
  EXPECT_EQ(lent_in_a_minute(1, true), 0s);
  EXPECT_TRUE(aid.keeps_up(now));
  EXPECT_EQ(lent_in_a_minute(100, false), 0s);
  EXPECT_FALSE(aid.keeps_up(now));
}

}  // namespace
}  // namespace vproc
