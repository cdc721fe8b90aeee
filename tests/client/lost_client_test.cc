// Jobs whose client changes node, vanishes or is stopped.
#include <gtest/gtest.h>

#include "client/process_requests.h"
#include "roaming_client.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

constexpr NodeId home{4}, away{5}, third{6};

class LostClient : public testing::Test {
 protected:
  // The job's only process is on `away`.
  void start(const std::string& script, Duration grace = 2s) {
    client.run("migrate 5; echo up; " + script, home, PlacePolicy::here, grace);
    ASSERT_TRUE(client.await_output("up\n"));
    cluster.run_for(100ms);
  }
  std::optional<Status> status_within(Duration limit) {
    FrameClient other(cluster, away);
    const auto record = other.await<JobRecord>(other.start(WaitJob{*client.job}), Kind::reply, limit);
    return record ? record->status : std::nullopt;
  }
  template <class Request>
  bool succeeds(const Request& request) {
    FrameClient other(cluster, away);
    return other.await<Done>(other.start(request), Kind::reply, 2s).has_value();
  }
  bool kill() { return succeeds(SendSignal{{9, 1}, Scope::of(*client.job), SIGKILL}); }
  bool is_idle(NodeId node) { return cluster.layers<Services>(node).clients.jobs().is_idle(); }

  ServedCluster cluster{6};
  RoamingClient client{cluster};
};

TEST_F(LostClient, OneThatChangesNodeTwiceWhileTheStoreIsSlowStillGetsItsOutput) {
  start("sleep 3; echo late");
  cluster.stall_store(2s);
  for (const NodeId node : {third, away}) {
    client.move_on(node);
    cluster.run_for(200ms);
  }
  EXPECT_EQ(client.await_end(30s), Status::exited(0));
  EXPECT_EQ(client.devices.output, "up\nlate\n");
}

// Node 3's line goes to node 6 with a status or a move, and node 6 dies with it while the client is away.
class LineOnADeadNode : public LostClient, public testing::WithParamInterface<const char*> {
 protected:
  void lose_the_line() {
    start(fmt::format("{{ {}; }} & sleep 3; wait; :", GetParam()));
    cluster.run_for(400ms);
    client.freeze();
    cluster.run_for(2s);
    cluster.crash(third);
    ASSERT_EQ(status_within(15s), std::nullopt);
  }
};

TEST_P(LineOnADeadNode, KeepsItsJobUntilTheClientHasIt) {
  lose_the_line();
  client.move_on(away);
  client.thaw();
  EXPECT_EQ(client.await_end(30s), Status::exited(0));
  EXPECT_EQ(client.devices.output, "up\nline\n");
}

TEST_P(LineOnADeadNode, IsPassedBySigkillWithANotice) {
  lose_the_line();
  kill();
  EXPECT_TRUE(status_within(2s));
  client.thaw();
  ASSERT_TRUE(client.await_end(30s));
  EXPECT_EQ(std::ranges::count(client.notices.all(), output_in_doubt, &Notice::text), 1);
  EXPECT_EQ(client.notices.exit_code(0), 1) << "only the client can tell that nothing was lost";
}

INSTANTIATE_TEST_SUITE_P(ByStatusAndByMove, LineOnADeadNode,
                         testing::Values("migrate 6; { migrate 3; sleep 1; echo line; } & wait; sleep 99",
                                         "migrate 3; sleep 1; echo line; migrate 6; sleep 99"));

// The child's node keeps a copy of the line that went with its status. It is slow to find the client, which
// gets the line from the parent's node and leaves.
TEST_F(LostClient, ASpareCopyOfALineIsNotSaidToBeLostOnceItsJobHasEnded) {
  start("{ migrate 3; sleep 12; echo line; exit 0; } & wait");
  cluster.run_for(400ms);
  client.freeze();
  cluster.crash(home);
  cluster.run_for(15s);
  cluster.pause(NodeId{3});
  client.thaw();
  client.move_on(third);
  ASSERT_EQ(client.await_end(1s), Status::exited(0));
  EXPECT_EQ(client.devices.output, "up\nline\n");
  cluster.resume(NodeId{3});
  cluster.run_for(3s);
  FrameClient other(cluster, away);
  const auto record = other.await<JobRecord>(other.start(WaitJob{*client.job}), Kind::reply);
  EXPECT_EQ(record.value().notices.describe(), std::vector<std::string>());
}

