#include "links_fixture.h"

namespace vproc {
namespace {

//  .  1  2  3
//  4  5  6  7
//  8  9 10 11
// 12 13  .  .
constexpr NodeId caller{5}, callee{10}, in_row{6}, in_column{9};

class GridTest : public LinksTest {
 protected:
  GridTest() { start({.grid = {.width = 4, .least_machines = 13}}, 13); }

  Member& member(NodeId node) { return view.members.at(number_of(node) - 1); }
  void publish() {
    ++view.number;
    for (auto& [node, station] : stations) station.install(view);
  }
  NodeId corner(NodeId from, NodeId to) {
    return Grid{.width = 4, .least_machines = 12}.corner(at(from).roster, to, no_node);
  }
  std::size_t arrived() { return at(callee).heard[caller].size(); }
  bool went_direct() { return at(caller).connected.contains(callee); }
};

TEST_F(GridTest, ANodeThatTalksToAllIsConnectedOnlyToItsRowAndColumn) {
  for (const Member& other : view.members) {
    if (other.node == caller) continue;
    send(caller, other.node, "out");
    send(other.node, caller, "back");
  }
  run(5s);
  EXPECT_EQ(at(caller).heard.size(), 12U);
  EXPECT_EQ(at(caller).links.unacknowledged(), 0U);
  EXPECT_EQ(at(caller).links.counters().probes_sent, 0U);
  EXPECT_EQ(at(caller).connected,
            (std::set{NodeId{1}, NodeId{4}, NodeId{6}, NodeId{7}, NodeId{9}, NodeId{13}}));
}

TEST_F(GridTest, ACornerMustBePresentAndFitAndIsBestOnTheMachineOfEitherEnd) {
  EXPECT_EQ(corner(caller, callee), in_row);
  EXPECT_EQ(corner(NodeId{13}, callee), in_column);
  EXPECT_EQ(corner(caller, in_row), no_node);
  EXPECT_EQ(corner(caller, in_column), no_node);

  member(in_column).machine = member(callee).machine;
  publish();
  EXPECT_EQ(corner(caller, callee), in_column);
  member(in_column).draining = true;
  publish();
  EXPECT_EQ(corner(caller, callee), in_row);
  at(caller).roster.set_suspects(NodeSet().set(number_of(in_row)));
  EXPECT_EQ(corner(caller, callee), no_node);
}

TEST_F(GridTest, ASmallClusterHasNoCorners) {
  EXPECT_EQ(Grid{.width = 4}.corner(at(caller).roster, callee, no_node), no_node);
}

TEST_F(GridTest, OnlyABusyPairConnects) {
  for (int i = 0; i < 100; ++i) {
    send(caller, callee, "now and then");
    run(200ms);
  }
  EXPECT_FALSE(went_direct());
  for (int i = 0; i < 100; ++i) {
    send(caller, callee, "often");
    run(1ms);
  }
  run(1s);
  EXPECT_EQ(arrived(), 200U);
  EXPECT_LE(at(in_row).links.counters().relayed, 2 * 100U + 40);  // Pieces and their acknowledgements.
}

TEST_F(GridTest, ACornerIsSparedMostOfALargeBatch) {
  send(caller, callee, std::string(2 << 20, 'x'));
  run(10ms);
  EXPECT_EQ(arrived(), 1U);
  EXPECT_LE(at(in_row).links.counters().relayed, 6U);
}

TEST_F(GridTest, ASilentCornerDelaysAPairOnceAndBriefly) {
  at(in_row).stalled = true;
  send(caller, callee, "first");
  run(160ms);
  EXPECT_EQ(arrived(), 1U);
  run(1min);
  send(caller, callee, "second");
  run(5ms);
  EXPECT_EQ(arrived(), 2U);
  at(in_row).stalled = false;
  run(1s);
  EXPECT_EQ(at(callee).heard[caller], (Texts{"first", "second"}));
  EXPECT_FALSE(went_direct());
}

TEST_F(GridTest, ALostConnectionToACornerIsRecoveredAtOnce) {
  at(in_row).stalled = true;
  send(caller, callee, "hello");
  run(2ms);
  at(caller).links.connection_lost(in_row);
  run(15ms);
  EXPECT_EQ(arrived(), 1U);
}

TEST_F(GridTest, WithBothCornersCutOffAPairConnectsHoweverItsPiecesTrickle) {
  cut = {{caller, in_row}, {caller, in_column}};
  for (int i = 0; i < 5; ++i) {
    send(caller, callee, "hello");
    run(90ms);
  }
  EXPECT_EQ(arrived(), 5U);
}

TEST_F(GridTest, NobodyConnectsToANodeThatIsMerelySlow) {
  at(caller).reaches = true;
  at(callee).stalled = true;
  send(caller, callee, "hello");
  run(5s);
  at(callee).stalled = false;
  run(1s);
  EXPECT_EQ(arrived(), 1U);
  EXPECT_EQ(at(caller).links.unacknowledged(), 0U);
  EXPECT_EQ(at(caller).connected, (std::set{in_row, in_column}));
}

TEST_F(GridTest, CornersThatSeemWellButPassNothingOnCannotHangAPair) {
  at(caller).reaches = true;
  cut = {{in_row, callee}, {in_column, callee}};
  send(caller, callee, "hello");
  run(12s);
  EXPECT_EQ(arrived(), 1U);
}

}  // namespace
}  // namespace vproc
