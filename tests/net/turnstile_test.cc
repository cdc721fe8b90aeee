#include "net/turnstile.h"

#include <gtest/gtest.h>

namespace vproc::net {
namespace {

constexpr Instant start(1h);

std::optional<Turnstile::Place> enter(Turnstile& turnstile, Instant now, std::size_t places) {
  turnstile.join_line(NodeId{1});
  turnstile.hand_on(now, places, [](NodeId) {});
  return turnstile.enter(NodeId{1}, now);
}

TEST(Turnstile, IsInForceOnlyWhileNodesStarve) {
  Turnstile turnstile;
  EXPECT_FALSE(turnstile.is_in_force(start));
  turnstile.note_starvation(start);
  EXPECT_TRUE(enter(turnstile, start + 800ms, 1));
  EXPECT_FALSE(turnstile.is_in_force(start + 1500ms));
  turnstile.note_starvation(start + 900ms);
  EXPECT_TRUE(turnstile.is_in_force(start + 1500ms));
  EXPECT_FALSE(turnstile.is_in_force(start + 2s));
}

TEST(Turnstile, APlaceIsFreeWhenItsHolderLeavesOrNeverDoes) {
  Turnstile turnstile;
  const Turnstile::Place dead = enter(turnstile, start, 2).value();
  const Turnstile::Place living = enter(turnstile, start, 2).value();
  EXPECT_FALSE(enter(turnstile, start + 500ms, 2));
  turnstile.leave(living);
  EXPECT_EQ(enter(turnstile, start + 500ms, 2), living);
  EXPECT_EQ(enter(turnstile, start + 1s, 2), dead);
}

}  // namespace
}  // namespace vproc::net
