#include "daemon/turn_pacer.h"

#include <gtest/gtest.h>

#include <map>

namespace vproc {
namespace {

constexpr Instant start(1h);

class TurnPacers : public testing::Test {
 protected:
  TurnPacer& of(int node) {
    const auto wake = [this](NodeId other) { woken.push_back(number_of(other)); };
    return pacers.try_emplace(node, turnstile, static_cast<NodeId>(node), 1, node, wake).first->second;
  }
  void fill_both_places(Instant now) {
    for (const int node : {1, 2}) {
      of(node).end_turn(now);
      turnstile.leave(node - 1);
    }
    of(1).note_lateness(now, 500ms);
    ASSERT_TRUE(of(1).begin_turn(now, 4000) && of(2).begin_turn(now, 4000));
  }

  net::Turnstile turnstile;
  std::map<int, TurnPacer> pacers;
  std::vector<int> woken;
};

TEST_F(TurnPacers, OnlyAStarvedCrowdWaitsAndNeverForLong) {
  of(1).note_lateness(start, 20ms);
  for (int node = 1; node <= 3; ++node) EXPECT_TRUE(of(node).begin_turn(start, 4000));
  fill_both_places(start);
  EXPECT_TRUE(of(4).begin_turn(start, 25));
  EXPECT_FALSE(of(3).begin_turn(start, 4000));
  const auto takes_turn = [&](Instant now) {
    turnstile.leave_line(NodeId{3});  // As if others were always ahead of it.
    fill_both_places(now);
    return of(3).begin_turn(now, 4000);
  };
  EXPECT_FALSE(takes_turn(start + 600ms));
  EXPECT_TRUE(takes_turn(start + 1s));
  of(3).end_turn(start + 1s);
  EXPECT_FALSE(takes_turn(start + 1100ms));
}

TEST_F(TurnPacers, ANodeWithNoClientKeepsItsPlaceInALongLine) {
  const auto takes_turn = [&](Instant now) {
    turnstile.leave_line(NodeId{3});
    fill_both_places(now);
    return of(3).begin_turn(now, 4000, /*has_clients=*/false);
  };
  for (const Duration waited : {0s, 1s, 9s}) EXPECT_FALSE(takes_turn(start + waited));
  EXPECT_TRUE(takes_turn(start + 10s));
}

TEST_F(TurnPacers, AViewOfManyChangesPutsTheTurnstileInForceAtOnce) {
  of(1).note_view(start, 3);
  EXPECT_FALSE(turnstile.is_in_force(start));
  of(1).note_view(start, 400);
  EXPECT_TRUE(turnstile.is_in_force(start));
}

TEST_F(TurnPacers, CoordinatorsAreFavouredOnlyInACrowdThatHasCoresToSpare) {
  const auto favours = [this](std::size_t nodes, std::size_t cores) {
    return TurnPacer(turnstile, NodeId{1}, cores, 1, nullptr).favours_coordinators(nodes);
  };
  EXPECT_TRUE(favours(4000, 32));
  EXPECT_FALSE(favours(100, 32));
  EXPECT_FALSE(favours(100, 3));
}

TEST_F(TurnPacers, OnlyALongWaitKeepsTheTurnstileInForce) {
  fill_both_places(start);
  EXPECT_FALSE(of(3).begin_turn(start + 600ms, 4000));
  EXPECT_FALSE(of(3).begin_turn(start + 700ms, 4000));
  EXPECT_FALSE(turnstile.is_in_force(start + 1500ms));
  EXPECT_FALSE(of(3).begin_turn(start + 900ms, 4000));
  EXPECT_TRUE(turnstile.is_in_force(start + 1500ms));
}

TEST_F(TurnPacers, ThoseInLineSleepUntilEachIsHandedAPlace) {
  fill_both_places(start);
  for (const int node : {4000, 3, 70}) {
    EXPECT_FALSE(of(node).begin_turn(start, 4000));
    EXPECT_GE(of(node).rests_until(), start + 200ms);
  }
  of(1).end_turn(start);
  EXPECT_FALSE(of(1).begin_turn(start, 4000));
  for (const int node : {3, 70, 4000, 1}) {
    ASSERT_EQ(std::exchange(woken, {}), std::vector{node});
    EXPECT_TRUE(of(node).begin_turn(start, 4000));
    of(node).end_turn(start);
  }
  EXPECT_TRUE(woken.empty());
}

TEST_F(TurnPacers, ANodeThatDiesInLineHoldsUpTheNextOnlyBriefly) {
  fill_both_places(start);
  EXPECT_FALSE(of(3).begin_turn(start, 4000) || of(4).begin_turn(start, 4000));
  of(1).end_turn(start);
  EXPECT_FALSE(of(5).begin_turn(start + 100ms, 4000));
  EXPECT_EQ(woken, (std::vector{3, 4}));
}

TEST_F(TurnPacers, ANodeThatComesTooLateForItsPlaceHandsNothingOn) {
  fill_both_places(start);
  for (const int node : {3, 4, 5}) EXPECT_FALSE(of(node).begin_turn(start, 4000));
  of(1).end_turn(start);
  const Instant late = start + 100ms;
  EXPECT_FALSE(of(6).begin_turn(late, 4000));
  EXPECT_TRUE(of(3).begin_turn(late, 4000) && of(4).begin_turn(late, 4000));
  of(3).end_turn(late);
  EXPECT_EQ(woken, (std::vector{3, 4}));
  of(4).end_turn(late);
  EXPECT_EQ(woken, (std::vector{3, 4, 5}));
}

}  // namespace
}  // namespace vproc
