// Reruns and Receipts on the real ledger, core and membership, in the simulator.
#include <gtest/gtest.h>

#include "jobs/ledger/stored_record.h"
#include "jobs/receipts.h"
#include "jobs/reruns.h"
#include "office.h"
#include "only_tended.h"

namespace vproc::sim {
namespace {

constexpr Uid artist{7};
const std::string receipts_folder = "/scratch/receipts";

// Notes what is removed, and has no files.
class Removals final : public OnlyTended {
 public:
  void tend(const Job& job, local::Request request, FileCallback<local::Reply> done) override {
    EXPECT_EQ(job.uid, artist);
    paths.push_back(std::get<local::Remove>(request).path);
    done(local::Reply{});
  }

  std::vector<std::string> paths;
};

// As a daemon does, it runs an attempt only once that is on record.
class Studio : public Office {
 public:
  Studio(Cluster& cluster, Node& node, const LedgerOptions& options, Removals& files,
         std::vector<JobId>& begun)
      : Office(cluster, node, options),
        reruns(node.roster(), node.timers(), node.kernel(), ledger,
               [this](const JobRecord& ended) { return begin(ended.attempt + 1); }),
        receipts_(node.kernel(), ledger, files),
        own_node_(node),
        begun_(begun) {}

  tl::expected<JobId, Reruns::Refusal> begin(std::uint32_t attempt) {
    Kernel& kernel = own_node_.kernel();
    const Result<Vproc*> leader =
        kernel.start_job({.uid = artist}, std::make_unique<Napper>(own_node_.timers(), onlooker, Plan{1s}));
    if (!leader) return tl::unexpected(Reruns::Refusal{Error::unavailable});
    const JobId job = (*leader)->job().id;
    kernel.hold_back(job);
    const JobRecord record{.id = job,
                           .uid = artist,
                           .plan = "plan",
                           .attempt = attempt,
                           .receipts = JobScratch{receipts_folder}};
    ledger.open(record, std::nullopt, [this, job] {
      begun_.push_back(job);
      own_node_.kernel().let_go(job);
    });
    return job;
  }

  Reruns reruns;

 private:
  Receipts receipts_;
  Node& own_node_;
  std::vector<JobId>& begun_;
};

class NextAttemptsTest : public testing::Test {
 protected:
  // Gives a job that has ended.
  JobId form(std::uint64_t seed = 1) {
    options.wall_clock = [this] { return std::chrono::floor<WallTime>(cluster->wall_clock()); };
    cluster.emplace(ClusterOptions{.nodes = 6, .seed = seed}, [this](Node& node) {
      return std::make_shared<Studio>(*cluster, node, options, files, begun);
    });
    begun.clear();
    told.clear();
    EXPECT_TRUE(cluster->await_ready());
    cluster->run_for(10s);
    cluster->on(NodeId{6}, [this](Node&) { std::ignore = cluster->layers<Studio>(NodeId{6}).begin(1); });
    cluster->run_for(5s);
    return begun.at(0);
  }
  void resume(NodeId node, JobId job) {
    cluster->on(node, [=, this](Node&) {
      cluster->layers<Studio>(node).reruns.resume(job, {artist}, [this](const auto& successor) {
        if (successor) told.insert(*successor);
      });
    });
  }

  LedgerOptions options;
  Removals files;
  std::vector<JobId> begun;
  std::set<JobId> told;
  std::optional<Cluster> cluster;
};

TEST_F(NextAttemptsTest, ReceiptsGoWithTheLastRecordAndNotBefore) {
  options.retention = 100s;
  const JobId first = form();
  cluster->run_for(60s);
  resume(NodeId{5}, first);
  cluster->run_for(70s);
  ASSERT_EQ(begun.size(), 2U);
  EXPECT_TRUE(files.paths.empty());
  const NodeId survivor = cluster->view().coordinators.back();
  cluster->crash(cluster->view().coordinators.front());
  // Its successor may be new to the records, and count their ages anew.
  bool is_stored = true;
  for (Duration waited{}; is_stored && waited < options.retention + 20s; waited += 1s) {
    const bool was_removed = !files.paths.empty();
    cluster->store(survivor).read(ledger::key_of(begun.back()),
                                  [&, was_removed](const Result<Store::Entries>& found) {
                                    is_stored = !found || !found->empty();
                                    EXPECT_FALSE(was_removed && is_stored);
                                  });
    cluster->run_for(1s);
  }
  EXPECT_FALSE(is_stored);
  ASSERT_FALSE(files.paths.empty());
  EXPECT_EQ(files.paths.front(), receipts_folder);
}

TEST_F(NextAttemptsTest, AJobThatIsResumedHasOneSuccessorWhicheverNodesFailMeanwhile) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(seed);
    const JobId first = form(seed);
    Random& random = cluster->random();
    const auto soon = [&] { return random.between(0us, seed % 2 == 0 ? 3ms : 30ms); };
    for (const NodeId node : cluster->nodes()) cluster->after(soon(), [=, this] { resume(node, first); });
    std::vector<NodeId> victims{cluster->view().coordinators.front()};
    if (seed % 3 == 1) victims.push_back(cluster->any_node());
    if (seed % 3 == 2) victims = cluster->nodes();
    cluster->after(soon(), [=, this] {
      for (const NodeId node : victims) cluster->restart(node);
    });
    cluster->run_for(40s);
    for (const NodeId node : cluster->nodes()) resume(node, first);
    cluster->run_for(20s);
    ASSERT_EQ(told.size(), 1U);
    begun.erase(begun.begin());
    // The successor may have died with its node before it ran.
    EXPECT_TRUE(begun.empty() || begun == std::vector(told.begin(), told.end()));
  }
}

}  // namespace
}  // namespace vproc::sim
