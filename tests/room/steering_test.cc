// Priorities, limits and accounts, as the matcher applies them.
#include "night.h"
#include "room/protocol.h"

namespace vproc::sim {
namespace {

constexpr std::uint64_t gib = 1 << 30;

std::string frames(int count, std::string_view need) {
  return fmt::format("i=0; while [ $((i += 1)) -le {} ]; do need {} & done; wait", count, need);
}

// Of uneven length, so that a node does not empty by chance.
const std::string brief = "sleep $((i * 7 % 2 + 1)).$((i * 13 % 10))";
// It takes all of its grace.
const std::string evictable = "--evict USR1:5 vsh -c 'trap \"\" USR1; sleep 3000; :'";

Capacity two_big(NodeId node) { return number_of(node) <= 2 ? Capacity{1, gib, {"big"}} : Capacity(); }

class Steered : public Night {
 public:
  Steered(int nodes, std::uint32_t each) : Night({.nodes = nodes, .capacity = cores(each)}) { ready(); }

  JobId at(int priority, std::string script, int user = 1, std::string account = "") {
    const JobId job = farm.start({.user = Uid(user),
                                  .script = std::move(script),
                                  .account = std::move(account),
                                  .priority = static_cast<room::Priority>(priority)});
    cluster.run_for(100ms);
    return job;
  }
  Duration time_of(int priority, std::string script) {
    const Duration began = cluster.now();
    EXPECT_EQ(finish(at(priority, std::move(script), 9)), 0);
    return cluster.now() - began;
  }
  std::ptrdiff_t begun(JobId job) const { return std::ranges::count(attempts, job, &Attempt::job); }
  std::ptrdiff_t running(JobId job) const {
    return std::ranges::count_if(attempts, [&](const Attempt& one) { return one.job == job && !one.status; });
  }
  std::ptrdiff_t evictions() const {
    return std::ranges::count_if(attempts,
                                 [](const Attempt& one) { return one.status == Status::evicted(); });
  }
  double seconds_of(JobId job, Duration since) const {
    Duration sum{};
    for (const Attempt& one : attempts) {
      if (one.job == job)
        sum += std::max(one.status ? one.ended : cluster.now(), since) - std::max(one.began, since);
    }
    return std::chrono::duration<double>(sum).count();
  }
};

TEST(Priority, ARushJobOnAFullFarmTakesLittleLongerThanOnAnEmptyOne) {
  for (const std::string& rush : {frames(96, "sleep 2"), frames(12, "-c 8 sleep 2")}) {
    Steered night(4, 8);
    const Duration alone = night.time_of(50, rush);
    for (int user = 1; user <= 4; ++user) night.at(0, frames(500, brief), user);
    night.cluster.run_for(5s);
    EXPECT_LT(night.time_of(50, rush), alone * 3 / 2) << rush;
    EXPECT_GT(night.time_of(0, rush), alone * 3) << rush;
  }
}

TEST(Priority, AChangeAppliesToWhatIsQueuedAndHidesNoRoomThatIsHeld) {
  Steered night(2, 4);
  const JobId sly = night.at(0, frames(4, "sleep 999"));
  const JobId other = night.at(0, frames(500, brief), 2);
  night.farm.steer(sly, {.priority = -1});
  const JobId second = night.at(0, frames(4, "sleep 999"));
  night.cluster.run_for(30s);
  EXPECT_LE(night.running(second), 1);
  night.farm.steer(other, {.priority = -5});
  night.cluster.run_for(3s);
  EXPECT_EQ(night.running(second), 4);
}

TEST(Priority, LowerWorkFillsWhatHigherWorkCannotUse) {
  Steered night(2, 4);
  night.at(50, frames(9, "-c 3 sleep 100"));
  const JobId low = night.at(-50, frames(9, "sleep 100"), 2);
  EXPECT_EQ(night.running(low), 2);
}

TEST(Priority, ItTakesANodeThatIsKeptForLowerWorkAndTheNextLicence) {
  Steered night(1, 4);
  night.farm.set_count("lic", 2);
  night.at(0, "need -r lic=1 sleep 40 & need -c 3 sleep 1; wait");
  night.at(10, "need -c 4 true & need -r lic=2 true", 2);
  const JobId low = night.at(0, frames(9, "sleep 100"), 3);
  night.cluster.run_for(2s);
  ASSERT_EQ(night.begun(low), 0);
  EXPECT_LT(night.time_of(50, "need -r lic=1 true"), 1s);
}

TEST(Preemption, TheFirstFrameStartsWithinTheGraceAndOnlyEnoughAreEvicted) {
  Steered night(4, 4);
  const JobId low = night.at(0, frames(40, evictable));
  night.cluster.run_for(60s);
  const JobId rush = night.at(50, frames(2, "-c 3 sleep 10"), 2);
  night.cluster.run_for(5900ms);
  EXPECT_EQ(night.running(rush), 2);
  EXPECT_EQ(night.finish(rush), 0);
  night.cluster.run_for(1s);
  EXPECT_EQ(night.evictions(), 6);
  EXPECT_EQ(night.running(low), 16);
  night.farm.signal(Scope::of(low), SIGKILL);
  night.expect_empty_tables();
}

TEST(Preemption, RoomThatComesFreeEarlyIsNotGivenBackToItsVictim) {
  Steered night(1, 2);
  night.at(0, "need --evict TERM:60 sleep 999 & need --evict USR1:60 vsh -c 'trap \"\" USR1; sleep 999; :'");
  EXPECT_LT(night.time_of(1, "need -c 2 true"), 61s);
  EXPECT_EQ(night.evictions(), 2);
}

TEST(Preemption, RoomStaysClearWhileALicenceIsBeingFreed) {
  Steered night(1, 2);
  night.farm.set_count("lic", 1);
  night.at(0, "need --evict TERM:60 sleep 999 & need -r lic=1 " + evictable);
  EXPECT_LT(night.time_of(1, "need -c 2 -r lic=1 true"), 6s);
  EXPECT_EQ(night.evictions(), 2);
}

TEST(Preemption, TheLowestPriorityGoesFirstAndThenTheYoungest) {
  Steered night(3, 1);
  const JobId lowest = night.at(-10, frames(1, evictable)), old = night.at(0, frames(1, evictable));
  night.cluster.run_for(60s);
  const JobId young = night.at(0, frames(1, evictable));
  for (const JobId victim : {lowest, young}) {
    night.at(50, "need sleep 999");
    night.cluster.run_for(6s);
    EXPECT_EQ(night.running(victim), 0);
  }
  EXPECT_EQ(night.begun(old), 1);
  EXPECT_EQ(night.evictions(), 2);
}

TEST(Preemption, NothingIsEvictedInVainOrWithoutTheRight) {
  Steered night(1, 4);
  night.farm.set_count("lic", 1);
  night.at(-10, "need -r lic=1 sleep 999 & " + frames(2, evictable));
  night.at(50, frames(1, evictable));
  night.at(0, "need true");
  night.at(50, "need -c 3 true");
  night.at(100, "need -c 4 true");
  night.at(100, "need -r lic=1 true");
  const JobId paused = night.at(100, "sleep 1; need true");
  night.farm.steer(paused, {.cores = 0});
  night.cluster.run_for(60s);
  EXPECT_EQ(night.evictions(), 0);
}

TEST(Preemption, ANeedThatCouldNotBeRunAgainStaysAndAnotherGoes) {
  Steered night(2, 1);
  night.at(0, frames(1, evictable));
  night.cluster.run_for(10s);
  const JobId reader = night.at(0, "echo a | need --evict TERM:1 vsh -c 'read x; sleep 30'");
  EXPECT_LT(night.time_of(50, "need true"), 6s);
  EXPECT_EQ(night.finish(reader), 0);
  EXPECT_EQ(night.evictions(), 1);
}

TEST(Preemption, ALicenceIsTakenFromLowerWorkThoughCoresAreFree) {
  Steered night(3, 4);
  night.farm.set_count("lic", 3);
  night.at(0, frames(9, "-r lic=1 " + evictable));
  night.at(0, frames(2, evictable));
  EXPECT_LT(night.time_of(50, "need -r lic=2 true"), 6s);
  EXPECT_EQ(night.evictions(), 2);
}

TEST(Preemption, ANewMatcherAllowsForWhatIsBeingEvicted) {
  Night night({.nodes = 6, .capacity = two_big});
  const std::string frame = "need -t big --evict USR1:30 vsh -c 'trap \"\" USR1; sleep 999; :'";
  const JobId old = night.ready().start(frame);
  night.cluster.run_for(10s);
  night.start(frame);
  night.cluster.run_for(1s);
  const JobId rush = night.farm.start({.script = "need -t big true", .priority = 50});
  night.cluster.run_for(1s);
  night.farm.steer(old, {.priority = -1});
  const NodeId matcher = room::matcher_of(night.cluster.node(NodeId{1})->roster());
  ASSERT_GT(number_of(matcher), 2);
  night.cluster.crash(matcher);
  EXPECT_EQ(night.finish(rush, 30s), 0);
  night.cluster.run_for(30s);
  EXPECT_FALSE(night.attempts.at(0).status);
}

TEST(Preemption, AParkedFrameGoesOnWithTheMemoryThatItHad) {
  Steered night(1, 4);
  const JobId low = night.at(0, "need -c 4 -m 3G --evict park sleep 60");
  night.farm.steer(low, {.memory = gib});
  EXPECT_LT(night.time_of(50, "need sleep 1"), 2s);
  night.cluster.run_for(1s);
  EXPECT_EQ(night.survey().nodes[NodeId{1}].memory, 3 * gib);
  EXPECT_EQ(night.finish(low), 0);
  EXPECT_EQ(night.begun(low), 1);
}

TEST(Limit, RunningFramesFinishAndNoMoreStartThanItAllows) {
  Steered night(4, 4);
  const JobId job = night.at(0, frames(500, "-c 2 " + brief));
  night.farm.steer(job, {.cores = 0});
  night.cluster.run_for(10s);
  EXPECT_EQ(std::pair(night.begun(job), night.running(job)), std::pair(8L, 0L));
  night.farm.steer(job, {.cores = 7});
  const Duration since = night.cluster.now();
  EXPECT_FALSE(night.cluster.run_until([&] { return night.running(job) > 3; }, 20s));
  EXPECT_GT(night.seconds_of(job, since), 0.99 * 3 * 20);
  night.farm.steer(job, {.cores = std::optional<std::uint32_t>()});
  night.cluster.run_for(50ms);
  EXPECT_EQ(night.running(job), 8);
}

TEST(Limit, ANewMatcherAllowsForWhatASilentNodeMayHold) {
  Night night({.nodes = 6, .capacity = two_big});
  const JobId job = night.ready().start("sleep 1; " + frames(2, "-t big sleep 100"), 1, 3);
  night.farm.steer(job, {.cores = 1});
  night.await_attempts(1);
  const auto matcher = [&] { return room::matcher_of(night.cluster.node(NodeId{3})->roster()); };
  const NodeId former = matcher();
  night.cluster.pause(night.attempts.at(0).node);
  night.drain(former, {});
  night.cluster.run_for(2s);
  ASSERT_NE(matcher(), former);
  night.cluster.resume(night.attempts.at(0).node);
  night.cluster.run_for(10s);
  EXPECT_EQ(night.attempts.size(), 1U);
  EXPECT_EQ(night.finish(job), 0);
}

TEST(Limit, AWideNeedIsNotStarvedAndOneThatCannotFitHoldsUpNothing) {
  Steered night(2, 8);
  const JobId job =
      night.at(0, "sleep 1; need -c 5 true & need sleep 1 & need -c 4 echo & " + frames(900, brief));
  night.farm.steer(job, {.cores = 4});
  night.cluster.run_for(10s);
  EXPECT_EQ(std::ranges::count(night.attempts, "echo", &Night::Attempt::command), 1);
  EXPECT_EQ(std::ranges::count(night.attempts, "true", &Night::Attempt::command), 0);
  EXPECT_GT(night.begun(job), 10);
}

TEST(Limit, MemoryAppliesToTheNeedsThatHaveYetToBegin) {
  Steered night(1, 4);
  const JobId job = night.at(0, frames(4, "-m 4G sleep 10"));
  night.farm.steer(job, {.memory = 2 * gib});
  night.cluster.run_for(15s);
  EXPECT_EQ(night.running(job), 2);
  night.farm.steer(job, {.memory = std::optional<std::uint64_t>()});
  EXPECT_EQ(night.finish(job), 0);
  std::vector<std::uint64_t> given;
  for (const Night::Attempt& attempt : night.attempts) given.push_back(attempt.memory / gib);
  EXPECT_EQ(given, (std::vector<std::uint64_t>{4, 2, 2, 4}));
  night.expect_empty_tables();
}

TEST(Accounts, TheyShareByWeightAndTheirUsersEqually) {
  struct Case {
    std::uint32_t weight;  // Of the account with one user, against 2.
    std::string options;   // Of all frames.
    int cores;             // Of that user's.
  };
  for (const auto& [weight, options, cores] :
       {Case{2, "", 1}, {2, "", 8}, {8, "", 2}, {1, "", 4}, {6, "-r lic=1 ", 1}}) {
    Steered night(4, 8);
    night.farm.set_count("lic", 12);
    night.farm.set_share("many", 2);
    night.farm.set_share("one", weight);
    std::vector<JobId> jobs;
    for (int user = 1; user <= 3; ++user)
      jobs.push_back(night.at(0, frames(900, options + brief), user, "many"));
    const JobId lone = night.at(0, frames(1500, fmt::format("-c {} {}{}", cores, options, brief)), 4, "one");
    night.cluster.run_for(40s);  // The first user pays for having had the whole farm while the others waited.
    const Duration since = night.cluster.now();
    night.cluster.run_for(80s);
    double many = 0;
    for (const JobId job : jobs) many += night.seconds_of(job, since);
    const double one = cores * night.seconds_of(lone, since);
    EXPECT_NEAR(one / (one + many), weight / (weight + 2.0), 0.03) << options << cores;
    for (const JobId job : jobs)
      EXPECT_NEAR(night.seconds_of(job, since) / many, 1.0 / 3, 0.03) << options << cores;
  }
}

TEST(Accounts, RoomThatAUserHoldsCountsAgainstTheAccountThoughTheyHaveNothingWaiting) {
  Steered night(4, 4);
  night.at(0, frames(6, "sleep 999"), 1, "show");
  const JobId colleague = night.at(0, frames(900, brief), 2, "show");
  night.at(0, frames(900, brief), 3);
  night.cluster.run_for(20s);
  const Duration since = night.cluster.now();
  night.cluster.run_for(100s);
  EXPECT_NEAR(night.seconds_of(colleague, since) / 100, 2, 0.5);
}

}  // namespace
}  // namespace vproc::sim
