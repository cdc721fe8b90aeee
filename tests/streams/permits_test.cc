// A client's own appends and another job's never overwrite each other, on a disk whose machines cache its
// size.
#include "scripts.h"

namespace vproc::sim {
namespace {

// The client's stdout is /tmp/log. `workers` are the nodes that are no coordinators.
struct LoggingFarm : ShellCluster {
  explicit LoggingFarm(const ClusterOptions& options) : ShellCluster(options, {}, Machines::separate) {
    disk.caches_sizes = true;
    devices.log = disk.create("/tmp/log");
    devices.clock = [this] { return Instant(cluster().now()); };
    EXPECT_TRUE(cluster().await_ready());
    cluster().run_for(10s);
    for (const NodeId node : cluster().nodes()) {
      if (std::ranges::count(cluster().view().coordinators, node) == 0) workers.push_back(node);
    }
  }

  // It appends one line when /tmp/go appears.
  void start_keeper() {
    start_another("exec >>log; : >ready; until [ -e go ]; do sleep 0.1; done; echo other", workers[0]);
    EXPECT_TRUE(cluster().run_until([this] { return disk.find("/tmp/ready") != nullptr; }, 10s));
  }

  // The job's one line reaches the client only after the job's end.
  void end_job_before_its_output() {
    start("sleep 1; echo own; sleep 100", workers[1]);
    stop_client(20s);
    cluster().run_for(2s);
    signal(Scope::of(job()), SIGKILL);
    EXPECT_TRUE(cluster().run_until([this] { return client().awaits_gateway(); }, 60s));
    EXPECT_EQ(status(), Status::killed(SIGKILL));
    disconnect(ClientPlace::State::gone);
  }

  std::vector<NodeId> workers;
};

TEST(Permits, KeepAClientApartFromKeepersThatComeAndGo) {
  for_seeds(20, [](const ClusterOptions& options) {
    LoggingFarm farm(options);
    farm.start_another("for i in 0 1 2 3 4; do sleep 0.9; { sleep 0.05; echo other $i; } >>log; done",
                       farm.workers[0]);
    farm.start("i=0; while [ $i -lt 200 ]; do echo own $i; i=$((i + 1)); sleep 0.02; done", farm.workers[1]);
    farm.cluster().run_for(farm.cluster().random().between(0ms, 2000ms));
    farm.cluster().restart(farm.cluster().random().pick(farm.cluster().view().coordinators));
    expect_clean_end(farm);
    auto logged = by_writer(farm.devices.log->bytes);
    EXPECT_EQ(logged["own"], numbered("own", 200));
    EXPECT_EQ(logged["other"], numbered("other", 5));
  });
}

// The first keeper wants the log back while the client has a permit, and finds it unused before that is over.
TEST(Permits, LeaveALogOneKeeperThoughTheyHoldItsClaimUp) {
  for_seeds(10, [](const ClusterOptions& options) {
    LoggingFarm farm(options);
    const auto lines = [](std::string_view who) {
      return fmt::format("exec >>log; for i in 0 1 2 3 4; do echo {} $i; sleep 0.5; done", who);
    };
    const std::string together = "until [ -e go ]; do sleep 0.01; done; ";
    farm.start_another(together + ": >>log; sleep 0.4; " + lines("first"), farm.workers[0]);
    farm.start_another(together + "sleep 1; " + lines("second"), farm.workers[2]);
    farm.start(together + "sleep 0.32; echo own 0", farm.workers[1]);
    farm.cluster().run_for(2s);
    farm.disk.create("/tmp/go");
    expect_clean_end(farm);
    auto logged = by_writer(farm.devices.log->bytes);
    EXPECT_EQ(logged["own"], numbered("own", 1));
    for (const std::string who : {"first", "second"}) EXPECT_EQ(logged[who], numbered(who, 5));
  });
}

TEST(Permits, WaitForAKeeperThatStallsAsACoordinatorDies) {
  for_seeds(10, [](ClusterOptions options) {
    options.obituary_percent = 100;
    LoggingFarm farm(options);
    Cluster& cluster = farm.cluster();
    farm.start_keeper();
    farm.start("sleep 0.3; echo own", farm.workers[1]);
    cluster.pause(farm.workers[0]);
    cluster.crash(cluster.view().coordinators.back());
    cluster.run_for(2500ms);
    EXPECT_EQ(farm.devices.log->bytes, "");
    cluster.resume(farm.workers[0]);
    EXPECT_TRUE(cluster.run_until([&] { return farm.status().has_value(); }, 30s));
    farm.disk.create("/tmp/go");
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.log->bytes, "own\nother\n");
  });
}

TEST(Permits, AreGivenAfterTheJobHasEnded) {
  for_seeds(4, [](const ClusterOptions& options) {
    LoggingFarm farm(options);
    farm.end_job_before_its_output();
    farm.reconnect(farm.workers[2], Attaching::after_the_end);
    expect_clean_end(farm);
    EXPECT_EQ(farm.client().lost_output(), 0);
    EXPECT_EQ(farm.devices.log->bytes, "own\n");
  });
}

TEST(Permits, AClientThatCanHaveNoneFailsAloud) {
  for_seeds(4, [](const ClusterOptions& options) {
    LoggingFarm farm(options);
    farm.start_keeper();
    farm.end_job_before_its_output();
    if (options.seed % 2 == 0) {
      farm.client().leave_gateway();
    } else {
      farm.reconnect(farm.workers[2], Attaching::after_the_end);
    }
    EXPECT_TRUE(farm.cluster().run_until([&] { return farm.client().is_flushed(); }, 1s));
    EXPECT_EQ(farm.client().lost_output(), EIO);
    EXPECT_EQ(farm.devices.log->bytes, "");
  });
}

}  // namespace
}  // namespace vproc::sim
