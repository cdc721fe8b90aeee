// Random families under a subreaper, whose members fork, move and exit at once.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "sim/cluster/faults.h"
#include "vproc/process/resident.h"

namespace vproc::sim {
namespace {

struct Register {
  std::set<Pid> born;
  std::map<Pid, std::vector<Status>> collected;
  std::map<Pid, NodeId> ended_on;    // Of all but the first.
  bool has_inner_subreaper = false;  // One that may be lost with what it has adopted.
  bool has_root_ended = false;
};

int code_of(Pid pid) { return static_cast<int>(pid.number % 200); }

// The first of a family adopts orphans and waits for all. Each of the others does a few things, and exits.
class Relative final : public Pproc {
 public:
  struct Image {
    int depth = 0;
    int deeds_left = 0;
    bool has_begun = false, is_calling = false;
  };
  Relative(Cluster& cluster, Register& all, Image image) : cluster_(cluster), all_(all), image_(image) {}

  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "relative"; }
  void bind(Vproc& self) override { self_ = &self; }
  void save(Writer& out, NodeId /*to*/) override { out(image_); }

  void run() override {
    EXPECT_FALSE(all_.has_root_ended) << "the subreaper was told too soon that it had no children";
    Random& random = cluster_.random();
    if (!std::exchange(image_.has_begun, true)) set_subreaper(image_.depth == 0 || random.percent(20));
    if (image_.is_calling && !self_->take_result()) return;
    image_.is_calling = false;
    if (image_.deeds_left == 0) return finish_up();
    --image_.deeds_left;
    self_->wake();
    if (image_.depth < 4 && random.percent(55)) return fork();
    if (random.percent(25)) return static_cast<void>(collect());
    if (image_.depth > 0 && random.percent(10)) return set_subreaper(random.percent(50));
    image_.is_calling = true;
    if (random.percent(20)) return self_->setsid();
    self_->migrate(0, cluster_.any_node());
  }

 private:
  void set_subreaper(bool is_one) {
    all_.has_inner_subreaper |= is_one && image_.depth != 0;
    self_->set_subreaper(is_one);
  }

  void fork() {
    Random& random = cluster_.random();
    const Image image{image_.depth + 1, static_cast<int>(random.between(0, 6))};
    const Result<Vproc*> child = self_->fork(std::make_unique<Relative>(cluster_, all_, image),
                                             {.place = random.percent(50), .node = cluster_.any_node()});
    if (child) all_.born.insert((*child)->pid());
  }

  // False once it has no child.
  bool collect() {
    for (auto found = self_->wait({}); found; found = self_->wait({})) {
      if (!*found) return true;
      all_.collected[(*found)->pid].push_back((*found)->status);
    }
    return false;
  }

  void finish_up() {
    if (image_.depth == 0 && collect()) return;
    all_.has_root_ended |= image_.depth == 0;
    if (image_.depth != 0) all_.ended_on[self_->pid()] = self_->node();
    self_->exit(Status::exited(code_of(self_->pid())));
  }

  Cluster& cluster_;
  Register& all_;
  Image image_;
  Vproc* self_ = nullptr;
};

class Family final : public Host {
 public:
  explicit Family(std::uint64_t seed)
      : cluster({.nodes = 5, .seed = seed, .balancing = false}, [this](Node& node) {
          node.kernel().add_host(HostKind::probe, *this);
          return nullptr;
        }) {}

  std::unique_ptr<Pproc> restore(Reader& image, NodeId /*from*/) override {
    return std::make_unique<Relative>(cluster, all, image.take<Relative::Image>());
  }

  // Others move its members too, for a while.
  void start() {
    cluster.on(NodeId{4}, [this](Node& node) {
      EXPECT_TRUE(
          node.kernel().start_job({}, std::make_unique<Relative>(cluster, all, Relative::Image{0, 8})));
    });
    for (int move = 0; move < 40; ++move) {
      cluster.after(cluster.random().any_scale(50ms), [this] {
        cluster.on(cluster.any_node(), [this](Node& node) { cluster.move_someone(node); });
      });
    }
  }

  std::string what_is_left() {
    std::string left;
    for (const NodeId id : cluster.nodes()) {
      if (cluster.node(id) == nullptr) return "a node that is down";
      for (const auto& [table, size] : cluster.node(id)->kernel().census()) {
        // Marks of signals are kept for many minutes.
        if (size != 0 && table != "marks")
          left += fmt::format("{} {} on node {}; ", size, table, number_of(id));
      }
    }
    return left;
  }

  void expect_end() {
    cluster.run_for(100ms);
    for (int seconds = 0; seconds < 200 && !what_is_left().empty(); ++seconds) cluster.run_for(1s);
    EXPECT_EQ(what_is_left(), "");
    for (const auto& [pid, statuses] : all.collected) {
      ASSERT_EQ(statuses.size(), 1) << pid.number;
      EXPECT_TRUE(statuses[0] == Status::exited(code_of(pid)) || statuses[0] == Status::node_failure());
    }
  }

