#include "links_fixture.h"

namespace vproc {
namespace {

constexpr NodeId n1{1}, n2{2}, n3{3}, n4{4};

TEST_F(LinksTest, EveryMessageArrivesOnceAndInOrderOverABadNetwork) {
  start({.piece_size = 50, .window = 2000});
  loss = 20;
  repeats = 20;
  jitter = 40;
  std::map<std::pair<NodeId, NodeId>, Texts> sent;
  for (int i = 0; i < 2000; ++i) {
    const auto from = static_cast<NodeId>(1 + random() % 4);
    const auto to = static_cast<NodeId>(1 + (number_of(from) + random() % 3) % 4);
    send(from, to, sent[{from, to}].emplace_back(std::to_string(i) + std::string(random() % 200, '.')));
    run(2ms);
  }
  run(120s);
  for (const auto& [pair, texts] : sent) EXPECT_EQ(at(pair.second).heard[pair.first], texts);
  for (const auto& [node, station] : stations) {
    EXPECT_EQ(station.links.unacknowledged(), 0U);
    EXPECT_FALSE(station.timers.next_deadline()) << "an idle node must sleep";
  }
}

TEST_F(LinksTest, AReplyCarriesTheAcknowledgement) {
  start();
  send(n1, n2, "ping");
  run(5ms);
  send(n2, n1, "pong");
  run(5s);
  EXPECT_EQ(at(n2).links.counters().acks_sent, 0U);
  EXPECT_EQ(at(n1).links.counters().acks_sent, 1U);
  EXPECT_EQ(at(n1).links.counters().probes_sent + at(n2).links.counters().probes_sent, 0U);
}

TEST_F(LinksTest, ASlowPeerIsSentNothingTwice) {
  start();
  at(n2).stalled = true;
  send(n1, n2, std::string(1 << 20, 'x'));
  run(10s);
  at(n2).stalled = false;
  run(1s);
  EXPECT_EQ(at(n2).heard[n1].size(), 1U);
  EXPECT_EQ(at(n1).links.counters().pieces_resent, 0U);
  EXPECT_LE(at(n1).links.counters().probes_sent, 12U);
}

TEST_F(LinksTest, ALargeBatchDoesNotWaitForLateAcknowledgements) {
  start();
  send(n1, n2, std::string(20 << 20, 'x'));
  run(100ms);
  EXPECT_EQ(at(n2).heard[n1], Texts{std::string(20 << 20, 'x')});
}

TEST_F(LinksTest, ABrokenLinkIsBypassedWithinASecondAndUsedAgainOnceMended) {
  start();
  cut = {{n1, n2}, {n2, n1}};
  send(n1, n2, "first");
  run(1s);
  EXPECT_EQ(at(n2).heard[n1], Texts{"first"});
  send(n1, n2, "second");
  run(5ms);
  EXPECT_EQ(at(n2).heard[n1].size(), 2U);

  cut.clear();
  run(3s);
  send(n1, n2, "third");
  run(1s);
  cut = {{n1, n3}, {n1, n4}};
  send(n1, n2, "fourth");
  run(5ms);
  EXPECT_EQ(at(n2).heard[n1].size(), 4U);
}

TEST_F(LinksTest, ATransportThatSeesNothingWrongDelaysRelayingButCannotPreventIt) {
  start();
  at(n1).reaches = true;
  cut = {{n1, n2}};
  send(n1, n2, "hello");
  run(5s);
  EXPECT_EQ(at(n3).links.counters().relayed + at(n4).links.counters().relayed, 0U);
  run(10s);
  EXPECT_EQ(at(n2).heard[n1], Texts{"hello"});
}

TEST_F(LinksTest, APeerWhoseWayBackIsBlockedAnswersThroughRelays) {
  start();
  at(n1).reaches = true;
  at(n2).blocked = {n1};
  cut = {{n2, n1}};
  send(n1, n2, "hello");
  run(1s);
  EXPECT_EQ(at(n1).links.unacknowledged(), 0U);
}

TEST_F(LinksTest, NoRelayIsTroubledForASuspectThatWillSoonHaveItsVerdict) {
  start();
  at(n1).roster.set_suspects(NodeSet().set(number_of(n2)));
  cut = {{n1, n2}};
  send(n1, n2, "hello");
  run(5s);
  EXPECT_TRUE(at(n1).connected.empty());
  run(10s);
  EXPECT_EQ(at(n2).heard[n1], Texts{"hello"});
}

TEST_F(LinksTest, APeerThatIsLateOrASuspectIsSeldomProbedUntilItIsNeither) {
  start();
  at(n1).roster.set_late(NodeSet().set(number_of(n2)));
  at(n1).roster.set_suspects(NodeSet().set(number_of(n3)));
  cut = {{n1, n2}, {n1, n3}, {n1, n4}};
  for (const NodeId to : {n2, n3}) send(n1, to, "hello");
  run(20s);
  EXPECT_LE(at(n1).links.counters().probes_sent, 4U);
  cut.clear();
  at(n1).roster.set_late({});
  at(n1).roster.set_suspects({});
  run(400ms);
  for (const NodeId to : {n2, n3}) EXPECT_EQ(at(to).heard[n1], Texts{"hello"});
}

TEST_F(LinksTest, AProbeIsNoLargerThanAJumboFrame) {
  start();
  for (const NodeId to : {n2, n3, n4}) at(to).stalled = true;
  send(n1, n2, std::string(1 << 20, 'x'));
  run(5s);
  ASSERT_FALSE(inboxes[n3].empty());
  for (const auto& [when, probe] : inboxes[n3]) EXPECT_LT(probe.size(), jumbo_frame + 100);
}

// The first piece to each peer waits in a queue, and probes through a relay pass it.
TEST_F(LinksTest, PiecesThatProbesMayOnlyHaveOvertakenAreResentByTheRation) {
  constexpr std::uint16_t nodes = 12;
  start({}, nodes);
  for (std::uint16_t to = 3; to <= nodes; ++to) {
    cut.insert({n1, NodeId{to}});
    send(n1, NodeId{to}, std::string(200 << 10, 'x'));
  }
  run(4s);
  EXPECT_LE(at(n1).links.counters().pieces_resent, 3 * 4U);

  for (const auto& [from, to] : cut) at(n1).blocked.insert(to);
  run(20s);
  EXPECT_EQ(at(n1).links.unacknowledged(), 0U);
}

TEST_F(LinksTest, AcknowledgementsFindTheirWayRoundAOneWayLinkAndABadRelay) {
  start();
  cut = {{n2, n1}, {n2, n3}};
  send(n1, n2, "hello");
  run(3s);
  EXPECT_EQ(at(n1).links.unacknowledged(), 0U);
  EXPECT_EQ(at(n2).heard[n1], Texts{"hello"});
}

TEST_F(LinksTest, DataFindsItsWayAlongAChainOfFiveRelays) {
  constexpr std::uint16_t nodes = 7;
  start({}, nodes);
  for (auto& [from, station] : stations) {
    for (const auto& [to, other] : stations) {
      if (std::abs(number_of(from) - number_of(to)) <= 1) continue;
      cut.insert({from, to});
      station.blocked.insert(to);
    }
  }
  send(n1, NodeId{nodes}, "hello");
  run(3500ms);
  EXPECT_EQ(at(NodeId{nodes}).heard[n1], Texts{"hello"});
  EXPECT_EQ(at(n1).links.unacknowledged(), 0U);
}

TEST_F(LinksTest, ALostConnectionIsRecoveredAtOnce) {
  start();
  cut = {{n1, n2}};
  send(n1, n2, "hello");
  run(2ms);
  cut.clear();
  at(n1).links.connection_lost(n2);
  run(10ms);
  EXPECT_EQ(at(n2).heard[n1], Texts{"hello"});
}

TEST_F(LinksTest, ASecondLossIsRecoveredSooner) {
  start();
  for (const Duration allowed : {600ms, 50ms}) {
    cut = {{n1, n2}};
    send(n1, n2, "hello");
    run(2ms);
    cut.clear();
    run(allowed);
    EXPECT_EQ(std::exchange(at(n2).heard[n1], {}), Texts{"hello"});
    run(1s);
  }
}

TEST_F(LinksTest, AMessageWaitsForTheViewInWhichItWasSent) {
  start();
  view.number = 2;
  at(n1).install(view);
  send(n1, n2, "hello");
  run(10ms);
  EXPECT_TRUE(at(n2).heard.empty());
  EXPECT_EQ(at(n2).asked_for, 2U);
  at(n2).install(view);
  EXPECT_EQ(at(n2).heard[n1], Texts{"hello"});
}

TEST_F(LinksTest, NothingPassesBetweenADeadIncarnationAndTheLiving) {
  start();
  view.number = view.members[0].since = 2;
  at(n2).install(view);
  send(n1, n2, "from beyond");
  run(2s);
  EXPECT_TRUE(at(n2).heard.empty());

  stations.erase(n1);
  stations.try_emplace(n1, Incarnation{n1, 2}, LinkOptions{}).first->second.install(view);
  send(n3, n1, "for its predecessor");
  send(n1, n2, "reborn");
  run(2s);
  EXPECT_TRUE(at(n1).heard.empty());
  EXPECT_EQ(at(n2).heard[n1], Texts{"reborn"});
}

}  // namespace
}  // namespace vproc
