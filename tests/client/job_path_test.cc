// A job's whole path, from a client's Ctrl-C to its status, under random faults and moves.
#include <gtest/gtest.h>

#include "roaming_client.h"
#include "sim/cluster/faults.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

template <class Test>
void for_seeds(std::uint64_t runs, Test test) {
  sim::for_each_seed(sim::Seeds::fixed(runs), [&](std::uint64_t seed, bool trace) {
    test(sim::ClusterOptions{.nodes = static_cast<int>(3 + seed % 4), .seed = seed, .trace = trace});
  });
}

std::size_t count_processes(const sim::Cluster& cluster) {
  std::size_t count = 0;
  for (const NodeId id : cluster.nodes())
    count += cluster.node(id) ? cluster.node(id)->kernel().resident_count() : 0;
  return count;
}

void move_someone(sim::Cluster& cluster) {
  cluster.on(cluster.any_node(), [&](Node& node) { cluster.move_someone(node); });
}

// Each needs the SIGKILL, or its client, or both, in order to end.
const std::vector<std::string> scripts{
    R"(trap '' INT HUP; exec 3<&0; { trap 'echo caught' INT; while :; do read x || sleep 0.1; done; } <&3 &
       echo up; wait $!; echo "$? $WAIT_REASON")",
    R"(trap '' INT HUP; for n in 1 2 3; do while :; do echo $n; sleep 0.3; done & done; echo up; wait)",
    R"(for n in 1 2 3; do { trap 'echo bye; exit' INT HUP; sleep 1000 & wait; } & done
       trap 'wait; echo collected; exit 3' INT HUP; echo up; sleep 1000)",
    R"(trap '' INT HUP; exec 3>&1; { while echo y; do sleep 0.5; done & } | { exec 4<&0
       while read x <&4; do echo $x; done & }; echo up)"};

// A loaded machine looks like a client that changes node for no reason, and nodes that are slow in turn.
void storm(sim::Cluster& cluster, sim::Faults& faults, RoamingClient& client, bool client_dies) {
  sim::Random& random = cluster.random();
  const Duration span = random.one_of<Duration>({50ms, 2s, 8s});
  const auto sometime = [&](const auto& action) { cluster.after(random.between(0s, span), action); };
  faults.spread(random.between(0, 5), span);
  for (int moves = random.between(0, 20); moves > 0; --moves) sometime([&] { move_someone(cluster); });
  for (int hops = random.between(0, 5); hops > 0; --hops) sometime([&] { client.move_on(); });
  if (!client_dies || random.percent(50)) sometime([&] { client.press_ctrl_c(); });
  if (client_dies) sometime([&] { client.vanish(); });
  cluster.run_for(span + random.any_scale(30s, 4));
  faults.stop();
}

void expect_the_job_to_end(const sim::ClusterOptions& options, bool client_dies) {
  ServedCluster cluster(options);
  sim::Faults faults(cluster);
  ASSERT_TRUE(cluster.await_ready());
  RoamingClient client(cluster);
  client.run(cluster.random().pick(scripts), cluster.any_node());
  ASSERT_TRUE(client.await_output("up\n")) << client.devices.errors;
  cluster.run_for(100ms);  // By when the job is listed.
  storm(cluster, faults, client, client_dies);
  ASSERT_TRUE(cluster.await_ready());

  ASSERT_TRUE(client_dies || client.await_end(60s)) << "after " << client.devices.output;
  FrameClient other(cluster, NodeId{1});
  const auto record =
      other.await<JobRecord>(other.start(client::WaitJob{*client.job}), client::AnswerFrame::Kind::reply);
  ASSERT_TRUE(record) << count_processes(cluster) << " processes are left";
  EXPECT_EQ(client.status.value_or(*record->status), record->status);
  EXPECT_EQ(count_processes(cluster), 0U);
}

TEST(JobPath, CtrlCEndsTheJobAndTheClientHearsOfItOnceFaultsStop) {
  for_seeds(400, [](const auto& options) { expect_the_job_to_end(options, false); });
}

TEST(JobPath, AJobWhoseClientVanishesEndsOnceFaultsStop) {
  for_seeds(400, [](const auto& options) { expect_the_job_to_end(options, true); });
}

// A `sleep` that escaped would hold its parent's trap back for 2 s.
TEST(JobPath, NoSleepEscapesACtrlCThatComesAsItsParentWakesForksAndMoves) {
  const std::string shot = R"(
    worker() { trap 'exit 1' INT; while :; do sleep 2; done; }
    collect() { trap '' INT; sum=0; for p in $children; do wait $p; sum=$((sum + $?)); done; exit $sum; }
    lead() { set +m; children=; trap collect INT
             for k in 1 2 3 4; do worker & children="$children $!"; done; sleep 86400; }
    trap collect INT; set -m; for g in 1 2 3; do lead </dev/null & children="$children $!"; done
    set +m; echo up; sleep 86400)";
  for_seeds(400, [&](sim::ClusterOptions options) {
    options.weather.jitter = 100us * (1 << options.seed % 7);
    ServedCluster cluster(options);
    ASSERT_TRUE(cluster.await_ready());
    sim::Random& random = cluster.random();
    RoamingClient client(cluster);
    client.run(shot, cluster.any_node(), PlacePolicy::random, 10s);
    ASSERT_TRUE(client.await_output("up\n"));
    const Duration blur = 1ms + 6 * options.weather.jitter;
    const auto around_waking = [&] { return 2s + random.between(-blur, blur); };
    for (int moves = 0; moves < 40; ++moves) cluster.after(around_waking(), [&] { move_someone(cluster); });
    cluster.run_for(around_waking());
    client.press_ctrl_c();
    EXPECT_EQ(client.await_end(400ms), Status::exited(12));
  });
}

}  // namespace
}  // namespace vproc::test
