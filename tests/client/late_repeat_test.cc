// A kill that is repeated long after it was delivered.
#include <gtest/gtest.h>

#include "roaming_client.h"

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

}  // namespace
}  // namespace vproc::test
