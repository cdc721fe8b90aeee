// The attempts' state machine: by itself, and driven by real needs on a simulated farm under random faults.
#include "frames/attempts.h"

#include "sim/cluster/faults.h"
#include "sim/farm/farm.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

using frames::Attempts;

// How many attempts a need makes, if they end so and then succeed.
std::uint32_t attempts_made(Attempts need, std::vector<Status> endings) {
  endings.push_back(Status::exited(0));
  for (const Status status : endings) {
    std::ignore = need.on(frames::Started{7});
    std::ignore = need.on(frames::Ended{status});
    if (need.is<frames::Over>()) break;
    std::ignore = need.on(frames::Rewound{});
  }
  return need.begun();
}

TEST(Attempts, OnlyWhatIsCoveredUsesARetryAndAnEvictionNone) {
  const Status failed = Status::exited(1), lost = Status::node_failure(), evicted = Status::evicted();
  EXPECT_EQ(attempts_made({2, {}}, {failed}), 1U);
  EXPECT_EQ(attempts_made({2, {}}, {lost, lost}), 3U);
  EXPECT_EQ(attempts_made({1, {}}, {lost, lost}), 2U);
  EXPECT_EQ(attempts_made({0, {}}, {evicted, evicted}), 3U);
  EXPECT_EQ(attempts_made({2, {.fail = true}}, {failed, evicted, lost, failed}), 4U);
  EXPECT_EQ(attempts_made({2, {.fail = true}}, {Status::timed_out()}), 1U);
}

TEST(Attempts, NoneFollowsOnceItIsToldToEndInAnyState) {
  const std::vector<frames::Event> life{
      frames::Started{7}, frames::Ended{.status = Status::node_failure(), .may_have_moved = true},
      frames::Swept{}, frames::Rewound{}};
  for (std::size_t steps = 1; steps <= life.size(); ++steps) {
    Attempts need(9, {});
    for (const frames::Event& event : std::span(life).first(steps)) std::ignore = need.on(event);
    std::ignore = need.on(frames::ToldToEnd{});
    if (need.is<frames::Running>()) std::ignore = need.on(life[1]);
    EXPECT_TRUE(need.is<frames::Over>()) << steps;
    EXPECT_EQ(need.last_status(), Status::node_failure());
  }
}

// Carries out what each state asks for, until the need waits for somebody else.
void settle(Attempts& need) {
  if (need.is<frames::Sweeping>()) std::ignore = need.on(frames::Swept{});
  if (need.is<frames::Rewinding>()) std::ignore = need.on(frames::Rewound{});
  if (need.is<frames::Clearing>()) std::ignore = need.on(frames::Cleared{});
}

void fail_while_it_is_retried(Attempts& need, const frames::Ended& ending) {
  for (settle(need); need.is<frames::Ready>(); settle(need)) {
    std::ignore = need.on(frames::Started{7});
    std::ignore = need.on(ending);
  }
}

TEST(Attempts, IsHeldOnlyForAFailureThatARequeueCouldMend) {
  const auto is_held_after = [](const frames::Ended& ending) {
    Attempts need(0, {}, /*holds=*/true);
    fail_while_it_is_retried(need, ending);
    return need.is<frames::Held>();
  };
  for (const Status status : {Status::exited(1), Status::killed(SIGSEGV), Status::timed_out(),
                              Status::out_of_memory(), Status::node_failure()})
    EXPECT_TRUE(is_held_after({status}));
  EXPECT_FALSE(is_held_after({Status::exited(0)}));
  EXPECT_FALSE(is_held_after({Status::killed(SIGPIPE)}));
  EXPECT_FALSE(is_held_after({.status = Status::exited(1), .was_unmet = true}));
  EXPECT_FALSE(is_held_after({.status = Status::exited(1), .is_inner = true}));
}

TEST(Attempts, AnOrderIsHeededInEveryState) {
  const frames::Ended lost{.status = Status::node_failure(), .may_have_moved = true};
  const std::vector<frames::Event> life{frames::Started{7}, lost, frames::Swept{}, frames::Rewound{},
                                        frames::Started{8}, lost, frames::Swept{}, frames::Rewound{},
                                        frames::Requeued{}};
  for (std::size_t steps = 1; steps <= life.size(); ++steps) {
    for (const bool is_skip : {false, true}) {
      Attempts need(1, {}, /*holds=*/true);
      for (const frames::Event& event : std::span(life).first(steps)) std::ignore = need.on(event);
      const std::uint32_t begun = need.begun();
      std::ignore = need.on(is_skip ? frames::Event(frames::Skipped{}) : frames::Requeued{});
      if (need.is<frames::Running>()) std::ignore = need.on(lost);
      EXPECT_TRUE(is_skip || !need.follows_cut()) << steps;
      fail_while_it_is_retried(need, lost);
      EXPECT_TRUE(is_skip ? need.is<frames::Skipping>() : need.is<frames::Held>()) << steps;
      EXPECT_EQ(need.begun(), begun + (is_skip ? 0 : 2)) << steps;
    }
  }
}

