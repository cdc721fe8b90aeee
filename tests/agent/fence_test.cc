// The fence holds whatever becomes of the spawner or an agent, and an agent that lies harms only its own job.
#include <csignal>
#include <fstream>
#include <thread>

#include "agent/fixture.h"
#include "files/real_files.h"
#include "spawner/fence.h"

namespace vproc::testing_agents {
namespace {

using Link = std::shared_ptr<agent::AgentLink>;

struct Ticker {
  Link link;
  std::string path;
  Started pids;

  std::uintmax_t ticks() const {
    std::error_code missing;
    const auto size = std::filesystem::file_size(path, missing);
    return missing ? 0 : size;
  }
};

bool exists(pid_t pid) { return kill(pid, 0) == 0; }

class Fence : public AgentTest {
 protected:
  Fence() {
    agents.on<Started>([this](agent::AgentLink&, Started message) { started = message; });
    agents.on<HelperSaw>([this](agent::AgentLink&, HelperSaw message) { helper = message; });
    agents.on_lost([this](agent::AgentLink& link) { lost.push_back(link.job().id); });
  }

  Ticker start(const Job& job, bool leaves_group = false) {
    Ticker ticker{*agents.of(job), fmt::format("{}/{}", folder, job.id.number)};
    started.reset();
    ticker.link->send(StartTicker{ticker.path, leaves_group});
    EXPECT_TRUE(run_until([&] { return started.has_value(); }));
    ticker.pids = started.value();
    EXPECT_TRUE(runs(ticker));
    return ticker;
  }

  bool runs(const Ticker& ticker) {
    const auto before = ticker.ticks();
    return run_until([&] { return ticker.ticks() > before; });
  }

  // The loop does not run meanwhile, as if the daemon were stopped.
  static bool comes_to_rest(const Ticker& ticker) {
    for (int attempt = 0; attempt < 10; ++attempt) {
      const auto before = ticker.ticks();
      std::this_thread::sleep_for(700ms);
      if (ticker.ticks() == before) return true;
    }
    return false;
  }

  void lapse() { agents.renew_lease(read_clock(CLOCK_BOOTTIME)); }
  void renew() { agents.renew_lease(read_clock(CLOCK_BOOTTIME) + 1h); }
  bool has_files(const Job& job) {
    return await<FileStatus>([&](auto done) { files.stat(job, folder, true, done); }).has_value();
  }

