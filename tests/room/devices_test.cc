// Needs for things that each node has.
#include "night.h"

namespace vproc::sim {
namespace {

Capacity two_with_gpus(NodeId node) {
  Capacity capacity{4, 4ULL << 30};
  if (number_of(node) > 2) capacity.devices = Counts{{"gpu", 2}};
  return capacity;
}

class Gpus : public testing::Test, public Night {
 protected:
  Gpus() : Night({.nodes = 4, .capacity = two_with_gpus}) { ready(); }

  // Each is a node and a command.
  std::multiset<std::string> sleepers() {
    std::multiset<std::string> found;
    for (Vproc* process : processes("sleep"))
      found.insert(fmt::format("{} {}", number_of(process->node()),
                               cluster.node(process->node())->kernel().pproc_of(*process).command()));
    return found;
  }
};

TEST_F(Gpus, EachFrameHasOneToItself) {
  const JobId job = start(R"sh(f() { [ $VP_GPU = $CUDA_VISIBLE_DEVICES ] && sleep 10.$VP_GPU; }
                               for i in 1 2 3 4 5 6; do need -r gpu=1 f & done; wait)sh");
  cluster.run_for(1s);
  EXPECT_EQ(sleepers(),
            (std::multiset<std::string>{"3 sleep 10.0", "3 sleep 10.1", "4 sleep 10.0", "4 sleep 10.1"}));
  EXPECT_EQ(survey().devices.at(NodeId{3}), (Counts{{"gpu", 2}}));
  EXPECT_EQ(finish(job, 20s), 0);
  expect_empty_tables();
}

TEST_F(Gpus, WhatNoNodeHasFailsAtOnceAndWhatIsDownIsWaitedFor) {
  EXPECT_EQ(run("need -r gpu=3 true"), 1);
  cluster.crash(NodeId{3});
  cluster.run_for(15s);
  cluster.crash(NodeId{4});
  cluster.run_for(15s);
  const JobId job = start("need -r gpu true");
  EXPECT_EQ(finish(job, 5s), -1);
  cluster.restart(NodeId{4});
  EXPECT_EQ(finish(job), 0);
}

TEST_F(Gpus, ANeedThatAskedForNoneIsShownNone) {
  EXPECT_EQ(run(R"sh(export CUDA_VISIBLE_DEVICES=7
      f() { sleep 1; case $(whereami):$CUDA_VISIBLE_DEVICES in [12]:7 | [34]:) ;; *) : >wrong; esac; }
      for i in 1 2 3 4; do need -c 4 f & done; wait; [ ! -e wrong ])sh"),
            0);
}

TEST_F(Gpus, InnerNeedsDivideThoseOfTheNeedAroundThem) {
  EXPECT_EQ(run(R"sh(has() { sleep 1; [ $VP_GPU = $1 ]; }
      f() { need -r gpu has 0 & a=$!; sleep 0.1; need -r gpu has 1 & sleep 0.1
            ! need -r gpu true && need has 0,1 && wait $a && wait $! && need -r gpu=2 has 0,1; }
      need -r gpu=2 f && ! need need -r gpu true)sh"),
            0);
}

TEST_F(Gpus, AHelperThatOutlivesItsFrameKeepsTheDeviceAndNotTheCores) {
  start("for i in 1 2; do need -c 4 -r gpu=2 vsh -c 'setsid sleep 30 & sleep 0.1'; done");
  cluster.run_for(2s);
  EXPECT_EQ(survey().nodes[NodeId{3}].cores, 0U);
  const JobId next = start("need -r gpu true");
  EXPECT_EQ(finish(next, 25s), -1);
  EXPECT_EQ(finish(next, 5s), 0);
  expect_empty_tables();
}

TEST_F(Gpus, ANeedWithOneDoesNotMoveAndADrainSaysWhy) {
  start("need -r gpu sleep 30");
  await_attempts(1);
  const NodeId node = attempts.at(0).node;
  for (int asked = 0; asked < 2; ++asked) {
    drain(node, {});
    cluster.run_for(5s);
  }
  EXPECT_EQ(processes("sleep").at(0)->node(), node);
  EXPECT_NE(encode(progress).find("its need holds its node's gpu 0"), std::string::npos);
}

TEST_F(Gpus, ANeedForTwoIsNotStarvedAndLeavesTheCoresToOthersMeanwhile) {
  const JobId singles = start("for i in 1 2 3 4; do need -r gpu sleep 100 & done; wait");
  cluster.run_for(1s);
  const JobId pair = start("need -r gpu=2 true", 2);
  start("i=0; while [ $((i += 1)) -le 900 ]; do need -r gpu sleep 1.$((i * 7 % 10)) & done; wait", 3);
  EXPECT_EQ(finish(start("i=0; while [ $((i += 1)) -le 600 ]; do need sleep 1 & done; wait", 4), 52s), 0);
  EXPECT_EQ(finish(singles), 0);
  EXPECT_EQ(finish(pair, 10s), 0);
  EXPECT_EQ(finish(start("need -r gpu=2 true", 3), 30s), 0);
}

TEST_F(Gpus, AHigherPriorityTakesOneFromANeedThatThenStartsAfresh) {
  const JobId low = start("for i in 1 2 3 4; do need -r gpu --evict park sleep 100 & done; wait");
  cluster.run_for(1s);
  EXPECT_EQ(finish(farm.start({.script = "need -r gpu true", .priority = 1}), 15s), 0);
  EXPECT_EQ(finish(low), 0);
  EXPECT_EQ(count_on(3, low) + count_on(4, low), 5);
}

TEST_F(Gpus, ACountOfTheSameNameAppliesToo) {
  farm.set_count("gpu", 3);
  start("for i in 1 2 3 4; do need -r gpu sleep 100 & done; wait");
  cluster.run_for(1s);
  EXPECT_EQ(sleepers().size(), 3U);
}

}  // namespace
}  // namespace vproc::sim
