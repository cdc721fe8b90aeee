// Drains that last or have a deadline, evictions, and transient nodes.
#include "night.h"
#include "sim/cluster/faults.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

// Only node 4 has the tag, so a need for it cannot move.
Capacity one_gpu(NodeId node) {
  Capacity capacity{4, 4ULL << 30};
  if (node == NodeId{4}) capacity.tags = {"gpu"};
  return capacity;
}

constexpr NodeId gpu{4};

TEST(Deadline, EvictsAsLateAsIsSafeAndQueuesTheFrameInItsOldPlace) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = night.ready().start(R"sh(
      first() { [ $VP_ATTEMPT = 2 ] && exit; trap 'sleep 3; : >saved; exit 0' USR1; sleep 999 & wait; }
      need -c 4 -t gpu --evict USR1:20 first & a=$!
      need -c 4 -t gpu true & wait $a && [ -e saved ] && wait)sh");
  night.await_attempts(1);
  const Duration ordered = night.cluster.now();
  night.drain(gpu, {.deadline = 60s});
  night.cluster.run_for(60s);
  EXPECT_EQ(night.attempts.at(0).status, Status::evicted());
  const Duration took = night.attempts.at(0).ended - ordered;
  EXPECT_TRUE(took > 40s && took < 43s) << took / 1ms;
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(job), 0);
  EXPECT_EQ(night.attempts.at(1).command, "first");
}

// Once the scene has changed, the checkpoint may be of either, whatever later attempts have done.
TEST(Resuming, IsOfferedOnlyAfterAnAttemptWasCutShortAndWhileNoInputHasChanged) {
  for (const char* shot :
       {"set -- 0 evict 1 hang 1 fail 0 evict 1 end", "set -- 0 evict 1 edit 0 evict 0 end"}) {
    Night night({.nodes = 4});
    const JobId job = night.ready().start(shot + std::string(R"sh(
        frame() {
          shift $((2 * VP_ATTEMPT - 2))
          [ $VP_RESUME = $1 ] || : >wrong
          case $2 in fail) exit 1;; end) : >made; exit;; hang) sleep 999;; edit) echo more >>scene;; esac
          sleep 888
        }
        echo first >scene
        need --retry 9 --on fail,timeout --timeout 50 -i scene frame "$@" && [ -e made ] && ! [ -e wrong ])sh"));
    for (int look = 0; look < 100; ++look) {
      night.cluster.run_for(1s);
      if (!night.processes("sleep 888").empty()) {
        EXPECT_TRUE(night.requeue(night.attempts.back().pid));
      }
    }
    EXPECT_EQ(night.finish(job), 0) << shot;
  }
}

TEST(Deadline, MovesWhatFitsThoughItWantsMoreGraceThanThereIs) {
  Night night({.nodes = 4});
  const JobId job = night.ready().start("need --evict TERM:600 sleep 20");
  night.await_attempts(1);
  night.drain(night.attempts.at(0).node, {.deadline = 2s});
  EXPECT_EQ(night.finish(job), 0);
  EXPECT_EQ(night.attempts.size(), 1U);
}

// Each request is made as the last is answered, so the node always has one under way.
TEST(Deadline, IsNotHeldUpByWhatClientsAskThroughTheNode) {
  for (const bool moves : {false, true}) {
    std::function<void(Node&)> ask;
    Night night({.nodes = 4, .capacity = one_gpu});
    const JobId job = night.ready().start("sleep 999");
    ask = [&, turn = 0](Node& node) mutable {
      const auto again = [&](const auto&) { ask(node); };
      if (moves) return node.kernel().migrate(root_uid, leader_of(job), NodeId(1 + ++turn % 2), again);
      node.kernel().list(Scope::of(job), 10s, false, again);
    };
    night.cluster.on(gpu, std::ref(ask));
    for (int look = 0; look < 20; ++look) {
      night.drain(gpu, {.deadline = 2s});
      night.cluster.run_for(100ms);
    }
    EXPECT_EQ(night.progress.waiting_for, "") << moves;
  }
}

