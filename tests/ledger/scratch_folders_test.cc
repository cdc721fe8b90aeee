// ScratchFolders on the real ledger, core and membership, in the simulator.
#include "jobs/scratch_folders.h"

#include <gtest/gtest.h>

#include "office.h"
#include "only_tended.h"

namespace vproc::sim {
namespace {

// One node's way to the scratch folders. A removal takes 100 ms.
class SlowRemovals final : public OnlyTended {
 public:
  SlowRemovals(Timers& timers, std::set<std::string>& folders) : timers_(timers), folders_(folders) {}

  void tend(const Job&, local::Request request, FileCallback<local::Reply> done) override {
    const auto remove = [this, path = std::get<local::Remove>(request).path, done = std::move(done)] {
      folders_.erase(path);
      done(local::Reply{});
    };
    removals_.emplace_back(timers_, remove).set(100ms);
  }

 private:
  Timers& timers_;
  std::set<std::string>& folders_;
  std::deque<Timer> removals_;
};

class Tidier : public Office {
 public:
  Tidier(Cluster& cluster, Node& node, const LedgerOptions& options, std::set<std::string>& folders)
      : Office(cluster, node, options),
        files_(node.timers(), folders),
        scratch_(node.roster(), node.timers(), node.post(), node.kernel(), ledger, files_, "/scratch", 1),
        own_node_(node),
        folders_(folders) {}

  // Runs a short job, and leaves its folder behind.
  void litter() {
    const Result<Vproc*> leader =
        own_node_.kernel().start_job({}, std::make_unique<Napper>(own_node_.timers(), onlooker, Plan{1s}));
    ASSERT_TRUE(leader);
    const JobScratch folder{.path = scratch_.choose(), .remover = own_node_.roster().self()};
    folders_.insert(folder.path);
    ledger.open({.id = (*leader)->job().id, .uid = user, .scratch = folder}, std::nullopt, [] {});
  }
  bool is_idle() const { return scratch_.is_idle(); }

 private:
  SlowRemovals files_;
  ScratchFolders scratch_;
  Node& own_node_;
  std::set<std::string>& folders_;
};

TEST(ScratchFoldersTest, ADrainingCoordinatorLeavesADeadNodesFoldersToItsSuccessor) {
  constexpr NodeId dead{6};
  std::set<std::string> folders;
  LedgerOptions options;
  std::optional<Cluster> cluster;
  options.wall_clock = [&] { return std::chrono::floor<WallTime>(cluster->wall_clock()); };
  cluster.emplace(ClusterOptions{.nodes = 6, .seed = 1},
                  [&](Node& node) { return std::make_shared<Tidier>(*cluster, node, options, folders); });
  ASSERT_TRUE(cluster->await_ready());
  cluster->run_for(10s);
  for (int job = 0; job < 300; ++job) {
    cluster->on(dead, [&](Node&) { cluster->layers<Tidier>(dead).litter(); });
    cluster->run_for(10ms);
  }
  cluster->run_for(5s);
  ASSERT_EQ(folders.size(), 300U);

  const NodeId first = cluster->view().coordinators.front();
  cluster->crash(dead);
  cluster->run_for(10s);
  ASSERT_FALSE(cluster->layers<Tidier>(first).is_idle());
  cluster->on(first, [&](Node&) { cluster->membership(first).set_draining(true); });
  cluster->run_for(5s);
  ASSERT_NE(cluster->view().coordinators.front(), first);
  EXPECT_TRUE(cluster->layers<Tidier>(first).is_idle());
  EXPECT_FALSE(folders.empty());

  cluster->run_for(40s);
  EXPECT_TRUE(folders.empty());
}

}  // namespace
}  // namespace vproc::sim
