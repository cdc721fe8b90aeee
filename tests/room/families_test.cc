// Whatever waits for a need stays with its script, so that no other machine's loss ends a frame for good.
#include <fmt/core.h>

#include <set>

#include "night.h"

namespace vproc::sim {
namespace {

std::set<NodeId> nodes_of_waiting(const Night& night) {
  std::set<NodeId> nodes;
  for (const Vproc* process : night.processes()) {
    if (Kernel::tenancy_of(*process) == nullptr) nodes.insert(process->node());
  }
  return nodes;
}

std::string shot(int frames, std::string_view options) {
  return fmt::format(R"sh(
      while [ $((n += 1)) -le {0} ]; do need {1} sleep 60 && need {1} true & pids="$pids $!"; done
      for pid in $pids; do wait $pid || exit; done)sh",
                     frames, options);
}

TEST(Families, AreNotPartedByTheBalancerWhenNoFrameIsQueued) {
  Night night({.nodes = 6, .capacity = Night::cores(40)});
  const JobId job = night.ready().start(shot(200, "--retry 1"));
  night.await_attempts(200);
  for (int look = 0; look < 300; ++look) {
    night.cluster.run_for(100ms);
    ASSERT_EQ(nodes_of_waiting(night), std::set{NodeId{1}});
  }
  night.cluster.crash(NodeId{6});
  EXPECT_EQ(night.finish(job), 0);
}

// The node is dead, and nobody knows that yet.
TEST(Families, SubshellThatBeginsWithANeedIsNeverSentAway) {
  for (const char* subshell : {"need true && sleep 1", "{ $command && sleep 1; }", "$command", "frame"}) {
    Night night({.nodes = 6});
    night.ready().cluster.crash(NodeId{6});
    const JobId job = night.start(fmt::format(R"sh(
        command='need -c 1 true'; frame() {{ local f=$n; $command; sleep 1; }}
        while [ $((n += 1)) -le 200 ]; do {} & pids="$pids $!"; done
        for pid in $pids; do wait $pid || exit; done)sh",
                                              subshell));
    EXPECT_EQ(night.finish(job), 0) << subshell;
  }
}

TEST(Families, LeaveADrainingNodeTogether) {
  for (const char* options : {"", "--retry 1"}) {
    Night night({.nodes = 6, .capacity = Night::cores(8)});
    const JobId job = night.ready().start(shot(30, options));
    night.await_attempts(30);
    night.drain(NodeId{1}, {});
    std::set<NodeId> visited;
    const auto look = [&] {
      visited.merge(nodes_of_waiting(night));
      return false;
    };
    night.cluster.run_until(look, 5s);
    EXPECT_EQ(visited.size(), 2U) << options;
    EXPECT_EQ(nodes_of_waiting(night).size(), 1U) << options;
    EXPECT_EQ(night.finish(job), 0);
  }
}

TEST(Families, FollowAScriptThatIsMovedWhileItsFramesRun) {
  Night night({.nodes = 6, .capacity = Night::cores(8)});
  const JobId job = night.ready().start(shot(30, "--retry 1"), 1, 6);
  night.await_attempts(30);
  night.cluster.run_for(3s);
  night.cluster.on(NodeId{1}, [&](Node& node) {
    node.kernel().migrate(root_uid, leader_of(job), NodeId{2}, [](const MoveResult&) {});
  });
  night.cluster.run_for(3s);
  EXPECT_EQ(nodes_of_waiting(night), std::set{NodeId{2}});
  night.cluster.crash(NodeId{6});
  EXPECT_EQ(night.finish(job), 0);
}

}  // namespace
}  // namespace vproc::sim
