// How often the main job's Ctrl-C crosses the network in sequence, from the key to the prompt, and how many
// packets it and the launch send.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <fstream>
#include <map>
#include <random>
#include <set>

#include "roaming_client.h"

namespace vproc::test {
namespace {

constexpr int nodes = 1000, groups = 300;
// The store's leader, which is beside the coordinator that writes, goes to a follower and back.
constexpr int crossings_not_simulated = 2;

// 20,000 workers, or nearly, in groups whose sizes follow Zipf's law.
std::string shot() {
  std::string script = "set -- 1";
  for (int rank = 1; rank <= groups; ++rank) script += fmt::format(" {}", 3200 / rank);
  std::ifstream file(SHOT_SCRIPT);
  return script + "\n" + std::string(std::istreambuf_iterator<char>(file), {});
}

class ShotCrossings : public testing::Test {
 protected:
  // A crossing takes far more than all the other delays of a Ctrl-C together.
  explicit ShotCrossings(int nodes_each = 25, Duration each_way = 20ms)
      : crossing(each_way),
        cluster(
            {.nodes = nodes,
             .nodes_per_machine = nodes_each,
             .weather = {.latency = 1us, .jitter = 0us, .between_machines = crossing, .store_jitter = 200us},
             .balancing = false,
             .connection_life = nodes_each == 1 ? 15s : sim::ClusterOptions().connection_life}) {
    cluster.observe_packets([this](NodeId, NodeId) { ++packets; });
  }

  std::vector<ProcessRow> list(JobId job) {
    std::optional<Result<Listing>> listing;
    cluster.on(NodeId{1}, [&](Node& node) {
      node.kernel().list(Scope::of(job), 5s, false,
                         [&](Result<Listing> found) { listing = std::move(found); });
    });
    EXPECT_TRUE(cluster.run_until([&] { return listing.has_value(); }, 10s));
    return listing.value().value().rows;
  }
  void move(Pid pid) {
    cluster.on(NodeId{1}, [pid, to = any_node()](Node& node) {
      node.kernel().migrate(root_uid, pid, to, [](const MoveResult&) {});
    });
  }
  NodeId any_node() { return static_cast<NodeId>(1 + random() % nodes); }

  // `moves` of the shot's workers are moved beforehand, and perhaps its first.
  RoamingClient& launch(int moves = 0, bool moves_first = false) {
    RoamingClient& client = clients.emplace_back(cluster);
    client.round_trip = has_own_node ? 0s : 2 * crossing;
    packets = 0;
    client.run(shot(), any_node(), PlacePolicy::automatic);
    cluster.run_for(1500ms);
    packets_of_launch = packets;
    const std::vector<ProcessRow> rows = list(client.job.value());
    EXPECT_GT(rows.size(), 18000U);
    for (int moved = 0; moved < moves;) {
      const Pid pid = rows[random() % rows.size()].pid;
      if (pid == leader_of(*client.job)) continue;
      move(pid);
      ++moved;
    }
    if (moves_first) move(leader_of(*client.job));
    cluster.run_for(1200ms);
    return client;
  }

  std::int64_t crossings_of_a_ctrl_c(int moves, bool moves_first) {
    RoamingClient& client = launch(moves, moves_first);
    const Duration pressed = cluster.now();
    packets = 0;
    client.press_ctrl_c();
    EXPECT_EQ(client.await_end(10s), Status::exited(130));
    return (cluster.now() - pressed) / crossing + crossings_not_simulated;
  }

  std::mt19937_64 random{7};
  Duration crossing;
  bool has_own_node = false;  // The client's machine has.
  int packets = 0, packets_of_launch = 0;
  std::deque<RoamingClient> clients;
  ServedCluster cluster;
};

TEST_F(ShotCrossings, AreElevenWithOneMoreForMovedWorkersAndTwoForAMovedRoot) {
  ASSERT_TRUE(cluster.await_ready());
  cluster.run_for(2s);
  EXPECT_LE(crossings_of_a_ctrl_c(0, false), 11);
  EXPECT_LE(crossings_of_a_ctrl_c(500, false), 12);
  EXPECT_LE(crossings_of_a_ctrl_c(0, true), 13);
  EXPECT_LE(crossings_of_a_ctrl_c(500, true), 14);
}

class ShotCrossingsOnGrid : public ShotCrossings {
 protected:
  ShotCrossingsOnGrid() : ShotCrossings(1, 4ms) {}  // So a Ctrl-C is over before lazy messages leave.
};

TEST_F(ShotCrossingsOnGrid, AreTwelveOrEightFromANodesOwnMachineWithFewPackets) {
  ASSERT_TRUE(cluster.await_ready());
  cluster.run_for(2s);
  EXPECT_LE(crossings_of_a_ctrl_c(0, false), 12);
  EXPECT_LT(packets, 1400);
  EXPECT_LT(packets_of_launch, 11000);
  EXPECT_LE(crossings_of_a_ctrl_c(500, false), 13);
  EXPECT_LE(crossings_of_a_ctrl_c(0, true), 14);
  has_own_node = true;
  EXPECT_LE(crossings_of_a_ctrl_c(0, false), 8);
}

TEST_F(ShotCrossingsOnGrid, OnlyASilentRelayIsGoneRound) {
  constexpr int row = 32;
  NodeId sender = no_node;
  std::set<NodeId> visited_round;
  Duration pressed = Duration::max();
  cluster.observe([&](const sim::Sent& sent) {
    if (sent.name == "Visit" && sent.from.node == sender && cluster.now() - 50ms > pressed)
      visited_round.insert(sent.to);
  });
  ASSERT_TRUE(cluster.await_ready());
  cluster.run_for(2s);
  RoamingClient& client = launch();
  sender = client.job->origin();
  std::map<int, std::set<NodeId>> rows;
  for (const ProcessRow& process : list(*client.job))
    rows[number_of(process.node) / row].insert(process.node);
  for (const int spared : {0, nodes / row, number_of(sender) / row}) rows.erase(spared);
  const auto& [its_row, behind_it] =
      *std::ranges::max_element(rows, {}, [](const auto& entry) { return entry.second.size(); });
  const auto silent = static_cast<NodeId>(its_row * row + number_of(sender) % row);
  cluster.pause(silent);
  pressed = cluster.now();
  client.press_ctrl_c();
  cluster.run_for(140ms);
  EXPECT_TRUE(std::ranges::includes(visited_round, behind_it));
  for (const NodeId node : visited_round) EXPECT_EQ(number_of(node) / row, its_row);
  cluster.resume(silent);
  EXPECT_EQ(client.await_end(10s), Status::exited(130));
}

}  // namespace
}  // namespace vproc::test
