// Nodes whose heartbeats pass while their data does not. Real links run over the simulated network.
#include <gtest/gtest.h>

#include <set>

#include "sim/cluster/cluster.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

constexpr Duration promised = 10s;
constexpr std::size_t small_packets = 1400;

struct Letter {
  static constexpr std::string_view name = "Letter";
  std::string text = std::string(5000, 'x');
};

enum class Way : std::uint8_t { in, out, both };

class Farm {
 public:
  explicit Farm(const ClusterOptions& options)
      : cluster(options, [this](Node& node) {
          node.post().on<Letter>([this, here = node.roster().here()](Incarnation from, const Letter&) {
            delivered_.emplace(from.node, here);
          });
          return nullptr;
        }) {
    EXPECT_TRUE(cluster.await_ready());
    cluster.run_for(8s);
    first_view_ = cluster.view();
  }

  std::vector<NodeId> all_but(const std::vector<NodeId>& left_out) const {
    std::vector<NodeId> others = cluster.nodes();
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(left_out, node) != 0; });
    return others;
  }
  void cut_data(const std::vector<NodeId>& side, const std::vector<NodeId>& others, Way way = Way::both,
                std::size_t most_bytes = 0) {
    for (const NodeId inside : side) {
      for (const NodeId outside : others) {
        if (way != Way::in) cluster.network().cut_data(inside, outside, most_bytes);
        if (way != Way::out) cluster.network().cut_data(outside, inside, most_bytes);
      }
    }
  }
  void send(NodeId from, NodeId to) {
    cluster.on(from, [to](Node& node) { node.post().send(to, Letter{}); });
  }
  bool delivers(NodeId from, NodeId to, Duration limit) {
    delivered_.erase({from, to});
    send(from, to);
    return cluster.run_until([&] { return delivered_.contains({from, to}); }, limit);
  }
  // The nodes whose first incarnation has ended.
  std::vector<NodeId> removed() const {
    std::vector<NodeId> nodes;
    for (const Member& member : first_view_.members) {
      if (cluster.is_dead({member.node, member.since})) nodes.push_back(member.node);
    }
    return nodes;
  }
  bool removes(const std::vector<NodeId>& nodes, Duration limit) {
    return cluster.run_until([&] { return removed() == nodes; }, limit);
  }
  NodeRow row_of(NodeId node) const {
    return cluster.membership(cluster.view().coordinators.front()).table().at(number_of(node) - 1);
  }

  Cluster cluster;

 private:
  View first_view_;
  std::set<std::pair<NodeId, NodeId>> delivered_;
};

std::vector<NodeId> range(int first, int last) {
  std::vector<NodeId> nodes;
  for (int number = first; number <= last; ++number) nodes.push_back(static_cast<NodeId>(number));
  return nodes;
}

