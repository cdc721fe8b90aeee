// `need --evict park`, for needs of managed processes. tests/cases/night has real programs.
#include <fmt/core.h>

#include "night.h"
#include "room/evictions.h"
#include "sim/cluster/faults.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

constexpr NodeId gpu{4};

Capacity one_gpu(NodeId node) {
  Capacity capacity{4, 4ULL << 30};
  if (node == gpu) capacity.tags = {"gpu"};
  return capacity;
}

std::vector<Vproc*> parked_in(const Night& night) {
  std::vector<Vproc*> found = night.processes();
  std::erase_if(found, [](const Vproc* process) { return !room::is_in_lot(*process); });
  return found;
}

// Starts a job, and empties the only node that its need can run on.
JobId start_and_park(Night& night, std::string script) {
  const JobId job = night.start(std::move(script));
  night.await_attempts(1);
  night.drain(gpu, {.deadline = 2s});
  night.cluster.run_for(2s);
  EXPECT_EQ(night.cluster.node(gpu)->kernel().resident_count(), 0U);
  return job;
}

TEST(Parking, FreesAllThatTheNeedHeldAndGoesOnInItsOldPlace) {
  Night night({.nodes = 4, .capacity = one_gpu});
  night.ready().farm.set_count("nuke", 1);
  const JobId job = start_and_park(night, R"sh(
      frame() { { sleep 3; echo $VP_ATTEMPT; } | { read n; sleep 1; : >made; exit $((n + 6)); }; }
      need -c 4 -t gpu -r nuke=1 --timeout 9 --evict park frame & first=$!
      need -c 4 -t gpu -r nuke=1 test -e made || exit
      wait $first)sh");
  night.cluster.run_for(60s);
  ASSERT_GE(parked_in(night).size(), 3U);
  for (const Vproc* process : parked_in(night)) EXPECT_EQ(process->node(), NodeId{1});
  EXPECT_TRUE(night.survey().nodes.empty());
  EXPECT_TRUE(night.survey().counts.empty());
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(job), 7);
  EXPECT_EQ(night.attempts.size(), 2U);
  EXPECT_EQ(night.attempts.at(0).status, Status::exited(7));
  night.expect_empty_tables();
}

// It asks for the memory that it had, so its demand is not that of the frames behind it.
TEST(Parking, KeepsItsPlaceForALicenceThatLiesIdleOnAFullFarm) {
  for (Duration idle = 5s; idle < 7s; idle += 150ms) {
    Night night({.nodes = 4, .capacity = one_gpu});
    night.ready().farm.set_count("nuke", 1);
    const JobId job = start_and_park(night, R"(
        frame() { sleep 4; : >made; }
        need -c 4 -t gpu -r nuke=1 --evict park frame &
        need -c 4 -t gpu -r nuke=1 test -e made)");
    night.farm.set_count("nuke", 0);
    night.start(fmt::format("need -c 4 -t gpu sleep {}", idle / 1.0s), 2);
    night.cluster.run_for(2s);
    night.drain(gpu, {.draining = false});
    night.await_attempts(2);
    night.farm.set_count("nuke", 1);
    EXPECT_EQ(night.finish(job), 0) << idle / 1ms;
  }
}

TEST(Parking, IsPutOffWhileTheFrameMayStillFinish) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = night.ready().start("need -t gpu --evict park sleep 500");
  night.await_attempts(1);
  night.drain(gpu, {.deadline = 600s});
  EXPECT_EQ(night.finish(job), 0);
}

TEST(Parking, SavesANeedThatCouldNotBeRunAgainFromADeadline) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = start_and_park(
      night.ready(),
      "{ echo 4; echo 2; } | need -t gpu --evict park vsh -c 'read a; sleep 9; read b; exit $a$b'");
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(job), 42);
}

// Its move is cut short when the destination begins to drain too, and it cannot go back.
TEST(Parking, TakesANeedThatIsOnTwoNodes) {
  Night night({.nodes = 5, .capacity = [](NodeId node) { return one_gpu(std::min(node, gpu)); }});
  const JobId job = night.ready().start(R"sh(
      frame() { while [ $((n += 1)) -le 300 ]; do sleep 20 & done; wait; exit $((VP_ATTEMPT + 6)); }
      need -t gpu --evict park frame; exit $?)sh");
  night.cluster.run_for(1s);
  const NodeId first = night.attempts.at(0).node, second = first == gpu ? NodeId{5} : gpu;
  const auto has_some = [&](NodeId node) { return night.cluster.node(node)->kernel().resident_count() != 0; };
  night.drain(first, {.deadline = 8s});
  ASSERT_TRUE(night.cluster.run_until([&] { return has_some(second); }, 1s));
  night.drain(second, {.deadline = 8s});
  night.cluster.run_for(500ms);
  ASSERT_TRUE(has_some(first) && has_some(second));
  night.cluster.run_for(8s);
  EXPECT_FALSE(has_some(first) || has_some(second));
  night.drain(first, {.draining = false});
  EXPECT_EQ(night.finish(job), 7);
  night.expect_empty_tables();
}

constexpr const char* long_frame =
    "frame() { [ $VP_ATTEMPT = 2 ] && exit 7; sleep 999 & wait; }; need -t gpu --evict park frame; exit $?";

TEST(Parking, EndsAtOnceIfASignalIsFatalToAllItsProcesses) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = start_and_park(night.ready(), long_frame);
  night.farm.signal(Scope::of(job), SIGHUP);
  EXPECT_EQ(night.finish(job, 1s), 128 + SIGHUP);
  night.cluster.run_for(1s);
  EXPECT_EQ(night.attempts.at(0).status, Status::killed(SIGHUP));
  night.expect_empty_tables();
  EXPECT_TRUE(night.processes().empty());
}

