// Random faults of every kind, with no care to spare a majority. The Fleet checks safety throughout, and
// once the faults stop the cluster must become whole and stay so.
#include <gtest/gtest.h>

#include "fleet.h"
#include "membership/stored_charter.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

constexpr Duration storm = 40s;

void cut_for(Fleet& fleet, NodeId from, NodeId to, Duration span) {
  fleet.network().cut(from, to);
  fleet.after(span, [&fleet, from, to] { fleet.network().mend(from, to); });
}

void split_for(Fleet& fleet, NodeId victim, Duration span) {
  std::vector<NodeId> side = fleet.nodes();
  std::erase_if(side, [&](NodeId node) { return node != victim && fleet.random().percent(60); });
  fleet.split(side);
  if (fleet.random().percent(70)) {
    for (const NodeId node : side) cut_for(fleet, node, MemoryStore::address, span);
  }
  fleet.after(span, [&fleet] { fleet.network().heal(); });
}

void strike(Fleet& fleet) {
  Random& random = fleet.random();
  const auto& coordinators = fleet.view().coordinators;
  const NodeId victim =
      !coordinators.empty() && random.percent(60) ? random.pick(coordinators) : random.pick(fleet.nodes());
  const NodeId other = random.pick(fleet.nodes());
  const Duration span = random.any_scale(20s, 4);
  switch (random.below(11)) {
    case 0: fleet.crash(victim); return fleet.after(span, [&fleet, victim] { fleet.start(victim); });
    case 1: fleet.pause(victim); return fleet.after(span, [&fleet, victim] { fleet.resume(victim); });
    case 2: return cut_for(fleet, victim, other, span);
    case 3: return cut_for(fleet, other, victim, span);
    case 4: return cut_for(fleet, MemoryStore::address, victim, span);
    case 5: return fleet.store().stall(span);
    case 6:
      return fleet.network().set_weather({.loss_percent = random.between(0, 50),
                                          .repeat_percent = 10,
                                          .straggle_percent = 20,
                                          .straggle = span / 2});
    case 7:
      return fleet.on(victim,
                      [drain = random.percent(60)](Membership& member) { member.set_draining(drain); });
    case 8:
      fleet.on(victim, [](Membership& member) { member.leave([] {}); });
      return fleet.after(span, [&fleet, victim] { fleet.start(victim); });
    case 9: return fleet.cut_data(victim, span);
    default: return split_for(fleet, victim, span);
  }
}

void die_and_change_lease(Fleet& fleet) {
  Random& random = fleet.random();
  const NodeId victim = random.pick(fleet.nodes());
  fleet.crash_announced(victim);
  fleet.set_lease(random.one_of<Duration>({1s, 3500ms, 8s}));
  fleet.after(random.any_scale(20s, 4), [&fleet, victim] { fleet.start(victim); });
}

int machine_of(NodeId node) { return (number_of(node) - 1) / 2; }

void move_stores_leader(Fleet& fleet) {
  fleet.store().is_led_from = [machine = fleet.random().between(0, 2)](NodeId node) {
    return machine_of(node) == machine;
  };
}

// The members that lost a seat for losing packets, and have joined again since that view. Each is owed a seat
// only once it has been watched for 15 s, however late it joined.
std::vector<NodeId> on_probation(const Store::Entries& record, ViewNumber healed) {
  const auto charter = membership::charter_in(record).value();
  std::vector<NodeId> nodes;
  for (const auto& [node, enrolment] : charter.nodes) {
    if (!enrolment.alive || charter.is_coordinator(node)) continue;
    if (enrolment.was_lossy && enrolment.member.since > healed) nodes.push_back(node);
  }
  return nodes;
}

// No view may come for 10 s, but one that ends a probation. The 10 s then begin again.
void expect_rest(Fleet& fleet, ViewNumber healed) {
  const View settled = fleet.view();
  Store::Entries record;
  const auto store = fleet.store().connect(NodeId{1}, [](const auto& answer) { answer(); });
  store->read(membership::record_key, [&](const auto& entries) { record = entries.value(); });
  if (!fleet.run_until([&] { return !fleet.is_whole() || fleet.view().number != settled.number; }, 10s))
    return;
  fleet.run_for(10ms);
  ASSERT_TRUE(fleet.is_whole());
  ASSERT_EQ(fleet.view().number, settled.number + 1);
  ASSERT_TRUE(fleet.view().members == settled.members);
  const std::vector<NodeId> watched = on_probation(record, healed);
  ASSERT_NE(std::ranges::find_first_of(watched, fleet.view().coordinators), watched.end());
  expect_rest(fleet, healed);
}

