// Users share a node's time, its memory and its places for processes, and no user can take all of any.
#include <gtest/gtest.h>

#include "workbench.h"

namespace vproc {
namespace {

constexpr Uid alice{1}, bob{2};
constexpr Duration long_step = 40ms;  // A Worker says so if its slices cost this.

// Always busy. Each of its slices moves the clock on by `cost`.
class Worker final : public Pproc {
 public:
  Worker(Instant& clock, Duration cost, Duration& used) : clock_(clock), cost_(cost), used_(used) {}
  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "worker"; }
  void bind(Vproc& self) override { self_ = &self; }
  void run() override {
    clock_ += cost_;
    used_ += cost_;
    self_->wake();
  }
  bool takes_long_steps() const override { return cost_ == long_step; }
  void save(Writer& /*image*/, NodeId /*to*/) override {}

 private:
  Instant& clock_;
  Duration cost_;
  Duration& used_;
  Vproc* self_ = nullptr;
};

class SharingTime : public testing::Test {
 protected:
  SharingTime() {
    bench.kernel().hooks().clock = [this] { return clock; };
  }

  JobId start(Uid user, Duration cost, Duration& used) {
    bench.become(user);
    return bench.start(std::make_unique<Worker>(clock, cost, used)).job().id;
  }
  void run_for(Duration span) {
    for (const Instant end = clock + span; clock < end;) bench.run(1);
  }

  Instant clock{};
  Duration first{}, second{};
  Workbench bench;
};

TEST_F(SharingTime, AJobOfCostlySlicesGetsNoMoreThanAJobOfCheapOnes) {
  start(alice, 50ms, first);
  start(alice, 50us, second);
  run_for(2s);
  EXPECT_LE(std::chrono::abs(first - second), 51ms);
}

TEST_F(SharingTime, AUserOfManyJobsGetsNoMoreThanAUserOfOne) {
  for (int job = 0; job < 100; ++job) start(alice, 1ms, first);
  start(bob, 50us, second);
  run_for(1s);
  EXPECT_LE(std::chrono::abs(first - second), 2ms);
}

TEST_F(SharingTime, OneCostlySliceEndsTheRunAndIsReportedWithItsJob) {
  std::vector<std::pair<JobId, Duration>> stalls;
  bench.kernel().hooks().stalled = [&](const Job& job, Duration time) { stalls.emplace_back(job.id, time); };
  const JobId job = start(alice, 150ms, first);
  EXPECT_FALSE(bench.kernel().run(32));
  EXPECT_EQ(stalls, (std::vector<std::pair<JobId, Duration>>{{job, 150ms}}));
}

TEST_F(SharingTime, AfterALongStepAllJobsThatTakeThemRestAndOthersRun) {
  for (int job = 0; job < 3; ++job) start(alice, long_step, first);
  bench.run(100, 0s);
  EXPECT_EQ(first, 3 * long_step);
  EXPECT_FALSE(bench.kernel().has_work());
  EXPECT_EQ(bench.kernel().running().size(), 3);
  bench.start("echo served");
  bench.run(100, 0s);
  EXPECT_EQ(bench.output(), "served\n");
  EXPECT_EQ(first, 3 * long_step);
  bench.run(100);
  EXPECT_GT(first, 6 * long_step);
}

TEST_F(SharingTime, NewJobsOfLongStepsDoNotProlongARest) {
  start(bob, long_step, second);
  for (int job = 0; job < 20; ++job) {
    bench.run(100, 0s);
    const Duration before = first;
    start(alice, long_step, first);
    while (first == before) bench.run(1);
    bench.start("sleep 0.03");
    bench.run(100, 30ms);
  }
  EXPECT_GT(second, 2 * long_step);
}

class SharingMemory : public testing::Test {
 protected:
  static constexpr std::size_t limit = 8 << 20, cached_code = 16 << 10;