TEST(Parking, ASignalForOneOfItsProcessesEndsOnlyThatOne) {
  for (const std::string victim : {"sleep", "need --retry"}) {
    Night night({.nodes = 4, .capacity = one_gpu});
    const JobId job = start_and_park(
        night.ready(),
        "frame() { sleep 999 & wait $!; exit $(($? - 128)); }; need -t gpu --evict park frame; exit $?");
    const Pid helper = night.processes("sleep").at(0)->pid();
    night.farm.signal(Scope::of(night.processes(victim).at(0)->pid()), SIGHUP);
    night.cluster.run_for(5s);
    night.drain(gpu, {.draining = false});
    night.cluster.run_for(5s);
    EXPECT_EQ(night.attempts.at(0).status,
              victim == "sleep" ? Status::exited(SIGHUP) : Status::killed(SIGHUP));
    EXPECT_EQ(night.processes("sleep").size(), victim == "sleep" ? 0U : 1U);
    night.farm.signal(Scope::of(helper), SIGKILL);
    EXPECT_EQ(night.finish(job, 1s), victim == "sleep" ? SIGHUP : 128 + SIGHUP);
    night.expect_empty_tables();
  }
}

TEST(Parking, DoesNotStartAfreshWithAFatalSignalPending) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = start_and_park(night.ready(), long_frame);
  night.farm.signal(Scope::of(night.attempts.at(0).pid), SIGHUP);
  night.cluster.run_for(1s);
  EXPECT_TRUE(night.requeue(night.attempts.at(0).pid));
  EXPECT_EQ(night.finish(job, 1s), 128 + SIGHUP);
}

TEST(Parking, StartsAfreshIfItIsRequeued) {
  Night night({.nodes = 4, .capacity = one_gpu});
  const JobId job = start_and_park(night.ready(), long_frame);
  EXPECT_TRUE(night.requeue(night.attempts.at(0).pid));
  night.drain(gpu, {.draining = false});
  EXPECT_EQ(night.finish(job), 7);
}

Capacity transient_above_3(NodeId node) { return {.cores = 2, .is_transient = number_of(node) > 3}; }

// A frame is a pipeline that counts. Each of its sleeps names its frame and attempt.
constexpr const char* parked_shot = R"sh(
  frame() {
    n=$1$((VP_ATTEMPT + 100))
    for i in 1 2 3 4 5 6; do sleep 0.5$n || exit; echo $i; done | {
      while read i; do seen=$seen$i; done
      [ $seen = 123456 ] && : >done.$1
    }
  }
  f=10
  while [ $((f += 1)) -le 50 ]; do need --retry 99 --on fail --evict park frame $f & all="$all $!"; done
  for each in $all; do wait $each || exit; done
  while [ $((f -= 1)) -gt 10 ]; do [ -e done.$f ] || exit 2; done)sh";

void evict_one(Node& node) {
  const auto& holds = node.room().holds().all();
  if (!holds.empty()) node.room().evictions().evict(holds.begin()->first, Instant::max());
}

TEST(ParkingUnderFaults, EveryFrameIsDeliveredAndNothingRunsTwiceOrWithoutRoom) {
  for_each_seed(Seeds::fresh(30), [](std::uint64_t seed, bool trace) {
    Night night({.nodes = 6, .seed = seed, .capacity = transient_above_3, .trace = trace});
    Cluster& cluster = night.cluster;
    Random& random = cluster.random();
    Faults faults(cluster);
    const JobId job = night.ready().start(parked_shot);
    const Incarnation home = cluster.node(NodeId{1})->roster().self();
    const int fault_count = random.between(0, 3);
    faults.spread(fault_count, 10s);
    for (int left = 200; left > 0; --left) {
      cluster.after(random.between(0s, 12s), [&] {
        const auto id = NodeId(random.between(1, 6));
        if (random.percent(50)) return cluster.on(id, evict_one);
        if (id == NodeId{1}) return;
        if (!random.percent(8)) return cluster.on(id, [&](Node& node) { cluster.move_someone(node); });
        night.drain(id, {.deadline = random.between(2s, 4s)});
        cluster.after(5s, [&night, id] { night.drain(id, {.draining = false}); });
      });
    }
    bool has_parked = false;
    const auto audit = [&] {
      std::map<std::string, std::set<std::string>> attempts;  // By frame.
      night.farm.each_process([&](Node& node, Vproc& process) {
        has_parked |= room::is_in_lot(process);
        const std::string command = node.kernel().pproc_of(process).command();
        if (!command.starts_with("sleep") || room::is_in_lot(process)) return;
        const std::optional<HoldId> room = room::room_of(process);
        EXPECT_TRUE(room && node.room().holds().find(*room) != nullptr);
        const std::string name = command.substr(command.size() - 5);
        attempts[name.substr(0, 2)].insert(name);
      });
      for (const auto& [frame, running] : attempts) EXPECT_EQ(running.size(), 1U) << "frame " << frame;
      return testing::Test::HasFailure() || cluster.is_dead(home) || night.farm.statuses().contains(job);
    };
    cluster.run_until(audit, 18s);
    faults.stop();
    cluster.run_until(audit, 15s);
    for (const NodeId node : cluster.nodes()) night.drain(node, {.draining = false});
    ASSERT_TRUE(cluster.run_until(audit, 300s));
    if (!cluster.is_dead(home)) {
      EXPECT_EQ(night.finish(job), 0);
    }
    if (fault_count == 0) {
      EXPECT_TRUE(has_parked);
      EXPECT_EQ(night.attempts.size(), 40U);
    }
    ASSERT_TRUE(cluster.run_until([&] { return night.processes().empty(); }, 300s));
    night.ready().expect_empty_tables();
  });
}

}  // namespace
}  // namespace vproc::sim
