// What must not grow with the square of the farm's size, or outgrow a datagram.
#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "fleet.h"
#include "membership/stored_charter.h"
#include "membership/watch.h"
#include "support/size.h"

namespace vproc::membership {
namespace {

Charter charter_of(int nodes) {
  Charter charter{.cluster = 7, .number = 1, .coordinators = {NodeId{1}}, .lease = 3500ms};
  for (int number = 1; number <= nodes; ++number)
    charter.admit({.node = static_cast<NodeId>(number), .machine = "host", .address = "10.0.0.1:7402"}, 1,
                  3500ms);
  return charter;
}

TEST(LargeFarm, AQuarterJoinAtOnceAndNoNodeSendsMuchOfTheNews) {
  const int size = sim::chosen_size(1000);
  sim::Fleet fleet({.nodes = size - size / 4});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 60s));
  fleet.run_for(2s);

  std::map<NodeId, std::size_t> pieces_from;
  std::size_t pieces = 0;
  fleet.set_tap([&](NodeId from, NodeId, std::string_view bytes) {
    const bool is_piece = std::holds_alternative<Piece>(decode<Datagram>(bytes).value().body);
    pieces_from[from] += is_piece ? 1 : 0;
    pieces += is_piece ? 1 : 0;
    return true;
  });
  const Duration began = fleet.now();
  for (int number = size - size / 4 + 1; number <= size; ++number) fleet.start(static_cast<NodeId>(number));
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 5s));
  EXPECT_EQ(fleet.expulsions(), 0);
  const std::size_t most = std::ranges::max(pieces_from | std::views::values);
  fmt::print("joined in {} ms, by {} pieces, of which one node sent {}\n", (fleet.now() - began) / 1ms,
             pieces, most);
  EXPECT_LT(most, pieces / 4);
}

TEST(LargeFarm, JoinersThatTrickleInMakeFewViewsWhileNoneSettles) {
  sim::Fleet fleet({.nodes = 300});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 60s));
  fleet.stop_settling();
  const ViewNumber before = fleet.view().number;
  for (int number = 301; number <= 400; ++number) {
    fleet.start(static_cast<NodeId>(number));
    fleet.run_for(200ms);
  }
  EXPECT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 3s));
  EXPECT_LT(fleet.view().number - before, 30U);
}

TEST(LargeFarm, AViewIsStoredAsChangesAndReadWhole) {
  Charter charter = charter_of(max_node);
  Store::Entries store;
  const auto write = [&](const std::vector<Store::Entry>& writes) {
    std::size_t bytes = 0;
    for (const auto& [key, value] : writes) {
      store.erase(key);
      if (value) bytes += store.emplace(key, *value).first->second.size();
    }
    return bytes;
  };
  const std::size_t whole = write(writes_of_successor(charter));
  constexpr std::size_t views = 300;
  std::size_t written = 0, folds = 0;
  for (std::size_t view = 0; view < views; ++view) {
    Charter behind = std::exchange(charter, charter.successor());
    charter.amend(static_cast<NodeId>(2 + 13 * view)).alive = false;
    written += write(writes_of_successor(charter));
    const bool is_whole = charter.whole_in == charter.number;
    folds += is_whole ? 1 : 0;
    std::optional<Charter> changes = changes_in(store, behind);
    ASSERT_EQ(changes.has_value(), !is_whole);
    if (view % 50 != 0 && !is_whole) continue;
    EXPECT_EQ(encode(charter_in(store)), encode(std::optional(charter)));
    if (!changes) continue;
    behind.take(std::move(*changes));
    EXPECT_EQ(encode(behind), encode(charter));
  }
  EXPECT_EQ(folds, 1U);
  EXPECT_LT(written / views, whole / 25);
  EXPECT_FALSE(changes_in(store, charter_of(max_node))) << "they are not all that view 1 lacks";
}

