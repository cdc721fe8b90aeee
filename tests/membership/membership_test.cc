// One story for each of membership's promises. Times are simulated.
#include <gtest/gtest.h>

#include "fleet.h"
#include "membership/datagram.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

class MembershipTest : public testing::Test {
 protected:
  void form(const FleetOptions& options) {
    fleet.emplace(options);
    ASSERT_TRUE(becomes_whole(3s));
    fleet->run_for(10s);
    ASSERT_EQ(coordinators().size(), std::min(options.nodes, 3));
  }
  bool becomes_whole(Duration limit) {
    return fleet->run_until([&] { return fleet->is_whole(); }, limit);
  }
  bool is_dropped(NodeId node, Duration limit) {
    return fleet->run_until([&] { return !fleet->is_member(node); }, limit);
  }
  bool loses_a_lease(NodeId node, Duration span) {
    return fleet->run_until([&] { return !fleet->holds_lease(node); }, span);
  }
  std::vector<NodeId> coordinators() const { return fleet->view().coordinators; }
  void set_pace(NodeId node, const std::string& value) {
    fleet->on(node,
              [&](Membership& membership) { membership.set_setting("pace", value, fleet->view().number); });
  }
  void cut_from_store(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) fleet->network().cut(node, MemoryStore::address);
  }
  std::vector<NodeId> all_but(NodeId node) const {
    std::vector<NodeId> others = fleet->nodes();
    std::erase(others, node);
    return others;
  }

  std::optional<Fleet> fleet;
};

