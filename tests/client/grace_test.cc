// The grace after Ctrl-C, and hang-up, on a simulated clock.
#include <gtest/gtest.h>

#include "services.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

constexpr NodeId home{4}, away{5};
constexpr ClientToken token{7};
// The parent exits with 42 only if it lives to hear that its child was lost.
const std::string collector =
    "trap '' INT; (migrate 5; sleep 1000) & wait $!; sleep 0.2; [ \"$WAIT_REASON\" = 'killed by node "
    "failure' ] && exit 42";

class GraceTest : public testing::Test {
 protected:
  void start(const std::string& script, Duration grace) {
    run = client.start(
        StartJob{.client = token, .launch = shell_text(script), .place = PlacePolicy::here, .grace = grace});
    job = std::get<Attached>(*client.await<JobEvent>(run, Kind::item));
    cluster.run_for(1s);
  }
  void press_ctrl_c() { client.start(InterruptJob{{1, 1}, job.job, SIGINT, job.grace}); }
  std::optional<Status> status_within(Duration limit) {
    return client.await<Status>(run, Kind::reply, limit);
  }

  ServedCluster cluster{5};
  FrameClient client{cluster, home};
  CallId run = no_call;
  Attached job;
};

TEST_F(GraceTest, SigkillComesAtItsEndAndNoSooner) {
  start(collector, 1700ms);
  press_ctrl_c();
  EXPECT_EQ(status_within(1700ms), std::nullopt);
  EXPECT_EQ(status_within(200ms), Status::killed(SIGKILL));
}

TEST_F(GraceTest, AMoveWaitsUntilMostJobsWouldHaveEndedAndNoLonger) {
  for (const bool ends_soon : {true, false}) {
    start(ends_soon ? "trap 'sleep 0.1; exit' INT; sleep 9" : "trap 'sleep 1; exit' INT; sleep 9", 2s);
    client.start(InterruptJob{{1, ends_soon ? 1U : 2U}, job.job, SIGINT, job.grace});
    cluster.run_for(10ms);
    std::optional<bool> has_moved;
    cluster.on(home, [&](Node& node) {
      node.kernel().migrate(root_uid, leader_of(job.job), away,
                            [&](const MoveResult& result) { has_moved = result.has_value(); });
    });
    cluster.run_for(500ms);
    EXPECT_EQ(has_moved, !ends_soon);
    EXPECT_TRUE(status_within(2s));
  }
}

// A repeated request is answered from memory, and an earlier one of the same caller counts as done.
TEST_F(GraceTest, AnotherUserCannotStartItByRepeatingARequest) {
  start("sleep 20", 2s);
  FrameClient stranger(cluster, home, Uid{1001});
  FrameClient strangers_own(cluster, home, Uid{1001});
  const CallId own_run =
      strangers_own.start(StartJob{.client = ClientToken{8}, .launch = shell_text("sleep 20")});
  const JobId own = std::get<Attached>(*strangers_own.await<JobEvent>(own_run, Kind::item)).job;
  for (const InterruptJob& request :
       {InterruptJob{{1, 1}, own, SIGINT, 0s}, InterruptJob{{1, 1}, job.job, SIGINT, 0s},
        InterruptJob{{2, 2}, job.job, SIGINT, 0s}, InterruptJob{{2, 1}, job.job, SIGINT, 0s}}) {
    stranger.start(request);
    cluster.run_for(1s);
  }
  cluster.crash(NodeId{3});  // A change of view resumes whatever grace is on record.
  EXPECT_EQ(status_within(30s), Status::exited(0));
}

class CrashDuringGrace : public GraceTest, public testing::WithParamInterface<std::tuple<int, int>> {};

// With a grace of 5 s, a verdict comes just before the end of one that was left running.
TEST_P(CrashDuringGrace, LeavesTheParentTimeToCollect) {
  const auto [grace_ms, crash_ms] = GetParam();
  start(collector, grace_ms * 1ms);
  press_ctrl_c();
  cluster.run_for(crash_ms * 1ms);
  cluster.crash(away);
  EXPECT_EQ(status_within(20s), Status::exited(42));
}
INSTANTIATE_TEST_SUITE_P(AtAnyMoment, CrashDuringGrace,
                         testing::Combine(testing::Values(2000, 4500, 5000),
                                          testing::Values(0, 50, 700, 1950)));

TEST_F(GraceTest, ACrashElsewhereDoesNotProlongIt) {
  start(collector, 2s);
  cluster.crash(NodeId{3});
  press_ctrl_c();
  EXPECT_EQ(status_within(2500ms), Status::killed(SIGKILL));
}

TEST_F(GraceTest, ItRunsOnAfterTheClientHasGone) {
  start("trap '' INT HUP; sleep 1000", 2s);
  press_ctrl_c();
  client.vanish();
  FrameClient other(cluster, away);
  const auto ended = other.await<JobRecord>(other.start(WaitJob{job.job}), Kind::reply, 2500ms);
  ASSERT_TRUE(ended);
  EXPECT_EQ(ended->status, Status::killed(SIGKILL));
}

TEST_F(GraceTest, AClientThatHasMovedOnIsNotMistakenForOneThatVanished) {
  start("sleep 20", 2s);
  client.vanish();
  FrameClient again(cluster, away);
  EXPECT_EQ(again.await<Status>(again.start(AttachJob{token, job.job}), Kind::reply), Status::exited(0));
}

}  // namespace
}  // namespace vproc::test