TEST(Deadline, EndsTheRestInTimeAndCostsNoRetry) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId plain = night.ready().start("need -t gpu vsh -c 'trap \"exit 0\" TERM; sleep 999 & wait'");
  const JobId deaf = night.start("need -t gpu vsh -c 'trap \"\" TERM; sleep 999; :'");
  const JobId retried = night.start("need -t gpu --retry 0 vsh -c '[ $VP_ATTEMPT = 2 ] || sleep 999'");
  const JobId brief = night.start("need -t gpu sleep 15");
  night.await_attempts(4);
  night.drain(gpu, {.deadline = 30s});
  night.cluster.run_for(17s);
  night.drain(gpu, {.deadline = 30s});
  night.cluster.run_for(1s);
  EXPECT_FALSE(night.progress.waiting_for.empty());
  night.cluster.run_for(12s);
  EXPECT_EQ(night.cluster.node(gpu)->kernel().resident_count(), 0U);
  EXPECT_EQ(night.finish(plain, 1ms), 143);
  EXPECT_EQ(night.finish(deaf, 1ms), 143);
  EXPECT_EQ(night.finish(brief, 1ms), 0);
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(retried), 0);
  EXPECT_EQ(night.run("need -t gpu sleep 60"), 0);
  night.expect_empty_tables();
}

TEST(Deadline, DoesNotEvictAFrameThatHasReadFromAPipe) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = night.ready().start(
      "echo a | need -t gpu --evict USR1:25 vsh -c 'read x; sleep 15' && sleep 5 | need -t gpu --evict "
      "USR1:25 true");
  night.await_attempts(1);
  night.drain(gpu, {.deadline = 30s});
  night.cluster.run_for(16s);
  EXPECT_EQ(night.attempts.at(0).status, Status::exited(0));
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(job), 0);
}

TEST(Deadline, WaitsForARendererWhoseWrapperTheSignalKilled) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = night.ready().start(R"sh(need -t gpu --evict USR1:9 vsh -c '[ -e saved ] && exit
      (trap "sleep 3; : >saved; exit" USR1; sleep 999 & wait); exit 9')sh");
  night.await_attempts(1);
  night.drain(gpu, {.deadline = 10s});
  EXPECT_TRUE(night.cluster.run_until([&] { return !night.processes("sleep 3").empty(); }, 10s));
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(job, 10s), 0);
  EXPECT_EQ(night.attempts.size(), 2U);
}

// A need of many processes, halfway through a move from node 4 to node 5.
class MovingNeed : public testing::Test {
 protected:
  void SetUp() override {
    night.ready();
    for (const int node : {5, 6}) set_draining(node, true);
    night.cluster.run_for(1s);
    night.start(R"sh(
        frame() {
          [ $VP_ATTEMPT = 2 ] && exit
          while [ $((n += 1)) -le 200 ]; do (trap '' TERM; exec sleep 999) & done; sleep 888
        }
        need -c 2 -t far --retry 1 frame)sh");
    night.cluster.run_for(2s);
    set_draining(5, false);
    night.cluster.run_for(1s);
    migrate(*night.cluster.node(NodeId{4})->kernel().find(night.attempts.at(0).pid), 5);
    night.cluster.run_until([this] { return nodes().size() == 2; }, 2s);
  }

  void set_draining(int node, bool draining) { night.drain(NodeId(node), {.draining = draining}); }
  void migrate(const Vproc& process, int to) {
    night.on(process, [=, this](Node& node, Vproc& tenant) {
      node.kernel().migrate(root_uid, tenant.pid(), NodeId(to),
                            [this](const MoveResult& result) { answer = result; });
    });
  }
  std::set<int> nodes() const {
    std::set<int> found;
    for (const Vproc* helper : night.processes("sleep")) found.insert(number_of(helper->node()));
    return found;
  }
  static Capacity far_above_3(NodeId node) {
    return {.cores = 2, .tags = {number_of(node) > 3 ? "far" : "near"}};
  }

  Night night{{.nodes = 6, .capacity = far_above_3}};
  std::optional<MoveResult> answer;
};

TEST_F(MovingNeed, IsSaidToHaveStayedIfItComesBackAndEndsAtOnce) {
  const auto find = [this] { return night.cluster.node(NodeId{4})->kernel().find(night.attempts.at(0).pid); };
  set_draining(5, true);
  ASSERT_TRUE(night.cluster.run_until([&] { return find() == nullptr; }, 1s));
  ASSERT_TRUE(night.cluster.run_until([&] { return find() != nullptr; }, 2s));
  night.on(*find(), [](Node&, Vproc& frame) { frame.exit(Status::exited(0)); });
  ASSERT_TRUE(night.cluster.run_until([this] { return answer.has_value(); }, 1s));
  EXPECT_FALSE(*answer);
}

// Both nodes are drained, so it can go neither on nor back.
class PartedNeed : public MovingNeed {
  void SetUp() override {
    MovingNeed::SetUp();
    for (const int node : {4, 5}) set_draining(node, true);
    night.cluster.run_for(3s);
    ASSERT_EQ(nodes(), (std::set{4, 5}));
  }
};