TEST_F(MembershipTest, AThousandNodesJoinInFewViewsAndAllHearOfAVerdictAtOnce) {
  form({.nodes = 1000, .per_machine = 50});
  EXPECT_LE(fleet->view().number, 6U);
  const std::size_t before = fleet->datagrams();
  fleet->run_for(1s);
  EXPECT_LT(fleet->datagrams() - before, 8'500U);

  const NodeId victim = fleet->any_bystander();
  fleet->crash(victim);
  ASSERT_TRUE(is_dropped(victim, 4500ms));
  EXPECT_TRUE(becomes_whole(20ms));
}

TEST_F(MembershipTest, ATenthOfTheNodesAndACoordinatorAreLostTogetherOnALossyNetwork) {
  form({.nodes = 300});
  fleet->network().set_weather({.loss_percent = 5});
  fleet->crash(coordinators()[0]);
  for (std::uint16_t number = 100; number < 130; ++number) fleet->crash(NodeId{number});
  EXPECT_TRUE(becomes_whole(7s));
  EXPECT_EQ(fleet->expulsions(), 0);
}

TEST_F(MembershipTest, CoordinatorsAreOnDifferentMachines) {
  form({.nodes = 12, .per_machine = 4});
  std::set<int> machines;
  for (const NodeId node : coordinators()) machines.insert((number_of(node) - 1) / 4);
  EXPECT_EQ(machines.size(), 3U);
}

TEST_F(MembershipTest, ASilentNodeIsASuspectLongBeforeItsVerdictAndIsClearedWhenHeard) {
  form({});
  const NodeId victim = fleet->any_bystander();
  const auto is_suspect = [&] { return fleet->suspects_of(coordinators()[1]).test(number_of(victim)); };
  fleet->pause(victim);
  EXPECT_TRUE(fleet->run_until(is_suspect, 2s));
  fleet->resume(victim);
  EXPECT_TRUE(fleet->run_until(std::not_fn(is_suspect), 1s));
  EXPECT_EQ(fleet->expulsions(), 0);
}

// Else work would avoid a node that is listed as up, and its jobs' children would stay beside their parents.
TEST_F(MembershipTest, ANodeThatReturnsIsNoSuspectForItsLastLifesSilence) {
  for (Duration outage = 2s; outage < 5s; outage += 100ms) {
    form({.nodes = 8});
    const NodeId victim = fleet->any_bystander();
    const auto is_suspect = [&] {
      return std::ranges::any_of(all_but(victim),
                                 [&](NodeId node) { return fleet->suspects_of(node)[number_of(victim)]; });
    };
    fleet->crash(victim);
    fleet->run_for(outage);
    fleet->start(victim);
    ASSERT_TRUE(becomes_whole(5s));
    EXPECT_FALSE(is_suspect() || fleet->run_until(is_suspect, 2s)) << outage / 1ms;
  }
}

TEST_F(MembershipTest, ACrashJustAfterACoordinatorsAndTheStoresLeadersIsAVerdictInTime) {
  for (Duration gap = 0s; gap < 6s; gap += 300ms) {
    form({.nodes = 8});
    const NodeId victim = fleet->any_bystander();
    fleet->crash(coordinators()[0]);
    fleet->after(3800ms, [&] { fleet->store().stall(3400ms); });
    fleet->run_for(gap);
    fleet->crash(victim);
    EXPECT_TRUE(is_dropped(victim, 9s)) << gap / 1ms;
    EXPECT_EQ(fleet->expulsions(), 0);
  }
}

TEST_F(MembershipTest, ANodePausedPastItsLeaseLearnsOfItsDeathAndRejoins) {
  form({});
  for (const NodeId victim : {fleet->any_bystander(), coordinators()[0]}) {
    fleet->pause(victim);
    ASSERT_TRUE(is_dropped(victim, 5s));
    fleet->resume(victim);
    EXPECT_TRUE(becomes_whole(2s));
  }
  EXPECT_EQ(fleet->expulsions(), 2);
}

TEST_F(MembershipTest, AStallOfEveryNodeKillsNobody) {
  form({.nodes = 20});
  for (const NodeId node : fleet->nodes()) fleet->pause(node);
  fleet->run_for(60s);
  for (const NodeId node : coordinators()) fleet->resume(node);
  fleet->run_for(3s);
  for (const NodeId node : fleet->nodes()) fleet->resume(node);
  EXPECT_TRUE(becomes_whole(2s));
  fleet->run_for(10s);
  EXPECT_EQ(fleet->expulsions(), 0);
}

TEST_F(MembershipTest, LeasesReturnPromptlyAfterAStall) {
  form({});
  for (const NodeId node : fleet->nodes()) fleet->pause(node);
  fleet->run_for(60s);
  for (const NodeId node : fleet->nodes()) fleet->resume(node);
  EXPECT_TRUE(becomes_whole(300ms));
}

TEST_F(MembershipTest, WhileAllCoordinatorsLiveAnOutageOfTheStoreDoesNotEvenFreezeANode) {
  form({});
  const NodeId victim = fleet->any_bystander();
  fleet->store().stall(60s);
  fleet->crash(victim);
  EXPECT_FALSE(loses_a_lease(coordinators()[2], 60s));
  EXPECT_TRUE(becomes_whole(3s));
  EXPECT_EQ(fleet->expulsions(), 0);
}

TEST_F(MembershipTest, AVoteIsWithdrawnWhenItsNodeIsHeardAgain) {
  form({});
  const NodeId node = fleet->any_bystander();
  const std::vector<NodeId> seats = coordinators();
  fleet->network().cut(node, seats[0]);
  fleet->run_for(6s);
  fleet->network().heal();
  fleet->run_for(2s);
  fleet->crash(seats[1]);  // Now the node needs the grant of the one that voted.
  EXPECT_FALSE(loses_a_lease(node, 10s));
}

TEST_F(MembershipTest, ABrokenLinkCostsANodeItsLifeOnlyIfTwoSeatsMoveToTheFarSide) {
  for (const std::size_t moved : {1, 2}) {
    form({.nodes = 9});
    const NodeId victim = fleet->any_bystander();
    const std::vector<NodeId> seats = coordinators();
    for (const NodeId node : all_but(victim)) {
      if (std::ranges::count(seats, node) == 0) fleet->network().cut(victim, node);
    }
    for (std::size_t seat = 0; seat < moved; ++seat) fleet->crash_announced(seats[seat]);
    EXPECT_EQ(is_dropped(victim, 20s), moved == 2);
  }
}

TEST_F(MembershipTest, ANodeThatIsHeardButCannotHearGetsAVerdictAndIsNotLetBackIn) {
  form({});
  const NodeId victim = fleet->any_bystander();
  for (const NodeId node : fleet->nodes()) fleet->network().cut(node, victim);
  ASSERT_TRUE(is_dropped(victim, 8s));
  EXPECT_FALSE(fleet->run_until([&] { return fleet->is_member(victim); }, 30s));
  fleet->network().heal();
  EXPECT_TRUE(becomes_whole(6s));
}

// Its first heartbeat after the cut says that it is deaf, and so counts as silence.
TEST_F(MembershipTest, ANodeThatHearsAgainSaysSoAtOnce) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    form({.seed = seed});
    const NodeId victim = fleet->any_bystander();
    const Membership& coordinator = fleet->membership(coordinators()[0]);
    fleet->split({victim});
    fleet->run_for(2500ms);
    fleet->network().heal();
    EXPECT_TRUE(fleet->run_until(
        [&] { return coordinator.table()[number_of(victim) - 1].state == NodeState::up; }, 650ms));
  }
}

