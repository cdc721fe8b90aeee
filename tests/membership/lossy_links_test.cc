// Links that lose packets, but never for long enough to bring a verdict.
#include <gtest/gtest.h>

#include "fleet.h"
#include "membership/watch.h"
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

// It may be declared dead and come back, or be restarted, and then neither it nor its watchers remember.
TEST(LossyLinks, ACoordinatorThatLosesPacketsIsNotGivenItsSeatBackMeanwhile) {
  for_each_seed(Seeds::fixed(60), [](std::uint64_t seed, bool trace) {
    Fleet fleet({.nodes = 8, .seed = seed, .is_beside_store = true, .trace = trace});
    form(fleet);
    const NodeId sick{1};
    fleet.set_tap([&](NodeId from, NodeId to, std::string_view) {
      return (from != sick && to != sick) || fleet.random().percent(seed % 2 == 0 ? 50 : 65);
    });
    ASSERT_TRUE(fleet.run_until([&] { return !has_seat(fleet, sick); }, 60s));
    if (seed % 3 == 0) fleet.after(20s, [&] { fleet.start(sick); });
    EXPECT_FALSE(fleet.run_until([&] { return has_seat(fleet, sick); }, 2min));

    fleet.set_tap([](NodeId, NodeId, std::string_view) { return true; });
    EXPECT_TRUE(fleet.run_until([&] { return has_seat(fleet, sick); }, 40s));
  });
}

// The matcher serves no queue on a suspect, so one false suspicion can idle the whole farm.
TEST(LossyLinks, ALossyCoordinatorDoesNotMakeOthersSuspectHealthyNodes) {
  int looks = 0, by_coordinators = 0, by_others = 0;
  for_each_seed(Seeds::fixed(40), [&](std::uint64_t seed, bool) {
    Fleet fleet({.nodes = 8, .seed = seed});
    form(fleet);
    const NodeId sick = fleet.view().coordinators.front(), matcher = fleet.view().coordinators.back();
    const NodeId worker = fleet.any_bystander();
    fleet.set_tap([&](NodeId from, NodeId to, std::string_view) {
      return (from != sick && to != sick) || fleet.random().percent(50);
    });
    const auto is_misled = [&](NodeId node) {
      return NodeSet(fleet.suspects_of(node)).reset(number_of(sick)).any();
    };
    for (; has_seat(fleet, sick) && fleet.now() < 1min; fleet.run_for(50ms)) {
      ++looks;
      by_coordinators += is_misled(matcher) ? 1 : 0;
      by_others += is_misled(worker) ? 1 : 0;
    }
  });
  fmt::print("of {} looks, the matcher was misled at {} and a worker at {}\n", looks, by_coordinators,
             by_others);
  EXPECT_EQ(by_coordinators, 0);
  EXPECT_LT(by_others, looks / 20);
}

TEST(LossyLinks, ALossyCoordinatorDoesNotTakeOverFromHealthyOnes) {
  for_each_seed(Seeds::fixed(300), [&](std::uint64_t seed, bool trace) {
    Fleet fleet({.nodes = 8, .seed = seed, .trace = trace});
    form(fleet);
    const std::vector<NodeId> seats = fleet.view().coordinators;
    fleet.set_tap([&](NodeId from, NodeId to, std::string_view) {
      return (from != seats.back() && to != seats.back()) || fleet.random().percent(50);
    });
    ASSERT_TRUE(fleet.run_until([&] { return fleet.view().coordinators != seats; }, 60s));
    EXPECT_FALSE(has_seat(fleet, seats.back()));
  });
}

// Its losses happen to be all of the other two's datagrams, and none of the workers', so it has seen no gap.
TEST(LossyLinks, ACoordinatorThatBrieflyMissesBothOthersLeavesThemTheirSeats) {
  for_each_seed(Seeds::fixed(20), [&](std::uint64_t seed, bool) {
    Fleet fleet({.nodes = 8, .seed = seed});
    form(fleet);
    const std::vector<NodeId> seats = fleet.view().coordinators;
    const auto is_seated = [&](NodeId node) { return std::ranges::count(seats, node) != 0; };
    fleet.set_tap(
        [&](NodeId from, NodeId to, std::string_view) { return to != seats.back() || !is_seated(from); });
    const auto has_lost_seat = [&] { return !has_seat(fleet, seats[0]) || !has_seat(fleet, seats[1]); };
    EXPECT_FALSE(fleet.run_until(has_lost_seat, 4s));
  });
}

