// Nodes that take numbers by themselves, are forgotten, and have their tags changed.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <list>

#include "fleet.h"
#include "membership/number_claim.h"
#include "membership/stored_charter.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

using TagList = std::vector<std::string>;

class ChangingFarm {
 public:
  static constexpr NodeId asked{1}, last{6};

  explicit ChangingFarm(
      std::uint64_t seed = 1, std::function<void(MembershipOptions&)> adjust = [](auto&) {})
      : fleet({.nodes = 6, .seed = seed, .is_beside_store = true, .adjust = std::move(adjust)}) {
    await_whole();
  }

  void await_whole() {
    EXPECT_TRUE(fleet.run_until([this] { return fleet.is_whole(); }, 60s));
  }

  // The error, if there is one.
  std::optional<Error> edit(RecordEdit edit, const std::string& machine = "host5") {
    Result<ViewNumber> made_by = 0;
    const auto ask = [&] {
      edit.made_in = fleet.view().number;
      fleet.on(asked, [&](Membership& membership) { made_by = membership.edit_record(edit, machine); });
      return !made_by || *made_by != 0;
    };
    EXPECT_TRUE(fleet.run_until(ask, 30s));
    return made_by ? std::nullopt : std::optional(made_by.error());
  }
  void lose(NodeId node) {
    fleet.crash(node);
    await_whole();
  }
  void leave(NodeId node, bool comes_back) {
    fleet.on(node, [=](Membership& membership) { membership.leave([] {}, comes_back); });
    EXPECT_TRUE(fleet.run_until([&] { return !fleet.is_member(node); }, 30s));
    lose(node);
  }
  void restart(NodeId node) {
    fleet.start(node);
    await_whole();
  }
  std::optional<NodeRow> row(NodeId node = last) const {
    const std::vector<NodeRow> rows = fleet.membership(asked).table();
    const auto found = std::ranges::find(rows, node, &NodeRow::node);
    return found != rows.end() ? std::optional(*found) : std::nullopt;
  }
  TagList tags() const {
    const Capacity capacity = row().value().capacity;
    return {capacity.tags.begin(), capacity.tags.end()};
  }

  // All at once. One that gets no number in time has 0.
  std::vector<int> claim(const std::vector<Member>& joiners, int lowest = 1) {
    std::vector<int> numbers(joiners.size());
    Timers timers;
    timers.set_now(Instant(fleet.now()));
    const auto store = fleet.store().connect(asked, [](const auto& answer) { answer(); });
    std::list<NumberClaim> claims;
    for (std::size_t i = 0; i < joiners.size(); ++i) {
      claims.emplace_back(
          NumberClaim::Options{joiners[i], NodeId(lowest), fleet.random().next()}, timers, *store,
          [](std::string_view) {}, [&, i](NodeId node, ViewNumber) { numbers[i] = number_of(node); });
    }
    const auto have_all = [&] {
      timers.set_now(Instant(fleet.now()));
      timers.fire_due();
      return std::ranges::count(numbers, 0) == 0;
    };
    fleet.run_until(have_all, 20s);
    return numbers;
  }
  int claim(std::string machine, std::string address, int lowest = 1) {
    return claim({{.machine = std::move(machine), .address = std::move(address), .capacity = {.host = 7}}},
                 lowest)[0];
  }

  Fleet fleet;
};

constexpr NodeId sixth = ChangingFarm::last;

void as_transient_gpu_node(MembershipOptions& options) {
  if (options.node == sixth) options.capacity = {.tags = {"gpu"}, .is_transient = true};
}

TEST(Numbers, JoinersThatComeAtOnceGetDifferentOnesThatNoNodeHas) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool) {
    ChangingFarm farm(seed);
    farm.lose(sixth);
    std::vector<Member> joiners(150);
    for (std::size_t i = 0; i < joiners.size(); ++i)
      joiners[i] = {.machine = fmt::format("rented{}", i), .address = fmt::format("10.0.0.{}:7402", i)};
    farm.fleet.after(farm.fleet.random().between(0ms, 30ms), [&] { farm.fleet.store().stall(4s); });
    const std::vector<int> numbers = farm.claim(joiners);
    EXPECT_EQ(std::set(numbers.begin(), numbers.end()).size(), joiners.size());
    EXPECT_EQ(std::ranges::min(numbers), 7);
  });
}