Charter largest_charter(char filler) {
  Charter charter = charter_of(max_node);
  for (auto& [node, enrolment] : charter.nodes) {
    enrolment.member.machine = enrolment.drain_reason = std::string(200, filler);
    for (std::size_t tag = 0; tag < Capacity::most_tags; ++tag)
      enrolment.member.capacity.tags.insert(fmt::format("{:032}", tag));
  }
  return charter;
}

bool commit_to(Store::Entries& store, const Store::Transaction& step) {
  for (const auto& [key, value] : step.expected) {
    if (store[key] != value) return false;
  }
  std::size_t bytes = 0;
  for (const auto& [key, value] : step.writes) {
    store.erase(key);
    if (value) bytes += store.emplace(key, *value).first->second.size();
  }
  EXPECT_LT(bytes, 1'500'000U);
  EXPECT_LE(step.writes.size(), Store::max_writes);
  return true;
}

TEST(LargeFarm, TheLargestRecordIsWrittenInStepsThatEtcdTakes) {
  Store::Entries store;
  std::set<std::size_t> numbers_of_keys;
  for (Charter charter = largest_charter('a'); charter.number < 4; charter = charter.successor()) {
    const std::string before = encode(charter_in(store));
    for (const auto& step : in_steps({.writes = writes_of_whole(charter)})) {
      EXPECT_TRUE(encode(charter_in(store)) == before);
      EXPECT_TRUE(commit_to(store, step));
    }
    EXPECT_TRUE(encode(charter_in(store)) == encode(std::optional(charter)));
    numbers_of_keys.insert(store.size());
  }
  EXPECT_EQ(numbers_of_keys.size(), 1U);
}

TEST(LargeFarm, RivalsForAViewDoNotMixTheirRecords) {
  Store::Entries store;
  Charter ours = largest_charter('a'), theirs = largest_charter('b');
  const auto steps = in_steps({.writes = writes_of_whole(ours)});
  for (std::size_t step = 0; step + 1 < steps.size(); ++step) commit_to(store, steps[step]);
  commit_to(store, in_steps({.writes = writes_of_whole(theirs)}).front());
  EXPECT_FALSE(commit_to(store, steps.back()));
}

TEST(LargeFarm, AMachineWithAnothersNameIsKeptOutButNotOneThatHasRebooted) {
  const Charter charter = charter_of(2);
  const auto is_kept_out = [&](const char* machine, const char* address, std::uint32_t host) {
    return charter.namesake_of({.machine = machine, .address = address, .capacity = {.host = host}}) !=
           nullptr;
  };
  EXPECT_TRUE(is_kept_out("host", "10.0.0.2:7402", 1));
  EXPECT_FALSE(is_kept_out("other", "10.0.0.2:7402", 1));
  EXPECT_FALSE(is_kept_out("host", "10.0.0.1:7403", 1));
  EXPECT_FALSE(is_kept_out("host", "10.0.0.2:7402", 0)) << "a second address of the same machine";
}

TEST(LargeFarm, ANodeThatMissedTheNewsReadsItFromTheStore) {
  sim::Fleet fleet({.nodes = 80});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 20s));
  const NodeId lost = fleet.any_bystander();
  fleet.set_tap([&](NodeId from, NodeId to, std::string_view) { return from != lost && to != lost; });
  EXPECT_TRUE(fleet.run_until([&] { return fleet.expulsions() == 1; }, 15s));
  fleet.set_tap(nullptr);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 20s));
}

// A store that they swamped would fail the coordinators too, who need it to grant leases again.
TEST(LargeFarm, NodesThatAreCutFromTheCoordinatorsSpareTheStoreAndOutliveTheCut) {
  sim::Fleet fleet({.nodes = sim::chosen_size(600)});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 60s));
  fleet.run_for(8s);
  const NodeId near = fleet.any_bystander();
  std::vector<NodeId> side = fleet.view().coordinators;
  side.push_back(near);
  fleet.split(side);
  fleet.run_for(5s);
  const std::size_t before = fleet.store().calls();
  fleet.crash(near);
  fleet.run_for(10s);
  EXPECT_LT((fleet.store().calls() - before) / 10, 220U);
  EXPECT_FALSE(fleet.is_member(near));
  fleet.network().heal();
  EXPECT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 5s));
  EXPECT_EQ(fleet.expulsions(), 0);
}

