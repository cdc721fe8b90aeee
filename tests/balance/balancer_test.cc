#include <gtest/gtest.h>

#include "farm.h"

namespace vproc::balance {
namespace {

void expect_quiet(Farm& farm) {
  const int batches = farm.batches;
  farm.run_for(30s);
  EXPECT_EQ(farm.batches, batches);
}

TEST(Balancer, EvensOutALopsidedFarmWithoutMovingAnythingTwice) {
  Farm farm(100);
  for (int node = 1; node <= 10; ++node) farm.add(node, 1000, {});
  farm.run_for(60s);
  EXPECT_GE(farm.moves, 5000);
  EXPECT_LE(farm.moves, Settings{}.moves_per_minute);
  farm.run_for(60s);
  EXPECT_LE(farm.fullest(), 108U);
  EXPECT_LE(farm.moves, 9000);
  expect_quiet(farm);
}

TEST(Balancer, RelievesANodeThatIsShortOfMemoryAndMakesNoOtherShort) {
  Farm farm(4);
  for (const auto& site : farm.sites) site->memory = 1000 << 20;
  farm.add(1, 5, {.bytes = 400 << 20});
  farm.add(2, 1, {.bytes = 800 << 20});
  farm.run_for(30s);
  for (const auto& site : farm.sites) EXPECT_GE(site->spare_memory(), 0);
  EXPECT_EQ(farm.moves, 3);
  expect_quiet(farm);
}

TEST(Balancer, GivesNoCoreToAProcessWhoseMemoryWouldNotFit) {
  Farm farm(2);
  farm[2].memory = 100 << 20;
  farm.add(1, 4, {.hungry = true, .bytes = 200 << 20});
  farm.run_for(30s);
  EXPECT_EQ(farm.moves, 0);
}

TEST(Balancer, KeepsToTheRateHoweverManyNodesAreShedding) {
  Farm farm(400);
  farm.configure({.moves_per_minute = 600});
  for (int node = 1; node <= 200; ++node) farm.add(node, 200, {});
  farm.run_for(60s);
  EXPECT_GE(farm.moves, 400);
  EXPECT_LE(farm.moves, 600);
}

TEST(Balancer, DoesNotHerdOntoTheNodeThatAllHaveSampled) {
  Farm farm(21);
  farm.only_sample = NodeId{21};
  farm.configure({.moves_per_minute = 1'000'000});
  for (int node = 1; node <= 20; ++node) farm.add(node, node <= 5 ? 400 : 170, {});
  for (int step = 0; step < 100; ++step) {
    farm.run_for(100ms);
    ASSERT_LE(farm[21].count(), 4550U / 21 + 1);
  }
  EXPECT_GT(farm[21].count(), 200U);
}

TEST(Balancer, GivesHungryProcessesANodeEachAndLeavesTheSleepers) {
  Farm farm(8);
  farm.add(1, 8, {.hungry = true});
  farm.add(1, 20, {});
  farm.run_for(15s);
  for (const auto& site : farm.sites) EXPECT_EQ(site->running().size(), 1U);
  EXPECT_EQ(farm.moves, 7);
  expect_quiet(farm);
}

TEST(Balancer, DoesNotPassAnOddProcessRound) {
  Farm farm(4);
  for (int node = 1; node <= 4; ++node) farm.add(node, 1, {.hungry = true});
  farm.add(1, 1, {.hungry = true});
  farm.run_for(30s);
  EXPECT_EQ(farm.moves, 0);
}

TEST(Balancer, IgnoresABriefBulge) {
  Farm farm(10);
  farm.add(1, 1000, {});
  farm.run_for(1400ms);
  farm[1].processes.clear();
  farm.run_for(10s);
  EXPECT_EQ(farm.moves, 0);
}

TEST(Balancer, LeavesPinnedJobsAloneAndAsksTheImmovableOnce) {
  Farm farm(10);
  farm.add(1, 500, {.hungry = true, .pinned = true});
  farm.add(1, 100, {});
  farm.add(1, 50, {.immovable = true});
  farm.run_for(50s);
  EXPECT_EQ(farm[1].count(), 550U);
  EXPECT_EQ(farm.attempts, 150);
}

constexpr std::uint64_t gib = std::uint64_t{1} << 30;

TEST(Balancer, MovesTheCheapestOfTheHungry) {
  Farm farm(2);
  farm.add(1, 1, {.hungry = true, .bytes = gib / 16});
  farm.add(1, 1, {.hungry = true, .bytes = gib / 8});
  farm.run_for(30s);
  ASSERT_EQ(farm[2].count(), 1U);
  EXPECT_EQ(farm[2].all().front().bytes, gib / 16);
}

TEST(Balancer, LetsLargeProgramsProveThemselvesAndMovesThemOneAtATime) {
  Farm farm(4);
  farm.add(1, 4, {.hungry = true, .bytes = 4 * gib});
  farm.run_for(15s);
  EXPECT_EQ(farm.attempts, 0);
  for (int second = 0; second < 60; ++second) {
    farm.run_for(1s);
    ASSERT_LE(farm.attempts, farm.moves + 1);
  }
  EXPECT_EQ(farm.fullest(), 1U);
  EXPECT_EQ(farm.attempts, 3);
}

TEST(Balancer, DoesNotCopyLargeSleepersToEvenOutNumbers) {
  Farm farm(4);
  farm.add(1, 200, {.bytes = gib});
  farm.run_for(60s);
  EXPECT_EQ(farm.attempts, 0);
}

TEST(Balancer, DoesNothingWhenOff) {
  Farm farm(10);
  farm.configure({.enabled = false});
  farm.add(1, 1000, {});
  farm.run_for(1s);
  expect_quiet(farm);
}

}  // namespace
}  // namespace vproc::balance
