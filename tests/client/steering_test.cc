// Jobs' settings on their way from a client, through the ledger, to whichever node is the matcher.
#include <gtest/gtest.h>

#include "room/protocol.h"
#include "services.h"
#include "sim/cluster/faults.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

constexpr Uid artist{1000}, stranger{1001};

NodeId live_node(ServedCluster& cluster) {
  for (;;) {
    Node* node = cluster.node(cluster.any_node());
    if (node != nullptr && !cluster.is_dead(node->roster().self())) return node->roster().here();
    cluster.run_for(10ms);
  }
}

JobId detach(ServedCluster& cluster, const std::string& script, std::uint32_t retries = 0) {
  FrameClient starter(cluster, live_node(cluster));
  const CallId call = starter.start(
      StartJob{.launch = shell_text(script), .detached = true, .output = "/log", .retries = retries});
  return std::get<Attached>(starter.await<JobEvent>(call, Kind::item).value()).job;
}

// As client::steer_job. The caller gives up after `limit`.
std::optional<SteerJob::Reply> steer(ServedCluster& cluster, JobId job, const room::SettingsChange& change,
                                     Duration limit = 30s) {
  FrameClient wrangler(cluster, live_node(cluster), root_uid);
  const auto ask = [&, end = cluster.now() + limit](const SteerJob& request) {
    return wrangler.await<SteerJob::Reply>(wrangler.start(request), Kind::reply, end - cluster.now());
  };
  const std::optional<SteerJob::Reply> present = ask({job});
  return present ? ask({present->job, change, present->next_revision}) : std::nullopt;
}

void each_process(ServedCluster& cluster,
                  const std::function<void(const Vproc&, const std::string&)>& visit) {
  for (const NodeId id : cluster.nodes()) {
    Node* node = cluster.node(id);
    if (node == nullptr || cluster.is_dead(node->roster().self())) continue;
    for (Vproc* process : node->kernel().residents())
      visit(*process, node->kernel().pproc_of(*process).command());
  }
}

TEST(Steering, OnlyItsUserAndOperatorsChangeAJobAndOnlyOperatorsGoAboveZero) {
  ServedCluster cluster(3);
  const JobId job = detach(cluster, "sleep 100");
  const auto error_of = [&](Uid user, const auto& request) {
    FrameClient caller(cluster, NodeId{1}, user);
    const auto failure = caller.await<Failure>(caller.start(request), Kind::failure, 1s);
    return failure ? std::optional(failure->error) : std::nullopt;
  };
  EXPECT_EQ(error_of(artist, SteerJob{job, {.priority = -100, .cores = 3}, 2}), std::nullopt);
  EXPECT_EQ(error_of(stranger, SteerJob{job}), std::nullopt);
  EXPECT_EQ(error_of(stranger, SteerJob{job, {.cores = 0}}), Error::not_permitted);
  EXPECT_EQ(error_of(artist, SteerJob{job, {.priority = 1}}), Error::not_permitted);
  EXPECT_EQ(error_of(artist, StartJob{.launch = shell_text(":"), .priority = 1}), Error::not_permitted);
  EXPECT_EQ(error_of(artist, StartJob{.launch = shell_text(":"), .account = "none"}), Error::refused);
  EXPECT_EQ(error_of(root_uid, SteerJob{job, {.priority = 101}}), Error::invalid);
  EXPECT_EQ(error_of(root_uid, SteerJob{job, {.memory = 0}}), Error::invalid);
  EXPECT_EQ(error_of(root_uid, SteerJob{job, {.cores = 9, .memory = 1ULL << 40}}), Error::refused);
  EXPECT_EQ(error_of(artist, SteerJob{job, {.cores = 9}, UINT64_MAX}), Error::invalid);
  EXPECT_EQ(error_of(artist, SteerJob{job, {.cores = 9}, 1}), std::nullopt);  // It was held up.
  const room::JobSettings settings = steer(cluster, job, {}).value().settings;
  EXPECT_EQ(settings.priority.value, -100);
  EXPECT_EQ(settings.cores.value, 3U);
  FrameClient starter(cluster, NodeId{1});
  const CallId call = starter.start(StartJob{.launch = shell_text("sleep 1")});
  const JobId attached = std::get<Attached>(starter.await<JobEvent>(call, Kind::item).value()).job;
  cluster.run_for(100s);
  EXPECT_EQ(error_of(root_uid, SteerJob{attached, {.priority = 1}, 3}), Error::refused);
  EXPECT_EQ(error_of(root_uid, SteerJob{job, {.priority = 1}, 3}), std::nullopt);  // It may be resumed.
}

