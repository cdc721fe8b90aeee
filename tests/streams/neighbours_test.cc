// What one process has under way between nodes holds up no other, and is charged to its user wherever it
// goes.
#include "scripts.h"

namespace vproc::sim {
namespace {

constexpr NodeId home{1}, away{2};

TEST(LargeImages, ASignalOvertakesOneOnTheSameLink) {
  ShellCluster farm({.balancing = false});
  farm.start(tools + R"(exec 3>&1
      { migrate 2; trap 'echo signal >&3; exit' USR1; echo $VPID; while :; do sleep 0.01; done; } |
      { read target; echo set >&3; sleep 1
        { widen 32000000; echo; migrate 2; echo moved $(whereami) ${#pad} >&3; } |
        { read go; sleep 0.1; kill -USR1 $target; echo signalled >&3; }; })");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().network().slow(home, away, 20ms);
  ASSERT_TRUE(await_output(farm, "signalled\n"));
  EXPECT_EQ(farm.cluster().node(away)->kernel().census().at("large images"), 1);  // Still on its way.
  expect_clean_end(farm);
  EXPECT_TRUE(farm.devices.output.ends_with("moved 2 33554432\n")) << farm.devices.output;
}

// The writes stay at the file's home while its deputy is silent.
TEST(FarWrites, WaitWhileTheirUserHasTooMuchAtTheHome) {
  constexpr std::size_t share = 2 << 20, size = 512 << 10;
  ClusterOptions options{.nodes = 14, .balancing = false};
  options.node.kernel.user_memory = share;
  ShellCluster farm(options);
  farm.start(tools + R"(exec 3>>log; migrate 2; sleep 1
      for n in 3 4 5 6 7 8 9 10 11 12 13 14; do { migrate $n; widen 500000; sleep 2; printf %s $pad >&3; } & done
      sleep 1; echo set; wait)");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().run_for(500ms);
  farm.cluster().pause(away);
  farm.cluster().run_for(1500ms);
  const std::size_t used = farm.cluster().node(home)->kernel().memory_of(Uid{1000}).used();
  EXPECT_GE(used, size);
  EXPECT_LE(used, share + 2 * size);
  farm.cluster().resume(away);
  expect_clean_end(farm);
  EXPECT_EQ(farm.disk.find("/tmp/log")->bytes.size(), 12 * size);
}

TEST(ChildSignals, MergeOnceAStoppedParentsQueueIsFull) {
  ClusterOptions options{.nodes = 3};
  options.node.kernel.signal_queue = 20;
  ShellCluster farm(options);
  farm.start(R"(n=0; trap 'n=$((n + 1))' CHLD; parent=$VPID
      sleep 99 & child=$!
      { sleep 1; kill -STOP $parent
        while [ $((i += 1)) -le 100 ]; do kill -STOP $child; sleep 0.01; kill -CONT $child; sleep 0.01; done
        kill -CONT $parent; sleep 99; } & helper=$!
      until [ $n -gt 1 ]; do sleep 2; done; echo $n; kill $child $helper)");
  expect_clean_end(farm);
  EXPECT_GE(std::stoi(farm.devices.output), 20);
  EXPECT_LT(std::stoi(farm.devices.output), 30);
}

TEST(LargeImages, AShellOfOverAHundredMegabytesMoves) {
  ShellCluster farm({.balancing = false});
  farm.start(tools + "widen 32000000; a=a$pad b=b$pad c=c$pad; migrate 2; echo $? $(whereami) ${#a} ${#c}");
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "0 2 33554433 33554433\n");
}

TEST(LargeImages, ChildrenRunOnceThoughSomeAreKilledOnTheWayAndTheirParentMoves) {
  for_seeds(12, [](ClusterOptions options) {
    options.node.kernel.image_window = 1024;
    ShellCluster farm(options);
    farm.start(tools + R"(widen 8000; exec 2>/dev/null
        for n in 1 2 3 4 5 6 7 8; do
          { sleep 99; echo survived ${#pad}; } & doomed=$!
          echo ${#pad} & kept=$!
          for m in 1 2 3 4 5 6; do : ${#pad} & done
          sleep 0.000$n; kill -KILL $doomed; wait $kept
        done; wait)");
    farm.shuffle(2ms);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "8192\n8192\n8192\n8192\n8192\n8192\n8192\n8192\n");
  });
}

TEST(LargeImages, ChildrenBoundForASilentNodeStartBesideTheirParent) {
  ShellCluster farm({.nodes = 4, .balancing = false});
  farm.start(tools + R"(widen 400000; echo set; sleep 0.1
      for n in 1 2 3 4 5 6; do for m in 1 2 3 4; do : ${#pad} & all="$all $!"; done; done
      for one in $all; do wait $one || echo $WAIT_REASON; done; echo done)");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().crash(NodeId{4});
  EXPECT_TRUE(farm.finish());
  EXPECT_EQ(farm.devices.output, "set\ndone\n");
}

TEST(GroupSignals, ThoseThatWaitForASilentNodeKeepNoneFromReachableMembers) {
  constexpr NodeId silent{4};
  ShellCluster farm({.nodes = 4, .balancing = false});
  farm.start(R"(trap '' USR1; { migrate 4; sleep 20; :; } &
      while [ $((i += 1)) -le 1000 ]; do { migrate 1; sleep 2; kill -USR1 0; } & done
      trap '[ $((count += 1)) = 1000 ] && echo all' USR1; sleep 1; echo set
      until wait; do :; done)");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().run_for(900ms);
  farm.cluster().pause(silent);
  ASSERT_TRUE(await_output(farm, "all\n"));
  EXPECT_TRUE(farm.cluster().node(home)->roster().is_up(silent));
}

TEST(Pipes, AreChargedToTheirUserAtANewHome) {
  ShellCluster farm({.balancing = false});
  farm.start("printf %60000s | { migrate 2; sleep 2; echo set; sleep 9; :; }");
  ASSERT_TRUE(await_output(farm, "set\n"));
  Kernel& kernel = farm.cluster().node(away)->kernel();
  const MemoryAccount& account = kernel.memory_of(kernel.residents().front()->job().uid);
  const std::size_t with_pipe = account.used();
  expect_clean_end(farm);
  EXPECT_GT(with_pipe - account.used(), 60'000);
}

}  // namespace
}  // namespace vproc::sim
