// Kept frames on a simulated farm under random faults, with real needs, vigils and liens, and imitated
// keepers.
#include "base/invariant.h"
#include "room/kept_holds.h"
#include "sim/cluster/faults.h"
#include "sim/farm/farm.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

constexpr Duration stride = 100ms, frames_work = 3s;

// One run of a frame, as its keeper has it.
struct Rendering {
  std::string frame;
  NodeId node{};
  room::KeptHolds::Found booking;
  Incarnation daemon;  // The last that was connected.
  Duration lease_end{}, patience{};
  Incarnation attempts_host;  // Of the last that it ran under.
  int attempts = 1;
  bool was_inherited = false;
  bool has_ended = false;
};

struct Studio {
  Cluster* cluster = nullptr;
  std::vector<std::shared_ptr<Rendering>> runs;
  std::map<std::string, Rendering*> latest;
  std::set<std::string> finished;

  bool lives(const Rendering& run) const {
    return !run.has_ended && (!cluster->is_dead(run.daemon) || cluster->now() < run.lease_end + run.patience);
  }
};

class ImitatedKeepers final : public KeptLauncher {
 public:
  ImitatedKeepers(Studio& studio, Node& node) : studio_(studio), node_(node) {
    room::KeptHolds& holds = node.room().kept_holds();
    for (const auto& run : studio.runs) {
      if (run->node != node.roster().here()) continue;
      run->has_ended |=
          studio.cluster->now() >= run->lease_end + run->patience || studio.cluster->random().percent(15);
      if (run->has_ended) continue;
      run->daemon = node.roster().self();
      found_[run->booking.hold] = run;
      holds.add_found(run->booking);
    }
    holds.end = [this, &holds](HoldId hold) {
      found_.extract(hold).mapped()->has_ended = true;
      node_.submit([&holds, hold] { holds.on_ended(hold); });
    };
    node.submit([&holds] { holds.vouch(); });
  }

  Duration cache_time() override { return 300ms; }
  OrErrno<std::unique_ptr<Pproc>> launch(Program program) override {
    return std::make_unique<Attempt>(*this, program.arguments.back());
  }

 private:
  class Attempt final : public Pproc {
   public:
    Attempt(ImitatedKeepers& keepers, std::string frame)
        : keepers_(keepers),
          frame_(std::move(frame)),
          timer_(keepers.node_.timers(), [this] { self_->wake(); }) {}

    HostKind kind() const override { return HostKind::probe; }
    std::string command() const override { return frame_; }
    void bind(Vproc& self) override { self_ = &self; }
    Freeze freeze(NodeId /*to*/) override { return {Freeze::State::refused, "it is kept"}; }
    void save(Writer& /*image*/, NodeId /*to*/) override { INVARIANT(false, "a kept frame is being moved"); }

    void run() override {
      if (run_ == nullptr) begin();
      if (run_ == nullptr) return self_->exit(Status::evicted());
      if (timer_.is_set()) return;
      timer_.set(stride);
      Studio& studio = keepers_.studio_;
      EXPECT_EQ(studio.latest[frame_], run_.get())
          << "frame " << frame_ << " goes on after a later run has begun";
      const Keeping& keeping = *Kernel::tenancy_of(*self_)->leases.front().terms.keeping;
      const Duration ran = run_->booking.ran += stride;
      run_->attempts_host = keepers_.node_.roster().self();
      run_->lease_end = studio.cluster->now();
      const bool is_awaited = holds().attend(*self_, ran) != room::KeptHolds::Awaiter::nobody;
      run_->booking.patience = run_->patience = is_awaited ? keeping.patience_after(ran) : Duration();
      if (ran < frames_work) return;
      studio.finished.insert(frame_);
      self_->exit(Status::exited(0));
    }

    bool finish() override {
      if (run_ == nullptr) return true;
      run_->has_ended = true;
      holds().on_ended(run_->booking.hold);
      return true;
    }

   private:
    room::KeptHolds& holds() const { return keepers_.node_.room().kept_holds(); }

