// Who gets room, and in what order.
#include <gtest/gtest.h>

#include "sim/farm/farm.h"

namespace vproc::sim {
namespace {

std::string frames(int count, std::string_view need) {
  return fmt::format("i=0; while [ $((i += 1)) -le {} ]; do need {} & done; wait", count, need);
}

class Turns : public testing::Test {
 protected:
  void build(int nodes, std::uint32_t cores) {
    const auto capacity = [cores](NodeId) { return Capacity{cores, std::uint64_t{cores} << 20}; };
    farm_.emplace(ClusterOptions{.nodes = nodes, .capacity = capacity}, [this](Node& node) {
      node.room().hooks().began = [this](Vproc& process, const std::string&) {
        begun_.push_back(process.job().id);
      };
    });
    ASSERT_TRUE(farm_->cluster().await_ready());
  }
  JobId start(int user, std::string script, int niceness = 0) {
    const JobId job = farm_->start({Uid(user), std::move(script), NodeId{1}, niceness});
    farm_->cluster().run_for(100ms);
    return job;
  }
  double begun(JobId job) const { return static_cast<double>(std::ranges::count(begun_, job)); }
  bool ends_within(JobId job, Duration limit) {
    return farm_->cluster().run_until([&] { return farm_->statuses().contains(job); }, limit);
  }

