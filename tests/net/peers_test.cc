#include <gtest/gtest.h>

#include "station.h"

namespace vproc::net {
namespace {

constexpr NodeId n1{1}, n2{2};

class PeersTest : public testing::TestWithParam<bool> {
 protected:
  Loop loop;
  Station one{loop, n1, Credentials(Key{1}), GetParam()};
};

INSTANTIATE_TEST_SUITE_P(, PeersTest, testing::Bool(),
                         [](const auto& kind) { return kind.param ? "Unix" : "Tls"; });

TEST_P(PeersTest, OneConnectionCarriesPacketsOfAnySizeBothWaysInOrder) {
  Station two(loop, n2, one.credentials, GetParam());
  std::vector<std::string> sent;
  for (std::size_t size = 0; size < 300'000; size += 1 + size / 8)
    one.send(n2, sent.emplace_back(size, static_cast<char>(size)));
  ASSERT_TRUE(loop.run_until([&] { return two.packets.size() == sent.size(); }));
  for (const std::string& packet : two.packets) two.peers.send(n1, packet);
  two.peers.flush();
  EXPECT_TRUE(loop.run_until([&] { return one.packets == sent; }));
  EXPECT_EQ(one.peers.connection_count(), 1U);
}

TEST_P(PeersTest, ANodeCountsAsConnectedOnlyOnceAPacketWouldLeaveAtOnce) {
  Station two(loop, n2, one.credentials, GetParam());
  EXPECT_FALSE(one.peers.is_connected(n2));
  one.send(n2, "hello");
  EXPECT_EQ(one.peers.is_connected(n2), GetParam()) << "only TLS has a handshake to wait for";
  ASSERT_TRUE(loop.run_until([&] { return !two.packets.empty(); }));
  EXPECT_TRUE(one.peers.is_connected(n2) && two.peers.is_connected(n1));
}

TEST_P(PeersTest, NodesThatDialAtOnceSettleOnOneConnection) {
  Station two(loop, n2, one.credentials, GetParam(), {.regulars = 1, .crowd_idle = 50ms});
  one.send(n2, "a");
  two.send(n1, "b");
  EXPECT_TRUE(loop.run_until([&] { return one.packets.size() + two.packets.size() == 2; }));
  EXPECT_TRUE(loop.run_until([&] { return one.peers.connection_count() == 1; }));
}

TEST_P(PeersTest, AnIdleConnectionIsClosedAndOpenedAgainOnDemand) {
  Station two(loop, n2, one.credentials, GetParam(), {.regulars = 0, .crowd_idle = 200ms});
  one.send(n2, "before");
  ASSERT_TRUE(loop.run_until([&] { return one.losses == 1; }));
  EXPECT_EQ(one.peers.connection_count() + two.peers.connection_count(), 0U);
  one.send(n2, "after");
  EXPECT_TRUE(loop.run_until([&] { return !two.packets.empty() && two.packets.back() == "after"; }));
}

TEST_P(PeersTest, APeerWithOtherCredentialsIsTurnedAway) {
  Station stranger(loop, n2, Credentials(Key{2}), GetParam());
  stranger.send(n1, "let me in");
  ASSERT_TRUE(loop.run_until([&] { return stranger.losses == 1 && !one.turned_away.empty(); }));
  EXPECT_TRUE(one.packets.empty());
  EXPECT_NE(one.turned_away.find("credentials"), std::string::npos);
}

TEST_P(PeersTest, ANodeThatIsNotListeningIsReportedLost) {
  one.send(n2, "anyone?");
  EXPECT_TRUE(loop.run_until([&] { return one.losses == 1; }));
  EXPECT_EQ(one.peers.connection_count(), 0U);
}

}  // namespace
}  // namespace vproc::net