// The victim is as often as not a coordinator.
TEST(DataPath, ANodeWithoutOneIsRemovedInTimeStaysOutAndComesBackWhenItIsMended) {
  for_each_seed(Seeds::fresh(120), [](std::uint64_t seed, bool trace) {
    Farm farm({.nodes = static_cast<int>(3 + seed % 7), .seed = seed, .drift_ppm = 50'000, .trace = trace});
    Random& random = farm.cluster.random();
    const NodeId victim = farm.cluster.any_node();
    const NodeId peer = random.pick(farm.all_but({victim}));
    const Way way = random.one_of({Way::in, Way::out, Way::both});
    farm.cut_data({victim}, farm.all_but({victim}), way, random.one_of<std::size_t>({0, small_packets}));
    if (way == Way::out) {
      farm.send(victim, peer);
    } else {
      farm.send(peer, victim);
    }
    ASSERT_TRUE(farm.removes({victim}, promised - 500ms));

    farm.cluster.run_for(1s);
    const ViewNumber settled = farm.cluster.view().number;
    EXPECT_TRUE(farm.row_of(victim).why.starts_with("no data path"));
    farm.cluster.run_for(20s);
    farm.cluster.restart(victim);
    farm.cluster.run_for(20s);
    EXPECT_EQ(farm.cluster.view().number, settled);

    farm.cluster.network().heal();
    EXPECT_TRUE(farm.cluster.await_ready(5s));
    EXPECT_EQ(farm.removed(), std::vector{victim});
    EXPECT_EQ(farm.row_of(victim).why, "");
  });
}

// The view that records the loss waits in the store, and lands when the path has long been well.
TEST(DataPath, ANodeWhosePathHealsWhileTheStoreStallsStays) {
  for_each_seed(Seeds::fresh(40), [](std::uint64_t seed, bool trace) {
    Farm farm({.nodes = static_cast<int>(3 + seed % 7), .seed = seed, .trace = trace});
    const NodeId victim = farm.cluster.any_node();
    const NodeId peer = farm.cluster.random().pick(farm.all_but({victim}));
    farm.cluster.stall_store(12s);
    farm.cut_data({victim}, farm.all_but({victim}));
    farm.send(peer, victim);
    farm.cluster.run_for(7s);
    farm.cluster.network().heal();
    ASSERT_TRUE(farm.cluster.run_until([&] { return farm.cluster.membership(victim).is_cut_off(); }, 20s));
    farm.cluster.run_for(20s);
    EXPECT_EQ(farm.removed(), std::vector<NodeId>());
    EXPECT_TRUE(farm.cluster.is_ready());
  });
}

TEST(DataPath, ANodeWhosePathHealsJustAfterItsLossIsRecordedStays) {
  for_each_seed(Seeds::fresh(40), [](std::uint64_t seed, bool trace) {
    Farm farm({.nodes = static_cast<int>(3 + seed % 7), .seed = seed, .trace = trace});
    const NodeId victim = farm.cluster.any_node();
    const NodeId peer = farm.cluster.random().pick(farm.all_but({victim}));
    farm.cut_data({victim}, farm.all_but({victim}));
    farm.send(peer, victim);
    ASSERT_TRUE(
        farm.cluster.run_until([&] { return farm.cluster.membership(victim).is_cut_off(); }, promised));
    farm.cluster.network().heal();
    farm.cluster.run_for(20s);
    EXPECT_EQ(farm.removed(), std::vector<NodeId>());
    EXPECT_TRUE(farm.cluster.is_ready());
    EXPECT_TRUE(farm.delivers(peer, victim, 4s));
  });
}

TEST(DataPath, ANodeThatOneOtherCanReachIsRoutedRoundAndStays) {
  for_each_seed(Seeds::fresh(60), [](std::uint64_t seed, bool trace) {
    Farm farm({.nodes = static_cast<int>(4 + seed % 12), .seed = seed, .trace = trace});
    Random& random = farm.cluster.random();
    const NodeId victim = farm.cluster.any_node();
    const std::vector<NodeId> others = farm.all_but({victim, random.pick(farm.all_but({victim}))});
    farm.cut_data({victim}, others, Way::both, random.one_of<std::size_t>({0, small_packets}));
    for (const NodeId other : others) {
      ASSERT_TRUE(farm.delivers(other, victim, 4s));
      ASSERT_TRUE(farm.delivers(victim, other, 4s));
    }
    farm.cluster.run_for(20s);
    EXPECT_EQ(farm.removed(), std::vector<NodeId>());
  });
}

TEST(DataPath, AWholeMachineIsRemovedThoughOnlyOneOfItsNodesWasCalled) {
  Farm farm({.nodes = 200, .nodes_per_machine = 20});
  const std::vector<NodeId> machine = range(41, 60);
  farm.cut_data(machine, farm.all_but(machine), Way::in, small_packets);
  farm.send(NodeId{7}, NodeId{45});
  EXPECT_TRUE(farm.removes(machine, promised));
  farm.cluster.run_for(20s);
  EXPECT_EQ(farm.removed(), machine);
  EXPECT_EQ(farm.cluster.view().members.size(), 180U);
  farm.cluster.network().heal();
  EXPECT_TRUE(farm.cluster.await_ready(5s));
}

TEST(DataPath, NoMoreThanATenthAreRemovedAndTheRestAreShownAsSuspects) {
  Farm farm({.nodes = 30});
  const std::vector<NodeId> victims = range(1, 4);
  for (const NodeId victim : victims) {
    farm.cut_data({victim}, farm.all_but({victim}));
    farm.send(NodeId{20}, victim);
  }
  farm.cluster.run_for(60s);
  const std::vector<NodeId> removed = farm.removed();
  EXPECT_EQ(removed.size(), 3U);
  EXPECT_TRUE(std::ranges::includes(victims, removed));
  for (const NodeId victim : victims) {
    EXPECT_TRUE(farm.row_of(victim).why.starts_with("no data path"));
    EXPECT_NE(farm.row_of(victim).state, NodeState::up);
  }
}

TEST(DataPath, IdleNodesBeyondTheTenthStaySuspectsWhileTheyAreHeard) {
  Farm farm({.nodes = 15, .nodes_per_machine = 3});
  const std::vector<NodeId> machine = range(4, 6);
  const auto count = [&](NodeState state) {
    return std::ranges::count(machine, state, [&](NodeId node) { return farm.row_of(node).state; });
  };
  farm.cut_data(machine, farm.all_but(machine));
  farm.send(NodeId{7}, NodeId{5});
  EXPECT_FALSE(farm.cluster.run_until([&] { return count(NodeState::down) > 1; }, 60s));
  EXPECT_EQ(count(NodeState::suspect), 2);
  EXPECT_TRUE(farm.cluster.node(NodeId{7})->barrier().is_settled());
  for (const NodeId node : machine) farm.cluster.crash(node);
  EXPECT_TRUE(farm.cluster.run_until([&] { return count(NodeState::down) == 3; }, 5s));
}

TEST(DataPath, ANodeThatWasRemovedBeforeAllWasWellAgainDoesNotCountTowardsTheTenth) {
  Farm farm({.nodes = 7});
  for (const std::vector<NodeId>& victims : {range(1, 1), range(1, 2), range(1, 3)}) {
    farm.cut_data({victims.back()}, farm.all_but({victims.back()}));
    farm.send(NodeId{7}, victims.back());
    ASSERT_TRUE(farm.removes(victims, promised));
    farm.cluster.run_for(5s);
  }
}

TEST(DataPath, NobodyIsRemovedWhenNoNodesReachEachOther) {
  Farm farm({.nodes = 8});
  for (const NodeId node : farm.cluster.nodes()) farm.cut_data({node}, farm.all_but({node}));
  for (const NodeId node : farm.all_but({NodeId{1}})) farm.send(NodeId{1}, node);
  farm.cluster.run_for(60s);
  EXPECT_EQ(farm.removed(), std::vector<NodeId>());
}

// A node that takes its packets late, while the network delivers them, is only busy.
TEST(DataPath, ABusyNodeIsNotRemoved) {
  Farm farm({.nodes = 6});
  const NodeId busy{2};
  for (const NodeId other : farm.all_but({busy})) {
    farm.cluster.network().slow_data(other, busy, 40s);
    farm.cluster.network().slow_data(busy, other, 40s);
    farm.send(other, busy);
  }
  farm.cluster.run_for(60s);
  EXPECT_EQ(farm.removed(), std::vector<NodeId>());
}

// Each check costs a connection and 128 KiB.
TEST(DataPath, ChecksBackOffOnASlowFarmButAPathThatThenFailsIsFoundInTime) {
  for_each_seed(Seeds::fixed(10), [](std::uint64_t seed, bool trace) {
    Farm farm({.nodes = 8, .seed = seed, .trace = trace});
    const NodeId busy{2}, caller{3};
    farm.cluster.network().slow_data(caller, busy, 1h);
    for (const NodeId other : farm.all_but({busy})) farm.cluster.network().slow_data(busy, other, 1h);
    farm.send(caller, busy);
    farm.cluster.run_for(1min);
    const std::size_t before = farm.cluster.path_probes();
    farm.cluster.run_for(farm.cluster.random().between(60s, 80s));
    EXPECT_LT(farm.cluster.path_probes() - before, 200U);

    farm.cut_data({caller}, farm.all_but({caller}));
    farm.send(NodeId{4}, caller);
    EXPECT_TRUE(farm.removes({caller}, promised - 500ms));
  });
}

// TCP backs off, so data stays blocked for a moment after datagrams pass again.
TEST(DataPath, ALossOfAllTrafficThatTheLeaseSurvivesRemovesNobody) {
  for_each_seed(Seeds::fresh(40), [](std::uint64_t seed, bool trace) {
    Farm farm({.nodes = 6, .seed = seed, .trace = trace});
    const NodeId victim = farm.cluster.any_node();
    farm.cluster.isolate(victim);
    for (const NodeId other : farm.all_but({victim})) farm.send(other, victim);
    farm.cluster.run_for(2500ms);
    farm.cluster.network().heal();
    farm.cut_data({victim}, farm.all_but({victim}));
    farm.cluster.run_for(1s);
    farm.cluster.network().heal();
    farm.cluster.run_for(20s);
    EXPECT_EQ(farm.removed(), std::vector<NodeId>());
  });
}

}  // namespace
}  // namespace vproc::sim
