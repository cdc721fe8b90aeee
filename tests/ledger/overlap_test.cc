// A shot's next attempt begins beside the frames that the last has left, with the real shell, room and
// ledger.
#include "frames/survivors.h"
#include "jobs/reruns.h"
#include "office.h"
#include "shell/host.h"
#include "sim/cluster/faults.h"
#include "sim/shells/memory_files.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

struct Production {
  std::string script;
  bool may_overlap = true;
  Disk disk;
  std::vector<JobId> attempts;  // That have begun.
};

// As a daemon does, it runs an attempt only once that is on record. This disk keeps no receipts.
class Workshop : public Office {
 public:
  Workshop(Cluster& cluster, Node& node, const LedgerOptions& options, Production& production)
      : Office(cluster, node, options),
        reruns(node.roster(), node.timers(), node.kernel(), ledger,
               [this](const JobRecord& last) {
                 return begin(last.attempt + 1, reruns.unfinished_attempts(last));
               }),
        kernel_(node.kernel()),
        production_(production),
        files_(production.disk, production.disk, std::bind_front(&Node::submit, &node)),
        streams_(node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), files_),
        survivors_(node.timers(), node.kernel()),
        shell_(node.timers(), streams_, node.room(), nullptr, {.survivors = &survivors_}) {
    kernel_.add_host(HostKind::shell, shell_);
  }

  tl::expected<JobId, Reruns::Refusal> begin(std::uint32_t attempt, const std::vector<JobId>& overlapped) {
    const bool may_overlap = production_.may_overlap;
    const Result<Vproc*> leader = kernel_.start_job(
        {.uid = user, .attempt = attempt, .may_overlap = may_overlap, .overlapped = overlapped},
        shell_.start({.arguments = {"vsh", "-c", production_.script, "vsh", std::to_string(attempt)},
                      .directory = "/tmp"}));
    if (!leader) return tl::unexpected(Reruns::Refusal{Error::unavailable});
    const JobId job = (*leader)->job().id;
    kernel_.hold_back(job);
    const JobRecord record{.id = job,
                           .uid = user,
                           .retries = 100,
                           .plan = "plan",
                           .attempt = attempt,
                           .may_overlap = may_overlap,
                           .overlapped = overlapped};
    ledger.open(record, std::nullopt, [this, job] {
      production_.attempts.push_back(job);
      kernel_.let_go(job);
    });
    return job;
  }

  Reruns reruns;

 private:
  Kernel& kernel_;
  Production& production_;
  MemoryFiles files_;
  Streams streams_;
  frames::Survivors survivors_;
  ShellHost shell_;
};

class OverlapTest : public testing::Test {
 protected:
  void form(std::uint64_t seed = 1, bool trace = false) {
    options.wall_clock = [this] { return std::chrono::floor<WallTime>(cluster->wall_clock()); };
    faults.reset();
    const auto capacity = [](NodeId) { return Capacity{1, 1 << 30}; };
    cluster.emplace(ClusterOptions{.nodes = 6, .seed = seed, .capacity = capacity, .trace = trace},
                    [this](Node& node) { return std::make_shared<Workshop>(*cluster, node, options, shot); });
    faults.emplace(*cluster);
    shot.attempts.clear();
    EXPECT_TRUE(cluster->await_ready());
    cluster->run_for(10s);
  }
  void submit(std::string script) {
    shot.script = std::move(script);
    cluster->on(NodeId{6},
                [this](Node&) { std::ignore = cluster->layers<Workshop>(NodeId{6}).begin(1, {}); });
    cluster->run_for(2s);
  }
  void each_process(const std::function<void(Node&, Vproc&)>& visit) {
    for (const NodeId id : cluster->nodes()) {
      Node* node = cluster->node(id);
      if (node == nullptr || cluster->is_dead(node->roster().self())) continue;
      for (Vproc* process : node->kernel().residents()) visit(*node, *process);
    }
  }
  // By its command, which tells the frames apart.
  std::map<std::string, std::set<Pid>> running() {
    std::map<std::string, std::set<Pid>> frames;
    each_process([&](Node& node, Vproc& process) {
      if (Kernel::has_died(process)) return;
      const std::string command = node.kernel().pproc_of(process).command();
      if (command.starts_with("sleep")) frames[command].insert(process.pid());
    });
    return frames;
  }
  std::size_t count(const std::function<bool(const Vproc&)>& is_counted) {
    std::size_t found = 0;
    each_process([&](Node&, Vproc& process) { found += is_counted(process) ? 1 : 0; });
    return found;
  }
  std::size_t processes() {
    return count([](const Vproc&) { return true; });
  }
  void lose_script() {
    NodeId home = no_node;
    each_process([&](Node&, Vproc& process) {
      if (process.pid() == leader_of(shot.attempts.back())) home = process.node();
    });
    if (home != no_node) cluster->restart(home);
  }
  void signal(JobId attempt, int number) {
    const NodeId node = cluster->view().coordinators.front();
    std::optional<Result<>> sent;
    cluster->on(node, [&](Node&) {
      const Kill kill{Scope::of(attempt), {.signal = static_cast<std::uint8_t>(number), .uid = Uid{7}}};
      cluster->layers<Workshop>(node).reruns.kills().kill({++kills, 1}, kill,
                                                          [&](Result<> result) { sent = result; });
    });
    ASSERT_TRUE(cluster->run_until([&] { return sent.has_value(); }, 60s));
    EXPECT_TRUE(*sent);
  }
  // Runs until the last attempt is on record as ended. Meanwhile no frame may run twice at once.
  void finish(Duration limit) {
    const auto has_ended = [this] {
      for (const auto& [frame, runs] : running()) EXPECT_EQ(runs.size(), 1U) << frame;
      const NodeId first = cluster->view().coordinators.front();
      if (cluster->node(first) == nullptr || shot.attempts.empty()) return false;
      const JobRecord* last = cluster->layers<Workshop>(first).ledger.find_as_first(shot.attempts.back());
      return last != nullptr && last->ended && !last->successor && !last->awaits_successor();
    };
    ASSERT_TRUE(cluster->run_until([&] { return has_ended() || HasFailure(); }, limit));
    EXPECT_TRUE(running().empty());
  }

