// Detached jobs that are run again when node failure kills their first process.
#include <gtest/gtest.h>

#include "services.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

JobId detach(ServedCluster& cluster, const std::string& script, std::uint32_t retries) {
  FrameClient starter(cluster, cluster.any_node());
  Launch launch = shell_text(script);
  launch.environment = {"SECRET=hidden"};
  const CallId call =
      starter.start(StartJob{.launch = launch, .detached = true, .output = "/log", .retries = retries});
  return std::get<Attached>(starter.await<JobEvent>(call, Kind::item).value()).job;
}

NodeId node_of(ServedCluster& cluster, JobId job) {
  for (const Member& member : cluster.view().members) {
    Node* node = cluster.node(member.node);
    if (node != nullptr && node->kernel().find(leader_of(job)) != nullptr) return member.node;
  }
  return no_node;
}

std::vector<JobRow> all_jobs(ServedCluster& cluster) {
  FrameClient asker(cluster, cluster.view().members.front().node);
  return asker.await<ListJobs::Reply>(asker.start(ListJobs{}), Kind::reply).value().rows;
}

JobRecord wait_for(ServedCluster& cluster, JobId job) {
  FrameClient waiter(cluster, cluster.view().members.front().node);
  return waiter.await<JobRecord>(waiter.start(WaitJob{job}), Kind::reply, 200s).value();
}

TEST(Rerun, EachLostAttemptHasOneSuccessorWhicheverCoordinatorDiesOrLeavesMeanwhile) {
  sim::for_each_seed(sim::Seeds::fixed(150), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const JobId first = detach(cluster, "[ $VP_ATTEMPT != 1 ] || sleep 9999 & sleep 30; echo $VP_ATTEMPT", 2);
    cluster.run_for(1s);
    cluster.crash(node_of(cluster, first));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.view().members.size() == 6; }, 20s));
    cluster.run_for(cluster.random().any_scale(500ms));
    const NodeId coordinator = cluster.view().coordinators.front();
    if (seed % 3 == 1) cluster.crash(coordinator);
    if (seed % 3 == 2)
      cluster.on(coordinator, [&](Node&) { cluster.membership(coordinator).set_draining(true); });
    cluster.run_for(15s);

    EXPECT_EQ(wait_for(cluster, first).status, Status::exited(0));
    const std::vector<JobRow> jobs = all_jobs(cluster);
    EXPECT_EQ(cluster.disk.find("/log")->bytes, fmt::format("{}\n", jobs.size()));
    for (const JobRow& row : jobs) {
      EXPECT_TRUE(row.record.ended);
      EXPECT_EQ(row.record.successor.has_value(), row.record.status == Status::node_failure());
    }
  });
}

TEST(Rerun, ItStopsWhenTheRetriesAreSpentAndThePlanIsShownToNobody) {
  ServedCluster cluster(7);
  const JobId first = detach(cluster, "sleep 9999", 1);
  JobId job = first;
  for (int attempt = 1; attempt <= 2; ++attempt) {
    cluster.run_for(1s);
    FrameClient asker(cluster, cluster.view().members.front().node);
    for (const ListJobs& request : {ListJobs{job}, ListJobs{}})
      EXPECT_EQ(encode(asker.await<ListJobs::Reply>(asker.start(request), Kind::reply)).find("hidden"),
                std::string::npos);
    cluster.crash(node_of(cluster, job));
    cluster.run_for(15s);
    for (const JobRow& row : all_jobs(cluster)) job = row.record.successor.value_or(job);
  }
  EXPECT_EQ(wait_for(cluster, first).id, job);
  EXPECT_EQ(wait_for(cluster, first).status, Status::node_failure());
  EXPECT_EQ(all_jobs(cluster).size(), 2U);
}