TEST_F(MembershipTest, ACoordinatorCutOffFromTheNodesButNotFromTheStoreIsTheOnlyOneToDie) {
  form({});
  const NodeId victim = coordinators()[0];
  fleet->split({victim});
  fleet->run_for(30s);
  EXPECT_FALSE(fleet->is_member(victim));
  EXPECT_EQ(fleet->expulsions(), 1);
}

TEST_F(MembershipTest, ALossOfAllDatagramsKillsNobodyHoweverLongThoughACoordinatorRestarts) {
  form({.nodes = 7});
  fleet->set_tap([](NodeId, NodeId, std::string_view) { return false; });
  fleet->start(coordinators()[0]);
  fleet->run_for(10min);
  fleet->set_tap({});
  EXPECT_TRUE(becomes_whole(3s));
  EXPECT_EQ(fleet->expulsions(), 0);
}

TEST_F(MembershipTest, ACoordinatorThatHasOnlyTheStoreWaitsTwoMinutesForTheOthers) {
  form({.nodes = 7});
  const NodeId last = coordinators()[0];
  fleet->split({last});
  cut_from_store(all_but(last));
  EXPECT_FALSE(fleet->run_until([&] { return fleet->view().members.size() < 7; }, 2min));
  EXPECT_TRUE(fleet->run_until([&] { return fleet->view().members.size() == 1; }, 30s));
}

TEST_F(MembershipTest, ACoordinatorThatIsLeftAloneAndThenRestartsIsNoLessPatient) {
  form({.nodes = 7});
  const NodeId last = coordinators()[0];
  fleet->split({last});
  cut_from_store(all_but(last));
  for (const Duration span : {2s, 3s, 100s}) {
    fleet->run_for(span);
    fleet->start(last);
  }
  fleet->run_for(30s);
  fleet->network().heal();
  EXPECT_TRUE(becomes_whole(10s));
  EXPECT_EQ(fleet->expulsions(), 0);

  // That is forgotten by the time that the power does fail.
  fleet->run_for(5s);
  for (const NodeId node : fleet->nodes()) fleet->crash(node);
  fleet->start(last);
  EXPECT_TRUE(becomes_whole(20s));
}

TEST_F(MembershipTest, ACoordinatorThatRestartsAsItIsCutOffIsPatientIfItHearsAnOlderNode) {
  form({.nodes = 7});
  const std::vector<NodeId> side = {coordinators()[0], fleet->any_bystander()};
  std::vector<NodeId> others = all_but(side[0]);
  std::erase(others, side[1]);
  fleet->split(side);
  cut_from_store(others);
  fleet->start(side[0]);
  EXPECT_FALSE(fleet->run_until([&] { return fleet->view().members.size() < 7; }, 100s));
  fleet->network().heal();
  for (const NodeId node : others) EXPECT_FALSE(is_dropped(node, 5s));
  EXPECT_TRUE(becomes_whole(1s));
}

