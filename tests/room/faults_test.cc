// Random shots under random faults, moves, drains and signals. The checks use none of the room's own tables:
// a frame is a process group, and what it asked for is known from its job.
#include "sim/cluster/faults.h"

#include "sim/farm/farm.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

constexpr std::uint64_t gib = 1 << 30;

Capacity capacity_of(NodeId node) {
  const std::uint32_t cores = 2U << number_of(node) % 3;
  Capacity capacity{cores, 2 * gib * cores};
  if (number_of(node) % 2 == 0) capacity.tags = {"gpu"};
  return capacity;
}

class Trial {
 public:
  Trial(std::uint64_t seed, bool trace)
      : farm_(
            {.nodes = 4 + static_cast<int>(seed % 4), .seed = seed, .capacity = capacity_of, .trace = trace}),
        cluster_(farm_.cluster()),
        random_(cluster_.random()),
        faults_(cluster_),
        licences_(random_.between(1, 4)) {}

  void run() {
    ASSERT_TRUE(cluster_.await_ready());
    farm_.set_count("lic", licences_);
    for (int shots = random_.between(2, 6); shots > 0; --shots) start_shot();
    faults_.spread(random_.between(0, 4), 3s);
    for (int left = random_.between(0, 200); left > 0; --left)
      cluster_.after(random_.between(0s, 8s), [this] { meddle(); });
    watch_until([] { return false; }, 12s);

    faults_.stop();
    watch_until([] { return false; }, 15s);
    for (const NodeId node : cluster_.nodes()) set_draining(node, false);
    watch_until([] { return false; }, 3s);
    ASSERT_TRUE(cluster_.await_ready());
    for (const auto& [job, need] : needs_) farm_.signal(Scope::of(job), SIGCONT);
    ASSERT_TRUE(watch_until([&] { return processes_ == 0; }, 300s)) << "these never end:\n" << listing();
    expect_nothing_lost();
  }

 private:
  void start_shot() {
    room::Need need{.cores = random_.one_of({1U, 1U, 2U, 4U, 8U}), .memory = gib * random_.between(0, 4)};
    std::string options = fmt::format("-c {}", need.cores);
    if (need.memory != 0) options += fmt::format(" -m {}", need.memory);
    if (random_.percent(60)) {
      need.counts["lic"] = random_.between(1, licences_);
      options += fmt::format(" -r lic={}", need.counts["lic"]);
    }
    if (random_.percent(20)) {
      need.tags = {"gpu"};
      options += " -t gpu";
    }
    if (random_.percent(30)) options += " --retry 2";
    const std::string frame =
        random_.one_of<std::string>({"sleep $t", "vsh -c \"sleep $t & sleep 0.05; sleep $t & wait\"",
                                     "vsh -c \"sleep $t & sleep 0.01\""});
    const std::string script =
        fmt::format("set -m; t=0.{}; i=0; while [ $((i += 1)) -le {} ]; do need {} {} & done; wait",
                    random_.between(1, 5), random_.between(3, 25), options, frame);
    needs_[farm_.start({Uid(random_.between(1, 3)), script, cluster_.any_node()})] = need;
  }

  void set_draining(NodeId id, bool draining) {
    cluster_.on(id, [=, this](Node&) { cluster_.membership(id).set_draining(draining); });
  }

  void meddle() {
    const NodeId id = cluster_.any_node();
    const int choice = random_.between(0, 49);
    if (choice == 0) return set_draining(id, random_.percent(60));
    cluster_.on(id, [=, this](Node& node) {
      const std::vector<Vproc*> residents = node.kernel().residents();
      if (choice > 6 || residents.empty()) return cluster_.move_someone(node);
      const Vproc& process = *random_.pick(residents);
      if (choice > 3) return farm_.signal(Scope::of(process.pid()), SIGKILL, id);
      farm_.signal(Scope::of(process.job().id), choice == 1 ? SIGSTOP : SIGCONT, id);
    });
  }

  bool watch_until(const std::function<bool()>& done, Duration limit) {
    return cluster_.run_until(
        [&] {
          audit();
          return testing::Test::HasFailure() || done();
        },
        limit);
  }

  // After every event. A frame that is moving counts on both nodes, and once for its licences.
  void audit() {
    std::map<NodeId, std::map<Pgid, JobId>> frames;
    processes_ = 0;
    farm_.each_process([&](Node& node, Vproc& process) {
      ++processes_;
      if (node.kernel().pproc_of(process).command().starts_with("sleep"))
        frames[process.node()][process.pgid()] = process.job().id;
    });
    std::map<Pgid, std::uint32_t> licences;
    for (const auto& [node, here] : frames) {
      room::Amount sum;
      for (const auto& [frame, job] : here) {
        room::Need& need = needs_.at(job);
        sum = sum + need.on(capacity_of(node));
        if (need.counts.contains("lic")) licences[frame] = need.counts["lic"];
        ASSERT_TRUE(need.suits(capacity_of(node)));
      }
      ASSERT_TRUE(room::Amount::of(capacity_of(node)).covers(sum))
          << "node " << number_of(node) << " is overbooked";
    }
    std::uint32_t in_use = 0;
    for (const auto& [frame, count] : licences) in_use += count;
    ASSERT_LE(in_use, licences_);
  }

  std::string listing() const {
    std::string text;
    farm_.each_process([&](Node& node, Vproc& process) {
      const Pproc& pproc = node.kernel().pproc_of(process);
      text += fmt::format("{} on node {}: {}; {}\n", process.pid().number, number_of(process.node()),
                          pproc.command(), process.must_yield() ? "stopped" : pproc.waits_for().value_or(""));
    });
    return text;
  }

  // All the licences can be had at once, and so can every core.
  void expect_nothing_lost() {
    const JobId licensed = farm_.start({Uid{9}, fmt::format("need -r lic={} true", licences_)});
    ASSERT_TRUE(cluster_.run_until([&] { return farm_.statuses().contains(licensed); }, 5s));
    EXPECT_EQ(farm_.statuses().at(licensed), Status::exited(0));
    std::uint32_t cores = 0;
    for (const NodeId node : cluster_.nodes()) cores += capacity_of(node).cores;
    const JobId all = farm_.start(
        {Uid{9}, fmt::format("i=0; while [ $((i += 1)) -le {} ]; do need sleep 10 & done; wait", cores)});
    EXPECT_TRUE(cluster_.run_until([&] { return farm_.statuses().contains(all); }, 15s));
    cluster_.run_for(3s);
    for (const NodeId node : cluster_.nodes()) EXPECT_EQ(cluster_.node(node)->room().size(), 0U);
  }

  Farm farm_;
  Cluster& cluster_;
  Random& random_;
  Faults faults_;
  std::uint32_t licences_;
  std::map<JobId, room::Need> needs_;
  std::size_t processes_ = 0;
};

TEST(RoomUnderFaults, NothingIsOverbookedOrLost) {
  for_each_seed(Seeds::fresh(300), [](std::uint64_t seed, bool trace) { Trial(seed, trace).run(); });
}

}  // namespace
}  // namespace vproc::sim