TEST(LargeFarm, ANodeWithoutTheStoreFindsCoordinatorsThatAreAllNew) {
  sim::Fleet fleet({.nodes = 300});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 60s));
  const NodeId lost{150};
  fleet.pause(lost);
  fleet.set_tap([&](NodeId, NodeId to, std::string_view) { return to != lost; });
  fleet.network().cut(lost, sim::MemoryStore::address);
  for (const NodeId old : std::vector(fleet.view().coordinators)) {
    fleet.crash(old);
    fleet.run_for(7s);
  }
  fleet.set_tap(nullptr);
  fleet.resume(lost);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 15s));
}

TEST(LargeFarm, AMemberOfAFarmThatHasShrunkDoesNotWaitForTheTurnsOfTheDead) {
  sim::Fleet fleet({.nodes = 300});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 60s));
  const std::vector<NodeId> seats = fleet.view().coordinators;
  for (const NodeId node : fleet.nodes()) {
    if (number_of(node) > 8 && std::ranges::count(seats, node) == 0) fleet.crash_announced(node);
  }
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 20s));
  const std::vector lost{NodeId{4}, NodeId{5}};
  for (const NodeId node : lost) fleet.pause(node);
  fleet.set_tap([&](NodeId, NodeId to, std::string_view) { return std::ranges::count(lost, to) == 0; });
  for (const NodeId old : std::vector(fleet.view().coordinators)) {
    fleet.crash(old);
    fleet.run_for(15s);
  }
  fleet.set_tap(nullptr);
  for (const NodeId node : lost) fleet.resume(node);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.expulsions() == 2; }, 1s));
}

TEST(LargeFarm, SetsOfNodesArePackedSmallAndComeBack) {
  std::mt19937 random(1);
  for (const unsigned in_a_thousand : {0, 1, 30, 200, 500, 990, 1000}) {
    NodeSet nodes;
    for (std::size_t number = 1; number <= max_node; ++number)
      nodes[number] = random() % 1000 < in_a_thousand;
    const std::string bytes = encode(PackedNodes(nodes));
    EXPECT_EQ(decode<PackedNodes>(bytes).value().unpack(), nodes);
    EXPECT_LE(bytes.size(), std::min(2 + PackedNodes::most_bytes, 5 + 4 * nodes.count()));
  }
}

TEST(LargeFarm, AGrantFitsADatagramWhoeverIsSuspectOrCrowded) {
  sim::Fleet fleet({.nodes = 1});
  const auto store = fleet.store().connect(NodeId{1}, [](auto) {});
  Timers timers;
  Context context({.node = NodeId{1}, .address = std::string(200, 'a')}, timers, *store, {}, {});
  context.charter = charter_of(max_node);
  Watch watch(context);
  watch.on_new_charter();
  watch.advance(2s, 3500ms, false);
  for (int number = 1; number <= max_node; ++number) {
    if (number % 3 == 0) continue;
    const Load load{1'000'000, 1'000'000, false, 1'000'000, number % 3 == 1 ? -1 : 1'000'000};
    watch.hear(static_cast<NodeId>(number), {.load = load});
  }
  watch.advance(0s, 3500ms, false);
  EXPECT_EQ(watch.packed_avoided().unpack().count(), max_node / 3U);
  const Acknowledgement grant{
      1U << 31, 10'000h, 1U << 31, 30s, true, true, true, watch.packed_avoided(), watch.sample_hints()};
  EXPECT_EQ(grant.hints.light.size(), 4U);
  EXPECT_LE(context.sealed(grant).size(), Membership::max_datagram);
}

}  // namespace
}  // namespace vproc::membership