TEST_F(PartedNeed, EndsAsAWholeBeforeItsNextAttempt) {
  for (const int node : {4, 5, 6}) set_draining(node, false);
  night.cluster.run_for(2s);
  ASSERT_EQ(nodes(), (std::set{4, 5}));
  migrate(*night.processes("sleep").at(0), 6);
  night.cluster.run_for(2s);
  EXPECT_TRUE(night.requeue(night.attempts.at(0).pid));
  night.await_attempts(2);
  EXPECT_EQ(nodes(), std::set<int>());
  night.expect_empty_tables();
}

TEST_F(PartedNeed, IsNotTriedAgainUntilTheRestHasHeardOfItsLoss) {
  for (const int node : {4, 5, 6}) set_draining(node, false);
  night.cluster.run_for(2s);
  for (const NodeId from : night.cluster.nodes()) night.cluster.network().cut(from, NodeId{4});
  night.cluster.after(1s, [this] { night.cluster.network().heal(); });
  night.cluster.restart(NodeId{5});
  night.await_attempts(2);
  EXPECT_EQ(nodes(), std::set<int>());
}

TEST_F(PartedNeed, IsMadeWholeByADrainAndThenMovesAgain) {
  set_draining(5, false);
  night.cluster.run_for(5s);
  EXPECT_EQ(nodes(), std::set{5});
  set_draining(6, false);
  set_draining(5, true);
  night.cluster.run_for(5s);
  EXPECT_EQ(nodes(), std::set{6});
}

TEST_F(PartedNeed, MovesAgainOnceOnePartHasEnded) {
  night.on(*night.cluster.node(NodeId{5})->kernel().find(night.attempts.at(0).pid),
           [](Node&, Vproc& frame) { frame.raise({.signal = SIGSTOP}); });
  night.cluster.run_for(1s);
  for (const Vproc* helper : night.processes("sleep")) {
    if (helper->node() == NodeId{4})
      night.on(*helper, [](Node&, Vproc& one) { one.exit(Status::exited(0)); });
  }
  set_draining(6, false);
  night.cluster.run_for(5s);
  EXPECT_EQ(nodes(), std::set{6});
}

TEST(Requeue, EndsTheAttemptThatAnyOfItsProcessesNamesAndCostsNoRetry) {
  Night night({.nodes = 4});
  const JobId job = night.ready().start(R"sh(
      frame() { [ $VP_ATTEMPT = 4 ] && exit 7; trap 'exit 0' TERM; sleep 999 & wait; }
      need --retry 0 frame; exit $?)sh");
  for (const std::size_t attempt : {0, 1, 2}) {
    night.await_attempts(attempt + 1);
    night.cluster.run_for(1s);
    const Pid named = std::array{night.attempts.back().pid, night.processes("sleep").at(0)->pid(),
                                 night.processes("need --retry").at(0)->pid()}
                          .at(attempt);
    EXPECT_EQ(night.requeue(named, 2).error().error, Error::not_permitted);
    EXPECT_TRUE(night.requeue(named));
  }
  EXPECT_EQ(night.finish(job), 7);
  EXPECT_EQ(night.attempts.at(2).status, Status::evicted());
  EXPECT_EQ(night.requeue(night.attempts.at(0).pid).error().error, Error::no_such_process);
  night.expect_empty_tables();
}

TEST(Requeue, RepeatsAnInnerNeedAlone) {
  Night night({.nodes = 4});
  const JobId job = night.ready().start(R"sh(
      inner() { [ $VP_ATTEMPT = 2 ] || sleep 999; }
      outer() { need --retry 0 inner && exit $VP_ATTEMPT; }
      need --retry 0 outer)sh");
  night.cluster.run_for(2s);
  EXPECT_TRUE(night.requeue(night.processes("sleep").at(0)->pid()));
  EXPECT_EQ(night.finish(job), 1);
}

TEST(Requeue, LeavesAloneWhatCouldNotRunAgain) {
  for (const char* script : {"need sleep 9", "sleep 9", "echo a | need --retry 1 vsh -c 'read x; sleep 9'"}) {
    Night night({.nodes = 4});
    const JobId job = night.ready().start(script);
    night.cluster.run_for(2s);
    EXPECT_EQ(night.requeue(night.processes("sleep").at(0)->pid()).error().error, Error::refused) << script;
    EXPECT_EQ(night.finish(job), 0) << script;
  }
}

TEST(LastingDrain, OutlastsRestartsUntilItIsUndone) {
  Night night({.nodes = 4, .capacity = one_gpu});
  night.ready().drain(gpu, {.reason = "bad fan"});
  night.cluster.run_for(2s);
  for (const NodeId node : night.cluster.nodes()) night.cluster.restart(node);
  night.ready().cluster.run_for(20s);
  const JobId job = night.ready().start("need -t gpu true");
  EXPECT_EQ(night.finish(job, 20s), -1);
  EXPECT_EQ(night.cluster.membership(NodeId{1}).table().back().drain_reason, "bad fan");
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(job, 5s), 0);
  night.cluster.restart(gpu);
  EXPECT_EQ(night.ready().run("need -t gpu true"), 0);
}

