#include <gtest/gtest.h>

#include "farm.h"

namespace vproc::balance {
namespace {

void set_draining(Farm& farm, int node, bool draining = true) {
  farm.view.members[node - 1].draining = draining;
  farm.announce();
}

TEST(Drain, SpreadsEverythingOverTheOpenNodesWithNobodyAsking) {
  Farm farm(5);
  farm.configure({.enabled = false});
  farm.add(1, 900, {.pinned = true});
  set_draining(farm, 1);
  set_draining(farm, 2);
  EXPECT_FALSE(farm[1].drain.progress().is_complete());
  farm.run_for(1s);
  EXPECT_EQ(farm[1].count() + farm[2].count(), 0U);
  EXPECT_LE(farm.fullest(), 330U);
  EXPECT_TRUE(farm[1].drain.progress().is_complete());
}

TEST(Drain, IsNotCompleteUntilEveryNodeKnows) {
  Farm farm(3);
  farm.view.members[0].draining = true;
  ++farm.view.number;
  farm[1].roster.install(farm.view);
  farm[2].roster.install(farm.view);
  farm.run_for(5s);
  EXPECT_FALSE(farm[1].drain.progress().is_complete());
}

TEST(Drain, NamesWhatCannotMoveUntilItEnds) {
  Farm farm(3);
  farm.add(1, 1, {.immovable = true});
  farm.add(1, 10, {});
  set_draining(farm, 1);
  farm.run_for(2s);
  EXPECT_EQ(farm[1].drain.progress().waiting_for, "");
  EXPECT_EQ(farm[1].drain.progress().stuck, std::vector<std::string>{"process 2: it has a socket"});
  farm[1].processes.clear();
  EXPECT_TRUE(farm[1].drain.progress().is_complete());
}

TEST(Drain, WaitsForEachDutyInTurn) {
  Farm farm(3);
  bool first_done = false, second_asked = false;
  farm[1].drain.add_duty([&] { return DrainProgress{first_done ? "" : "the first"}; });
  farm[1].drain.add_duty([&] {
    second_asked = true;
    return DrainProgress{};
  });
  set_draining(farm, 1);
  farm.run_for(1s);
  EXPECT_EQ(farm[1].drain.progress().waiting_for, "the first");
  EXPECT_FALSE(second_asked);
  first_done = true;
  farm.run_for(1s);
  EXPECT_TRUE(farm[1].drain.progress().is_complete());
}

TEST(Drain, KeepsTheCoordinatorsAMajority) {
  Farm farm(4);
  farm.view.coordinators = {NodeId{1}, NodeId{2}, NodeId{3}};
  set_draining(farm, 1);
  farm.run_for(1s);
  EXPECT_EQ(farm[1].drain.progress().waiting_for, "another node to coordinate");
  set_draining(farm, 4);
  farm.run_for(1s);
  EXPECT_TRUE(farm[1].drain.progress().is_complete());
  set_draining(farm, 2);
  farm.run_for(1s);
  EXPECT_EQ(farm[2].drain.progress().stuck.size(), 1U);
}

TEST(Drain, SaysSoWhenThereIsNowhereToGo) {
  Farm farm(1);
  farm.add(1, 5, {});
  set_draining(farm, 1);
  farm.run_for(1s);
  EXPECT_EQ(farm[1].drain.progress().stuck.size(), 1U);
  EXPECT_EQ(farm[1].count(), 5U);
}

}  // namespace
}  // namespace vproc::balance