void run(bool has_store_on_three, std::uint64_t seed, bool trace) {
  Fleet fleet({.nodes = static_cast<int>(1 + seed % 8),
               .per_machine = 2,
               .seed = seed,
               .drift_percent = 5,
               .has_store_on_three = has_store_on_three,
               .trace = trace});
  if (has_store_on_three) {
    move_stores_leader(fleet);
    for (int moves = 0; moves < 5; ++moves)
      fleet.after(fleet.random().between(0s, storm), [&] { move_stores_leader(fleet); });
  }
  for (int faults = fleet.random().between(1, 25); faults > 0; --faults) {
    fleet.after(fleet.random().between(0s, storm), [&] { strike(fleet); });
  }
  // On top of those: daemons whose deaths are announced, and which come back asking for another lease.
  for (int deaths = seed % 2 == 0 ? 0 : fleet.random().between(1, 6); deaths > 0; --deaths) {
    fleet.after(fleet.random().between(0s, storm), [&] { die_and_change_lease(fleet); });
  }
  fleet.run_for(storm + 20s);
  fleet.network().heal();
  fleet.network().set_weather({});
  const ViewNumber healed = fleet.view().number;
  fleet.run_for(20s);
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 10s));
  expect_rest(fleet, healed);
}

TEST(Membership, NoLeaseOutlastsItsVerdictAndTheClusterHealsAfterRandomFaults) {
  for_each_seed(Seeds::fresh(1000), std::bind_front(run, false));
}

TEST(Membership, SeatsThatFollowTheStoreComeToRestAfterRandomFaults) {
  for_each_seed(Seeds::fixed(300), std::bind_front(run, true));
}

TEST(Membership, ANewFarmNamesTheStoresNeighbourWithoutWaitingForItsTurn) {
  for_each_seed(Seeds::fixed(30), [](std::uint64_t seed, bool trace) {
    Fleet fleet({.nodes = 3, .seed = seed, .has_store_on_three = true, .trace = trace});
    const NodeId last_in_turn{3};
    fleet.store().is_led_from = [=](NodeId node) { return node == last_in_turn; };
    ASSERT_TRUE(fleet.run_until([&] { return fleet.view().coordinators.size() == 3; }, 10s));
    EXPECT_TRUE(fleet.run_until([&] { return fleet.view().coordinators.front() == last_in_turn; }, 300ms));
  });
}

TEST(Membership, CoordinatorsThatShareTheHostOfTheStoresLeaderDoNotNameThemselvesInTurn) {
  for_each_seed(Seeds::fixed(10), [](std::uint64_t seed, bool trace) {
    Fleet fleet({.nodes = 3,
                 .per_machine = 2,
                 .seed = seed,
                 .has_store_on_three = true,
                 .is_each_named_apart = true,
                 .trace = trace});
    for (const int leading : {0, 1, 0}) {
      fleet.store().is_led_from = [=](NodeId node) { return machine_of(node) == leading; };
      fleet.run_for(10s);
      const View view = fleet.view();
      ASSERT_EQ(view.coordinators.size(), 3U);
      EXPECT_EQ(machine_of(view.coordinators.front()), leading);
      fleet.run_for(30s);
      EXPECT_EQ(fleet.view().number, view.number);
    }
  });
}

// One daemon at a time dies and is started again. Others are drained and opened at any time.
void keep_changing_seats(Fleet& fleet, NodeId spared) {
  Random& random = fleet.random();
  const NodeId node =
      random.percent(70) ? random.pick(fleet.view().coordinators) : random.pick(fleet.nodes());
  Duration pause = random.between(0s, 1s);
  const bool majority_would_live =
      node != spared && std::ranges::count(fleet.view().coordinators, spared) == 0;
  if (majority_would_live && random.percent(25)) {
    fleet.crash_announced(node);
    pause += 3s;
    fleet.after(random.between(0s, pause - 1s), [&fleet, node] { fleet.start(node); });
  } else {
    fleet.on(node, [](Membership& member) { member.set_draining(true); });
    fleet.after(random.between(0s, 2s),
                [&fleet, node] { fleet.on(node, [](Membership& member) { member.set_draining(false); }); });
  }
  fleet.after(pause, [&fleet, spared] { keep_changing_seats(fleet, spared); });
}

TEST(Membership, AVerdictComesInTimeWhileTheCoordinatorsKeepChanging) {
  for_each_seed(Seeds::fresh(300), [](std::uint64_t seed, bool trace) {
    Fleet fleet({.nodes = static_cast<int>(8 + seed % 3), .seed = seed, .trace = trace});
    fleet.run_for(10s);
    const NodeId victim = fleet.random().pick(fleet.nodes());
    keep_changing_seats(fleet, victim);
    fleet.run_for(fleet.random().between(0s, 10s));
    fleet.crash(victim);
    EXPECT_TRUE(fleet.run_until([&] { return !fleet.is_member(victim); }, 10s));
    EXPECT_EQ(fleet.expulsions(), 0);
  });
}

}  // namespace
}  // namespace vproc::sim