TEST_F(MembershipTest, AnIdleNodeWithoutADataPathCountsTowardsTheTenthIfWorkReachesIt) {
  form({.nodes = 12, .per_machine = 2});
  const NodeId busy{3};
  const NodeId idle{4};
  fleet->set_idle(idle, true);
  for (const NodeId node : {busy, idle}) fleet->cut_data(node, 1min);
  const auto is_marked = [&](NodeId node) { return fleet->membership(node).is_cut_off(); };
  ASSERT_TRUE(fleet->run_until([&] { return is_marked(busy) && is_marked(idle); }, 10s));
  fleet->set_idle(idle, false);
  fleet->run_for(5s);
  EXPECT_FALSE(fleet->is_member(busy));
  EXPECT_TRUE(fleet->is_member(idle));
}

TEST_F(MembershipTest, ANodeThatNeverGetsALeaseIsKeptOutForMostOfTheTime) {
  form({});
  const NodeId victim = fleet->any_bystander();
  fleet->set_tap([victim](NodeId from, NodeId, std::string_view bytes) {
    return from != victim ||
           !std::holds_alternative<membership::Heartbeat>(decode<membership::Datagram>(bytes)->body);
  });
  fleet->run_for(1min);
  const int before = fleet->expulsions();
  fleet->run_for(100s);
  EXPECT_LE(fleet->expulsions() - before, 5);
  fleet->set_tap({});
  EXPECT_TRUE(becomes_whole(25s));
}

TEST_F(MembershipTest, TheNodesOfAMachineThatGetsNoDatagramsDoNotTakeItsSeatInTurn) {
  for_each_seed(Seeds::fresh(50), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 18, .per_machine = 3, .seed = seed, .is_beside_store = true, .trace = trace});
    const auto is_deaf = [](NodeId node) { return number_of(node) <= 3; };
    const NodeId other = coordinators()[1];
    // Each stops hearing at a moment of its own.
    std::map<NodeId, Duration> since;
    for (const NodeId node : fleet->nodes()) since[node] = fleet->now() + fleet->random().between(0s, 2s);
    fleet->set_tap([&](NodeId from, NodeId to, std::string_view) {
      return is_deaf(from) || !is_deaf(to) || fleet->now() < since.at(to);
    });
    fleet->run_for(3s);
    for (int hiccup = 0; hiccup < 2; ++hiccup) {
      fleet->pause(other);
      fleet->run_for(1s);
      fleet->resume(other);
      fleet->run_for(300ms);
    }
    fleet->run_for(15s);
    const View view = fleet->view();
    fleet->run_for(20s);
    EXPECT_EQ(fleet->view().number, view.number);
    for (const NodeId node : fleet->nodes()) EXPECT_NE(fleet->is_member(node), is_deaf(node));
    fleet->set_tap({});
    EXPECT_TRUE(becomes_whole(25s));
  });
}

TEST_F(MembershipTest, MostNodesOutliveACutFromAllTheCoordinatorsIfTheyReachTheStore) {
  for_each_seed(Seeds::fresh(30), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 9, .seed = seed, .drift_percent = 5, .trace = trace});
    const NodeId crashed = fleet->any_bystander();
    fleet->split(coordinators());
    fleet->run_for(fleet->random().between(0s, 20s));
    fleet->crash(crashed);
    EXPECT_TRUE(is_dropped(crashed, 9s));
    fleet->run_for(3min);
    fleet->network().heal();
    EXPECT_TRUE(becomes_whole(10s));
    EXPECT_EQ(fleet->expulsions(), 0);
  });
}

TEST_F(MembershipTest, ACrashedCoordinatorHasItsVerdictInTimeThoughAnotherPausesOnceOrTwice) {
  for_each_seed(Seeds::fixed(200), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 6, .seed = seed, .trace = trace});
    Random& random = fleet->random();
    fleet->run_for(random.between(0s, 500ms));
    const NodeId crashed = coordinators()[seed % 3], paused = coordinators()[(seed + 1 + seed % 2) % 3];
    Duration at = random.between(0s, 4s);
    for (int pauses = random.between(1, 2); pauses > 0; --pauses) {
      fleet->after(at, [=, this] { fleet->pause(paused); });
      fleet->after(at += 2400ms, [=, this] { fleet->resume(paused); });
      at += random.between(500ms, 2s);
    }
    fleet->crash(crashed);
    EXPECT_TRUE(is_dropped(crashed, 9800ms));
    fleet->run_for(10s);
    EXPECT_TRUE(becomes_whole(1s));
    EXPECT_EQ(fleet->expulsions(), 0);
  });
}