TEST(Numbers, AMachineGetsItsFormerOneAndOthersGetItOnlyOnceItIsForgotten) {
  ChangingFarm farm;
  EXPECT_EQ(farm.claim("host5", farm.row()->address), 6);
  EXPECT_EQ(farm.claim("host5", "10.0.0.1:7402"), 0) << "a living node has that name";
  farm.lose(sixth);
  EXPECT_EQ(farm.claim("other", "10.0.0.2:7402"), 7);
  EXPECT_EQ(farm.claim("other", "10.0.0.2:7402"), 7) << "it has started again before it joined";
  EXPECT_EQ(farm.claim("host5", "10.0.0.1:7402"), 6);
  EXPECT_EQ(farm.edit({sixth, true}), std::nullopt);
  EXPECT_EQ(farm.claim("planned-for", "10.0.0.3:7402", 20), 20);
  EXPECT_EQ(farm.claim("third", "10.0.0.4:7402"), 6);
}

TEST(Numbers, AClaimThatWasNeverUsedIsTakenOverWhenNoNumberIsLeft) {
  ChangingFarm farm;
  EXPECT_EQ(farm.claim("vanished", "10.0.0.1:7402", max_node), max_node);
  EXPECT_EQ(farm.claim("next", "10.0.0.2:7402", max_node), max_node);
}

TEST(Numbers, AReasonAndTagsStayWithTheirMachineWhenAnotherTakesItsNumber) {
  membership::Charter charter;
  const auto join = [&](int node, const std::string& machine) {
    charter = charter.successor();
    return charter.admit({.node = NodeId(node), .machine = machine, .address = machine + ":7402"}, 0, 1s);
  };
  join(4, "new");
  charter.amend(NodeId{4}).drain_reason = "bad fan";
  EXPECT_TRUE(charter.edit({.node = NodeId{4}, .tags = {{"gpu", true}}, .made_in = charter.number}));
  const membership::Enrolment repaired = join(4, "repaired");
  EXPECT_FALSE(repaired.member.draining);
  EXPECT_TRUE(repaired.member.capacity.tags.empty());
  charter = membership::decode_stored_charter(membership::encode_stored_charter(charter)).value();
  const membership::Enrolment moved = join(5, "new");
  EXPECT_EQ(moved.drain_reason, "bad fan");
  EXPECT_TRUE(moved.member.draining);
  EXPECT_TRUE(moved.member.capacity.tags.contains("gpu"));
  EXPECT_TRUE(charter.unnumbered.empty());
}

void expect_a_forgotten_daemon_to_stay_out(std::uint64_t seed) {
  ChangingFarm farm(seed, [](MembershipOptions& options) { options.claimed_in = 0; });
  Fleet& fleet = farm.fleet;
  const auto stall = [&] {
    fleet.pause(sixth);
    EXPECT_TRUE(fleet.run_until([&] { return !fleet.is_member(sixth); }, 30s));
    fleet.run_for(2s);
  };
  stall();
  fleet.resume(sixth);
  farm.await_whole();
  EXPECT_TRUE(fleet.displaced().none());
  stall();
  EXPECT_EQ(farm.edit({sixth, true}), std::nullopt);
  fleet.resume(sixth);
  EXPECT_FALSE(fleet.run_until([&] { return fleet.is_member(sixth); }, 15s));
  EXPECT_EQ(nodes_in(fleet.displaced()), std::vector{sixth});
}

TEST(Numbers, ADaemonThatWasForgottenWhileItStalledJoinsNoMoreUnderItsClaim) {
  for_each_seed(Seeds::fresh(20),
                [](std::uint64_t seed, bool) { expect_a_forgotten_daemon_to_stay_out(seed); });
}

// Under this seed, two coordinators take its application before they hear that it is forgotten.
TEST(Numbers, ADaemonThatWasForgottenIsNotAdmittedByACoordinatorThatHearsOfItLate) {
  expect_a_forgotten_daemon_to_stay_out(1456647868);
}

