// Links that lose packets, but never for long enough to bring a verdict.
#include <gtest/gtest.h>

#include "fleet.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

bool has_seat(const Fleet& fleet, NodeId node) {
  return std::ranges::count(fleet.view().coordinators, node) != 0;
}

void form(Fleet& fleet) {
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 20s));
  fleet.run_for(10s);
}

// Node 1 is beside the store, so it is given a seat whenever it seems well.
TEST(LossyLinks, ACoordinatorWhoseLinkFlapsHasNoSeatUntilItIsWell) {
  for_each_seed(Seeds::fixed(20), [](std::uint64_t seed, bool trace) {
    Fleet fleet({.nodes = 8, .seed = seed, .is_beside_store = true, .trace = trace});
    form(fleet);
    const NodeId sick{1}, other{2};
    ASSERT_TRUE(has_seat(fleet, sick));
    fleet.set_tap([&](NodeId from, NodeId to, std::string_view) {
      return (from != sick && to != sick) || fleet.now() % 3s < 1s;
    });
    ASSERT_TRUE(fleet.run_until([&] { return !has_seat(fleet, sick); }, 15s));
    const ViewNumber view = fleet.view().number;
    fleet.run_for(60s);
    EXPECT_EQ(fleet.view().number, view);
    EXPECT_TRUE(fleet.membership(other).load_hints().crowded.unpack().test(number_of(sick)));

    fleet.set_tap([](NodeId, NodeId, std::string_view) { return true; });
    EXPECT_TRUE(fleet.run_until([&] { return has_seat(fleet, sick); }, 30s));
    EXPECT_EQ(fleet.expulsions(), 0);
  });
}

TEST(LossyLinks, ACoordinatorThatOnlyStallsKeepsItsSeat) {
  Fleet fleet({.nodes = 8});
  form(fleet);
  const View before = fleet.view();
  for (int stalls = 0; stalls < 10; ++stalls) {
    fleet.pause(before.coordinators.back());
    fleet.run_for(2s);
    fleet.resume(before.coordinators.back());
    fleet.run_for(1s);
  }
  EXPECT_EQ(fleet.view().coordinators, before.coordinators);
}

}  // namespace
}  // namespace vproc::sim