TEST_F(MembershipTest, ACrashedCoordinatorHasItsVerdictInTimeThoughAnotherIsPausedAlready) {
  for_each_seed(Seeds::fixed(200), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 6, .seed = seed, .trace = trace});
    Random& random = fleet->random();
    fleet->run_for(random.between(0s, 500ms));
    const NodeId crashed = coordinators()[seed % 3], paused = coordinators()[(seed + 1 + seed % 2) % 3];
    fleet->pause(paused);
    fleet->after(2400ms, [=, this] { fleet->resume(paused); });
    fleet->run_for(random.between(0s, 2400ms));
    fleet->crash(crashed);
    EXPECT_TRUE(is_dropped(crashed, 9800ms));
  });
}

TEST_F(MembershipTest, ACrashedCoordinatorHasItsVerdictInTimeThoughAnotherPausesJustAfterAChangeOfSeats) {
  for_each_seed(Seeds::fixed(200), [this](std::uint64_t seed, bool trace) {
    form({.nodes = 7, .seed = seed, .trace = trace});
    Random& random = fleet->random();
    const std::vector<NodeId> first = coordinators();
    const std::size_t place = random.below(3);
    if (random.percent(50)) {
      fleet->crash(first[place]);
    } else {
      for (const NodeId node : {first[place], first[(place + 1) % 3]}) {
        fleet->pause(node);
        fleet->after(2600ms, [=, this] { fleet->resume(node); });
      }
      fleet->run_for(2600ms);
    }
    fleet->run_until([&] { return coordinators() != first; }, 10s);
    fleet->run_for(random.between(0s, 3s));
    const NodeId crashed = coordinators()[seed % 3], paused = coordinators()[(seed + 1 + seed % 2) % 3];
    const Duration at = random.between(0s, 4s);
    fleet->after(at, [=, this] { fleet->pause(paused); });
    fleet->after(at + 2400ms, [=, this] { fleet->resume(paused); });
    fleet->crash(crashed);
    EXPECT_TRUE(is_dropped(crashed, 9800ms));
  });
}

TEST_F(MembershipTest, ReplayedDatagramsNeitherKeepADeadNodeAliveNorBringItBack) {
  for (const bool seats_change : {false, true}) {
    form({.nodes = 7});
    const NodeId victim = fleet->any_bystander();
    std::vector<std::string> recording;
    fleet->set_tap([&](NodeId from, NodeId, std::string_view bytes) {
      if (from == victim) recording.emplace_back(bytes);
      return true;
    });
    fleet->start(victim);
    fleet->run_for(30s);
    fleet->crash(victim);
    if (seats_change) {
      for (const NodeId node : coordinators()) fleet->start(node);
    }
    const auto replay = [&](const std::string& bytes) {
      for (const NodeId node : coordinators())
        fleet->on(node, [bytes](Membership& to) { to.receive(bytes); });
    };
    for (std::size_t step = 0; step < 100; ++step) {
      // A new coordinator has seen none of them, so to it each is the latest so far.
      if (seats_change) {
        replay(recording.at(step));
      } else {
        std::ranges::for_each(recording, replay);
      }
      fleet->run_for(200ms);
      ASSERT_TRUE(step < 25 || !fleet->is_member(victim)) << step;
    }
  }
}

TEST_F(MembershipTest, NodesThawWhenACoordinatorReturnsThoughTheStoreIsStillOut) {
  form({});
  const NodeId node = fleet->any_bystander();
  const NodeId seat = coordinators()[0];
  fleet->store().stall(60s);
  fleet->pause(seat);
  fleet->run_for(8s);
  fleet->resume(seat);
  fleet->run_for(2s);
  EXPECT_FALSE(loses_a_lease(node, 20s));
  EXPECT_FALSE(loses_a_lease(seat, 20s));
}

