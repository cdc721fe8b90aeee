#include "mounts/warden.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "mounts/nfs.h"

namespace vproc::mounts {
namespace {

constexpr Duration step = 50ms, lease = 3500ms, verdicts_delay = 500ms;

// A machine with one node, whose programs write all the time, and a server. Bytes are known by the life that
// wrote them. The machine checks the promises as it goes.
class World final : public Warden::Machine {
 public:
  bool reaches_server = true, has_gate = false, is_writing = true, is_warden_paused = false;
  bool is_busy = true, is_kept = false;
  Duration patience{};  // Of kept frames.
  int life = 1, discards = 0, leaks = 0;
  std::set<int> unsent;
  Instant now{1h}, lease_end{};

  void renew() {
    if (is_daemon_gone_) return;
    lease_end = now + lease;
    orders_.emplace_back([this, end = lease_end] { warden_.on_lease(end, now); });
  }
  // The farm has had its verdict since the lease's end. The daemon hears of it, kills, and joins again.
  void hear_verdict() {
    if (is_daemon_gone_) return;
    ++unanswered_;
    orders_.emplace_back([this] {
      ++answers_owed_;
      warden_.on_verdict(patience, now);
    });
    dead_up_to_ = life++;
    may_run_until_ = {};
    lease_end = {};
  }
  // Bytes that are claimed become the new life's.
  void tell_claims(bool are_all_claimed) {
    orders_.emplace_back([=, this] {
      warden_.on_claims(are_all_claimed, now);
      if (can_send() && !unsent.empty()) unsent = {life};
      EXPECT_TRUE(are_all_claimed || !can_send()) << "the gate has opened for a frame that is not claimed";
    });
  }
  void kill_daemon() {
    if (std::exchange(is_daemon_gone_, true)) return;
    may_run_until_ = {};
    orders_.emplace_back([this] { warden_.on_daemon_gone(now); });
  }
  bool may_be_dead() const { return lease_end != Instant() && now >= lease_end + verdicts_delay; }
  bool do_programs_run() const { return now < may_run_until_; }
  bool is_finished() const { return warden_.is_finished(); }
  bool is_death_told = false;

  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += step) {
      if (!is_warden_paused) run_warden();
      if (do_programs_run() && is_writing) unsent.insert(life);
      if (!can_send()) continue;
      for (const int writer : unsent)
        EXPECT_FALSE(writer <= dead_up_to_ || may_be_dead() || is_death_told) << "a write could land late";
    }
  }

 private:
  bool can_send() const { return reaches_server && (!has_gate || now < gate_until_); }

  void run_warden() {
    for (; !orders_.empty(); orders_.pop_front()) orders_.front()();
    warden_.tick(now);
    if (task_ == Warden::Task::discard) {
      EXPECT_TRUE(has_gate && now >= gate_until_) << "the gate is open during a discard";
      if (now < task_began_ + 400ms) return;
      EXPECT_TRUE(is_daemon_gone_ || !unsent.contains(life)) << "a living program's bytes were discarded";
      discards += unsent.empty() ? 0 : 1;
      unsent.clear();
    } else if (!task_ || do_programs_run() || (!unsent.empty() && !can_send())) {
      return;
    }
    unsent.clear();
    task_.reset();
    warden_.on_done(now);
  }

  bool do_only_kept_frames_owe() override { return is_kept; }
  bool has_programs() override { return is_busy; }
  void open_gate_until(Instant end) override {
    has_gate = true;
    gate_until_ = end;
  }
  void shut_gate() override { open_gate_until({}); }
  void remove_gate() override { has_gate = false; }
  bool has_gate_held() override { return has_gate; }
  void begin(Warden::Task task) override {
    task_ = task;
    task_began_ = now;
  }
  void abandon_task() override { task_.reset(); }
  void let_programs_run_until(Instant end) override {
    if (unanswered_ == 0 && !is_daemon_gone_) may_run_until_ = end;
  }
  void let_programs_be_killed() override {}
  void let_death_be_told() override { is_death_told = true; }
  void settle(bool may_have_leaked) override {
    unanswered_ -= std::exchange(answers_owed_, 0);
    leaks += may_have_leaked ? 1 : 0;
  }

  std::deque<std::function<void()>> orders_;
  std::optional<Warden::Task> task_;
  Instant task_began_{}, gate_until_{}, may_run_until_{};
  int dead_up_to_ = 0, unanswered_ = 0, answers_owed_ = 0;
  bool is_daemon_gone_ = false;
  Warden warden_{*this, Warden::Legacy::none, now};
};

void work(World& world, int renewals = 4) {
  for (; renewals > 0; --renewals) {
    world.renew();
    world.pass(500ms);
  }
}

TEST(Warden, AStallOfTheFarmLosesNothingAndLeavesNoGate) {
  World world;
  work(world);
  world.pass(lease);
  EXPECT_FALSE(world.has_gate || world.do_programs_run());
  work(world, 1);
  EXPECT_TRUE(world.has_gate && world.do_programs_run());
  EXPECT_EQ(world.discards, 0);
}

TEST(Warden, ALapseBehindACutKeepsTheBytesUntilTheVerdict) {
  World world;
  work(world);
  world.reaches_server = false;
  world.pass(10min);
  EXPECT_EQ(world.unsent, std::set{1});
  world.reaches_server = true;
  world.pass(1s);
  world.hear_verdict();
  work(world);
  EXPECT_EQ(world.discards, 1);
  EXPECT_EQ(world.leaks, 0);
  EXPECT_TRUE(world.do_programs_run());
}

