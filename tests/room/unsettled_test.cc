// Room while no view can settle, because more busy nodes have lost their data path than may be removed.

#include "sim/farm/farm.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

ClusterOptions ten_small_nodes(std::uint64_t seed, bool trace) {
  const auto capacity = [](NodeId) { return Capacity{2, 1 << 30}; };
  return {.nodes = 10, .seed = seed, .capacity = capacity, .trace = trace};
}

struct Split {
  std::vector<NodeId> healthy, sick;
};

// Three nodes, each with a need for a licence, lose their data path. No coordinator but the matcher is one.
Split unsettle(Farm& farm, bool with_matcher = false) {
  Cluster& cluster = farm.cluster();
  EXPECT_TRUE(cluster.await_ready());
  cluster.run_for(8s);
  farm.set_count("lic", 3);
  std::vector<NodeId> healthy = cluster.nodes(), sick;
  if (with_matcher) std::erase(healthy, sick.emplace_back(cluster.view().coordinators.back()));
  while (sick.size() < 3) {
    const NodeId node = cluster.random().pick(healthy);
    if (std::ranges::count(cluster.view().coordinators, node) == 0)
      std::erase(healthy, sick.emplace_back(node));
  }
  for (const NodeId node : sick) {
    farm.start({Uid{1}, fmt::format("need -r lic vsh -c 'migrate {} && sleep 9999'", number_of(node)), node});
    cluster.run_for(1s);
  }
  for (const NodeId node : sick) {
    for (const NodeId other : cluster.nodes()) {
      if (other == node) continue;
      cluster.network().cut_data(node, other);
      cluster.network().cut_data(other, node);
    }
    farm.submit({Uid{1}, fmt::format("migrate {}", number_of(node)), healthy.front()});
  }
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.node(healthy.front())->barrier().is_settled());
  return {healthy, sick};
}

bool succeeds(Farm& farm, const Farm::Shot& shot) {
  const JobId job = farm.start(shot);
  return farm.cluster().run_until([&] { return farm.statuses().contains(job); }, 60s) &&
         farm.statuses().at(job) == Status::exited(0);
}

constexpr const char* forty_frames =
    "while [ $((n += 1)) -le 40 ]; do need vsh -c '(sleep 1); :' & done; need -c 2 true && wait";

TEST(Unsettled, CoresAreGrantedButNoCountedThingThatTheSilentMayHold) {
  for_each_seed(Seeds::fixed(20), [](std::uint64_t seed, bool trace) {
    Farm farm(ten_small_nodes(seed, trace));
    const auto [healthy, sick] = unsettle(farm);
    const JobId counted = farm.start({Uid{2}, "need -r lic=3 true", healthy.front()});
    EXPECT_TRUE(succeeds(farm, {Uid{2}, forty_frames, healthy.back()}));
    EXPECT_FALSE(farm.statuses().contains(counted));

    for (const NodeId node : sick) farm.cluster().crash(node);
    EXPECT_TRUE(farm.cluster().run_until([&] { return farm.statuses().contains(counted); }, 60s));
  });
}

TEST(Unsettled, NoFrameIsSentToANewNodeWhereItCouldNotFork) {
  for_each_seed(Seeds::fixed(10), [](std::uint64_t seed, bool trace) {
    Farm farm(ten_small_nodes(seed, trace));
    const std::vector<NodeId> healthy = unsettle(farm).healthy;
    const auto has_no_seat = [&](NodeId node) {
      return std::ranges::count(farm.cluster().view().coordinators, node) == 0;
    };
    farm.cluster().restart(*std::ranges::find_if(healthy, has_no_seat));
    farm.cluster().run_for(20s);
    EXPECT_TRUE(succeeds(farm, {Uid{2}, forty_frames, healthy.back()}));
  });
}

TEST(Unsettled, CoresAreGrantedThoughTheMatcherHasNoDataPath) {
  int stuck = 0;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Farm farm(ten_small_nodes(seed, false));
    const NodeId node = unsettle(farm, true).healthy.back();
    stuck += succeeds(farm, {Uid{2}, "need true", node}) ? 0 : 1;
  }
  EXPECT_EQ(stuck, 0);
}

}  // namespace
}  // namespace vproc::sim
