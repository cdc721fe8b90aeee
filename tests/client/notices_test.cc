// Notices: what a job's user is told beside its status.
#include <gtest/gtest.h>

#include "roaming_client.h"

namespace vproc::test {
namespace {

constexpr NodeId home{4}, away{5};
using Lines = std::vector<std::string>;

TEST(Notices, AreTheSameInAnyOrderAndThoseThatForbidSuccessAreKept) {
  std::vector<Notice> given{{"zebra", true}, {"000", false, {away}}, {"000", false, {home, away}}};
  for (int i = 1; i < 40; ++i) given.push_back({std::string(i * 20, 'x')});
  Notices forwards, backwards;
  for (const Notice& notice : given) forwards.add(notice);
  std::ranges::reverse(given);
  for (const Notice& notice : given) backwards.add(notice);
  EXPECT_EQ(forwards, backwards);
  EXPECT_EQ(forwards.all().size(), Notices::max_notices);
  EXPECT_EQ(forwards.describe().at(1), "000 (nodes 4, 5)");
  EXPECT_EQ(forwards.exit_code(0), 1);
  EXPECT_EQ(forwards.exit_code(7), 7);
}

TEST(Notices, OneThatIsSlowToReachTheCoordinatorsStillComesBeforeTheStatus) {
  ServedCluster cluster(6);
  RoamingClient client(cluster);
  client.run("(migrate 5; echo up; sleep 0.2)", home, PlacePolicy::here);
  ASSERT_TRUE(client.await_output("up\n"));
  for (const NodeId node : cluster.view().coordinators) cluster.network().slow(away, node, 900ms);
  cluster.on(away, [&](Node& node) { node.kernel().add_notice(*client.job, {"a file was left", true}); });
  EXPECT_EQ(client.await_end(30s), Status::exited(0));
  EXPECT_EQ(client.notices.describe(), Lines{"a file was left"});
}

TEST(Notices, AKilledProducerIsNamedThoughTheScriptPassesOverIt) {
  ServedCluster cluster(6);
  RoamingClient client(cluster);
  client.run("{ migrate 5; echo up; sleep 100; } | while read -r line; do echo $line; done", home,
             PlacePolicy::here);
  ASSERT_TRUE(client.await_output("up\n"));
  cluster.crash(away);
  EXPECT_EQ(client.await_end(30s), Status::exited(0));
  EXPECT_EQ(client.notices.describe(),
            Lines{"some of the job's processes were killed by node failure (node 5)"});
}

}  // namespace
}  // namespace vproc::test