TEST(LossyLinks, TheSeatOfALossyCoordinatorGoesToNoOtherLossyNode) {
  for_each_seed(Seeds::fixed(20), [](std::uint64_t seed, bool) {
    Fleet fleet({.nodes = 8, .seed = seed});
    form(fleet);
    const NodeId sick = fleet.view().coordinators.back();
    NodeId next_in_line{8};
    while (has_seat(fleet, next_in_line)) next_in_line = static_cast<NodeId>(number_of(next_in_line) - 1);
    const auto is_sick = [&](NodeId node) { return node == sick || node == next_in_line; };
    fleet.set_tap([&](NodeId from, NodeId to, std::string_view) {
      return (!is_sick(from) && !is_sick(to)) || fleet.random().percent(50);
    });
    ASSERT_TRUE(fleet.run_until([&] { return !has_seat(fleet, sick); }, 30s));
    EXPECT_FALSE(has_seat(fleet, next_in_line));
  });
}

// `passes` decides on each datagram of the last coordinator, or else of the one before it.
std::optional<Duration> time_to_hand_on(std::uint64_t seed, bool is_holder, bool is_in_demand,
                                        const std::function<bool(Fleet&)>& passes) {
  Fleet fleet({.nodes = 8, .seed = seed, .is_in_demand = is_in_demand});
  form(fleet);
  const NodeId sick = fleet.view().coordinators.at(is_holder ? 2 : 1);
  const Duration began = fleet.now();
  fleet.set_tap([&](NodeId from, NodeId to, std::string_view) {
    return (from != sick && to != sick) || passes(fleet);
  });
  if (!fleet.run_until([&] { return fleet.view().steady_seat != no_node; }, 3s)) return std::nullopt;
  EXPECT_NE(fleet.view().steady_seat, sick);
  return fleet.now() - began;
}

TEST(LossyLinks, TheSteadySeatLeavesItsHolderAtOnceButOnlyForItsOwnFaultAndInDemand) {
  const auto none = [](Fleet&) { return false; };
  const auto half = [](Fleet& fleet) { return fleet.random().percent(50); };
  std::vector<Duration> times;
  for_each_seed(Seeds::fixed(20), [&](std::uint64_t seed, bool) {
    EXPECT_LT(time_to_hand_on(seed, true, true, none).value_or(1h), 700ms);
    times.push_back(time_to_hand_on(seed, true, true, half).value_or(1h));
    EXPECT_EQ(time_to_hand_on(seed, false, true, half), std::nullopt);
    EXPECT_EQ(time_to_hand_on(seed, true, false, none), std::nullopt);
    EXPECT_EQ(time_to_hand_on(seed, true, true, [](Fleet& fleet) { return fleet.random().percent(98); }),
              std::nullopt);
  });
  std::ranges::sort(times);
  EXPECT_LT(times[times.size() / 2], 1s);
  EXPECT_LT(times.back(), 2s);
}

TEST(LossyLinks, TheMachineThatHasLostTheStoresLeaderDoesNotGetTheSteadySeat) {
  for (const NodeId successor : {NodeId{1}, NodeId{2}}) {
    membership::Charter charter{.number = 1, .coordinators = {NodeId{1}, NodeId{2}, NodeId{3}}};
    for (const NodeId node : charter.coordinators) charter.admit({.node = node}, 1, 3500ms);
    charter.name_nearest_to_store(NodeId{3});
    EXPECT_EQ(charter.steady_coordinator(), NodeId{2});
    charter.name_nearest_to_store(successor);
    EXPECT_EQ(number_of(charter.view().steady_seat), 3 - number_of(successor));
  }
}

TEST(LossyLinks, NoNodeIsFoundLossyLongAfterBadWeatherHasEnded) {
  Fleet fleet({.nodes = 1});
  const auto store = fleet.store().connect(NodeId{1}, [](auto) {});
  Timers timers;
  membership::Context context({.node = NodeId{1}}, timers, *store, {}, {});
  context.charter = {.number = 1, .coordinators = {NodeId{1}}, .lease = 3500ms};
  for (const NodeId node : {NodeId{1}, NodeId{2}, NodeId{3}})
    context.charter.admit({.node = node}, 1, 3500ms);
  membership::Watch watch(context);
  watch.on_new_charter();
  const auto lose_runs = [&](NodeId node, int runs) {
    for (int run = 0; run <= runs; ++run)
      watch.hear(node, {.sent = run * 1s, .serial = static_cast<std::uint8_t>(2 * run)});
  };
  lose_runs(NodeId{2}, 1);
  lose_runs(NodeId{3}, 4);
  for (Duration calm = 100ms; calm < 30s; calm += 100ms) {
    timers.set_now(timers.now() + 100ms);
    watch.advance(100ms, 3500ms, false);
    ASSERT_FALSE(calm > 5s && watch.finds_lossy(NodeId{3})) << calm / 1ms;
  }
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