    void begin() {
      const Tenancy& tenancy = *Kernel::tenancy_of(*self_);
      if (tenancy.leases.front().terms.keeping->left) {
        auto found = keepers_.found_.extract(tenancy.hold);
        if (!found) return;
        run_ = found.mapped();
        ++run_->attempts;
        run_->was_inherited |= run_->booking.claimant.job != self_->job().id;
        return;
      }
      Node& node = keepers_.node_;
      const room::Hold& hold = *node.room().holds().find(tenancy.hold);
      run_ = std::make_shared<Rendering>(
          Rendering{frame_,
                    node.roster().here(),
                    {tenancy.hold, room::KeptHolds::claimant_of(*self_), hold.demand},
                    node.roster().self()});
      keepers_.studio_.runs.push_back(run_);
      keepers_.studio_.latest[frame_] = run_.get();
    }

    ImitatedKeepers& keepers_;
    std::string frame_;
    Vproc* self_ = nullptr;
    std::shared_ptr<Rendering> run_;
    Timer timer_;
  };

  Studio& studio_;
  Node& node_;
  std::map<HoldId, std::shared_ptr<Rendering>> found_;
};

// Scripts run on node 1, which takes no frames.
Farm make_farm(Studio& studio, std::uint64_t seed, bool trace) {
  const auto capacity = [](NodeId node) {
    return node == NodeId{1} ? Capacity{} : Capacity{.cores = 2, .memory = 1 << 30, .tags = {"far"}};
  };
  return Farm(
      {.nodes = 4 + static_cast<int>(seed % 3),
       .seed = seed,
       .capacity = capacity,
       .obituary_percent = 50,
       .trace = trace},
      [](Node&) {}, [&](Node& node) { return std::make_unique<ImitatedKeepers>(studio, node); });
}

// A frame whose seat had been given away while it was frozen would be one too many when it went on.
int seats_in_use(const Studio& studio) {
  return static_cast<int>(std::ranges::count_if(studio.runs, [&](const auto& run) {
    return !run->has_ended && !studio.cluster->is_dead(run->attempts_host);
  }));
}

void expect_nothing_left(const Studio& studio) {
  Cluster& cluster = *studio.cluster;
  const auto is_clean = [&] {
    return cluster.is_ready() &&
           std::ranges::none_of(studio.runs, [&](const auto& run) { return studio.lives(*run); }) &&
           std::ranges::all_of(cluster.nodes(), [&](NodeId node) {
             return cluster.node(node) != nullptr && cluster.node(node)->room().size() == 0;
           });
  };
  EXPECT_TRUE(cluster.run_until(is_clean, 300s)) << "a frame, its room or its vigil is left";
}

// Gives how many frames went on. The script's node may fail too.
int render_under_faults(std::uint64_t seed, bool trace) {
  Studio studio;
  Farm farm = make_farm(studio, seed, trace);
  Cluster& cluster = *(studio.cluster = &farm.cluster());
  Random& random = cluster.random();
  Faults faults(cluster);
  EXPECT_TRUE(cluster.await_ready());
  const int seats = random.between(1, 5), frames = 8;
  farm.set_count("nuke", seats);
  const Incarnation scripts = cluster.node(NodeId{1})->roster().self();
  const JobId job = farm.start({Uid{1}, fmt::format(R"sh(
      echo '#!/bin/true' >render
      for f in 1 2 3 4 5 6 7 8; do need --keep={} --retry 99 -t far -r nuke ./render $f & done; wait)sh",
                                                    random.between(1, 20))});
  faults.spread(random.between(0, 6), 15s);
  for (int left = 3; left > 0; --left) {
    cluster.after(random.between(0s, 15s), [&] {
      if (studio.runs.empty()) return;
      const NodeId host = studio.runs.back()->node;
      cluster.crash(host);
      cluster.after(random.between(0s, 8s), [&cluster, host] { cluster.restart(host); });
    });
  }

  const auto is_over = [&] {
    EXPECT_LE(seats_in_use(studio), seats);
    return testing::Test::HasFailure() || farm.statuses().contains(job) || cluster.is_dead(scripts);
  };
  cluster.run_until(is_over, 30s);
  faults.stop();
  EXPECT_TRUE(cluster.run_until(is_over, 300s));
  EXPECT_TRUE(cluster.is_dead(scripts) || std::ssize(studio.finished) == frames);

  expect_nothing_left(studio);
  return static_cast<int>(
      std::ranges::count_if(studio.runs, [](const auto& run) { return run->attempts > 1; }));
}