TEST(Rerun, AKillEndsTheJobForGoodWheneverItComes) {
  sim::for_each_seed(sim::Seeds::fixed(100), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const JobId first = detach(cluster, "sleep 9999 & sleep 9999", 3);
    cluster.run_for(1s);
    cluster.crash(node_of(cluster, first));
    if (seed % 4 != 0) cluster.run_until([&] { return cluster.view().members.size() == 6; }, 20s);
    cluster.run_for(cluster.random().between(0ms, 200ms));
    const auto is_running = [&](NodeId node) { return cluster.node(node) != nullptr; };
    const std::vector<NodeId> nodes = cluster.nodes();
    FrameClient killer(cluster, *std::ranges::find_if(nodes, is_running));
    const CallId call = killer.start(SendSignal{{1, 1}, Scope::of(first), SIGKILL});
    cluster.run_for(15s);
    EXPECT_TRUE(killer.await<Done>(call, Kind::reply, 1s) || killer.await<Failure>(call, Kind::failure, 1s));
    for (const JobRow& row : all_jobs(cluster)) EXPECT_TRUE(row.record.ended);
  });
}

// The answer to a signal that is sent through the last node of the view.
std::optional<Error> signal_job(ServedCluster& cluster, JobId job, std::uint8_t signal) {
  FrameClient killer(cluster, cluster.view().members.back().node);
  const RequestId id{static_cast<std::uint64_t>(cluster.now().count()), 1};
  const CallId call = killer.start(SendSignal{id, Scope::of(job), signal});
  if (killer.await<Done>(call, Kind::reply, 30s)) return std::nullopt;
  return killer.await<Failure>(call, Kind::failure, 1s).value().error;
}

TEST(Rerun, ItIsHeldBackOnlyIfTheLastSignalWasAStopThoughTheStoreStalls) {
  sim::for_each_seed(sim::Seeds::fixed(60), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const JobId first = detach(cluster, "sleep 9999 & wait", 1);
    cluster.run_for(1s);
    cluster.stall_store(cluster.random().between(0s, 6s));
    bool is_stopped = false;
    for (std::uint64_t signals = 1 + seed % 4; signals != 0; --signals) {
      is_stopped = !is_stopped;
      ASSERT_EQ(signal_job(cluster, first, is_stopped ? SIGSTOP : SIGCONT), std::nullopt);
    }
    cluster.crash(node_of(cluster, first));
    cluster.run_for(30s);
    EXPECT_EQ(all_jobs(cluster).size(), is_stopped ? 1U : 2U);
    EXPECT_EQ(signal_job(cluster, first, SIGCONT), std::nullopt);
    cluster.run_for(10s);
    EXPECT_EQ(all_jobs(cluster).size(), 2U);
  });
}

TEST(Rerun, EverySignalFindsTheLatestAttemptThoughTheCoordinatorsPause) {
  sim::for_each_seed(sim::Seeds::fixed(60), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const JobId first = detach(cluster, "sleep 100", 3);
    cluster.run_for(1s);
    cluster.crash(node_of(cluster, first));
    cluster.run_for(20s);
    const Duration pause = cluster.random().between(0ms, 2500ms);
    for (const NodeId node : cluster.view().coordinators) {
      cluster.pause(node);
      cluster.after(pause, [&cluster, node] { cluster.resume(node); });
    }
    const auto signal = std::to_array<std::uint8_t>({0, SIGCONT, SIGUSR1, SIGTERM, SIGKILL}).at(seed % 5);
    EXPECT_EQ(signal_job(cluster, first, signal), std::nullopt);
    EXPECT_EQ(wait_for(cluster, first).status, seed % 5 < 2 ? Status::exited(0) : Status::killed(signal));
  });
}

TEST(Rerun, AJobThatFailsByItselfIsNotRunAgain) {
  ServedCluster cluster(4);
  EXPECT_EQ(wait_for(cluster, detach(cluster, "kill -9 $$", 3)).status, Status::killed(SIGKILL));
  cluster.run_for(5s);
  EXPECT_EQ(all_jobs(cluster).size(), 1U);
}

}  // namespace
}  // namespace vproc::test
