// A kill that is repeated long after it was delivered.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace vproc::test
