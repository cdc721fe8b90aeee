// Load makes nodes late, and must not kill them. Crashes are reported in time all the same.
#include <gtest/gtest.h>

#include <set>

#include "fleet.h"
#include "membership/datagram.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

constexpr int nodes = 96, per_machine = 4;
constexpr Duration time_to_report = 9s;  // A second is left for the news to reach a parent.

class BusyFarm : public Fleet {
 public:
  BusyFarm(std::uint64_t seed, bool trace)
      : Fleet({.nodes = sim::nodes,
               .per_machine = per_machine,
               .seed = seed,
               .has_store_on_three = true,
               .trace = trace}) {
    EXPECT_TRUE(run_until([&] { return is_whole(); }, 20s));
    run_for(15s);
  }

  // The last so many nodes, which are no coordinators.
  std::vector<NodeId> last(int count) const {
    const std::vector<NodeId> all = nodes();
    return {all.end() - count, all.end()};
  }
  void delay(const std::vector<NodeId>& senders, Duration extra) {
    for (const NodeId from : senders) {
      for (const NodeId to : view().coordinators) network().slow(from, to, extra);
    }
  }
  // The links of the coordinators' machines are full.
  void overload(Duration delay, int loss_percent) {
    for (const NodeId seat : view().coordinators) {
      for (const NodeId other : nodes()) {
        network().slow(other, seat, delay);
        network().lose(other, seat, loss_percent);
      }
    }
  }
  bool reports_crash_of(const std::vector<NodeId>& victims, Duration limit) {
    for (const NodeId node : victims) crash(node);
    return run_until(
        [&] { return std::ranges::none_of(victims, [&](NodeId node) { return is_member(node); }); }, limit);
  }
  bool has_lost_nobody() {
    network().heal();
    return run_until([&] { return is_whole(); }, 10s) && expulsions() == 0;
  }
};

TEST(Overload, NodesThatAreHeardLateAreNotCondemnedTogether) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    farm.delay(farm.last(44), 3200ms);
    farm.run_for(10s);
    farm.delay(farm.last(70), 3200ms);
    farm.run_for(60s);
    EXPECT_TRUE(farm.has_lost_nobody());
  });
}

TEST(Overload, NodesThatStayLateOnACalmFarmGoInTheEnd) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    farm.delay(farm.last(24), 3200ms);
    farm.run_for(40s);
    EXPECT_EQ(farm.view().members.size(), nodes - 24);
  });
}

TEST(Overload, AMinuteOfFullLinksToTheCoordinatorsKillsNobody) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    for (int second = 0; second < 60; ++second) {
      farm.overload(farm.random().between(500ms, 4s), 30);
      farm.run_for(1s);
    }
    EXPECT_TRUE(farm.has_lost_nobody());
  });
}

TEST(Overload, AMachineThatStallsOnABusyFarmIsWaitedFor) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    farm.delay(farm.last(30), 700ms);
    farm.run_for(3s);
    for (const NodeId node : farm.last(per_machine)) farm.pause(node);
    farm.run_for(5500ms);
    for (const NodeId node : farm.last(per_machine)) farm.resume(node);
    farm.run_for(2s);
    EXPECT_TRUE(farm.has_lost_nobody());
  });
}

TEST(Overload, AThirdThatStallsOnABusyFarmIsWaitedForLonger) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    farm.delay(farm.last(70), 700ms);
    farm.run_for(3s);
    for (const NodeId node : farm.last(nodes / 3)) farm.pause(node);
    farm.run_for(20s);
    for (const NodeId node : farm.last(nodes / 3)) farm.resume(node);
    farm.run_for(2s);
    EXPECT_TRUE(farm.has_lost_nobody());
  });
}

TEST(Overload, ACrashOfAnEighthIsReportedInTimeThoughTheRestAreLate) {
  for (const Duration delay : {700ms, 3200ms}) {
    for_each_seed(Seeds::fixed(3), [&](std::uint64_t seed, bool trace) {
      BusyFarm farm(seed, trace);
      std::vector<NodeId> late = farm.last(80);
      late.resize(80 - nodes / 8);
      farm.delay(late, delay);
      farm.run_for(10s);
      EXPECT_TRUE(farm.reports_crash_of(farm.last(nodes / 8), time_to_report));
      EXPECT_TRUE(farm.has_lost_nobody());
    });
  }
}

