// Once a node's drain is complete it can be stopped, whatever was still on its way there.
#include "scripts.h"

namespace vproc::sim {
namespace {

constexpr NodeId slow_sender{3}, drained{4};

void start_drain(Cluster& cluster, NodeId node) {
  cluster.on(node, [&cluster, node](Node&) { cluster.membership(node).set_draining(true); });
}

bool is_drained(ShellCluster& farm, NodeId node) {
  bool complete = false;
  farm.cluster().on(node, [&](Node& self) { complete = self.balance().drain().progress().is_complete(); });
  farm.cluster().run_for(10ms);
  return complete && farm.streams(node).homes_here().empty();
}

// Drains the node, waits for `pause`, and crashes it.
void drain_and_stop(ShellCluster& farm, Duration pause) {
  start_drain(farm.cluster(), drained);
  for (int tries = 0; !is_drained(farm, drained); ++tries) ASSERT_LT(tries, 1000);
  farm.cluster().run_for(pause);
  farm.cluster().crash(drained);
}

TEST(Drain, WaitsForChildrenThatWerePlacedJustBeforeIt) {
  ShellCluster farm({.nodes = 6});
  farm.start(
      "echo set; sleep 1; for i in 1 2 3 4 5 6 7 8 9 0; do for j in 1 2 3; do sleep 5 & all=\"$all $!\"; "
      "done; done; echo placed; for one in $all; do wait $one || echo $WAIT_REASON; done",
      slow_sender);
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().network().slow(slow_sender, drained, 450ms);
  ASSERT_TRUE(await_output(farm, "placed\n"));
  drain_and_stop(farm, 0s);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\nplaced\n");
}

TEST(Drain, TakesNoStreamThatWasOfferedJustBeforeIt) {
  ShellCluster farm({.nodes = 6});
  farm.start("migrate 3; exec 3>f; migrate 1; echo set; sleep 9; echo kept >&3");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().run_for(1s);
  farm.cluster().pause(NodeId{1});  // Or the file would follow its holder.
  ASSERT_TRUE(farm.cluster().run_until(
      [&] { return farm.cluster().node(slow_sender)->roster().is_suspect(NodeId{1}); }, 3s));
  farm.cluster().after(1ms, [&] { farm.cluster().resume(NodeId{1}); });
  farm.cluster().network().slow(slow_sender, drained, 450ms);
  farm.cluster().on(slow_sender, [&](Node&) { farm.streams(slow_sender).evacuate([] { return drained; }); });
  drain_and_stop(farm, 1s);
  expect_clean_end(farm);
  EXPECT_EQ(farm.disk.find("/tmp/f")->bytes, "kept\n");
}

}  // namespace
}  // namespace vproc::sim
