// Clients on a machine with no node, whose link goes down.
#include <gtest/gtest.h>

#include "client/process_requests.h"
#include "roaming_client.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

constexpr NodeId home{4}, away{5};

struct Farm {
  explicit Farm(const std::string& script, const sim::ClusterOptions& options = {.nodes = 6})
      : cluster(options) {
    cluster.await_ready();
    client.is_remote = true;
    client.run("migrate 5; echo up; " + script, home, PlacePolicy::here);
    EXPECT_TRUE(client.await_output("up\n"));
    cluster.run_for(100ms);
  }
  template <class Request>
  std::optional<typename Request::Reply> ask(const Request& request, Duration limit) {
    FrameClient other(cluster, away);
    return other.await<typename Request::Reply>(other.start(request), Kind::reply, limit);
  }
  std::optional<JobRecord> end_within(Duration limit) { return ask(WaitJob{*client.job}, limit); }

  ServedCluster cluster;
  RoamingClient client{cluster};
};

TEST(DistantClient, LosesNothingInSixtySecondsWithoutItsLinkWhateverBefallsOtherNodes) {
  std::string expected = "up\n";
  for (int line = 1; line <= 20; ++line) expected += fmt::format("{}\n", line);
  sim::for_each_seed(sim::Seeds::fixed(60), [&](std::uint64_t seed, bool trace) {
    Farm farm("while [ $((n += 1)) -le 20 ]; do echo $n; sleep 0.5; done",
              {.nodes = 6, .seed = seed, .trace = trace});
    sim::Cluster& cluster = farm.cluster;
    sim::Random& random = cluster.random();
    cluster.run_for(random.between(0s, 9s));
    const NodeId victim = random.one_of({home, home, NodeId{1}, NodeId{6}});
    cluster.after(random.between(0s, 60s), [&, restarts = random.percent(50)] {
      if (restarts) return cluster.restart(victim);
      cluster.crash(victim);
    });
    farm.client.unplug();
    cluster.run_for(60s);
    farm.client.plug_in();
    EXPECT_EQ(farm.client.await_end(60s), Status::exited(0));
    EXPECT_EQ(farm.client.devices.output, expected);
    EXPECT_TRUE(farm.client.notices.all().empty());
  });
}

TEST(DistantClient, HasVanishedAfterTwoMinutesOfSilenceAndIsToldWhyIfItReturns) {
  for (const bool its_node_dies : {false, true}) {
    Farm farm("trap 'exit 0' HUP; sleep 1000 & wait");
    farm.client.unplug();
    if (its_node_dies) farm.cluster.crash(home);
    const auto record = farm.end_within(120s);
    ASSERT_TRUE(record);
    EXPECT_EQ(record->exit_code(), 1);
    farm.client.plug_in();
    EXPECT_EQ(farm.client.await_end(10s), Status::exited(0));
    EXPECT_EQ(farm.client.notices, record->notices);
  }
}

TEST(DistantClient, HasVanishedAtOnceIfItExitsAndNotAtAllIfItIsStopped) {
  Farm farm("sleep 1000");
  farm.client.freeze();
  EXPECT_FALSE(farm.end_within(300s));
  farm.client.vanish();
  EXPECT_TRUE(farm.end_within(2s));
}

TEST(DistantClient, ACtrlCTypedWithoutItsLinkArrivesOnReturn) {
  Farm farm("trap 'echo bye; exit 3' INT; sleep 1000 & wait");
  farm.client.unplug();
  farm.client.press_ctrl_c();
  farm.cluster.run_for(60s);
  farm.client.plug_in();
  EXPECT_EQ(farm.client.await_end(10s), Status::exited(3));
  EXPECT_EQ(farm.client.devices.output, "up\nbye\n");
}

TEST(DistantClient, HoldsUpNoSigkill) {
  Farm farm("while :; do echo y; sleep 0.01; done");
  farm.client.unplug();
  farm.cluster.run_for(5s);
  ASSERT_TRUE(farm.ask(SendSignal{{9, 1}, Scope::of(*farm.client.job), SIGKILL}, 1s));
  EXPECT_TRUE(farm.end_within(2s));
}

TEST(DistantClient, HoldsUpNoDrainAndKeepsItsJobIfItsLinkIsDownOrItIsStopped) {
  for (const bool is_stopped : {false, true}) {
    Farm farm("sleep 5; echo late");
    if (is_stopped) farm.client.freeze();
    if (!is_stopped) farm.client.unplug();
    farm.cluster.on(home, [&](Node&) { farm.cluster.membership(home).set_draining(true); });
    farm.cluster.run_for(4s);
    EXPECT_TRUE(farm.cluster.layers<Services>(home).clients.jobs().is_idle());
    farm.cluster.crash(home);
    farm.cluster.run_for(is_stopped ? 600s : 56s);
    farm.client.thaw();
    farm.client.plug_in();
    EXPECT_EQ(farm.client.await_end(30s), Status::exited(0));
    EXPECT_EQ(farm.client.devices.output, "up\nlate\n");
  }
}

TEST(Explanation, NamesTheSilentNodeOrAProcessOrTheStore) {
  Farm farm("trap '' INT; (migrate 6; sleep 10)");
  const ExplainJob request{*farm.client.job};
  EXPECT_TRUE(farm.ask(request, 1s)->starts_with("2 processes, such as "));
  farm.cluster.pause(NodeId{6});
  EXPECT_EQ(farm.ask(request, 200ms), "node 6 on host6, which is not answering");
  farm.cluster.resume(NodeId{6});
  farm.cluster.run_for(9s);
  farm.cluster.stall_store(3s);
  farm.cluster.run_for(1500ms);
  EXPECT_NE(farm.ask(request, 200ms)->find("etcd"), std::string::npos);
}

}  // namespace
}  // namespace vproc::test