TEST(Forgetting, TakesADownNodesTagsAndReasonAndRefusesALivingOne) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool) {
    ChangingFarm farm(seed, as_transient_gpu_node);
    EXPECT_EQ(farm.edit({sixth, true}), Error::refused);
    EXPECT_EQ(farm.edit({sixth, false, {{"big", true}}}), std::nullopt);
    farm.fleet.on(sixth, [](Membership& membership) { membership.set_drain_reason("bad fan"); });
    ASSERT_TRUE(farm.fleet.run_until([&] { return farm.row()->drain_reason == "bad fan"; }, 10s));
    farm.lose(sixth);
    EXPECT_EQ(farm.edit({sixth, true}, "another"), std::nullopt);
    EXPECT_TRUE(farm.row()) << "the number is not that machine's";
    EXPECT_EQ(farm.edit({sixth, true}), std::nullopt);
    EXPECT_FALSE(farm.row());
    EXPECT_EQ(farm.edit({sixth, false, {{"big", true}}}), Error::no_such_node);
    farm.restart(sixth);
    EXPECT_EQ(farm.row()->state, NodeState::up);
    EXPECT_EQ(farm.tags(), TagList{"gpu"});
  });
}

TEST(Forgetting, ComesByItselfOnlyToATransientNodeThatLeavesForGood) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool) {
    ChangingFarm farm(seed, as_transient_gpu_node);
    farm.leave(NodeId{5}, false);
    EXPECT_TRUE(farm.row(NodeId{5}));
    farm.leave(sixth, true);
    EXPECT_TRUE(farm.row());
    farm.restart(sixth);
    farm.leave(sixth, false);
    EXPECT_FALSE(farm.row());
  });
}

TEST(Forgetting, ThatWasHeldUpSparesALaterIncarnation) {
  ChangingFarm farm;
  farm.lose(sixth);
  const RecordEdit late{.node = sixth, .forgets = true, .made_in = farm.fleet.view().number};
  farm.restart(sixth);
  farm.lose(sixth);
  farm.fleet.on(farm.asked,
                [&](Membership& membership) { EXPECT_EQ(membership.edit_record(late, "host5"), 0U); });
  farm.fleet.run_for(5s);
  EXPECT_TRUE(farm.row());
}

TEST(Tags, ChangesOutlastRestartsAndCanBeMadeWhileTheNodeIsDown) {
  for_each_seed(Seeds::fresh(20), [](std::uint64_t seed, bool) {
    ChangingFarm farm(seed, as_transient_gpu_node);
    const ViewNumber since = farm.row()->since;
    EXPECT_EQ(farm.edit({sixth, false, {{"big", true}, {"gpu", false}}}), std::nullopt);
    EXPECT_EQ(farm.tags(), TagList{"big"});
    EXPECT_EQ(farm.row()->since, since);
    farm.lose(sixth);
    EXPECT_EQ(farm.edit({sixth, false, {{"fast", true}}}), std::nullopt);
    for (const NodeId node : farm.fleet.nodes()) farm.fleet.start(node);
    farm.await_whole();
    EXPECT_EQ(farm.tags(), (TagList{"big", "fast"}));
  });
}

TEST(Tags, TheLongestChangeFitsADatagramAndOneMoreIsRefused) {
  ChangingFarm farm;
  farm.fleet.on(farm.asked,
                [](Membership& membership) { membership.set_drain_reason(std::string(216, 'r')); });
  RecordEdit edit{sixth};
  for (char letter = 'a'; edit.tags.size() < Capacity::most_tags; ++letter)
    edit.tags[std::string(32, letter)] = true;
  EXPECT_EQ(farm.edit(edit), std::nullopt);
  EXPECT_EQ(farm.edit({sixth, false, {{"more", true}}}), Error::limit_reached);
}

TEST(Tags, DoNotPassToAnotherMachineWithTheNumber) {
  membership::Charter charter{.number = 1};
  charter.admit({.node = sixth, .machine = "old"}, 1, 3s);
  ASSERT_TRUE(charter.edit({sixth, false, {{"big", true}}, 1}));
  EXPECT_TRUE(charter.admit({.node = sixth, .machine = "new"}, 2, 3s).member.capacity.tags.empty());
}

}  // namespace
}  // namespace vproc::sim