TEST_F(MembershipTest, DrainingACoordinatorWhileTheStoreIsOutFreezesNobody) {
  form({});
  fleet->store().stall(60s);
  fleet->on(coordinators()[0], [](Membership& membership) { membership.set_draining(true); });
  EXPECT_FALSE(loses_a_lease(fleet->any_bystander(), 50s));
}

TEST_F(MembershipTest, NoViewOfANewClusterHasThreeMembersAndFewerCoordinators) {
  fleet.emplace(FleetOptions{});
  EXPECT_FALSE(
      fleet->run_until([&] { return fleet->view().members.size() >= 3 && coordinators().size() < 3; }, 5s));
}

TEST_F(MembershipTest, TwoCoordinatorsBesideTheStoresLeaderDoNotContendToBeFirst) {
  form({.nodes = 3, .per_machine = 2, .is_beside_store = true});
  const ViewNumber view = fleet->view().number;
  fleet->run_for(20s);
  EXPECT_EQ(fleet->view().number, view);
}

// The workstation is only cut off, so the Fleet also checks that it has no lease after its verdict.
TEST_F(MembershipTest, AFarmStartsAgainWithoutTheWorkstationThatHadTheLastSeat) {
  const NodeId workstation{5};
  form({.no_work = workstation});
  for (const NodeId node : all_but(workstation)) {
    fleet->on(node, [](Membership& membership) { membership.leave([] {}); });
    ASSERT_TRUE(is_dropped(node, 2s));
    fleet->crash(node);
  }
  ASSERT_EQ(coordinators(), std::vector{workstation});
  fleet->split({workstation});
  cut_from_store({workstation});
  for (const NodeId node : all_but(workstation)) fleet->start(node);
  ASSERT_TRUE(is_dropped(workstation, 20s));
  fleet->crash(workstation);
  EXPECT_TRUE(becomes_whole(5s));
}

TEST_F(MembershipTest, AFarmStartsAgainWithoutTheNodeThatFellSilentAsTheOthersLeft) {
  const NodeId last{5};
  form({});
  fleet->on(last, [](Membership& membership) { membership.set_draining(true); });
  fleet->run_for(5s);
  fleet->crash(last);
  for (const NodeId node : all_but(last))
    fleet->on(node, [](Membership& membership) { membership.leave([] {}); });
  fleet->run_for(2s);
  for (const NodeId node : all_but(last)) fleet->crash(node);
  for (const NodeId node : all_but(last)) fleet->start(node);
  EXPECT_TRUE(becomes_whole(30s));
}

TEST_F(MembershipTest, ANodeThatWasCutOffAsTheOthersLeftGoesOnWithoutThem) {
  const NodeId last{5};
  form({});
  fleet->on(last, [](Membership& membership) { membership.set_draining(true); });
  fleet->run_for(5s);
  fleet->split({last});
  for (const NodeId node : all_but(last))
    fleet->on(node, [](Membership& membership) { membership.leave([] {}); });
  fleet->run_for(2s);
  for (const NodeId node : all_but(last)) fleet->crash(node);
  fleet->network().heal();
  EXPECT_TRUE(
      fleet->run_until([&] { return fleet->view().members.size() == 1 && fleet->holds_lease(last); }, 30s));
}

TEST_F(MembershipTest, TheLastCoordinatorReplacesTheOtherTwo) {
  form({.nodes = 7});
  const std::vector<NodeId> seats = coordinators();
  fleet->crash(seats[0]);
  fleet->crash(seats[1]);
  EXPECT_TRUE(becomes_whole(10s));
  EXPECT_EQ(coordinators().size(), 3U);
  EXPECT_EQ(fleet->expulsions(), 0);
}

TEST_F(MembershipTest, TwoReplacedCoordinatorsThatNeverHearOfItStopGrantingBeforeTheirVerdict) {
  form({.nodes = 8});
  const std::vector<NodeId> side = {coordinators()[0], coordinators()[1], fleet->any_bystander()};
  fleet->split(side);
  for (const NodeId node : side) {  // They lose the store at the last moment that lets the third take over.
    fleet->after(1800ms, [&, node] { fleet->network().cut(node, MemoryStore::address); });
  }
  EXPECT_TRUE(is_dropped(side[2], 10s));
  EXPECT_EQ(fleet->view().members.size(), 5U);
}