// The client that should get the job comes through the first node, and its rival through the second.
class TwoClientsAtOnce : public LostClient, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(TwoClientsAtOnce, ANewOneGetsTheJobThoughTheOldOneIsReconnecting) {
  start("sleep 5");
  client.freeze();
  FrameClient newer(cluster, NodeId(GetParam().first)), older(cluster, NodeId(GetParam().second));
  cluster.stall_store(1s);
  const CallId attach = newer.start(AttachJob{ClientToken{3}, *client.job});
  cluster.run_for(10us);
  const CallId resume = older.start(ResumeJob{ClientToken{7}, *client.job});
  EXPECT_EQ(newer.await<Status>(attach, Kind::reply, 10s), Status::exited(0));
  EXPECT_EQ(older.await<Failure>(resume, Kind::failure, 1s).value_or(Failure{}).error, Error::refused);
}

TEST_P(TwoClientsAtOnce, TheLaterOfTwoNewOnesGetsTheJobThoughTheStoreHasNeither) {
  start("sleep 5");
  client.freeze();
  FrameClient later(cluster, NodeId(GetParam().first)), earlier(cluster, NodeId(GetParam().second));
  cluster.stall_store(3s);
  const CallId first = earlier.start(AttachJob{ClientToken{4}, *client.job});
  ASSERT_TRUE(earlier.await<JobEvent>(first, Kind::item, 1s));
  cluster.run_for(1s);
  const CallId second = later.start(AttachJob{ClientToken{3}, *client.job});
  EXPECT_EQ(later.await<Status>(second, Kind::reply, 10s), Status::exited(0));
  EXPECT_EQ(earlier.await<Failure>(first, Kind::failure, 1s).value_or(Failure{}).error, Error::refused);
}

INSTANTIATE_TEST_SUITE_P(ThroughAnyNodes, TwoClientsAtOnce,
                         testing::Values(std::pair(5, 6), std::pair(6, 5), std::pair(6, 6)));

TEST_F(LostClient, OneThatVanishesBeforeItsNewSeatIsStoredIsMissed) {
  start("sleep 1000");
  cluster.crash(home);
  cluster.run_for(100ms);
  client.freeze();
  cluster.run_for(8s);
  cluster.stall_store(3s);
  client.thaw();
  client.move_on(third);
  cluster.run_for(100ms);
  client.vanish();
  EXPECT_EQ(status_within(60s), Status::killed(SIGHUP));
}

TEST_F(LostClient, AHangUpIsFinishedThoughItsNodeDiesAndTheSignalComesOnce) {
  start("trap 'n=$((n + 1)); [ $n = 1 ] || exit 2' HUP; while :; do sleep 0.1; done 2>/dev/null", 5s);
  client.vanish();
  cluster.run_for(2s);
  cluster.crash(home);
  EXPECT_EQ(status_within(60s), Status::killed(SIGKILL));
}

TEST_F(LostClient, AGraceIsFinishedThoughItsNodeDiesAndNobodyRenewsIt) {
  start("trap '' INT; sleep 1000");
  FrameClient bystander(cluster, third);
  bystander.start(InterruptJob{{1, 1}, *client.job, SIGINT, 20s});
  cluster.run_for(1s);
  cluster.crash(third);
  EXPECT_EQ(status_within(19s), std::nullopt);
  EXPECT_EQ(status_within(20s), Status::killed(SIGKILL));
}

TEST_F(LostClient, OneThatSaidItWasStoppingKeepsItsJobAndHoldsUpNoDrain) {
  start("echo more; sleep 100; echo end");
  EXPECT_FALSE(is_idle(home));
  client.say_stopped(true);
  client.freeze();
  cluster.run_for(1s);
  EXPECT_TRUE(is_idle(home));
  cluster.crash(home);
  cluster.run_for(200s);
  client.thaw();
  EXPECT_EQ(client.await_end(30s), Status::exited(0));
  EXPECT_EQ(client.devices.output, "up\nmore\nend\n");
}

