#include <gtest/gtest.h>

#include <list>

#include "trio.h"

namespace vproc {
namespace {

constexpr NodeId n1{1}, n2{2};

struct Knock {
  static constexpr std::string_view name = "Knock";
  int times = 0;
};

struct Shrink {
  static constexpr std::string_view name = "Shrink";
  int unused = 0;
};

class NodeTest : public testing::Test {
 protected:
  NodeTest() {
    trio.run(100, 100ms);
    trio.has_lease = [this](NodeId id) { return id != n1 || leased; };
    trio.tamper = [this](std::string packet) {
      ++packets;
      return packet;
    };
    for (Node* node : {&one, &two})
      node->post().on<Knock>([this](Incarnation, Knock knock) { knocks += knock.times; });
  }

  Trio trio;
  Node& one = trio.at(n1).node;
  Node& two = trio.at(n2).node;
  bool leased = true;
  int packets = 0, knocks = 0;
};

TEST_F(NodeTest, ANodeWhoseEveryTurnOutlastsItsLeaseStillAnswers) {
  for (int round = 0; round < 3; ++round) {
    leased = true;
    one.submit([&] {
      one.post().send(n2, Knock{1});
      leased = false;
    });
    trio.run(2, 1ms);
  }
  EXPECT_GE(knocks, 2);
}

TEST_F(NodeTest, ATurnSendsOnePacketToEachPeer) {
  for (int i = 0; i < 100; ++i) one.submit([&] { one.post().send(n2, Knock{1}); });
  trio.run(1, 1ms);
  EXPECT_EQ(knocks, 100);
  EXPECT_EQ(packets, 1);
}

TEST_F(NodeTest, AHandlerMayAskForTheQueuesToShrinkWhilePacketsWaitInThem) {
  int shrunk = 0;
  one.post().on<Shrink>([&](Incarnation, Shrink) { one.shrink_to_fit([&] { shrunk = knocks; }); });
  leased = false;
  two.submit([&] { two.post().send(n1, Shrink{}); });
  for (int i = 0; i < 5; ++i) {
    trio.run(1, 1ms);
    two.submit([&] { two.post().send(n1, Knock{1}); });
  }
  trio.run(1, 1ms);
  leased = true;
  trio.run(2, 1ms);
  EXPECT_EQ(shrunk, 5);
}

TEST_F(NodeTest, WithoutALeaseNothingHappensAndNothingIsLost) {
  int done = 0;
  Timer timer(one.timers(), [&] { ++done; });
  timer.set(1ms);
  one.submit([&] { ++done; });
  one.install({2, trio.view.members});
  two.submit([&] { two.post().send(n1, Knock{1}); });
  leased = false;
  trio.run(10, 10ms);
  one.turn(one.timers().now() + 10ms);
  EXPECT_EQ(done + knocks, 0);
  EXPECT_EQ(one.roster().view().number, 1U);
  EXPECT_FALSE(one.next_deadline());

  leased = true;
  trio.run(1, 1ms);
  EXPECT_EQ(done + knocks, 3);
  EXPECT_EQ(one.roster().view().number, 2U);
}

TEST_F(NodeTest, NothingLeavesATurnInWhichTheLeaseLapsed) {
  int flushes = 0;
  one.on_flush([&] { ++flushes; });
  one.submit([&] {
    one.post().send(n2, Knock{1});
    leased = false;
  });
  trio.run(10, 10ms);
  EXPECT_EQ(packets + flushes, 0);

  leased = true;
  trio.run(1, 1ms);
  EXPECT_EQ(knocks, 1);
  EXPECT_EQ(flushes, 1);
}

TEST_F(NodeTest, ATurnLeavesPacketsTasksAndTimersOnceTheirSpellHasEnded) {
  leased = false;
  int tasks = 0, alarms = 0;
  std::list<Timer> timers;
  for (int i = 0; i < 5; ++i) {
    two.submit([&] { two.post().send(n1, Knock{1}); });
    trio.run(1, 1ms);
    one.submit([&, i] { EXPECT_EQ(tasks++, i); });
    timers.emplace_back(one.timers(), [&] { ++alarms; }).set(0s);
  }
  leased = true;
  trio.spell_ends = [] { return true; };
  for (int turns = 1; turns <= 5; ++turns) {
    trio.run(1, 1ms);
    EXPECT_EQ(std::tuple(knocks, tasks, alarms), std::tuple(turns, turns, turns));
  }
}

TEST_F(NodeTest, ALongBatchTakesSeveralTurnsAndNothingComesBetweenItsMessages) {
  for (int i = 0; i < 5; ++i) two.submit([&] { two.post().send(n1, Knock{1}); });
  trio.run(1, 1ms);
  trio.spell_ends = [] { return true; };
  trio.run(1, 1ms);
  EXPECT_EQ(knocks, 1);

  std::vector<int> knocks_seen;
  one.submit([&] { knocks_seen.push_back(knocks); });
  one.roster().on_change([&](const ViewChange&) { knocks_seen.push_back(knocks); });
  one.install({2, {trio.view.members.front()}});
  trio.run(5, 1ms);
  EXPECT_EQ(knocks_seen, (std::vector{5, 5}));
}

TEST_F(NodeTest, AnEndlessLoopHoldsUpNoTurn) {
  trio.start(n1, "while :; do :; done");
  two.submit([&] { two.post().send(n1, Knock{1}); });
  trio.run(2, 1ms);
  EXPECT_EQ(knocks, 1);
}

}  // namespace
}  // namespace vproc