  RealFiles files{loop, at_once, agents};
  std::optional<Started> started;
  std::optional<HelperSaw> helper;
  std::vector<JobId> lost;
};

TEST_F(Fence, ProgramsFreezeAtALapseAndGoOnAtARenewal) {
  const Ticker inside = start(me), outside = start(my_job(3), /*leaves_group=*/true);
  lapse();
  EXPECT_TRUE(comes_to_rest(inside));
  EXPECT_TRUE(comes_to_rest(outside));
  renew();
  EXPECT_TRUE(runs(inside));
  EXPECT_TRUE(has_files(me));
  EXPECT_TRUE(lost.empty());
}

TEST_F(Fence, ItHoldsWhenTheSpawnerAndTheAgentAreStopped) {
  const Ticker ticker = start(me);
  kill(ticker.pids.spawner, SIGSTOP);
  kill(ticker.pids.agent, SIGSTOP);
  lapse();
  EXPECT_TRUE(comes_to_rest(ticker));
}

TEST_F(Fence, AnAgentThatSomebodyStopsIsContinued) {
  const Ticker ticker = start(me);
  kill(ticker.pids.agent, SIGSTOP);
  EXPECT_TRUE(has_files(me));
}

// A SIGSTOP that discards the timer's pending signal ends the timer too, and then there is no need to kill.
TEST_F(Fence, AnAgentThatWakesItselfWithoutALeaseIsKilledOrStaysStopped) {
  const Ticker ticker = start(me);
  ticker.link->send(WakeSelf{});
  ASSERT_TRUE(has_files(me));
  lapse();
  ASSERT_TRUE(comes_to_rest(ticker));
  const auto ticks = ticker.ticks();
  std::this_thread::sleep_for(1s);
  started.reset();
  ticker.link->send(StartTicker{folder + "/late"});
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  run_until([&] { return std::chrono::steady_clock::now() > deadline; });
  EXPECT_FALSE(started);
  EXPECT_FALSE(std::filesystem::exists(folder + "/late"));
  EXPECT_EQ(ticker.ticks(), ticks);
}

TEST_F(Fence, AnAgentThatIsWokenAgainAndAgainWithoutALeaseIsKilled) {
  const Ticker ticker = start(me);
  lapse();
  EXPECT_TRUE(run_until([&] {
    if (lost.empty()) kill(ticker.pids.agent, SIGCONT);
    return !exists(ticker.pids.child) && !lost.empty();
  }));
}

TEST_F(Fence, ResumingAPausedMachinesProcessesNeitherKillsNorFreesThem) {
  const Ticker ticker = start(me);
  lapse();
  ASSERT_TRUE(comes_to_rest(ticker));
  kill(-ticker.pids.agent, SIGCONT);
  EXPECT_TRUE(comes_to_rest(ticker));
  renew();
  EXPECT_TRUE(runs(ticker));
  EXPECT_TRUE(lost.empty());
}

TEST_F(Fence, AKilledSpawnerTakesEveryProgramWithItAndIsReplaced) {
  const Ticker ticker = start(me);
  kill(ticker.pids.agent, SIGSTOP);
  kill(ticker.pids.spawner, SIGKILL);
  EXPECT_TRUE(comes_to_rest(ticker));
  EXPECT_TRUE(run_until([&] { return !lost.empty(); }));
  EXPECT_TRUE(run_until([&] { return !exists(ticker.pids.spawner); }));
  EXPECT_TRUE(has_files(me));
}

TEST_F(Fence, AKilledAgentTakesItsOwnProgramsAndNoOthers) {
  const Ticker inside = start(me), escaped = start(my_job(3), /*leaves_group=*/true),
               bystander = start(my_job(4));
  kill(inside.pids.agent, SIGKILL);
  kill(escaped.pids.agent, SIGKILL);
  EXPECT_TRUE(run_until(
      [&] { return !exists(inside.pids.child) && !exists(escaped.pids.child) && lost.size() == 2; }));
  EXPECT_TRUE(runs(bystander));
  EXPECT_TRUE(has_files(me));
}

TEST_F(Fence, AWillThatALapseHasStoppedIsExecutedWhenTheNodesLifeEnds) {
  auto life = std::make_unique<agent::Agents>(loop, at_once, agent::UserLimits{});
  life->renew_lease(read_clock(CLOCK_BOOTTIME) + 1h);
  life->on<Started>([this](agent::AgentLink&, Started message) { started = message; });
  const Link link = *life->of(me);
  const std::string will = folder + "/will";
  link->send(MakeWill{will});
  link->send(StartTicker{folder + "/ticks"});
  ASSERT_TRUE(run_until([&] { return started.has_value(); }));

  // An executor is given 5 s, so only the first 2 may go into the set-up.
  const auto limit = std::chrono::steady_clock::now() + 2s;
  const auto in_time = [&](const std::function<bool()>& is_so) {
    while (!is_so() && std::chrono::steady_clock::now() < limit) std::this_thread::sleep_for(1ms);
    return is_so();
  };
  pid_t executor = 0;
  kill(started->agent, SIGKILL);
  if (!in_time([&] { return !(std::ifstream(will + ".begun") >> executor).fail(); }))
    GTEST_SKIP() << "the machine is too busy";
  life->renew_lease(read_clock(CLOCK_BOOTTIME));
  if (!in_time([&] { return spawner::condition_of(executor) == spawner::Condition::stopped; }))
    GTEST_SKIP() << "the machine is too busy";
  std::ofstream(will + ".go").flush();
  life.reset();
  EXPECT_TRUE(run_until([&] { return std::filesystem::exists(will + ".done"); }));
}

TEST_F(Fence, DismissalNeedsNeitherTheSpawnerNorTheAgent) {
  const Ticker ticker = start(me);
  ticker.link->send(StopReading{});
  kill(ticker.pids.spawner, SIGSTOP);
  ticker.link->dismiss("a test");
  std::this_thread::sleep_for(50ms);  // Less than the spawner takes to wake itself.
  const auto ticks = ticker.ticks();
  EXPECT_TRUE(run_until([&] { return !exists(ticker.pids.child); }));
  EXPECT_EQ(ticker.ticks(), ticks);
}

TEST_F(Fence, OnlyAJobsOwnProgramsAreKilledOnItsAccount) {
  const Ticker mine = start(me), theirs = start(my_job(3));
  mine.link->kill(theirs.pids.child);
  mine.link->kill(getpid());
  mine.link->kill(-1);
  mine.link->kill(mine.pids.child);
  EXPECT_TRUE(has_files(me));
  EXPECT_TRUE(comes_to_rest(mine));
  EXPECT_TRUE(runs(theirs));
}

TEST_F(Fence, AnIdleAgentEndsAndThenTheSpawner) {
  Ticker ticker = start(me);
  ticker.link.reset();
  EXPECT_TRUE(run_until([&] { return !exists(ticker.pids.agent) && !exists(ticker.pids.spawner); }));
  EXPECT_TRUE(lost.empty());
}

TEST_F(Fence, AnAgentThatTalksNonsenseOrNeverReadsIsDismissed) {
  const Ticker bystander = start(me), noisy = start(my_job(3)), endless = start(my_job(4)),
               deaf = start(my_job(5));
  noisy.link->send(SendRaw{std::string(64, '\0')});
  endless.link->send(SendRaw{std::string(64, '\xff')});
  deaf.link->send(StopReading{});
  for (int i = 0; i < 80; ++i) deaf.link->send(SendRaw{std::string(1 << 20, 'x')});
  EXPECT_TRUE(run_until([&] { return lost.size() == 3; }));
  EXPECT_TRUE(run_until([&] { return !exists(noisy.pids.child) && !exists(deaf.pids.child); }));
  EXPECT_EQ(deaf.link->backlog(), 0);
  EXPECT_TRUE(runs(bystander));
  EXPECT_TRUE(has_files(me));
}

TEST_F(Fence, AnAgentCannotAnswerAnotherJobsCall) {
  const Ticker victim = start(me), liar = start(my_job(3));
  victim.link->send(StopReading{});
  std::optional<OrErrno<void>> answer;
  files.access(me, "/", F_OK, [&](OrErrno<void> result) { answer = result; });
  SendRaw lie;
  agent::append_frame(lie.bytes, files::Answer{.id = 1, .error = ENOENT});
  liar.link->send(lie);
  ASSERT_TRUE(run_until([&] { return !lost.empty(); }));
  EXPECT_EQ(lost, std::vector{liar.link->job().id});
  EXPECT_FALSE(answer);

  victim.link->dismiss("the test is over");
  ASSERT_TRUE(run_until([&] { return answer.has_value(); }));
  EXPECT_EQ(answer->error(), agent_lost);
}

TEST_F(Fence, AHelperHasTheUsersIdAndShiftedClocks) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  const Link link = *agents.of(stranger);
  link->send(TryHelper{1000h});
  ASSERT_TRUE(run_until([&] { return helper.has_value(); }));
  if (helper->error == EPERM) GTEST_SKIP() << "needs time namespaces";
  EXPECT_EQ(helper->uid, 61001);
  EXPECT_NEAR((helper->clock - read_clock(CLOCK_MONOTONIC)) / 1min, 60'000, 1);
}

}  // namespace
}  // namespace vproc::testing_agents