TEST_F(MembershipTest, EitherOfTwoNodesOutlivesTheOther) {
  for (const NodeId victim : {NodeId{1}, NodeId{2}}) {
    form({.nodes = 2});
    fleet->crash(victim);
    EXPECT_TRUE(becomes_whole(10s));
    EXPECT_EQ(fleet->expulsions(), 0);
  }
}

TEST_F(MembershipTest, ARestartedNodeReplacesItsOldIncarnationWithoutWaitingForAVerdict) {
  form({});
  for (const NodeId node : fleet->nodes()) {
    fleet->start(node);
    EXPECT_TRUE(becomes_whole(1s));
  }
}

TEST_F(MembershipTest, AnObituaryIsAVerdictAtOnceEvenForACoordinator) {
  form({.nodes = 7});
  for (const NodeId victim : {fleet->any_bystander(), coordinators()[0], coordinators()[1]}) {
    fleet->crash_announced(victim);
    EXPECT_TRUE(becomes_whole(100ms));
  }
}

TEST_F(MembershipTest, AnObituaryThatComesLateLeavesTheNextIncarnationAlone) {
  form({});
  const NodeId victim = fleet->any_bystander();
  for (const NodeId coordinator : coordinators()) fleet->network().slow(victim, coordinator, 5s);
  fleet->crash_announced(victim);
  fleet->network().heal();
  fleet->start(victim);
  ASSERT_TRUE(becomes_whole(1s));
  EXPECT_FALSE(is_dropped(victim, 10s));
}

TEST_F(MembershipTest, TheVerdictFollowsTheLease) {
  for (const Duration lease : {500ms, 1000ms, 7000ms}) {
    form({.drift_percent = 0, .lease = lease});
    const NodeId victim = fleet->any_bystander();
    fleet->pause(victim);
    fleet->run_for(lease * 3 / 4);
    fleet->resume(victim);
    EXPECT_FALSE(is_dropped(victim, 2 * lease));
    fleet->crash(victim);
    EXPECT_TRUE(is_dropped(victim, lease * 5 / 4));
  }
}

// The cut-off node still holds a long lease when the last member that asked for one is replaced.
TEST_F(MembershipTest, AShorterLeaseWaitsOutTheLongerOnesThatWereGranted) {
  form({.lease = 20s});
  const NodeId victim = fleet->any_bystander();
  const NodeId last = coordinators()[0];
  fleet->set_lease(1s);
  for (const NodeId node : fleet->nodes()) {
    if (node == last) continue;
    fleet->start(node);
    ASSERT_TRUE(becomes_whole(2s));
  }
  fleet->split({victim});
  fleet->start(last);
  EXPECT_TRUE(is_dropped(victim, 25s));

  fleet->run_for(60s);
  const NodeId next_victim = fleet->any_bystander();
  fleet->crash(next_victim);
  EXPECT_TRUE(is_dropped(next_victim, 1300ms));
}

TEST_F(MembershipTest, EverythingRestartsEvenIfOnlyOneCoordinatorComesBack) {
  for (const int nodes : {1, 2, 3, 9}) {
    form({.nodes = nodes});
    for (const NodeId node : fleet->nodes()) fleet->start(node);
    EXPECT_TRUE(becomes_whole(2s));
    const NodeId last = coordinators().back();
    for (const NodeId node : fleet->nodes()) fleet->crash(node);
    fleet->start(last);
    EXPECT_TRUE(becomes_whole(20s));
  }
}

TEST_F(MembershipTest, TheOperatorCanReplaceAllTheCoordinators) {
  form({.nodes = 7});
  const NodeId heir = fleet->any_bystander();
  for (const NodeId node : coordinators()) fleet->crash(node);
  fleet->run_for(30s);
  fleet->start(heir, true);
  EXPECT_TRUE(becomes_whole(15s));
  EXPECT_EQ(fleet->expulsions(), 0);
}

