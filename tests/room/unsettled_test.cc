// Room while no view can settle, because more busy nodes have lost their data path than may be removed.
#include <gtest/gtest.h>

#include "sim/farm/farm.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

TEST(Unsettled, CoresAreGrantedButNoCountedThingThatTheSilentMayHold) {
  for_each_seed(Seeds::fixed(20), [](std::uint64_t seed, bool trace) {
    const auto capacity = [](NodeId) { return Capacity{2, 1 << 30}; };
    Farm farm({.nodes = 10, .seed = seed, .capacity = capacity, .trace = trace});
    Cluster& cluster = farm.cluster();
    ASSERT_TRUE(cluster.await_ready());
    cluster.run_for(8s);
    farm.set_count("lic", 3);
    std::vector<NodeId> healthy = cluster.nodes(), sick;
    while (sick.size() < 3) {
      const NodeId node = cluster.random().pick(healthy);
      if (std::ranges::count(cluster.view().coordinators, node) != 0) continue;
      std::erase(healthy, sick.emplace_back(node));
      farm.start(
          {Uid{1}, fmt::format("need -r lic vsh -c 'migrate {} && sleep 9999'", number_of(node)), node});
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
    ASSERT_FALSE(cluster.node(healthy.front())->barrier().is_settled());

    const JobId counted = farm.start({Uid{2}, "need -r lic=3 true", healthy.front()});
    const JobId shot =
        farm.start({Uid{2}, "while [ $((n += 1)) -le 40 ]; do need sleep 1 & done; need -c 2 true && wait",
                    healthy.back()});
    ASSERT_TRUE(cluster.run_until([&] { return farm.statuses().contains(shot); }, 60s));
    EXPECT_EQ(farm.statuses().at(shot), Status::exited(0));
    EXPECT_FALSE(farm.statuses().contains(counted));

    for (const NodeId node : sick) cluster.crash(node);
    EXPECT_TRUE(cluster.run_until([&] { return farm.statuses().contains(counted); }, 60s));
  });
}

}  // namespace
}  // namespace vproc::sim
