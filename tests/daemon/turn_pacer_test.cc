#include "daemon/turn_pacer.h"

#include <gtest/gtest.h>

namespace vproc {
namespace {

constexpr Instant start(1h);

TEST(TurnPacer, OnlyAStarvedCrowdWaitsAndNeverForLong) {
  net::Turnstile turnstile;
  TurnPacer pacer(turnstile, 1, 1);
  const auto takes_turn = [&](Instant now, std::size_t nodes) {
    for (const net::Turnstile::Place place : {0, 1}) {
      turnstile.leave(place);
      turnstile.enter(now, 2);
    }
    const bool has_begun = pacer.begin_turn(now, nodes);
    if (has_begun) pacer.end_turn();
    return has_begun;
  };
  pacer.note_lateness(start, 20ms);
  EXPECT_TRUE(takes_turn(start, 4000));
  pacer.note_lateness(start, 500ms);
  EXPECT_TRUE(takes_turn(start, 25));
  EXPECT_FALSE(takes_turn(start, 4000));
  EXPECT_FALSE(takes_turn(start + 600ms, 4000));
  EXPECT_TRUE(takes_turn(start + 1s, 4000));
  EXPECT_FALSE(takes_turn(start + 1100ms, 4000));
}

}  // namespace
}  // namespace vproc