TEST(KeptFramesUnderFaults, NeverGoOnAfterALaterRunNorOverbookALicenceAndLeaveNothing) {
  int went_on = 0, trials = 0;
  for_each_seed(Seeds::fresh(200), [&](std::uint64_t seed, bool trace) {
    went_on += render_under_faults(seed, trace);
    ++trials;
  });
  EXPECT_GE(went_on, trials / 2);
}

// Under this seed, a storm of loss holds a lien up until its frame's seat has gone to another.
TEST(KeptFramesUnderFaults, DoNotGoOnUnderALienThatCameTooLate) { render_under_faults(3694270108, false); }

// Gives how many frames went on in a later attempt of their job. Each begins once the last has no process.
int render_through_lost_scripts(std::uint64_t seed, bool trace) {
  Studio studio;
  Farm farm = make_farm(studio, seed, trace);
  Cluster& cluster = *(studio.cluster = &farm.cluster());
  Random& random = cluster.random();
  Faults faults(cluster);
  EXPECT_TRUE(cluster.await_ready());
  const int seats = random.between(1, 5);
  farm.set_count("nuke", seats);
  Farm::Shot shot{Uid{1}, fmt::format(R"sh(
      echo '#!/bin/true' >render
      for f in 1 2 3 4 5 6; do need --keep={} --retry 99 -t far -r nuke -o $f ./render $f & done; wait)sh",
                                      random.between(5, 40))};
  faults.spread(random.between(0, 4), 25s);
  for (int left = 3; left > 0; --left) {
    cluster.after(random.between(0s, 25s), [&] {
      for (const NodeId node : cluster.nodes()) {
        if (node != NodeId{1} && random.percent(25)) continue;
        cluster.after(random.between(0ms, 500ms), [&cluster, node] { cluster.crash(node); });
        cluster.after(random.between(1s, 6s), [&cluster, node] { cluster.restart(node); });
      }
    });
  }
  cluster.after(35s, [&] { faults.stop(); });

  const Duration end = cluster.now() + 600s;
  bool has_ended = false;
  while (!has_ended && !testing::Test::HasFailure() && cluster.now() < end) {
    const auto is_empty = [&] {
      bool has_any = false;
      farm.each_process([&](Node&, Vproc&) { has_any = true; });
      EXPECT_LE(seats_in_use(studio), seats);
      return !has_any || testing::Test::HasFailure();
    };
    const auto job = std::make_shared<JobId>();
    ++shot.attempt;
    farm.submit(shot, [job](JobId started) { *job = started; });
    // A node that has no lease would start this attempt later, beside the next.
    Node* node = cluster.node(NodeId{1});
    const Incarnation asked = node != nullptr ? node->roster().self() : Incarnation{};
    const auto has_had_turn = std::make_shared<bool>();
    cluster.on(NodeId{1}, [has_had_turn](Node&) { *has_had_turn = true; });
    const auto is_decided = [&] {
      Node* now = cluster.node(NodeId{1});
      return *has_had_turn || now == nullptr || now->roster().self() != asked;
    };
    cluster.run_until(is_decided, end - cluster.now());
    const Duration begun = cluster.now() + 500ms;
    cluster.run_until([&] { return is_empty() && cluster.now() >= begun; }, end - cluster.now());
    has_ended = farm.statuses().contains(*job) && farm.statuses().at(*job) == Status::exited(0);
  }
  EXPECT_TRUE(has_ended);
  cluster.run_until([] { return false; }, 40s);
  expect_nothing_left(studio);
  return static_cast<int>(
      std::ranges::count_if(studio.runs, [](const auto& run) { return run->was_inherited; }));
}

TEST(KeptFramesUnderFaults, PassToTheirJobsLaterAttemptsByTheSameRules) {
  int went_on = 0, trials = 0;
  for_each_seed(Seeds::fresh(200), [&](std::uint64_t seed, bool trace) {
    went_on += render_through_lost_scripts(seed, trace);
    ++trials;
  });
  EXPECT_GE(went_on, trials / 4);
}

}  // namespace
}  // namespace vproc::sim