TEST_F(MembershipTest, NodesLeaveOneByOneWithoutVerdictsAndTheClusterCanBeFoundedAgain) {
  form({});
  for (const NodeId node : fleet->nodes()) {
    bool left = false;
    fleet->on(node, [&](Membership& membership) { membership.leave([&] { left = true; }); });
    EXPECT_FALSE(fleet->holds_lease(node));
    ASSERT_TRUE(fleet->run_until([&] { return left; }, 1500ms));
    fleet->crash(node);
    fleet->run_for(100ms);
  }
  fleet->start(NodeId{2});
  EXPECT_TRUE(fleet->run_until([&] { return fleet->holds_lease(NodeId{2}); }, 1s));
}

TEST_F(MembershipTest, ADrainingCoordinatorHandsOverItsSeat) {
  form({});
  const NodeId node = coordinators()[0];
  fleet->on(node, [](Membership& membership) { membership.set_draining(true); });
  EXPECT_FALSE(loses_a_lease(node, 1s));
  EXPECT_EQ(coordinators().size(), 3U);
  EXPECT_EQ(std::ranges::count(coordinators(), node), 0);
  EXPECT_EQ(fleet->membership(coordinators()[0]).table()[number_of(node) - 1].state, NodeState::draining);
}

TEST_F(MembershipTest, ASettingIsMadeOnceAndSurvivesARestartOfEverything) {
  form({});
  for (const NodeId node : fleet->nodes()) {
    const std::string value = std::to_string(number_of(node));
    set_pace(node, value);
    fleet->run_for(1s);
    EXPECT_EQ(fleet->view().settings.at("pace"), value);
  }
  for (const NodeId node : fleet->nodes()) fleet->start(node);
  ASSERT_TRUE(becomes_whole(2s));
  EXPECT_EQ(fleet->view().settings.at("pace"), "5");
}

// The later call sets the value that is in force already.
TEST_F(MembershipTest, ASettingThatWasHeldUpDoesNotUndoALaterOne) {
  form({});
  const NodeId late = fleet->any_bystander();
  set_pace(coordinators()[0], "10");
  fleet->run_for(3s);
  for (const NodeId node : coordinators()) fleet->network().slow(late, node, 1s);
  set_pace(late, "500");
  set_pace(coordinators()[0], "10");
  EXPECT_FALSE(fleet->run_until([&] { return fleet->view().settings.at("pace") != "10"; }, 5s));
}

TEST_F(MembershipTest, ASettingThatWasHeldUpDoesNotUndoItsRemoval) {
  form({});
  const NodeId late = fleet->any_bystander();
  set_pace(coordinators()[0], "10");
  fleet->run_for(3s);
  for (const NodeId node : coordinators()) fleet->network().slow(late, node, 1s);
  set_pace(late, "500");
  set_pace(coordinators()[0], "");
  fleet->run_for(5s);
  EXPECT_TRUE(fleet->view().settings.empty());
}

TEST_F(MembershipTest, ASettingEndsWithItsCall) {
  form({});
  const NodeId node = fleet->any_bystander();
  fleet->split({node});
  set_pace(node, "500");
  fleet->run_for(10s);
  fleet->network().heal();
  fleet->run_for(20s);
  EXPECT_TRUE(fleet->view().settings.empty());
}

TEST_F(MembershipTest, OnlyTheWorstEighthOfTheNodesAreCalledCrowded) {
  form({.nodes = 40});  // A node's load rises with its number.
  const NodeSet crowded = fleet->membership(fleet->any_bystander()).load_hints().crowded.unpack();
  EXPECT_LE(crowded.count(), 6U);
  EXPECT_TRUE(crowded.test(40));
}

TEST_F(MembershipTest, LoadsReachTheCoordinatorsAndTheirMeanReachesEveryone) {
  form({});
  EXPECT_EQ(fleet->membership(coordinators()[1]).table()[3].load.processes, 40U);
  EXPECT_EQ(fleet->membership(fleet->any_bystander()).load_hints().mean.processes, 30U);
}

}  // namespace
}  // namespace vproc::sim