  LedgerOptions options;
  Production shot;
  std::uint64_t kills = std::uint64_t{1} << 63;
  std::optional<Cluster> cluster;
  std::optional<Faults> faults;
};

constexpr auto long_frames = "need --each 1-8 -o out/{} sleep 100.{}";

TEST_F(OverlapTest, TheNextAttemptUsesTheFreeRoomAtOnce) {
  form();
  submit(long_frames);
  for (std::size_t attempts = 2; attempts <= 3; ++attempts) {
    lose_script();
    cluster->run_for(20s);
    EXPECT_EQ(shot.attempts.size(), attempts);
    EXPECT_EQ(running().size(), 6U);
  }
  finish(600s);
}

TEST_F(OverlapTest, AnAttemptThatIsLostBeforeItHasBegunAnyFrameIsFollowedAtOnce) {
  form();
  submit("[ $1 != 2 ] || exec sleep 999; need --each 1-8 -o out/{} sleep 100.{}");
  for (std::size_t attempts = 2; attempts <= 3; ++attempts) {
    lose_script();
    cluster->run_for(20s);
    EXPECT_EQ(shot.attempts.size(), attempts);
  }
  finish(600s);
}

TEST_F(OverlapTest, ItWaitsUnlessItMayOverlapAndAllThatRunHaveOutputs) {
  for (const bool may_overlap : {false, true}) {
    shot.may_overlap = may_overlap;
    form();
    submit(may_overlap ? "need --each 1-3 sleep 99.{} & need --each 1-3 -o out/{} sleep 200.{}"
                       : long_frames);
    lose_script();
    cluster->run_for(90s);
    EXPECT_EQ(shot.attempts.size(), 1U);
    cluster->run_for(20s);
    EXPECT_EQ(shot.attempts.size(), 2U);
  }
}

TEST_F(OverlapTest, ANeedWaitsOnlyForTheFramesThatItNames) {
  form();
  submit(R"([ $1 = 1 ] && exec need --each 1-4 -o out/{}/a sleep 100.{}
            need -i out sleep 201 & need -o ./out/../out/3/ -o /tmp/out/4 sleep 202 &
            need -i out/1/a/b -i out/2/a/b sleep 203 & need -o out/5/a -i out/1/b sleep 204 & wait)");
  lose_script();
  cluster->run_for(60s);
  auto frames = running();
  EXPECT_EQ(frames["sleep 201"].size() + frames["sleep 202"].size() + frames["sleep 203"].size(), 0U);
  EXPECT_EQ(frames["sleep 204"].size(), 1U);
  cluster->run_for(45s);
  EXPECT_EQ(running().size(), 4U);
}

TEST_F(OverlapTest, TheJobDoesNotEndBeforeFramesThatItsLastAttemptNeverNamed) {
  for (const bool loses_last_script_too : {false, true}) {
    form();
    submit("[ $1 != 1 ] || need --each 1-6 -o out/{} sleep 100.{}");
    lose_script();
    cluster->run_for(20s);
    ASSERT_EQ(shot.attempts.size(), 2U);
    if (loses_last_script_too) cluster->restart(shot.attempts.back().origin());
    finish(100s);
  }
}

TEST_F(OverlapTest, ASignalToAnyAttemptReachesThemAll) {
  for (std::size_t named = 0; named < 3; ++named) {
    form();
    submit(long_frames);
    for (int losses = 0; losses < 2; ++losses) {
      lose_script();
      cluster->run_for(20s);
    }
    ASSERT_EQ(shot.attempts.size(), 3U);
    signal(shot.attempts[named], SIGSTOP);
    EXPECT_EQ(count(Kernel::is_stopped), processes());
    signal(shot.attempts[named], SIGCONT);
    EXPECT_EQ(count(Kernel::is_stopped), 0U);
    signal(shot.attempts[named], SIGTERM);
    EXPECT_TRUE(running().empty());
    finish(5s);
    EXPECT_EQ(shot.attempts.size(), 3U);
  }
}

TEST_F(OverlapTest, NoFrameOverlapsItselfUnderRandomFaults) {
  std::size_t overlaps = 0;
  for_each_seed(Seeds::fixed(40), [&](std::uint64_t seed, bool trace) {
    form(seed, trace);
    submit(std::string("need --each 1-9 -o out/{} sleep 20.{}").insert(5, seed % 2 == 0 ? "--retry 9 " : ""));
    Random& random = cluster->random();
    for (int losses = random.between(1, 4); losses > 0; --losses)
      cluster->after(random.between(0s, 40s), [this] { lose_script(); });
    for (int moves = random.between(0, 100); moves > 0; --moves) {
      cluster->after(random.between(0s, 40s), [this] {
        cluster->on(cluster->any_node(), [this](Node& node) { cluster->move_someone(node); });
      });
    }
    faults->spread(random.between(0, 4), 40s);
    cluster->after(45s, [this] { faults->stop(); });
    for (Duration at = 0s; at < 60s; at += 5s) {
      cluster->after(at, [&] {
        overlaps += count([](const Vproc& process) { return !process.job().overlapped.empty(); });
      });
    }
    finish(600s);
  });
  EXPECT_GT(overlaps, 0U);
}

}  // namespace
}  // namespace vproc::sim