TEST(Steering, NoChangeIsConfirmedWhileACoordinatorThatMayYetGrantRoomIsSilent) {
  ServedCluster cluster(5);
  const JobId job = detach(cluster, "sleep 100");
  const NodeId silent = cluster.view().coordinators.back();
  cluster.pause(silent);
  FrameClient caller(cluster, cluster.view().coordinators.front());
  const CallId call = caller.start(SteerJob{job, {.cores = 0}, 2});
  EXPECT_FALSE(caller.await<SteerJob::Reply>(call, Kind::reply, 1s));
  cluster.resume(silent);
  EXPECT_TRUE(caller.await<SteerJob::Reply>(call, Kind::reply));
}

TEST(Steering, AChangeThatCannotBeConfirmedFailsRetryably) {
  ServedCluster cluster(3);
  const JobId job = detach(cluster, "sleep 100");
  cluster.run_for(1s);
  cluster.stall_store(60s);
  FrameClient caller(cluster, NodeId{1});
  const auto failure =
      caller.await<Failure>(caller.start(SteerJob{job, {.cores = 0}, 2}), Kind::failure, 30s);
  EXPECT_TRUE(failure && is_retryable(failure->error));
}

TEST(Steering, AChangeReachesTheNextAttemptWheneverItComes) {
  sim::for_each_seed(sim::Seeds::fixed(60), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 6, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const JobId first = detach(cluster, "sleep 9999", 1);
    ASSERT_TRUE(steer(cluster, first, {.priority = 50}));
    NodeId home = no_node;
    each_process(cluster, [&](const Vproc& process, const std::string&) { home = process.node(); });
    cluster.crash(home);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.view().members.size() == 5; }, 20s));
    std::uint32_t cores = 0;
    for (bool has_begun = false; !has_begun;) {
      cluster.run_for(cluster.random().any_scale(5ms));
      ASSERT_TRUE(steer(cluster, first, {.cores = ++cores}));
      each_process(cluster, [&](const Vproc&, const std::string&) { has_begun = true; });
    }
    cluster.run_for(5s);
    const SteerJob::Reply last = steer(cluster, first, {}).value();
    EXPECT_NE(last.job, first);
    EXPECT_EQ(last.settings.priority.value, 50);
    EXPECT_EQ(last.settings.cores.value, cores);
  });
}

TEST(Steering, FramesThatHaveOutlivedTheirScriptDoNotHoldUpAnEviction) {
  ServedCluster cluster({.nodes = 6, .capacity = [](NodeId node) {
                           return node == NodeId{1} ? Capacity{4, 4ULL << 30, {"big"}} : Capacity();
                         }});
  ASSERT_TRUE(cluster.await_ready());
  detach(cluster, "migrate 3; need -t big --evict TERM:1 sleep 999");
  cluster.run_for(10s);
  detach(cluster, "migrate 2; for i in 1 2 3; do need -t big --evict TERM:1 sleep 999 & done; wait", 1);
  cluster.run_for(1s);
  cluster.crash(NodeId{2});
  cluster.run_for(15s);
  ASSERT_TRUE(steer(cluster, detach(cluster, "need -t big echo rushed"), {.priority = 50}));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.disk.find("/log")->bytes, "rushed\n");
}

// Random settings under random faults. A frame is a process group, and has one sleeper for each of its
// devices, whose name is the last digit of the sleeper's time.
class Trial {
 public:
  Trial(std::uint64_t seed, bool trace)
      : cluster_({.nodes = 4 + static_cast<int>(seed % 4),
                  .seed = seed,
                  .capacity = capacity_of,
                  .trace = trace}) {
    cluster_.observe([this](const sim::Sent& sent) {
      if (sent.name == room::Reserve::name) check_limit(decode<room::Reserve>(sent.bytes).value().grant);
    });
  }

