// Parents that fork more than their node has PIDs.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "roaming_client.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

constexpr std::uint32_t serials = 1000;

sim::ClusterOptions small_origins(int nodes, std::uint64_t seed = 1) {
  return {.nodes = nodes, .seed = seed, .node = {.kernel = {.serials = serials}}, .balancing = false};
}

// All its children live until the last has been forked. It counts those that then end as they should.
std::string parent_of(int children, std::string_view child = "sleep 100") {
  return fmt::format(R"(n=0; while [ $((n += 1)) -le {} ]; do {} & all="$all $!"; done; sleep 200
                        n=0; for pid in $all; do wait $pid && n=$((n + 1)); done; echo $n)",
                     children, child);
}

TEST(PidSupply, SeveralLargeJobsBeginOnOneNode) {
  sim::for_each_seed(sim::Seeds::fixed(3), [](std::uint64_t seed, bool) {
    ServedCluster cluster(small_origins(6, seed));
    ASSERT_TRUE(cluster.await_ready());
    std::deque<RoamingClient> clients;
    for (int job = 0; job < 4; ++job) clients.emplace_back(cluster).run(parent_of(760), NodeId{1});
    for (RoamingClient& client : clients) {
      EXPECT_EQ(client.await_end(300s), Status::exited(0)) << client.devices.errors;
      EXPECT_EQ(client.devices.output, "760\n");
    }
  });
}

TEST(PidSupply, AParentOfPipelinesUsesSeveralNodesUpPastASilentOne) {
  ServedCluster cluster(small_origins(5));
  ASSERT_TRUE(cluster.await_ready());
  RoamingClient client(cluster);
  cluster.pause(NodeId{2});
  cluster.run_for(2s);
  client.run(parent_of(800, "sleep 100 | sleep 100 | sleep 100"), NodeId{1});
  EXPECT_EQ(client.await_end(300s), Status::exited(0)) << client.devices.errors;
  EXPECT_EQ(client.devices.output, "800\n");
}

TEST(PidSupply, ASmallParentLeavesOnlyWhenNoneIsLeft) {
  ServedCluster cluster(small_origins(2));
  ASSERT_TRUE(cluster.await_ready());
  RoamingClient small(cluster), pinned(cluster);
  pinned.run("n=0; while [ $((n += 1)) -le 870 ]; do sleep 100 & done; echo ready; wait", NodeId{1},
             PlacePolicy::here);
  ASSERT_TRUE(pinned.await_output("ready"));
  small.run(
      "for round in 1 2; do for n in 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20; do sleep 9 & done; "
      "whereami; done; wait",
      NodeId{1});
  EXPECT_EQ(small.await_end(60s), Status::exited(0)) << small.devices.errors;
  EXPECT_EQ(small.devices.output, "1\n2\n");
}

TEST(PidSupply, AShellRemembersMoreStatusesThanANodeHasPids) {
  ServedCluster cluster(small_origins(3));
  ASSERT_TRUE(cluster.await_ready());
  const std::string script =
      "(exit 42) & first=$!; trap 'wait $first; echo $? $((n / 100))' EXIT; n=0;"
      "while [ $((n += 1)) -le {} ]; do (exit 3) & : $!; sleep 0.01; done";
  RoamingClient client(cluster), endless(cluster);
  client.run(fmt::format(fmt::runtime(script), 2500), NodeId{1});
  EXPECT_EQ(client.await_end(300s), Status::exited(0)) << client.devices.errors;
  EXPECT_EQ(client.devices.output, "42 25\n");
  endless.run(fmt::format(fmt::runtime(script), 9000), NodeId{1});
  EXPECT_EQ(endless.await_end(300s), Status::exited(2));
  EXPECT_EQ(endless.devices.output, "42 29\n");
}

TEST(PidSupply, TheForkFailsAloudWhenTheWholeFarmIsShort) {
  ServedCluster cluster(small_origins(2));
  ASSERT_TRUE(cluster.await_ready());
  RoamingClient client(cluster);
  client.run("trap 'echo $n' EXIT; " + parent_of(3000), NodeId{1});
  EXPECT_EQ(client.await_end(300s), Status::exited(2));
  EXPECT_NE(client.devices.errors.find("Cannot fork"), std::string::npos);
  EXPECT_GT(std::stoi(client.devices.output), 1600);
}

}  // namespace
}  // namespace vproc::test