TEST(Attempts, AFrameThatGoesOnUsesNoRetryAndOneThatIsLostDoes) {
  Attempts need(1, {});
  const auto lose_attempt = [&need](const frames::Event& fate) {
    std::ignore = need.on(frames::Started{7});
    std::ignore = need.on(frames::Ended{.status = Status::node_failure(), .is_kept = true});
    ASSERT_TRUE(need.is<frames::Awaiting>());
    std::ignore = need.on(fate);
  };
  lose_attempt(frames::FrameLost{});
  ASSERT_TRUE(need.is<frames::Rewinding>());
  std::ignore = need.on(frames::Rewound{});
  lose_attempt(frames::FrameFound{});
  ASSERT_TRUE(need.is<frames::Ready>());
  lose_attempt(frames::FrameLost{});
  EXPECT_TRUE(need.is<frames::Over>());
  EXPECT_EQ(need.last_status(), Status::node_failure());
}

// Every attempt fails, so each need uses all its retries. A frame is known by the length of its sleeps.
class Trial {
 public:
  Trial(std::uint64_t seed, bool trace)
      : farm_({.nodes = 4 + static_cast<int>(seed % 3), .seed = seed, .trace = trace},
              [this](Node& node) { watch(node); }) {}

  void run() {
    ASSERT_TRUE(cluster_.await_ready());
    job_ = farm_.start({Uid{1}, fmt::format(R"sh(
        frame() {{ sleep $1 & sleep $1; wait; exit 1; }}
        i=10; while [ $((i += 1)) -le {} ]; do need --name $i --retry {} --on fail frame 0.3$i & done; wait)sh",
                                            10 + frames_, retries_)});
    faults_.spread(random_.between(0, 4), 2s);
    for (int left = random_.between(0, 60); left > 0; --left)
      cluster_.after(random_.between(0s, 3s), [this] { meddle(); });
    if (random_.percent(40)) cluster_.after(random_.between(0s, 2s), [this] { press_ctrl_c(); });
    watch_until([] { return false; }, 12s);
    faults_.stop();
    ASSERT_TRUE(watch_until([this] { return processes_ == 0; }, 300s));
    const auto status = farm_.statuses().find(job_);
    if (!was_pressed_ && status != farm_.statuses().end() && status->second == Status::exited(0))
      expect_all_retries_used();
  }

 private:
  struct Frame {
    std::uint32_t last_number = 0, evictions = 0;
  };

  void watch(Node& node) {
    incarnations_.insert(node.roster().self());
    node.room().hooks().began = [this, &node](Vproc& process, const std::string&) {
      const std::string& name = Kernel::attempt_of(process).need.name;
      if (cluster_.is_dead(node.roster().self())) return;
      EXPECT_FALSE(is_interrupted_) << name << " began after Ctrl-C";
      Frame& frame = record_[name];
      const std::uint32_t number = Kernel::attempt_of(process).need.attempt;
      EXPECT_GT(number, frame.last_number) << name;
      EXPECT_LE(number - frame.evictions, retries_ + 1) << name << " has had too many retries";
      frame.last_number = number;
    };
    node.room().hooks().ended = [this](Vproc& process, const std::string&, Status status) {
      if (status == Status::evicted()) ++record_[Kernel::attempt_of(process).need.name].evictions;
    };
  }

  void press_ctrl_c() {
    was_pressed_ = true;
    cluster_.on(cluster_.any_node(), [this](Node& node) {
      node.kernel().kill({1, 1}, {Scope::of(job_), {.signal = SIGINT}, /*interrupt=*/true},
                         [this](Result<> delivered) { is_interrupted_ = delivered.has_value(); });
    });
  }

  void meddle() {
    cluster_.on(cluster_.any_node(), [this](Node& node) {
      const std::vector<Vproc*> residents = node.kernel().residents();
      if (residents.empty() || random_.percent(80)) return cluster_.move_someone(node);
      node.kernel().requeue(Uid{1}, random_.pick(residents)->pid(), [](const MoveResult&) {});
    });
  }

  bool watch_until(const std::function<bool()>& done, Duration limit) {
    return cluster_.run_until(
        [&] {
          expect_no_overlap();
          return testing::Test::HasFailure() || done();
        },
        limit);
  }

  // After every event.
  void expect_no_overlap() {
    std::map<std::string, Pid> attempts;
    processes_ = 0;
    farm_.each_process([&](Node& node, Vproc& process) {
      ++processes_;
      const std::string command = node.kernel().pproc_of(process).command();
      const Tenancy* tenancy = Kernel::tenancy_of(process);
      if (!command.starts_with("sleep") || Kernel::has_died(process) || tenancy->leases.empty()) return;
      const Pid attempt = tenancy->leases.front().holder;
      EXPECT_EQ(attempts.try_emplace(command, attempt).first->second, attempt) << command << " overlaps";
    });
  }

  // An attempt that a failure takes on its way to its room is counted, and never seen to begin.
  void expect_all_retries_used() const {
    if (std::ranges::any_of(incarnations_, std::bind_front(&Cluster::is_dead, &cluster_))) return;
    EXPECT_EQ(record_.size(), frames_);
    for (const auto& [name, frame] : record_)
      EXPECT_EQ(frame.last_number - frame.evictions, retries_ + 1) << name;
  }

  std::set<Incarnation> incarnations_;
  Farm farm_;
  Cluster& cluster_ = farm_.cluster();
  Random& random_ = cluster_.random();
  Faults faults_{cluster_};
  const std::uint32_t frames_ = random_.between(1, 12), retries_ = random_.between(0, 4);
  JobId job_;
  std::map<std::string, Frame> record_;  // By name.
  std::size_t processes_ = 0;
  bool was_pressed_ = false, is_interrupted_ = false;
};

