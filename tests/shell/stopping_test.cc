// Shells and SIGSTOP.
#include <gtest/gtest.h>

#include "sim/shells/shell_cluster.h"

namespace vproc {
namespace {

// A shell dies inside a `kill -STOP` of several PIDs, and so orphans their groups. The signal came first.
class DyingStopper : public testing::Test {
 protected:
  static constexpr NodeId shell_node{4};

  // `start` makes a group on node $1, and leaves in $pid the member to stop. Returns when both stops have
  // arrived, and neither can have been decided.
  void begin_to_stop(std::string_view start) {
    farm.start(fmt::format(R"(
      member() {{ migrate $1; trap 'echo hung up; exit' HUP; while :; do sleep 0.1; done; }}
      start() {{ {}; }}
      (migrate 4; set -m; start 2; first=$pid; start 3; sleep 1; echo $VPID; sleep 1; kill -STOP $first $pid)
      exit)",
                           start));
    ASSERT_TRUE(farm.cluster().run_until([&] { return !farm.devices.output.empty(); }, 10s));
    shell.number = std::stoul(std::exchange(farm.devices.output, {}));
    farm.cluster().run_for(900ms);
    for (const NodeId node : {NodeId{2}, NodeId{3}}) farm.cluster().network().slow(shell_node, node, 100ms);
    farm.cluster().run_for(250ms);
  }

  void expect_hang_ups() {
    EXPECT_TRUE(farm.finish(60s));
    EXPECT_EQ(farm.devices.output, "hung up\nhung up\n");
  }

  sim::ShellCluster farm{{.nodes = 5, .balancing = false}};
  Pid shell;
};

TEST_F(DyingStopper, ItsChildrenAreHungUpIfItDiesWithItsNode) {
  begin_to_stop("member $1 & pid=$!");
  farm.cluster().crash(shell_node);
  expect_hang_ups();
}

TEST_F(DyingStopper, ItsGrandchildrenAreHungUpIfItIsKilled) {
  begin_to_stop("{ migrate 4; member $1 & echo $! >pid; migrate $1; wait; } & sleep 1; read pid <pid");
  farm.signal(Scope::of(shell), SIGKILL);
  expect_hang_ups();
}

// The script is continued before the report of its child's stop has reached it.
TEST(StoppedJob, ALateReportOfAStopEndsNoWait) {
  sim::ShellCluster farm{{.nodes = 3, .balancing = false}};
  farm.start("set -m; { migrate 2; sleep 5; } & wait $!; echo $?");
  farm.cluster().run_for(1s);
  farm.cluster().network().slow(NodeId{2}, NodeId{1}, 300ms);
  for (const std::uint8_t signal : {std::uint8_t{SIGSTOP}, std::uint8_t{SIGCONT}}) {
    bool has_returned = false;
    farm.cluster().on(NodeId{3}, [&](Node& node) {
      node.kernel().kill({signal, 1}, {Scope::of(farm.job()), {.signal = signal}},
                         [&](Result<>) { has_returned = true; });
    });
    ASSERT_TRUE(farm.cluster().run_until([&] { return has_returned; }, 3s));
  }
  EXPECT_TRUE(farm.finish(60s));
  EXPECT_EQ(farm.devices.output, "0\n");
}

// The script is continued alone. One child is still stopped with its job, and the other is stopped anew.
TEST(StoppedJob, OnlyAChildsOwnStopEndsAWait) {
  sim::ShellCluster farm{{.nodes = 3, .balancing = false}};
  farm.start(R"(set -m; { migrate 2; sleep 5; } & first=$!; { migrate 3; sleep 1000; } & second=$!
    sleep 2 & echo $!; wait $!
    kill -CONT $second; kill -STOP $second; wait $second; echo $?; kill -KILL -$second; wait $first; echo $?)");
  farm.cluster().run_for(1s);
  const Pid timer{static_cast<std::uint32_t>(std::stoul(std::exchange(farm.devices.output, {})))};
  const auto send = [&](Scope scope, int signal) {
    farm.signal(scope, signal);
    farm.cluster().run_for(3s);
  };
  send(Scope::of(farm.job()), SIGSTOP);
  send(Scope::of(leader_of(farm.job())), SIGCONT);
  EXPECT_EQ(farm.devices.output, "");
  send(Scope::of(timer), SIGCONT);
  EXPECT_EQ(farm.devices.output, "147\n");
  send(Scope::of(farm.job()), SIGCONT);
  EXPECT_TRUE(farm.finish(60s));
  EXPECT_EQ(farm.devices.output, "147\n0\n");
}

}  // namespace
}  // namespace vproc
