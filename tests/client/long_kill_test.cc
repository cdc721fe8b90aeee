// `kill $pids`, with more PIDs than one call takes.
#include <gtest/gtest.h>

#include "roaming_client.h"

namespace vproc::test {
namespace {

// Whoever has such a number by now is a stranger.
TEST(LongKill, LooksForNoOwnerOfAnEndedChildsPid) {
  ServedCluster cluster({.nodes = 2, .balancing = false});
  int looks = 0;
  cluster.observe([&](const sim::Sent& sent) { looks += sent.name == "WhoHas"; });
  ASSERT_TRUE(cluster.await_ready());
  RoamingClient client(cluster);
  client.run(R"(
    n=0
    while [ $n -lt 13000 ]; do
      if [ $n -gt 5000 ] && [ $((n % 100)) = 0 ]; then exec sleep 86400; fi &
      pids="$pids $!" n=$((n + 1))
    done
    sleep 1
    kill $pids 2>/dev/null
    status=$?
    wait
    exit $status)",
             NodeId{1}, PlacePolicy::automatic);
  EXPECT_EQ(client.await_end(60s), Status::exited(1));
  EXPECT_EQ(looks, 0);
}

}  // namespace
}  // namespace vproc::test
