// Jobs that start on another node than the one that was asked for them.
#include <gtest/gtest.h>

#include "roaming_client.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

constexpr NodeId workstation{6};

// Whatever else fails, the node that was asked holds nothing of a job once the job's ID has been told.
TEST(SendOff, ADetachedJobIsNamedOnlyOnceItHasLeftTheNodeThatWasAsked) {
  sim::for_each_seed(sim::Seeds::fixed(200), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 6, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    sim::Random& random = cluster.random();
    const NodeId asked = cluster.any_node();
    const NodeId other = cluster.any_node();
    if (other != asked) {
      cluster.after(random.any_scale(100ms), [&, pauses = random.percent(50)] {
        if (pauses) return cluster.pause(other);
        cluster.crash(other);
      });
    }
    FrameClient starter(cluster, asked);
    const CallId call = starter.start(StartJob{.launch = shell_text("sleep 1000"), .detached = true});
    const auto named = starter.await<JobEvent>(call, Kind::item);
    ASSERT_TRUE(named && std::holds_alternative<Attached>(*named));
    EXPECT_EQ(cluster.node(asked)->kernel().resident_count(), 0U);
  });
}

TEST(SendOff, ANodeThatTakesNoWorkNeverRunsAProcessOrCoordinatesThroughMovesAndDrains) {
  sim::for_each_seed(sim::Seeds::fixed(60), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 6, .seed = seed, .no_work = workstation, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    cluster.run_for(5s);
    RoamingClient client(cluster);
    client.run("whereami; for i in 1 2 3 4 5 6 7 8 9; do { whereami; sleep 9; whereami; } & done; wait",
               workstation, seed % 2 == 0 ? PlacePolicy::random : PlacePolicy::automatic);
    ASSERT_TRUE(client.await_output("\n"));
    const NodeId drained = cluster.view().coordinators.front();
    cluster.on(drained, [&](Node&) { cluster.membership(drained).set_draining(true); });
    for (int moves = 0; moves < 30; ++moves, cluster.run_for(200ms))
      cluster.on(cluster.any_node(), [&](Node& node) { cluster.move_someone(node); });
    EXPECT_EQ(client.await_end(30s), Status::exited(0));
    EXPECT_EQ(std::ranges::count(client.devices.output, '\n'), 19);
    EXPECT_EQ(std::ranges::count(client.devices.output, '6'), 0) << client.devices.output;
    EXPECT_EQ(std::ranges::count(cluster.view().coordinators, workstation), 0);
  });
}

}  // namespace
}  // namespace vproc::test
