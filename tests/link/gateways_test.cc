#include "link/gateways.h"

#include "links_fixture.h"

namespace vproc {
namespace {

// Three machines, with nodes 1-4, 5-8 and 9-12.
constexpr NodeId caller{3}, callee{7}, our_gateway{1}, their_gateway{5};

class GatewaysTest : public LinksTest {
 protected:
  GatewaysTest() { start({}, 12, 4); }

  // The pairs of nodes on different machines between which a packet has passed.
  std::set<std::pair<int, int>> connections() {
    std::set<std::pair<int, int>> pairs;
    for (auto& [node, station] : stations) {
      for (const NodeId other : station.connected) {
        if (node < other && !station.roster.machines().are_together(node, other))
          pairs.emplace(number_of(node), number_of(other));
      }
    }
    return pairs;
  }
  void publish() {
    ++view.number;
    for (const Member& member : view.members) at(member.node).install(view);
  }
  std::size_t arrived() { return at(callee).heard[caller].size(); }
};

TEST_F(GatewaysTest, EveryNodeReachesEveryOtherOverOneConnectionForEachPairOfMachines) {
  for (const Member& from : view.members) {
    for (const Member& to : view.members) {
      if (from.node != to.node) send(from.node, to.node, "hello");
    }
  }
  run(5s);
  for (auto& [node, station] : stations) {
    EXPECT_EQ(station.heard.size(), 11U);
    EXPECT_EQ(station.links.unacknowledged(), 0U);
    EXPECT_EQ(station.links.counters().probes_sent, 0U);
  }
  EXPECT_EQ(connections(), (std::set<std::pair<int, int>>{{1, 5}, {1, 9}, {5, 9}}));
}

TEST_F(GatewaysTest, AGatewayIsNoCoordinatorNorSuspectNorDraining) {
  view.coordinators = {NodeId{5}};
  view.members.at(5).draining = true;
  publish();
  at(caller).roster.set_suspects(NodeSet().set(7));
  EXPECT_EQ(gateway_for(at(caller).roster, callee), NodeId{8});
}

TEST_F(GatewaysTest, ASilentGatewayDelaysAPairOnceAndNotTheReply) {
  for (const NodeId silent : {our_gateway, their_gateway}) {
    at(silent).stalled = true;
    const std::size_t before = arrived();
    send(caller, callee, "first");
    run(160ms);
    EXPECT_EQ(arrived(), before + 1);
    send(caller, callee, "second");
    send(callee, caller, "reply");
    run(5ms);
    EXPECT_EQ(arrived(), before + 2);
    EXPECT_EQ(at(caller).heard[callee].size(), before / 2 + 1);
    at(silent).stalled = false;
    run(1min);
  }
}

TEST_F(GatewaysTest, WhatADeadGatewayHadIsSentAgainAtItsVerdict) {
  at(their_gateway).stalled = true;
  send(caller, callee, "hello");
  run(5ms);
  std::erase_if(view.members, [](const Member& member) { return member.node == their_gateway; });
  publish();
  run(15ms);
  EXPECT_EQ(arrived(), 1U);
}

TEST_F(GatewaysTest, ABreakBetweenTwoMachinesIsBypassedThroughAThirdWithinASecond) {
  at(caller).reaches = true;  // As it does the gateways of its own machine, whatever becomes of the network.
  for (const NodeId ours : at(caller).roster.machines().nodes_beside(caller)) {
    for (const NodeId theirs : at(caller).roster.machines().nodes_beside(callee)) {
      cut.insert({{ours, theirs}, {theirs, ours}});
      at(ours).blocked.insert(theirs);
    }
  }
  send(caller, callee, "hello");
  run(1s);
  EXPECT_EQ(arrived(), 1U);
}

TEST_F(GatewaysTest, BulkDataGetsAConnectionOfItsOwn) {
  send(caller, callee, std::string(2 << 20, 'x'));
  run(15ms);
  EXPECT_EQ(arrived(), 1U);
  EXPECT_LE(at(our_gateway).links.counters().relayed, 6U);
}

}  // namespace
}  // namespace vproc
