// Notices: what a job's user is told beside its status.
#include <gtest/gtest.h>

#include "roaming_client.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

constexpr NodeId home{4}, away{5};
using Lines = std::vector<std::string>;

TEST(Notices, AreTheSameInAnyOrderAndThoseThatForbidSuccessAreKept) {
  std::vector<Notice> given{{"zebra", true}, {"000", false, {away}}, {"000", false, {home, away}}};
  for (int i = 1; i < 40; ++i) given.push_back({std::string(i * 20, 'x'), false});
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

TEST(Notices, AnyNumberOfSkipsTakeOnePlace) {
  Notices notices, first;
  notices.add(notice_of_skip("beauty.1"));
  first = notices;
  EXPECT_FALSE(notices.add_if_room(notice_of_skip("beauty.1")));
  EXPECT_TRUE(notices.add_if_room(notice_of_skip("beauty.2")));
  EXPECT_FALSE(notices.add_if_room(notice_of_skip("beauty.3")));
  first.merge(notices);
  EXPECT_EQ(first, notices);
  EXPECT_EQ(notices.describe(),
            Lines{"frames were left unrendered by 'vp skip': 'vp status' says which still are"});
}

TEST(Notices, NoCrowdDisplacesThoseByWhichTheRecordDecides) {
  JobRecord job;
  job.note_successor(JobId{7});
  for (int i = 0; i < 40; ++i) job.notices.add({fmt::format("a remark {}", i), false});
  EXPECT_TRUE(job.notices.add_if_room({std::string(witnesses_lost), false, {home}}));
  EXPECT_TRUE(job.has_notice(witnesses_lost));
  EXPECT_TRUE(job.has_notice("the job was run again as job 7"));
  EXPECT_EQ(job.notices.all().size(), Notices::max_notices);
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

TEST(Notices, ALossIsNamedThoughNoParentIsLeftToHearOfIt) {
  const Lines scripts{
      "{ migrate 5; sleep 0.5; echo up; sleep 100; } &",              // An orphan.
      "{ migrate 5; echo up; sleep 100; } & sleep 2",                 // Orphaned before the verdict.
      "{ sleep 0.2; migrate 5; sleep 0.3; echo up; sleep 100; } &"};  // An orphan that has moved.
  for (const std::string& script : scripts) {
    for (const NodeId origin : {home, away}) {
      ServedCluster cluster(6);
      RoamingClient client(cluster);
      client.run("migrate 4; " + script, origin, PlacePolicy::here);
      ASSERT_TRUE(client.await_output("up\n"));
      cluster.crash(away);
      EXPECT_EQ(client.await_end(30s), Status::exited(0));
      // A child whose parent ends before the verdict may have exited unheard.
      const std::string_view were = script == scripts[1] ? "were probably" : "were";
      EXPECT_EQ(client.notices.describe(),
                Lines{fmt::format("some of the job's processes {} killed by node failure (node 5)", were)})
          << script;
    }
  }
}

TEST(Notices, NoneIsGivenForANodeThatAnOrphanHasLeftOrEndedOn) {
  ServedCluster cluster(6);
  RoamingClient client(cluster);
  client.run("{ migrate 5; sleep 1; } & { migrate 5; sleep 1; migrate 4; sleep 0.1; echo up; sleep 20; } &",
             home, PlacePolicy::here);
  ASSERT_TRUE(client.await_output("up\n"));
  cluster.crash(away);
  EXPECT_EQ(client.await_end(30s), Status::exited(0));
  EXPECT_EQ(client.notices.describe(), Lines{});
}

// Each worker says when it has finished, and the first process waits for only some of them.
TEST(Notices, UnderRandomFaultsAndMovesNoWorkerIsLostInSilence) {
  const std::string script =
      "work() { sleep $1; echo done; }; for i in 3 5 7; do work $i & (work $i &); done; "
      "echo up; sleep 4";
  sim::for_each_seed(sim::Seeds::fixed(300), [&](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    cluster.run_for(5s);
    sim::Random& random = cluster.random();
    RoamingClient client(cluster);
    client.run(script, cluster.any_node());
    ASSERT_TRUE(client.await_output("up\n"));
    for (int moves = 0; moves < 20; ++moves) {
      cluster.after(random.between(0s, 7s),
                    [&] { cluster.on(cluster.any_node(), [&](Node& node) { cluster.move_someone(node); }); });
    }
    cluster.after(random.between(0s, 7s), [&] { cluster.crash(cluster.any_node()); });
    const std::optional<Status> status = client.await_end(60s);
    ASSERT_TRUE(status);
    const bool is_whole = std::ranges::count(client.devices.output, '\n') == 7;
    EXPECT_TRUE(is_whole || status == Status::node_failure() || !client.notices.all().empty());
  });
}

TEST(Notices, TheLossOfTheFirstProcessIsToldWhileOthersLiveOn) {
  for (const NodeId origin : {home, away}) {
    ServedCluster cluster(6);
    RoamingClient client(cluster);
    client.run("migrate 4; sleep 30 & migrate 5; echo up; wait", origin, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    cluster.crash(away);
    EXPECT_TRUE(cluster.run_until([&] { return client.has_lost_first_process; }, 10s));
    EXPECT_FALSE(client.status);
    EXPECT_EQ(client.await_end(60s), Status::node_failure());
  }
}

}  // namespace
}  // namespace vproc::test
