#include "net/turnstile.h"

#include <gtest/gtest.h>

namespace vproc::net {
namespace {

constexpr Instant start(1h);

TEST(Turnstile, IsInForceOnlyWhileNodesStarveOrAreTurnedAway) {
  Turnstile turnstile;
  EXPECT_FALSE(turnstile.is_in_force(start));
  turnstile.note_starvation(start);
  EXPECT_TRUE(turnstile.enter(start + 800ms, 1));
  EXPECT_FALSE(turnstile.is_in_force(start + 1500ms));
  EXPECT_FALSE(turnstile.enter(start + 900ms, 1));
  EXPECT_TRUE(turnstile.is_in_force(start + 1500ms));
  EXPECT_FALSE(turnstile.is_in_force(start + 2s));
}

TEST(Turnstile, APlaceIsFreeWhenItsHolderLeavesOrNeverDoes) {
  Turnstile turnstile;
  const Turnstile::Place dead = turnstile.enter(start, 2).value();
  const Turnstile::Place living = turnstile.enter(start, 2).value();
  EXPECT_FALSE(turnstile.enter(start + 500ms, 2));
  turnstile.leave(living);
  EXPECT_EQ(turnstile.enter(start + 500ms, 2), living);
  EXPECT_EQ(turnstile.enter(start + 1s, 2), dead);
}

}  // namespace
}  // namespace vproc::net
