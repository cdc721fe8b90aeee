#include "net/blockages.h"

#include <gtest/gtest.h>

namespace vproc::net {
namespace {

TEST(Blockages, ResendingCountsAtOnceUnlessWhatWasResentHasLatelyGotThrough) {
  Blockages blockages;
  std::optional<Blockages::Trouble> one, other;
  const Instant start(1h);
  EXPECT_FALSE(blockages.is_blocked({.bytes_acknowledged = 10}, one, start));
  EXPECT_TRUE(blockages.is_blocked({.is_resending = true, .bytes_acknowledged = 10}, one, start));
  EXPECT_FALSE(blockages.is_blocked({.is_resending = true, .bytes_acknowledged = 20}, one, start + 1s));

  const Progress stuck{.is_resending = true, .bytes_acknowledged = 7};
  EXPECT_FALSE(blockages.is_blocked(stuck, other, start + 1s));
  EXPECT_FALSE(blockages.is_blocked(stuck, other, start + 3s));
  EXPECT_TRUE(blockages.is_blocked(stuck, other, start + 4s));

  other.reset();
  EXPECT_TRUE(blockages.is_blocked(stuck, other, start + 6s));
}

TEST(Blockages, AConnectionThatIsMadeAtTheFirstTryShowsNoCongestion) {
  Blockages blockages;
  std::optional<Blockages::Trouble> trouble;
  const Instant start(1h);
  EXPECT_TRUE(blockages.is_blocked({.is_connecting = true}, trouble, start));
  EXPECT_TRUE(blockages.is_blocked({.is_resending = true, .bytes_acknowledged = 1}, trouble, start + 1s));
}

}  // namespace
}  // namespace vproc::net