  std::optional<Farm> farm_;
  std::vector<JobId> begun_;
};

// Frames of uneven length, so that a node does not empty by chance.
const std::string narrow = frames(6000, "sleep $((i * 7 % 5 + 1)).$((i * 13 % 10))");

TEST_F(Turns, UsersGetEqualSharesWhateverTheirFrames) {
  build(8, 8);
  const JobId small = start(1, frames(9000, "sleep 2")), wide = start(2, frames(900, "-c 8 sleep 3")),
              slow = start(3, frames(900, "-c 2 sleep 17"));
  farm_->cluster().run_for(600s);
  const std::array use{begun(small) * 2, begun(wide) * 8 * 3, begun(slow) * 2 * 17};
  EXPECT_LT(std::ranges::max(use) / std::ranges::min(use), 1.1);
  EXPECT_GT(use[0] + use[1] + use[2], 0.9 * 64 * 600);
}

TEST_F(Turns, AnIdleFarmIsNotHeldAgainstItsUser) {
  build(4, 4);
  const JobId early = start(1, frames(9000, "sleep 1"));
  farm_->cluster().run_for(200s);
  const JobId late = start(2, frames(9000, "sleep 1"));
  begun_.clear();
  farm_->cluster().run_for(30s);
  EXPECT_NEAR(begun(early) / begun(late), 1, 0.1);
}

TEST_F(Turns, NicenessComesFirstAndThenTheJobThatHoldsLeast) {
  build(3, 2);
  start(1, frames(6, "sleep 5"));
  const JobId nice = start(1, frames(6, "sleep 100"), 5), first = start(1, frames(6, "sleep 100")),
              second = start(1, frames(6, "sleep 100"));
  farm_->cluster().run_for(10s);
  EXPECT_EQ((std::array{begun(nice), begun(first), begun(second)}), (std::array{0.0, 3.0, 3.0}));
}

TEST_F(Turns, AWideNeedIsNotStarvedByAnotherUserOrByItsOwn) {
  build(3, 8);
  start(1, narrow);
  EXPECT_TRUE(ends_within(start(2, "need -c 8 true"), 60s));
  EXPECT_TRUE(ends_within(start(1, "need -c 8 true"), 60s));
}

TEST_F(Turns, ANeedForAWholeLargeNodeIsNotStarvedByTwoUsers) {
  build(2, 128);
  start(1, narrow);
  start(2, narrow);
  EXPECT_TRUE(ends_within(start(3, "need -c 128 true"), 60s));
}

TEST_F(Turns, NoLicenceIsSavedForWorkWhoseOtherCountWasRemoved) {
  build(2, 4);
  farm_->set_count("old", 1);
  farm_->set_count("lic", 2);
  start(1, "need -r old sleep 1000");
  start(2, "need -r old -r lic=2 true");
  const JobId later = start(2, "need -r lic true");
  ASSERT_FALSE(ends_within(later, 5s));
  farm_->set(std::string(room::count_prefix) + "old", "");
  EXPECT_TRUE(ends_within(later, 1s));
}

TEST_F(Turns, NoNodeStaysKeptForWorkWhoseCountWasLowered) {
  build(1, 4);
  farm_->set_count("lic", 1);
  start(1, "need sleep 9999");
  start(1, narrow);
  start(2, "need -c 4 -r lic true");
  farm_->cluster().run_for(100s);
  begun_.clear();
  farm_->cluster().run_for(10s);
  ASSERT_TRUE(begun_.empty());
  farm_->set_count("lic", 0);
  farm_->cluster().run_for(500ms);
  EXPECT_EQ(begun_.size(), 3U);
}

TEST_F(Turns, ALicenceIsNotSavedForTheSameUsersWorkThatGetsNoCores) {
  build(2, 4);
  farm_->set_count("lic", 1);
  start(1, frames(2, "-c 3 sleep 100"));
  const JobId wide = start(2, "need -c 2 -r lic=1 true & need -c 3 -r lic=1 true & wait");
  EXPECT_TRUE(ends_within(start(2, frames(10, "-r lic=1 sleep 1")), 40s));
  start(2, frames(9000, "-r lic=1 sleep 1"));
  EXPECT_TRUE(ends_within(wide, 100s));
}

TEST_F(Turns, ANeedThatFitsStartsAmidHundredsThatDoNot) {
  build(1, 4);
  start(1, "need -c 3 sleep 1000");
  const std::string wide = "while [ $((i += 1)) -le $n ]; do need -c 2 -m ${i}K true & done; ";
  const JobId job = start(1, "n=150; " + wide + "need -m 1K sleep 1000 & n=300; " + wide + "wait");
  farm_->cluster().run_for(6s);
  EXPECT_EQ(begun(job), 1);
}

TEST_F(Turns, ANeedForManyLicencesIsNotStarved) {
  build(3, 8);
  farm_->set_count("lic", 6);
  start(1, frames(6000, "-r lic=1 sleep $((i * 7 % 5 + 1)).$((i * 13 % 10))"));
  EXPECT_TRUE(ends_within(start(2, "need -r lic=6 true"), 60s));
}

TEST_F(Turns, ALicenceGoesByTurnsAndNotToWhateverFitsTheFullestNode) {
  build(3, 8);
  farm_->set_count("lic", 2);
  start(1, "need sleep 1000 & " + frames(6000, "-r lic=1 sleep 1.$((i % 10))"));
  EXPECT_TRUE(ends_within(start(2, "need -c 8 -r lic=1 true"), 5s));
}

TEST_F(Turns, UseOfIdleCoresDoesNotCostAUserItsTurnAtALicence) {
  build(8, 8);
  farm_->set_count("lic", 2);
  const std::string licensed = frames(2000, "-r lic=1 sleep 1.$((i % 10))");
  const JobId modest = start(1, licensed);
  start(2, narrow);
  const JobId busy = start(2, licensed);
  farm_->cluster().run_for(200s);
  EXPECT_NEAR(begun(busy) / begun(modest), 1, 0.2);
  EXPECT_GT((begun(busy) + begun(modest)) * 1.45, 0.8 * 2 * 200);
}

TEST_F(Turns, UsersWhoWaitForOneLicenceGetEqualShares) {
  build(3, 8);
  farm_->set_count("lic", 3);
  const JobId small = start(1, frames(2000, "-r lic=1 sleep 2")),
              wide = start(2, frames(2000, "-c 4 -r lic=1 sleep 3"));
  farm_->cluster().run_for(600s);
  EXPECT_NEAR(begun(small) * 2 / (begun(wide) * 4 * 3), 1, 0.1);
}

TEST_F(Turns, AUsersNeedForEveryLicenceIsNotStarvedByItsOwnEarlierJob) {
  build(3, 8);
  farm_->set_count("lic", 6);
  start(1, frames(6000, "-r lic=1 sleep $((i * 7 % 5 + 1)).$((i * 13 % 10))"));
  EXPECT_TRUE(ends_within(start(1, "need -r lic=6 true"), 60s));
}

TEST_F(Turns, NeedsThatWantTheSameTwoThingsDoNotBlockEachOther) {
  build(3, 8);
  farm_->set_count("a", 1);
  farm_->set_count("b", 1);
  const std::string both = frames(20, "-r a=1 -r b=1 sleep 1");
  const JobId first = start(1, "need -r a=1 sleep 5 & " + both),
              second = start(2, "need -r b=1 sleep 5 & " + both);
  EXPECT_TRUE(ends_within(first, 60s) && ends_within(second, 20s));
}

TEST_F(Turns, ANeedForOneThingIsNotStarvedByWorkThatWantsItAndAnother) {
  build(3, 8);
  farm_->set_count("a", 1);
  farm_->set_count("b", 1);
  start(1, frames(2000, "-r a=1 -r b=1 sleep 1"));
  EXPECT_TRUE(ends_within(start(2, "need -r a=1 true"), 10s));
  EXPECT_TRUE(ends_within(start(3, "need -r b=1 true"), 10s));
}

TEST_F(Turns, ALicenceIsNotSavedForWorkThatGetsNoCores) {
  build(2, 4);
  farm_->set_count("lic", 1);
  start(1, frames(2, "-c 3 sleep 1000"));
  const JobId wide = start(2, "need -c 2 -r lic=1 true");
  EXPECT_TRUE(ends_within(start(3, frames(10, "-r lic=1 sleep 1")), 60s));
  start(3, frames(9000, "-r lic=1 sleep 1"));
  EXPECT_TRUE(ends_within(wide, 1000s));
}

TEST_F(Turns, ANodeThatIsShortOfMemoryIsGrantedNothing) {
  build(3, 2);
  const auto leave_available = [&](std::uint64_t bytes) {
    farm_->cluster().on(NodeId{2}, [=](Node& node) { node.note_memory(1600, bytes); });
    farm_->cluster().run_for(1s);
  };
  leave_available(50);
  const JobId job = start(1, frames(6, "sleep 1000"));
  EXPECT_EQ(begun(job), 4);
  farm_->set_count("new-view", 1);
  leave_available(120);
  EXPECT_EQ(begun(job), 4);
  leave_available(200);
  EXPECT_EQ(begun(job), 6);
}

TEST_F(Turns, ALaterNeedFillsAGap) {
  build(1, 4);
  const JobId job = start(1, "need -c 3 sleep 100 & need -c 3 sleep 100 & need sleep 100 & wait");
  EXPECT_EQ(begun(job), 2);
}

TEST_F(Turns, RunningNeedsAreMovedToOpenANode) {
  build(2, 4);
  start(1, "need sleep 1000 & need -c 3 sleep 1 & sleep 0.1; need sleep 1000 & sleep 2; " +
               frames(99, "-c 3 sleep 2"));
  farm_->cluster().run_for(3s);
  EXPECT_TRUE(ends_within(start(2, "need -c 4 true"), 30s));
}

TEST_F(Turns, NoNeedIsMovedIntoWantedRoomIfTheNodeSoonOpensByItself) {
  build(3, 8);
  for (const NodeId node : farm_->cluster().nodes())
    farm_->cluster().node(node)->room().hooks().departed = [](Vproc&) {
      ADD_FAILURE() << "a need was moved";
    };
  start(1, narrow);
  EXPECT_TRUE(ends_within(start(2, "need -c 8 true"), 60s));
}

TEST_F(Turns, WaitingProcessesFollowTheirParentAndOutliveOtherNodes) {
  build(5, 1);
  const JobId job = start(1, frames(50, "sleep 1000"));
  farm_->cluster().on(NodeId{1}, [&](Node& node) {
    node.kernel().migrate(root_uid, leader_of(job), NodeId{4}, [](const MoveResult&) {});
  });
  farm_->cluster().run_for(1s);
  EXPECT_EQ(farm_->cluster().node(NodeId{4})->room().queue().size(), 45U);
  farm_->cluster().crash(NodeId{1});
  farm_->cluster().run_for(10s);
  EXPECT_EQ(farm_->cluster().node(NodeId{4})->room().queue().size(), 45U);
}

TEST_F(Turns, RetryStartsNoAttemptAfterCtrlC) {
  build(5, 1);
  const JobId job = start(1, "trap '' INT TERM; need sleep 1 & need --retry 3 sleep 1000");
  NodeId attempt = no_node;
  farm_->each_process([&](Node& node, Vproc& process) {
    if (node.kernel().pproc_of(process).command() == "sleep 1000") attempt = process.node();
  });
  ASSERT_NE(attempt, NodeId{1});
  farm_->signal(Scope::of(job), SIGINT);
  farm_->cluster().run_for(2s);
  farm_->cluster().crash(attempt);
  ASSERT_TRUE(ends_within(job, 20s));
  EXPECT_EQ(farm_->statuses().at(job).shell_code(), 137);
}

std::map<int, int> count_by_node(const Farm& farm) {
  std::map<int, int> counts;
  farm.each_process([&](Node&, Vproc& process) { ++counts[number_of(process.node())]; });
  return counts;
}

TEST(WorkThatAsksForNothing, IsPlacedInProportionToCores) {
  Farm farm(
      {.nodes = 7, .capacity = [](NodeId node) { return Capacity{number_of(node) % 2 == 0 ? 32U : 8U}; }});
  ASSERT_TRUE(farm.cluster().await_ready());
  farm.start({Uid{1}, "set -m; i=0; while [ $((i += 1)) -le 1500 ]; do sleep 100 & done; wait"});
  farm.cluster().run_for(200ms);
  std::map<int, int> counts = count_by_node(farm);
  EXPECT_NEAR((counts[2] + counts[4] + counts[6]) / double(counts[3] + counts[5] + counts[7]), 4, 1);
}

TEST(WorkThatAsksForNothing, IsNotPlacedOnANodeThatIsShortOfMemory) {
  Farm farm({.nodes = 7, .balancing = true});
  ASSERT_TRUE(farm.cluster().await_ready());
  farm.cluster().on(NodeId{3}, [](Node& node) { node.note_memory(16UL << 30, 900 << 20); });
  farm.cluster().run_for(3s);
  farm.start({Uid{1}, "set -m; i=0; while [ $((i += 1)) -le 100 ]; do sleep 100 & done; wait"});
  farm.cluster().run_for(200ms);
  std::map<int, int> counts = count_by_node(farm);
  EXPECT_EQ(counts[3], 0);
  EXPECT_GT(counts[4], 10);
}

}  // namespace
}  // namespace vproc::sim
