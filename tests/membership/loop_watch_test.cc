#include "membership/loop_watch.h"

#include <gtest/gtest.h>

namespace vproc {
namespace {

class LoopWatchTest : public testing::Test {
 protected:
  static constexpr Duration beat = 500ms;

  // How long it takes to find a loop hung that makes no step, and has that share of a core.
  Duration time_to_hang(bool is_runnable, int percent, int nodes_per_core = 1) {
    const Instant began = now;
    effort.is_runnable = is_runnable;
    for (++steps; !watch.is_hung(now, steps, nodes_per_core); now += beat)
      effort.processor_time += beat * percent / 100;
    return now - began;
  }

  Instant now{1h};
  std::uint64_t steps = 0;
  LoopWatch::Effort effort;
  LoopWatch watch{[this] { return effort; }};
};

TEST_F(LoopWatchTest, ALoopThatSpinsOrBlocksIsFoundInTimeForAReportWithinTenSeconds) {
  EXPECT_EQ(time_to_hang(true, 100), 5s);
  EXPECT_EQ(time_to_hang(false, 0), 5s);
}

TEST_F(LoopWatchTest, AWaitForAProcessorCountsOnlyAfterAMinute) {
  EXPECT_GT(time_to_hang(true, 10), 45s);
  EXPECT_EQ(time_to_hang(true, 0), 60s);
}

TEST_F(LoopWatchTest, AmongNodesThatStarveOneAnotherABlockedLoopIsStarvedToo) {
  EXPECT_EQ(time_to_hang(false, 0, 8), 5s);
  EXPECT_EQ(time_to_hang(false, 0, 9), 60s);
  EXPECT_EQ(time_to_hang(true, 100, 125), 5s);
}

TEST_F(LoopWatchTest, OneStepEndsAHang) {
  time_to_hang(false, 0);
  EXPECT_FALSE(watch.is_hung(now, ++steps));
}

TEST_F(LoopWatchTest, APauseOfTheWholeDaemonIsNoHang) {
  EXPECT_FALSE(watch.is_hung(now, ++steps));
  EXPECT_FALSE(watch.is_hung(now + 1h, steps));
}

}  // namespace
}  // namespace vproc