  void run() {
    ASSERT_TRUE(cluster_.await_ready());
    for (int shots = random_.between(3, 6); shots > 0; --shots) start_shot();
    faults_.spread(random_.between(0, 5), 6s);
    for (int left = random_.between(0, 60); left > 0; --left) {
      cluster_.after(random_.between(0s, 12s), [this] {
        cluster_.on(cluster_.any_node(), [this](Node& node) { cluster_.move_someone(node); });
      });
    }
    audit_devices();
    for (const Duration end = cluster_.now() + 12s; cluster_.now() < end;) change_something();

    faults_.stop();
    cluster_.run_for(15s);
    ASSERT_TRUE(cluster_.await_ready());
    for (const JobId job : jobs_) {
      if (limits_.contains(job)) {
        EXPECT_EQ(steer(cluster_, job, {}).value().settings.cores.value, limits_.at(job));
      }
      limits_.erase(job);
      steer(cluster_, job, {.cores = std::optional<std::uint32_t>()}, 1s);
    }
    ASSERT_TRUE(cluster_.run_until([this] { return processes_ == 0; }, 300s));
    cluster_.run_for(3s);
    for (const NodeId node : cluster_.nodes()) EXPECT_EQ(cluster_.node(node)->room().size(), 0U);
  }

 private:
  static Capacity capacity_of(NodeId node) {
    Capacity capacity{4, 4ULL << 30};
    if (number_of(node) % 2 == 0) capacity.devices = Counts{{"gpu", 3}};
    return capacity;
  }

  void start_shot() {
    std::string options = fmt::format("-c {}", random_.one_of({1, 1, 2, 4}));
    if (random_.percent(60)) options += fmt::format(" -r gpu={}", random_.between(1, 3));
    options +=
        random_.one_of<std::string>({"", " --retry 2", " --evict TERM:0.2", " --evict WINCH:0.1 --retry 2"});
    jobs_.push_back(detach(cluster_, fmt::format(R"sh(
        frame() {{ set +m; IFS=,; for gpu in $VP_GPU; do {} sleep 0.{}000$gpu & done; sleep 0.4; }}
        set -m; i=0; while [ $((i += 1)) -le {} ]; do need {} frame & done; wait)sh",
                                                 random_.one_of<std::string>({"", "", "setsid"}),
                                                 random_.between(2, 6), random_.between(10, 60), options)));
  }

  // A change whose answer does not come may or may not have been made.
  void change_something() {
    const JobId job = random_.pick(jobs_);
    room::SettingsChange change;
    if (random_.percent(50)) change.priority = random_.one_of<room::Priority>({-5, 0, 10, 50});
    if (random_.percent(20)) change.memory = std::uint64_t{1} << random_.between(28, 32);
    if (random_.percent(50)) change.cores = random_.one_of({0U, 1U, 4U, 6U, 100U});
    if (change.cores) limits_.erase(job);
    if (steer(cluster_, job, change, random_.any_scale(6s)) && change.cores) limits_[job] = **change.cores;
    cluster_.run_for(1ms + random_.any_scale(2s));
  }

  void check_limit(const room::Grant& grant) {
    const auto limit = limits_.find(grant.demand.job);
    if (grant.is_move || limit == limits_.end()) return;
    std::set<Pgid> frames;
    each_process(cluster_, [&](const Vproc& process, const std::string& command) {
      if (process.job().id == limit->first && command == "sleep 0.4") frames.insert(process.pgid());
    });
    EXPECT_LE((frames.size() + 1) * grant.demand.need.cores, limit->second);
  }

  void audit_devices() {
    std::set<std::pair<NodeId, char>> held;
    processes_ = 0;
    each_process(cluster_, [&](const Vproc& process, const std::string& command) {
      ++processes_;
      if (!command.starts_with("sleep") || command == "sleep 0.4") return;
      EXPECT_TRUE(capacity_of(process.node()).devices && command.back() < '3') << "no such device";
      EXPECT_TRUE(held.emplace(process.node(), command.back()).second) << "a device is held twice";
    });
    if (!testing::Test::HasFailure()) cluster_.after(10ms, [this] { audit_devices(); });
  }

  ServedCluster cluster_;
  sim::Random& random_ = cluster_.random();
  sim::Faults faults_{cluster_};
  std::vector<JobId> jobs_;
  std::map<JobId, std::uint32_t> limits_;  // Those that have been confirmed, with no change begun since.
  std::size_t processes_ = 0;
};

TEST(Steering, UnderFaultsNoConfirmedLimitIsExceededOrLostAndNoDeviceIsHeldTwice) {
  sim::for_each_seed(sim::Seeds::fresh(100),
                     [](std::uint64_t seed, bool trace) { Trial(seed, trace).run(); });
}

}  // namespace
}  // namespace vproc::test
