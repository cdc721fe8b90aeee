// Work that silence causes must not keep up the load that causes the silence.
#include <deque>

#include "links_fixture.h"

namespace vproc {
namespace {

constexpr int size = 144, side = 12;
constexpr std::size_t connections_of_the_grid = std::size_t{size} * (side - 1);

TEST(Ration, BacksOffOnlyWhileItIsWanted) {
  Timers timers;
  Ration ration(timers, {.at_once = 32, .each = 1s});
  int spent = 0;
  for (; timers.now() < Instant(2min); timers.set_now(timers.now() + 2s)) {
    for (; ration.is_available(); ++spent) ration.spend(1);
  }
  EXPECT_LT(spent, 32 + 10);
  timers.set_now(timers.now() + 40s);
  EXPECT_EQ(ration.share_left(), 1);
}

// The one way out of the first machine is through no gateway, so only a search finds it.
TEST_F(LinksTest, DialsThatKeepFailingDoNotUseUpTheRationForASearch) {
  constexpr NodeId caller{1}, neighbour{2}, way_out{16};
  start({}, number_of(way_out), 2);
  for (const Member& to : view.members) {
    if (to.node <= neighbour || to.node == way_out) continue;
    cut.insert({{caller, to.node}, {neighbour, to.node}});
    send(caller, to.node, "hello");
  }
  run(30s);
  EXPECT_EQ(at(caller).links.unacknowledged(), 0U);
}

class WayOutTest : public LinksTest, public testing::WithParamInterface<std::uint16_t> {};

TEST_P(WayOutTest, ANodeThatReachesOnlyOneOtherGetsThroughToAll) {
  constexpr NodeId caller{1}, neighbour{2};
  const NodeId way_out{GetParam()};
  start({}, GetParam(), 2);
  for (const Member& to : view.members) {
    if (to.node <= neighbour || to.node == way_out) continue;
    for (const NodeId from : {caller, neighbour}) {
      cut.emplace(from, to.node);
      at(from).blocked.insert(to.node);
    }
    send(caller, to.node, "hello");
  }
  for (run(1s); at(caller).links.unacknowledged() != 0 && now < Instant(2min);) run(1s);
  RecordProperty("seconds", static_cast<int>(now.time_since_epoch() / 1s));
  EXPECT_EQ(at(caller).links.unacknowledged(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Nodes, WayOutTest, testing::Values(24, 40, 100, 200));

// All nodes share one slow processor, which takes their packets in order. TCP sees nothing wrong.
class OverloadTest : public LinksTest {
 protected:
  OverloadTest() {
    start({.grid = {.width = side, .least_machines = size / 2}}, size);
    for (auto& [node, station] : stations) station.reaches = true;
  }

  void run_slowly(Duration span) {
    constexpr Duration step = 10ms, packet = 250us, handshake = 8ms;
    for (const Instant end = now + span; now < end; now += step) {
      for (auto& [node, station] : stations) station.timers.set_now(now);
      busy_until = std::max(busy_until, now);
      for (; !backlog.empty() && busy_until < now + step; backlog.pop_front()) {
        const auto& [from, to, bytes] = backlog.front();
        busy_until += at(from).connected.insert(to).second ? handshake : packet;
        at(to).connected.insert(from);
        at(to).links.receive(bytes);
      }
      for (auto& [node, station] : stations) collect(node, station);
    }
  }

  void collect(NodeId node, Station& station) {
    station.timers.fire_due();
    station.links.flush();
    station.links.outgoing().drain([&](NodeId hop, std::string_view packet) {
      backlog.push_back({node, hop, std::string(packet)});
      dialed.insert(std::minmax(node, hop));
      return true;
    });
  }

  void send_to_all(NodeId from) {
    for (const Member& to : view.members) {
      if (to.node != from) send(from, to.node, "hello");
    }
  }

  struct Hop {
    NodeId from, to;
    std::string bytes;
  };
  std::deque<Hop> backlog;
  std::set<std::pair<NodeId, NodeId>> dialed;
  Instant busy_until{};
};

// The grid's handshakes, the pieces and their acknowledgements are 32 s of work.
TEST_F(OverloadTest, AFarmThatIsFarBehindCatchesUpOverTheConnectionsThatItHas) {
  for (const Member& from : view.members) send_to_all(from.node);
  run_slowly(3min);
  EXPECT_EQ(backlog.size(), 0U);
  EXPECT_LT(dialed.size(), 2 * connections_of_the_grid);
  for (const auto& [node, station] : stations) ASSERT_EQ(station.heard.size(), size - 1U);
}

TEST_F(OverloadTest, ExpectedPeersAreDialedNoFasterThanTheyAnswer) {
  for (const Member& child : view.members) at(NodeId{1}).post.expect(child.node);
  for (int steps = 0; steps < 200; ++steps) {
    run_slowly(10ms);
    ASSERT_LE(dialed.size(), at(NodeId{1}).connected.size() + 16);
  }
  EXPECT_EQ(dialed.size(), size - 1U);
}

TEST_F(OverloadTest, ManySilentPeersAreProbedRarelyAndDoNotKeepAHealthyOneWaiting) {
  constexpr NodeId caller{1}, callee{side + 2}, in_row{2}, in_column{side + 1};
  at(caller).reaches = false;
  for (auto& [node, station] : stations) station.stalled = number_of(node) >= 2 * side;
  send_to_all(caller);
  run(30s);
  const std::uint64_t probes = at(caller).links.counters().probes_sent;
  run(10s);
  EXPECT_LT(at(caller).links.counters().probes_sent, probes + 100);
  EXPECT_LT(at(caller).connected.size(), size / 2U);

  at(in_row).stalled = at(in_column).stalled = true;
  send(caller, callee, "again");
  run(1500ms);
  EXPECT_EQ(at(callee).heard[caller], (Texts{"hello", "again"}));

  inboxes.clear();
  for (auto& [node, station] : stations) station.stalled = false;
  run(5s);
  EXPECT_EQ(at(caller).links.unacknowledged(), 0U);
}

// Each new piece used to give a peer another place in the line for probes, and its verdict took only the
// last.
TEST_F(OverloadTest, SilentPeersThatAreWrittenToLeaveNothingBehindWhenTheyDie) {
  constexpr NodeId caller{1};
  at(caller).reaches = false;
  for (auto& [node, station] : stations) station.stalled = node != caller;
  for (int round = 0; round < 20; ++round) {
    send_to_all(caller);
    run(500ms);
  }
  ++view.number;
  view.members.resize(1);
  at(caller).roster.install(view);
  const std::uint64_t probes = at(caller).links.counters().probes_sent;
  run(30s);
  EXPECT_EQ(at(caller).links.counters().probes_sent, probes);
}

}  // namespace
}  // namespace vproc
