// A kill that is repeated long after it was delivered.
#include <gtest/gtest.h>

#include "daemon/kill_targets.h"
#include "jobs/request_ids.h"
#include "roaming_client.h"
#include "vproc/process/marks.h"

namespace vproc::test {
namespace {

TEST(LateRepeat, IsDeliveredToNoProcessGroupOrJobTwice) {
  ServedCluster cluster(4);
  RoamingClient client(cluster);
  client.run("trap 'echo got' USR1; echo up; while :; do sleep 99999 & wait $!; done 2>/dev/null", NodeId{4});
  ASSERT_TRUE(client.await_output("up"));
  const Pid leader = leader_of(*client.job);
  for (int attempt = 0; attempt < 2; ++attempt) {
    std::uint64_t name = 0;
    for (const Scope target : {Scope::of(leader), Scope::of(group_led_by(leader)), Scope::of(*client.job)}) {
      FrameClient killer(cluster, cluster.any_node());
      const client::CallId call = killer.start(client::SendSignal{{++name, 1}, target, SIGUSR1});
      ASSERT_TRUE(killer.await<client::Done>(call, client::AnswerFrame::Kind::reply));
      cluster.run_for(100ms);
    }
    EXPECT_EQ(client.devices.output, "up\ngot\ngot\ngot\n");
    if (attempt == 0) cluster.run_for(12min);
  }
}

TEST(LateRepeat, IsRefusedOnceTheTargetHasHadTooManyOtherKills) {
  ServedCluster cluster(4);
  RoamingClient client(cluster);
  client.run("trap 'echo got' USR1; echo up; while :; do sleep 99999 & wait $!; done 2>/dev/null", NodeId{4});
  ASSERT_TRUE(client.await_output("up"));
  FrameClient killer(cluster, NodeId{4});
  const auto send = [&](std::uint64_t name, Scope target, std::uint8_t signal) {
    killer.wire->frames.clear();
    const client::CallId call = killer.start(client::SendSignal{{name, Marks::named_call}, target, signal});
    const bool is_done = killer.await<client::Done>(call, client::AnswerFrame::Kind::reply, 1s).has_value();
    if (signal == SIGUSR1) cluster.run_for(100ms);
    return is_done;
  };
  const std::array targets{Scope::of(leader_of(*client.job)), Scope::of(*client.job)};
  std::uint64_t name = 0;
  for (const Scope target : targets) EXPECT_TRUE(send(++name, target, SIGUSR1));
  cluster.run_for(2min);
  for (const Scope target : targets) {
    for (std::size_t n = 0; n < Marks::most_lasting; ++n) ASSERT_TRUE(send(++name, target, SIGURG));
  }
  cluster.run_for(12min);
  std::uint64_t first = 0;
  for (const Scope target : targets) EXPECT_FALSE(send(++first, target, SIGUSR1));
  EXPECT_EQ(client.devices.output, "up\ngot\ngot\n");
  for (const Scope target : targets) EXPECT_TRUE(send(++name, target, SIGUSR1));
  EXPECT_EQ(client.devices.output, "up\ngot\ngot\ngot\ngot\n");
}

TEST(LateRepeat, APageOfTargetsNeverTakesAnOldCallForANewOne) {
  using Verdict = KillTargets::Verdict;
  using Page = KillTargets::Page;
  const auto binding = [](std::uint64_t number, std::uint32_t birth) {
    return KillTargets::Binding{Uid{1}, request_named(number).caller, birth};
  };
  constexpr std::uint64_t calls = 1'000'000 / Page::per_user;
  Page page;
  for (std::uint64_t number = 0; number < calls; ++number) page.add(binding(number, 1));
  for (std::uint64_t number = 0; number < calls; ++number) {
    const bool is_kept = number >= calls - Page::most_latest;
    EXPECT_EQ(page.judge(binding(number, 1)), is_kept ? Verdict::is_meant : Verdict::is_forgotten);
    EXPECT_EQ(page.judge(binding(number, 2)), is_kept ? Verdict::was_for_another : Verdict::is_forgotten);
  }
  int refused = 0;
  for (std::uint64_t number = calls; number < calls + 100'000; ++number)
    refused += page.judge(binding(number, 1)) ? 1 : 0;
  EXPECT_LT(refused, 30);
}

TEST(LateRepeat, IsNotMeantForANewOwnerAfterEveryNodeHasRestarted) {
  ServedCluster cluster(4);
  const auto send = [&](std::uint32_t birth) {
    FrameClient killer(cluster, cluster.any_node());
    const Scope target = Scope::of(Pid{first_pid_of(NodeId{2}) + 5, birth});
    const client::CallId call = killer.start(client::SendSignal{{7, Marks::named_call}, target, SIGUSR1});
    return killer.await<client::Failure>(call, client::AnswerFrame::Kind::failure).value();
  };
  const std::string for_first = send(1).message;
  for (const NodeId node : cluster.nodes()) cluster.restart(node);
  ASSERT_TRUE(cluster.await_ready());
  EXPECT_NE(send(2).message.find("earlier owner"), std::string::npos);
  EXPECT_EQ(send(1).message, for_first);

  cluster.stall_store(100s);
  EXPECT_TRUE(is_retryable(send(2).error));
}

}  // namespace
}  // namespace vproc::test
