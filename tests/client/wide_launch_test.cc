// A launch of many families on a farm that uses the grid.
#include <gtest/gtest.h>

#include <set>

#include "roaming_client.h"

namespace vproc::test {
namespace {

constexpr NodeId entry{100};
// After a second, each of 20 parents forks 20 workers.
constexpr auto families = R"(
  twenty() { n=0; while [ $n -lt 20 ]; do "$@" & n=$((n + 1)); done; wait; }
  lead() { set +m; sleep 1; twenty sleep 86400; }
  set -m
  twenty lead </dev/null)";

class WideLaunch : public testing::Test {
 protected:
  void SetUp() override {
    cluster.observe([this](const sim::Sent& sent) { pairs[sent.name].emplace(sent.from.node, sent.to); });
    ASSERT_TRUE(cluster.await_ready(10min));
    client.run(families, entry, PlacePolicy::automatic);
    cluster.run_for(900ms);
    pairs.clear();
  }

  std::map<std::string_view, std::set<std::pair<NodeId, NodeId>>> pairs;  // By message.
  ServedCluster cluster{{.nodes = 400, .balancing = false, .membership_slowdown = 50}};
  RoamingClient client{cluster};
};

TEST_F(WideLaunch, ParentsGoOnWithoutPlotsIfTheTrackerIsSilent) {
  cluster.pause(entry);
  cluster.run_for(400ms);
  EXPECT_EQ(pairs["CountNewborns"].size(), 20U);
  EXPECT_TRUE(pairs["Plots"].empty());
  EXPECT_GT(pairs["CommitMove"].size(), 200U);
}

TEST_F(WideLaunch, ParentsUseTheirConnectionsBeforeTheTransportWouldCloseThem) {
  cluster.run_for(1s);
  const auto placements = pairs["CommitMove"];
  ASSERT_GT(placements.size(), 200U);
  for (int round = 0; round < 2; ++round) {
    pairs.clear();
    cluster.run_for(6min);
    EXPECT_TRUE(std::ranges::includes(pairs["KeepInTouch"], placements));
  }
  client.press_ctrl_c();
  ASSERT_TRUE(client.await_end(10s));
  pairs.clear();
  cluster.run_for(6min);
  EXPECT_TRUE(pairs["KeepInTouch"].empty());
}

}  // namespace
}  // namespace vproc::test