TEST(AttemptsUnderFaults, NeverOverlapStopAtCtrlCAndUseTheirRetries) {
  for_each_seed(Seeds::fresh(300), [](std::uint64_t seed, bool trace) { Trial(seed, trace).run(); });
}

// Every attempt fails, so only a skip ends a need. The script passes on its first failure.
class Wrangling {
 public:
  Wrangling(std::uint64_t seed, bool trace)
      : farm_({.nodes = 4 + static_cast<int>(seed % 3), .seed = seed, .trace = trace},
              [this](Node& node) { watch(node); }) {}

  void run() {
    ASSERT_TRUE(cluster_.await_ready());
    const JobId job = farm_.start({Uid{1}, fmt::format(R"sh(
        frame() {{ sleep 0.3 & sleep 0.3; wait; exit 1; }}
        for i in 1 2 3 4 5 6; do need --name $i --hold --retry {} --on fail frame & all="$all $!"; done
        for need in $all; do wait $need || exit; done)sh",
                                                       retries_)});
    faults_.spread(random_.between(0, 4), 2s);
    for (int left = random_.between(0, 30); left > 0; --left)
      cluster_.after(random_.between(0s, 4s), [this] { meddle(); });
    cluster_.run_for(12s);
    faults_.stop();
    cluster_.run_for(40s);
    ASSERT_TRUE(needs(/*are_held=*/false).empty());
    for (const Pid need : needs(/*are_held=*/true)) {
      EXPECT_FALSE(skipped_.contains(need)) << need.number << " is held though it was skipped";
      order(need, NeedOrder::Kind::skip);
    }
    cluster_.run_for(20s);
    farm_.each_process([](Node&, Vproc& process) { ADD_FAILURE() << process.pid().number << " is left"; });
    const auto status = farm_.statuses().find(job);
    if (std::ranges::any_of(incarnations_, std::bind_front(&Cluster::is_dead, &cluster_))) return;
    ASSERT_NE(status, farm_.statuses().end());
    EXPECT_EQ(status->second, Status::exited(0));
  }

 private:
  void watch(Node& node) {
    incarnations_.insert(node.roster().self());
    node.room().hooks().began = [this, &node](Vproc& process, const std::string&) {
      if (cluster_.is_dead(node.roster().self())) return;
      const NeedFacts& need = Kernel::attempt_of(process).need;
      EXPECT_FALSE(skipped_.contains(need.origin)) << need.name << " began after its skip";
      EXPECT_LE(need.attempt, (retries_ + 1) * (requeues_[need.origin] + 1)) << need.name << " was not held";
    };
  }

  std::vector<Pid> needs(bool are_held) const {
    std::vector<Pid> found;
    farm_.each_process([&](Node& node, Vproc& process) {
      const Pproc& pproc = node.kernel().pproc_of(process);
      if (pproc.command() == "need --retry" && pproc.is_held() == are_held) found.push_back(process.pid());
    });
    return found;
  }

  void meddle() {
    const std::vector<Pid> some = needs(random_.percent(50));
    if (some.empty() || random_.percent(30))
      return cluster_.on(cluster_.any_node(), [this](Node& node) { cluster_.move_someone(node); });
    order(random_.pick(some), random_.percent(75) ? NeedOrder::Kind::requeue : NeedOrder::Kind::skip);
  }

  void order(Pid need, NeedOrder::Kind kind) {
    if (kind == NeedOrder::Kind::requeue) ++requeues_[need];
    cluster_.on(cluster_.any_node(), [=, this](Node& node) {
      const auto taken = [=, this](const MoveResult& result) {
        if (result && kind == NeedOrder::Kind::skip) skipped_.insert(need);
      };
      node.kernel().requeue(Uid{1}, need, taken, NeedOrder{kind});
    });
  }

  std::set<Incarnation> incarnations_;
  Farm farm_;
  Cluster& cluster_ = farm_.cluster();
  Random& random_ = cluster_.random();
  Faults faults_{cluster_};
  const std::uint32_t retries_ = random_.between(0, 2);
  std::map<Pid, std::uint32_t> requeues_;
  std::set<Pid> skipped_;
};

TEST(AttemptsUnderFaults, HeldNeedsWaitForTheirOrders) {
  for_each_seed(Seeds::fresh(100), [](std::uint64_t seed, bool trace) { Wrangling(seed, trace).run(); });
}

}  // namespace
}  // namespace vproc::sim