  Register all;
  Cluster cluster;
};

std::uint64_t schedules() {
  const char* wanted = std::getenv("SCHEDULES");
  return wanted != nullptr ? std::stoull(wanted) : 150;
}

TEST(Subreaper, EveryDescendantIsWaitedForOnce) {
  for (std::uint64_t seed = 1; seed <= schedules() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Family family(seed);
    ASSERT_TRUE(family.cluster.await_ready());
    family.start();
    family.expect_end();
    EXPECT_TRUE(family.all.has_root_ended);
    for (const Pid pid : family.all.born)
      EXPECT_EQ(family.all.collected[pid], std::vector{Status::exited(code_of(pid))}) << pid.number;
  }
}

TEST(Subreaper, UnderFaultsNoneIsWaitedForTwiceOrForEver) {
  for (std::uint64_t seed = 1; seed <= schedules() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Family family(seed);
    Faults faults(family.cluster);
    ASSERT_TRUE(family.cluster.await_ready());
    family.start();
    for (int fault = 0; fault < 2; ++fault)
      faults.aim("", static_cast<int>(family.cluster.random().between(5, 400)));
    family.cluster.run_for(12s);
    faults.stop();
    ASSERT_TRUE(family.cluster.await_ready(120s));
    family.expect_end();
  }
}

// Whatever has ended on a node that lives has a parent that collects it, or else the subreaper does.
TEST(Subreaper, ACrashLosesOnlyTheStatusesOfThoseThatEndedThere) {
  for (std::uint64_t seed = 1; seed <= schedules() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Family family(seed);
    ASSERT_TRUE(family.cluster.await_ready());
    family.start();
    const NodeId victim{5};
    family.cluster.run_for(family.cluster.random().any_scale(20ms));
    family.cluster.crash(victim);
    family.cluster.run_for(30s);
    if (!family.all.has_root_ended || family.all.has_inner_subreaper) continue;
    for (const auto& [pid, node] : family.all.ended_on) {
      if (node == victim) continue;
      EXPECT_EQ(family.all.collected[pid].size(), 1) << pid.number;
    }
  }
}

// It does only what the test does with it.
class Puppet final : public Pproc {
 public:
  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "puppet"; }
  void bind(Vproc& /*self*/) override {}
  void save(Writer& /*out*/, NodeId /*to*/) override {}
  void run() override {}
};

// A line of processes on one node, each the parent of the next.
class Line : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.await_ready());
    act([this](Node& node) {
      line.push_back(node.kernel().start_job({}, std::make_unique<Puppet>()).value());
    });
  }
  void act(const std::function<void(Node&)>& deed) {
    cluster.on(NodeId{1}, deed);
    cluster.run_for(100ms);
  }
  void lengthen() { line.push_back(line.back()->fork(std::make_unique<Puppet>(), {}).value()); }
  std::size_t known_to_last() const { return static_cast<Resident*>(line.back())->extras->subreapers.size(); }

  Cluster cluster{{.nodes = 3, .balancing = false}};
  std::vector<Vproc*> line;
};

TEST_F(Line, ASubreaperThatKeepsChangingItsMindTellsItsChildOnce) {
  act([this](Node& node) {
    lengthen();
    const auto under_way = [&] {
      std::size_t sum = 0;
      for (const auto& [table, size] : node.kernel().census()) sum += size;
      return sum;
    };
    const std::size_t before = under_way();
    for (int change = 0; change < 1000; ++change) line.front()->set_subreaper(change % 2 == 0);
    EXPECT_LE(under_way(), before + 1);
  });
}

TEST_F(Line, AChildBornBetweenTwoSpellsOfASubreaperIsAdopted) {
  act([this](Node&) {
    line.front()->set_subreaper(true);
    line.front()->set_subreaper(false);
    lengthen();
    lengthen();
    line.front()->set_subreaper(true);
    line[1]->exit(Status::exited(0));
  });
  EXPECT_EQ(line.back()->ppid(), line.front()->pid());
}

TEST_F(Line, AChildInheritsOnlyAFewSubreapers) {
  act([this](Node&) {
    while (line.size() < 50) {
      line.back()->set_subreaper(true);
      lengthen();
    }
  });
  EXPECT_EQ(known_to_last(), PvprocExtras::most_subreapers);
}

TEST_F(Line, ADescendantHearsOfOnlyAFewSubreapers) {
  act([this](Node&) {
    while (line.size() < 50) lengthen();
    for (Vproc* process : line) process->set_subreaper(true);
  });
  EXPECT_EQ(known_to_last(), PvprocExtras::most_subreapers);
}

}  // namespace
}  // namespace vproc::sim