  // Runs the script as several jobs of Alice's, and gives the most memory that they held.
  std::size_t overrun(const std::string& script, std::string_view complaint = "one user may have") {
    std::size_t most = 0;
    bench.become(alice);
    for (int job = 0; job < 3; ++job) bench.start(script);
    for (int turn = 0; turn < 1'000'000; ++turn) {
      bench.run(1, 1s);
      most = std::max(most, held());
    }
    EXPECT_NE(bench.output().find(complaint), std::string::npos) << bench.output().substr(0, 300);
    bench.become(bob);
    bench.start("x=$(printf %100001s); read y <<E && echo $y\n${x}served\nE");
    bench.run(100'000, 0s);
    EXPECT_NE(bench.output().find("served\n"), std::string::npos);
    return most;
  }
  std::size_t held() { return bench.kernel().memory_of(alice).used(); }

  Workbench bench{{}, Job{}.max_processes, {.user_memory = limit}};
};

TEST_F(SharingMemory, StringsCount) {
  EXPECT_LT(overrun("x=$(printf %100000s); while :; do eval v$((i += 1))='a$x'; done"), 2 * limit);
  EXPECT_LT(held(), cached_code);
}

TEST_F(SharingMemory, TheErrorCannotBeCaughtByAScriptThatGoesOnGrowing) {
  EXPECT_LT(
      overrun(
          "x=$(printf %100000s); while :; do command eval 'while :; do eval v$((i += 1))=a\\$x; done'; done"),
      2 * limit);
  EXPECT_EQ(bench.kernel().resident_count(), 0);
}

TEST_F(SharingMemory, WhatManyShellsShareCountsOnce) {
  bench.become(alice);
  bench.start(
      "x=$(printf %1000000s); set -- \"$x\"; for i in 1 2 3 4 5 6 7 8 9; do for j in 1 2 3 4 5; do { sleep "
      "999; : \"$1\"; } & done; done");
  bench.run();
  EXPECT_GT(held(), 1'000'000);
  EXPECT_LT(held(), 2'000'000);
}

TEST_F(SharingMemory, ProcessesCount) {
  EXPECT_LT(overrun("while :; do sleep 999 & done"), limit + limit / 8);
}

TEST_F(SharingMemory, HereDocumentsCount) {
  EXPECT_LT(overrun("x=$(printf %100000s); f() { f <<E\n$x\nE\n}; f"), 2 * limit);
  EXPECT_LT(held(), cached_code);
}

TEST_F(SharingMemory, PipesCount) {
  EXPECT_LT(overrun("while :; do printf %100000s | sleep 999 & done"), 2 * limit);
}

TEST_F(SharingMemory, QueuedSignalsCount) {
  const std::string deaf =
      "for i in 1 2 3 4 5 6 7 8 9; do for j in 1 2 3 4 5 6; do { trap : USR1; kill -STOP $VPID; } & done; "
      "done; ";
  EXPECT_LT(overrun("trap '' USR1; " + deaf + "while kill -USR1 0; do :; done", "queue is full"),
            limit + limit / 8);
}

TEST(SharingPlaces, AUserWhoHasAllItMayLeavesPlacesForOthers) {
  Workbench bench({}, Job{}.max_processes, {.max_residents = 100});
  bench.become(alice);
  for (int job = 0; job < 2; ++job) bench.start("while :; do sleep 999 & done");
  bench.run();
  EXPECT_NE(bench.output().find("too many processes"), std::string::npos);
  bench.become(bob);
  bench.start("(:) & (:) & (:) & wait; echo served");
  bench.run();
  EXPECT_TRUE(bench.output().ends_with("served\n"));
}

TEST(SharingPlaces, AUserWhoHasAllItMayLeavesPidsForOthers) {
  Workbench bench({}, Job{}.max_processes, {.serials = 1000});
  const auto overrun = [&] {
    bench.become(alice);
    bench.start("while :; do sleep 100 & done");
    bench.run();
    return bench.kernel().resident_count();
  };
  EXPECT_EQ(overrun(), 899);
  bench.become(bob);
  bench.start("(:) & (:) & (:) & wait; echo served");
  bench.run(1000, 0s);
  EXPECT_TRUE(bench.output().ends_with("served\n"));
  bench.run(1'000'000, 1h);
  EXPECT_EQ(overrun(), 899);
}

TEST(SharingPlaces, TheLeastDefaultLimitAllowsAJobAllItsProcessesOnOneNode) {
  Workbench bench({}, Job{}.max_processes, {.user_memory = 512 << 20});
  bench.start("while [ $((i += 1)) -lt 200000 ]; do sleep 999 & done; echo all; wait");
  bench.run();
  EXPECT_EQ(bench.output(), "all\n");
}

}  // namespace
}  // namespace vproc