Capacity transient_above_3(NodeId node) { return {.cores = 2, .is_transient = number_of(node) > 3}; }

TEST(TransientNode, RunsNeedsAndNothingElse) {
  Night night({.nodes = 6, .capacity = transient_above_3});
  night.ready().cluster.run_for(10s);
  EXPECT_EQ(night.cluster.view().coordinators, (std::vector{NodeId{1}, NodeId{2}, NodeId{3}}));
  const JobId job = night.start(
      "migrate 5 && exit 1; while [ $((n += 1)) -le 60 ]; do need --retry 1 sleep 1 & sleep 9 & done; wait");
  night.cluster.run_for(1s);
  night.drain(NodeId{1}, {});
  const auto audit = [&] {
    for (const Vproc* process : night.processes())
      EXPECT_TRUE(number_of(process->node()) <= 3 || Kernel::tenancy_of(*process) != nullptr);
    return HasFailure() || night.farm.statuses().contains(job);
  };
  night.cluster.run_until(audit, 60s);
  EXPECT_EQ(night.finish(job), 0);
  for (const int node : {4, 5, 6}) EXPECT_GT(night.count_on(node, job), 0);
}

// An attempt fails, hangs or runs, by its number. If it is signalled it exits with 0 at once, and it always
// leaves a helper. Each of its sleeps names its frame and attempt.
constexpr const char* wayward_shot = R"sh(
  frame() {
    trap 'exit 0' USR1 TERM
    n=$1$((VP_ATTEMPT + 100))
    (trap '' USR1 TERM; exec setsid sleep 1.5$n) &
    case $((($1 + VP_ATTEMPT) % 5)) in 0) sleep 0.2$n; exit 1;; 1) sleep 99.9$n;; esac
    sleep 2.0$n & wait $! && : >done.$1
  }
  f=10
  while [ $((f += 1)) -le 40 ]; do
    need --retry 99 --on fail,timeout --timeout 4 --evict USR1:1 frame $f & all="$all $!"
  done
  for each in $all; do wait $each || exit 1; done
  while [ $((f -= 1)) -gt 10 ]; do [ -e done.$f ] || exit 2; done)sh";

TEST(EndingsUnderFaults, EveryFrameIsDeliveredAndNoTwoAttemptsOverlap) {
  for_each_seed(Seeds::fresh(100), [](std::uint64_t seed, bool trace) {
    Night night({.nodes = 6, .seed = seed, .capacity = transient_above_3, .trace = trace});
    Cluster& cluster = night.cluster;
    Random& random = cluster.random();
    Faults faults(cluster);
    const JobId job = night.ready().start(wayward_shot);
    const Incarnation home = cluster.node(NodeId{1})->roster().self();
    faults.spread(random.between(0, 3), 15s);
    for (int left = 300; left > 0; --left) {
      cluster.after(random.between(0s, 20s), [&] {
        const auto id = NodeId(random.between(2, 6));
        if (!random.percent(4)) return cluster.on(id, [&](Node& node) { cluster.move_someone(node); });
        night.drain(id, {.deadline = random.between(0s, 4s)});
        cluster.after(5s, [&night, id] { night.drain(id, {.draining = false}); });
      });
    }
    const auto audit = [&] {
      std::map<std::string, std::set<std::string>> attempts;  // By frame.
      night.farm.each_process([&](Node& node, Vproc& process) {
        const std::string command = node.kernel().pproc_of(process).command();
        if (!command.starts_with("sleep")) return;
        const std::string name = command.substr(command.size() - 5);
        attempts[name.substr(0, 2)].insert(name);
      });
      for (const auto& [frame, running] : attempts) EXPECT_EQ(running.size(), 1U) << "frame " << frame;
      return testing::Test::HasFailure() || cluster.is_dead(home) || night.farm.statuses().contains(job);
    };
    cluster.run_until(audit, 26s);
    faults.stop();
    cluster.run_until(audit, 15s);
    for (const NodeId node : cluster.nodes()) night.drain(node, {.draining = false});
    ASSERT_TRUE(cluster.run_until(audit, 300s));
    if (!cluster.is_dead(home)) {
      EXPECT_EQ(night.finish(job), 0);
    }
    ASSERT_TRUE(cluster.run_until([&] { return night.processes().empty(); }, 300s));
    night.ready().expect_empty_tables();
  });
}

}  // namespace
}  // namespace vproc::sim