TEST_F(LostClient, OneThatWentOnAgainIsMissedAsSoonAsAnyOther) {
  start("sleep 1000");
  client.say_stopped(true);
  client.say_stopped(false);
  cluster.run_for(1s);
  client.freeze();
  cluster.crash(home);
  EXPECT_EQ(status_within(105s), std::nullopt);
  EXPECT_EQ(status_within(15s), Status::killed(SIGHUP));
}

TEST(LostClientWithANeighbour, KeepsItsJobForAsLongAsItsMachineSeesIt) {
  for (const Duration lives : {Duration(0s), Duration(5min)}) {
    ServedCluster cluster({.nodes = 6, .nodes_per_machine = 2});
    ASSERT_TRUE(cluster.await_ready());
    RoamingClient client(cluster);
    client.run("migrate 5; echo up; sleep 10000", home, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    FrameClient other(cluster, away);
    const CallId end = other.start(WaitJob{*client.job});
    cluster.clients_exist = true;
    client.freeze();
    cluster.crash(home);
    EXPECT_FALSE(other.await<JobRecord>(end, Kind::reply, lives));
    cluster.clients_exist = false;
    EXPECT_EQ(other.await<JobRecord>(end, Kind::reply, 20s).value().status, Status::killed(SIGHUP));
  }
}

TEST_F(LostClient, AProcessThatIsWritingToAStoppedOneCanBeKilled) {
  start("while :; do echo y; sleep 0.01; done");
  client.freeze();
  cluster.run_for(100ms);
  ASSERT_TRUE(kill());
  EXPECT_EQ(status_within(2s), Status::killed(SIGKILL));
}

TEST_F(LostClient, AProcessCanBeKilledWhenItsStoppedClientsNodeIsDeadToo) {
  start("sleep 10; echo y");
  client.say_stopped(true);
  client.freeze();
  cluster.run_for(1s);
  cluster.crash(home);
  cluster.run_for(20s);
  ASSERT_TRUE(kill());
  EXPECT_EQ(status_within(2s), Status::killed(SIGKILL));
}

TEST_F(LostClient, AProcessThatIsWritingToAStoppedOneCanBeMovedAndWritesOnce) {
  for (const bool client_moves : {false, true}) {
    ServedCluster farm(6);
    RoamingClient user(farm);
    user.run("migrate 5; { sleep 2.5; echo a >&2; echo b >&2; } & echo up; sleep 1; echo 1; echo 2; wait",
             home, PlacePolicy::here);
    ASSERT_TRUE(user.await_output("up\n"));
    farm.run_for(100ms);
    user.freeze();
    farm.run_for(1s);
    for (const NodeId to : {third, NodeId{1}}) {
      FrameClient mover(farm, away);
      EXPECT_TRUE(mover.await<Done>(mover.start(Migrate{leader_of(*user.job), to}), Kind::reply, 2s));
      farm.run_for(2s);
    }
    if (client_moves) farm.crash(home);
    user.thaw();
    EXPECT_EQ(user.await_end(30s), Status::exited(0));
    EXPECT_EQ(user.devices.output, "up\n1\n2\n");
    EXPECT_EQ(user.devices.errors, "a\nb\n");
  }
}

// The other writer makes the source ask again, which is what lets a client forget earlier answers.
TEST_F(LostClient, AWriteIsNotDoneAgainThoughItsRepetitionComesLate) {
  start("{ sleep 1.5; echo a; sleep 0.1; echo b; } >&2 & sleep 1; echo once; wait");
  client.freeze();
  cluster.run_for(1600ms);
  ASSERT_TRUE(succeeds(SendSignal{{9, 1}, Scope::of(leader_of(*client.job)), SIGSTOP}));
  ASSERT_TRUE(succeeds(Migrate{leader_of(*client.job), third}));
  client.thaw();
  cluster.run_for(1s);
  ASSERT_TRUE(succeeds(SendSignal{{9, 2}, Scope::of(leader_of(*client.job)), SIGCONT}));
  EXPECT_EQ(client.await_end(30s), Status::exited(0));
  EXPECT_EQ(client.devices.output, "up\nonce\n");
}

}  // namespace
}  // namespace vproc::test
