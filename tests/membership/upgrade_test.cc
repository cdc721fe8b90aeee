// Daemons of a later protocol take a farm over only if it has stopped.
#include <gtest/gtest.h>

#include "fleet.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

bool becomes_whole(Fleet& fleet, Duration limit) {
  return fleet.run_until([&] { return fleet.is_whole(); }, limit);
}

void restart_all(Fleet& fleet, std::uint32_t protocol) {
  fleet.set_protocol(protocol);
  for (const NodeId node : fleet.nodes()) fleet.start(node);
}

TEST(Upgrade, AFarmThatHasStoppedStartsUnderALaterProtocolButNotAnEarlierOne) {
  for (const int nodes : {1, 2, 3, 8}) {
    Fleet fleet({.nodes = nodes});
    fleet.run_for(10s);
    restart_all(fleet, 1);
    EXPECT_TRUE(becomes_whole(fleet, 12s)) << nodes;
    restart_all(fleet, 0);
    EXPECT_FALSE(becomes_whole(fleet, 60s)) << nodes;
  }
}

TEST(Upgrade, CoordinatorsOfALaterProtocolLeaveARunningFarmAlone) {
  for_each_seed(Seeds::fixed(40), [](std::uint64_t seed, bool trace) {
    Fleet fleet({.nodes = seed % 4 < 2 ? 8 : 3, .seed = seed, .trace = trace});
    fleet.run_for(10s);
    const std::vector<NodeId> seats = fleet.view().coordinators;
    fleet.set_protocol(1);
    for (std::size_t seat = 0; seat <= seed % 2; ++seat) fleet.start(seats[seat]);
    if (seed % 3 == 0) fleet.after(fleet.random().between(0s, 5s), [&] { fleet.store().stall(20s); });
    fleet.run_for(4min);
    EXPECT_EQ(fleet.expulsions(), 0);
    EXPECT_TRUE(fleet.holds_lease(seats[2]));
    EXPECT_FALSE(fleet.holds_lease(seats[0]));
  });
}

}  // namespace
}  // namespace vproc::sim
