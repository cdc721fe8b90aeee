// How often a wave crosses the network in sequence, and over how many connections.
#include <gtest/gtest.h>

#include <set>

#include "sim/cluster/cluster.h"

namespace vproc::sim {
namespace {

constexpr Duration crossing = 10ms;  // Far more than a hop within a machine, and far less than any patience.
constexpr NodeId asker{7};

// While a farm starts, nodes wait for their first leases, and keep their peers waiting. Such a pair avoids
// its gateways for a while, or takes a detour that lasts until it is next used. A new incarnation has
// neither.
void clear_ways_of_asker(Cluster& cluster) {
  cluster.restart(asker);
  ASSERT_TRUE(cluster.await_ready());
  cluster.run_for(2s + cluster.options().node.links.gateway_doubt);  // It has had to wait for a lease too.
}

void expect_one_crossing_each_way(int machines, int nodes_each) {
  Cluster cluster({.nodes = machines * nodes_each,
                   .nodes_per_machine = nodes_each,
                   .seed = 3,
                   .weather = {.latency = 1us, .jitter = 0us, .between_machines = crossing}});
  ASSERT_TRUE(cluster.await_ready());
  ASSERT_NO_FATAL_FAILURE(clear_ways_of_asker(cluster));
  std::set<std::pair<NodeId, NodeId>> connections;
  cluster.observe_packets([&](NodeId from, NodeId to) {
    if (!cluster.network().are_together(from, to)) connections.insert(std::minmax(from, to));
  });

  bool is_listed = false;
  const Duration began = cluster.now();
  cluster.on(asker, [&](Node& node) {
    node.kernel().list(Scope::cluster(), 5s, false,
                       [&](const Result<Listing>& listing) { is_listed = listing.has_value(); });
  });
  ASSERT_TRUE(cluster.run_until([&] { return is_listed; }, 5s));
  EXPECT_EQ((cluster.now() - began) / crossing, 4);  // A listing is two waves, each there and back.
  EXPECT_EQ(std::ssize(connections), machines - 1);
}

TEST(Crossings, AWaveReachesFortyMachinesOfManyNodesInOne) { expect_one_crossing_each_way(40, 10); }
TEST(Crossings, AWaveReachesMachinesOfMoreNodesThanABlockInOne) { expect_one_crossing_each_way(3, 70); }
TEST(Crossings, AWaveReaches160MachinesOfOneNodeInOne) { expect_one_crossing_each_way(160, 1); }

}  // namespace
}  // namespace vproc::sim