TEST(Overload, ACrashOfHalfIsReportedAtOnceIfTheRestAreCalmAndOtherwiseAfterHalfAMinute) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm calm(seed, trace);
    EXPECT_TRUE(calm.reports_crash_of(calm.last(nodes / 2), 5s));
    BusyFarm farm(seed, trace);
    farm.delay(farm.last(80), 700ms);
    farm.run_for(3s);
    EXPECT_TRUE(farm.reports_crash_of(farm.last(nodes / 2), 32s));
  });
}

TEST(Overload, SlowMachinesDoNotPutOffTheCrashOfOthersThatWerePrompt) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    std::vector<NodeId> late = farm.last(60);
    late.resize(20);
    farm.delay(late, 700ms);
    farm.run_for(6s);
    EXPECT_TRUE(farm.reports_crash_of(farm.last(40), time_to_report));
  });
}

TEST(Overload, ANodeWhoseLoopHasHungIsNotWaitedFor) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    std::vector<NodeId> late = farm.last(60);
    late.pop_back();
    farm.delay(late, 700ms);
    farm.run_for(3s);
    farm.on(farm.last(1).front(), [](Membership& membership) { membership.announce_standstill(); });
    EXPECT_TRUE(farm.reports_crash_of(farm.last(1), 5s));
  });
}

TEST(Overload, TheCondemnedReturnToABusyFarmAFewAtATime) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    BusyFarm farm(seed, trace);
    ASSERT_TRUE(farm.reports_crash_of(farm.last(40), time_to_report));
    std::vector<NodeId> late = farm.last(70);
    late.resize(30);
    farm.delay(late, 700ms);
    farm.run_for(3s);
    for (const NodeId node : farm.last(40)) farm.start(node);
    ASSERT_TRUE(farm.run_until([&] { return farm.is_whole(); }, 20s));
    std::map<ViewNumber, int> admitted;
    for (const Member& member : farm.view().members)
      admitted[member.since] += number_of(member.node) > nodes - 40;
    for (const auto& [view, count] : admitted) EXPECT_LE(count, 16);
  });
}

TEST(Overload, AFewNodesThatAreLateAreNamedToAllButMostAreNot) {
  BusyFarm farm(1, false);
  const auto named = [&] { return nodes_in(farm.membership(NodeId{20}).load_hints().late.unpack()); };
  farm.delay(farm.last(per_machine), 700ms);
  farm.run_for(4s);
  EXPECT_EQ(named(), farm.last(per_machine));
  farm.delay(farm.last(60), 700ms);
  farm.run_for(4s);
  EXPECT_TRUE(named().empty());
}

TEST(Overload, ComplaintsToANodeThatKeepsAllWaitingDoNotGrowWithTheFarm) {
  BusyFarm farm(1, false);
  const NodeId slow = farm.last(1).front();
  int complaints = 0;
  farm.set_tap([&](NodeId, NodeId to, std::string_view bytes) {
    const auto datagram = decode<membership::Datagram>(bytes);
    complaints += to == slow && std::holds_alternative<membership::Complaint>(datagram.value().body);
    return true;
  });
  farm.delay({slow}, 700ms);
  farm.cut_data(slow, 1min);
  farm.run_for(15s);
  complaints = 0;
  farm.run_for(10s);
  EXPECT_LT(complaints, 10 * nodes / 2) << "each node has two heartbeats a second";
  EXPECT_TRUE(farm.is_member(slow)) << "its queue may be why TCP resends";
}

TEST(Overload, NodesWithOneAddressShareNoSeatsWhateverTheirMachinesAreCalled) {
  Fleet fleet({.nodes = 12, .per_machine = 4, .is_beside_store = true, .is_each_named_apart = true});
  fleet.run_for(20s);
  std::set<int> hosts;
  for (const NodeId seat : fleet.view().coordinators) hosts.insert((number_of(seat) - 1) / 4);
  EXPECT_EQ(hosts.size(), 3U);
}

}  // namespace
}  // namespace vproc::sim