TEST(Warden, KeptFramesBytesAreHeldUntilTheyAreClaimedUnderALease) {
  enum class Fate : std::uint8_t { claimed, forsaken, claimed_with_no_lease, never_heard_of };
  for (const Fate fate : {Fate::claimed, Fate::forsaken, Fate::claimed_with_no_lease, Fate::never_heard_of}) {
    World world;
    world.is_kept = true;
    work(world);
    world.reaches_server = false;
    world.pass(1min);
    world.reaches_server = true;
    world.hear_verdict();
    work(world);
    EXPECT_EQ(world.unsent, std::set{1});
    if (fate == Fate::claimed_with_no_lease) world.pass(lease);
    if (fate != Fate::never_heard_of) world.tell_claims(fate != Fate::forsaken);
    work(world, 20);
    EXPECT_EQ(world.discards, fate == Fate::claimed ? 0 : 1);
    EXPECT_TRUE(world.has_gate && world.do_programs_run());
  }
}

TEST(Warden, KeptFramesBytesAreHeldForANodeThatIsSlowToJoinButNoLongerThanItsFramesAreAwaited) {
  for (const Duration joining : {290s, 310s}) {
    World world;
    world.is_kept = true;
    world.patience = 300s;
    work(world);
    world.reaches_server = false;
    world.pass(2 * lease);
    world.reaches_server = true;
    world.hear_verdict();
    world.pass(joining);
    const bool is_in_time = joining < world.patience;
    EXPECT_EQ(world.has_gate, is_in_time);
    work(world, 1);
    world.tell_claims(true);
    work(world);
    EXPECT_EQ(world.discards, is_in_time ? 0 : 1);
    EXPECT_TRUE(world.do_programs_run());
  }
}

TEST(Warden, ADeadDaemonsBytesAreSentIfTheyCanBeAndItsDeathIsToldAnyway) {
  for (const bool reaches_server : {true, false}) {
    World world;
    work(world);
    world.reaches_server = reaches_server;
    world.kill_daemon();
    world.pass(reaches_server ? 2 * step : Warden::longest_last_flush + 2 * step);
    EXPECT_TRUE(world.is_death_told);
    world.pass(1s);
    EXPECT_TRUE(world.is_finished() && !world.has_gate);
    EXPECT_EQ(world.discards, reaches_server ? 0 : 1);
  }
}

TEST(Warden, AVerdictWithTheGateOpenOrMissingIsALeak) {
  for (const bool have_clocks_stopped : {true, false}) {
    World world;
    work(world);
    world.reaches_server = false;
    if (!have_clocks_stopped) {
      world.pass(2 * lease);
      world.has_gate = false;
    }
    world.hear_verdict();
    work(world);
    EXPECT_EQ(world.leaks, 1);
    EXPECT_EQ(world.discards, 1);
  }
}

TEST(Warden, AnIdleNodeHasNoGateButProgramsThatCameUnannouncedAreFenced) {
  World world;
  world.is_busy = world.is_writing = false;
  work(world);
  EXPECT_FALSE(world.has_gate);
  world.is_busy = world.is_writing = true;
  world.reaches_server = false;
  world.pass(2 * lease);
  world.reaches_server = true;
  world.hear_verdict();
  work(world);
  EXPECT_EQ(world.discards, 1);
}

TEST(Warden, NoOrderOfFaultsLetsAWriteLandLateOrLeavesTheMachineFenced) {
  int discards = 0;
  for (unsigned seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    World world;
    bool is_killed = false;
    for (int event = 0; event < 60; ++event) {
      const auto draw = random() % 100;
      if (draw < 45 && world.may_be_dead()) world.hear_verdict();
      if (draw < 45) world.renew();
      if (draw >= 45 && draw < 60) world.reaches_server = !world.reaches_server;
      if (draw >= 60 && draw < 70) world.is_warden_paused = !world.is_warden_paused;
      if (draw >= 70 && draw < 80) world.is_writing = !world.is_writing;
      is_killed |= draw == 99;
      if (is_killed) world.kill_daemon();
      world.pass(random() % (draw % 5 == 0 ? 120 : 12) * step);
    }
    world.is_warden_paused = false;
    world.reaches_server = true;
    if (world.may_be_dead()) world.hear_verdict();
    work(world, 10);
    EXPECT_TRUE(is_killed ? world.is_finished() && !world.has_gate : world.do_programs_run());
    EXPECT_EQ(world.leaks, 0);
    discards += world.discards;
  }
  EXPECT_GT(discards, 1000);
}

TEST(NfsPort, IsKnownOnlyForAMountThatNamesAnNfsServer) {
  const auto port = [](const std::string& rest) {
    return nfs_port(parse_mountinfo("36 35 0:52 / /shows rw - " + rest + "\n").at(0));
  };
  EXPECT_EQ(port("nfs4 server:/a rw,vers=4.2"), 2049);
  EXPECT_EQ(port("nfs server:/a rw,mountport=20048,port=12049"), 12049);
  EXPECT_EQ(port("nfs server:/a rw,port=0"), 2049);
  EXPECT_EQ(port("fuse.nfs4 198.18.0.100:/ rw,user_id=0"), 2049);
  EXPECT_EQ(port("fuse.nfs4 198.18.0.100:/ rw,user_id=1001"), std::nullopt);
  for (const char* other : {"fuse.nfs4 nfs4 rw,user_id=0", "fuse.sshfs server:/a rw,user_id=0",
                            "nfsd nfsd rw", "ext4 /dev/vda rw"})
    EXPECT_EQ(port(other), std::nullopt) << other;
}

}  // namespace
}  // namespace vproc::mounts
