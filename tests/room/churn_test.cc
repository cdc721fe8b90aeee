// Room while nodes keep failing, so that no view settles.
#include "sim/farm/farm.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

class Churn {
 public:
  Churn(std::uint64_t seed, bool trace)
      : farm({.nodes = 16, .seed = seed, .trace = trace}, [this](Node& node) {
          node.room().hooks().began = [this](Vproc&, const std::string&) { note_start(); };
        }) {
    cluster.observe([this](const Sent& sent) { ++messages[sent.name]; });
    EXPECT_TRUE(cluster.await_ready());
    cluster.run_for(8s);
    farm.set_count("lic", 8);
    workers = cluster.nodes();
    for (const NodeId node : cluster.view().coordinators) std::erase(workers, node);
  }

  void start_frames(std::string_view options) {
    farm.start(
        {Uid{1},
         fmt::format("while [ $((n += 1)) -le 1500 ]; do need {} --retry 9 sleep 0.5 & done; wait", options),
         workers.front()});
    cluster.run_for(2s);
    longest_pause();
    messages.clear();
  }

  void lose_workers(int count) {
    for (; count > 0; --count) {
      cluster.crash(workers.back());
      workers.pop_back();
      cluster.run_for(2500ms);
    }
  }

  // Between the starts of two frames, since this was last asked.
  Duration longest_pause() {
    note_start();
    return std::exchange(longest_pause_, 0s);
  }

  Farm farm;
  Cluster& cluster = farm.cluster();
  std::vector<NodeId> workers;
  std::map<std::string_view, int> messages;

 private:
  void note_start() {
    longest_pause_ = std::max(longest_pause_, cluster.now() - last_start_);
    last_start_ = cluster.now();
  }

  Duration last_start_{}, longest_pause_{};
};

TEST(Churn, FramesStartWithNoPauseWhileWorkersKeepFailing) {
  for_each_seed(Seeds::fixed(6), [](std::uint64_t seed, bool trace) {
    Churn churn(seed, trace);
    churn.start_frames(seed % 2 == 0 ? "" : "-r lic");
    churn.lose_workers(8);
    EXPECT_LT(churn.longest_pause(), 1s);
  });
}

TEST(Churn, ANewMatcherGrantsCoresAtOnceAndLicencesAfterOneMoreVerdict) {
  for_each_seed(Seeds::fixed(6), [](std::uint64_t seed, bool trace) {
    Churn churn(seed, trace);
    const bool is_counted = seed % 2 != 0;
    churn.start_frames(is_counted ? "-r lic" : "");
    churn.cluster.crash(churn.cluster.view().coordinators.back());
    churn.cluster.run_for(2500ms);
    churn.lose_workers(8);
    EXPECT_LT(churn.longest_pause(), is_counted ? 10s : 6s);
  });
}

TEST(Churn, ADrainEndsWhileWorkersKeepFailing) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    Churn churn(seed, trace);
    Cluster& cluster = churn.cluster;
    const NodeId leaver = churn.workers.front();
    churn.farm.start({Uid{1}, "need sleep 999 & sleep 999", leaver});
    churn.lose_workers(1);
    cluster.on(leaver, [&](Node&) { cluster.membership(leaver).set_draining(true); });
    churn.lose_workers(4);
    EXPECT_FALSE(cluster.node(leaver)->barrier().is_settled());
    EXPECT_EQ(cluster.node(leaver)->kernel().resident_count(), 0U);
    EXPECT_TRUE(cluster.node(leaver)->balance().drain().has_settled());
  });
}

TEST(Churn, AViewThatLeavesTheSeatRepeatsNothing) {
  Churn churn(1, false);
  churn.farm.start(
      {Uid{1}, "while [ $((n += 1)) -le 40 ]; do need sleep 999 & done; wait", churn.workers.front()});
  churn.cluster.run_for(2s);
  churn.messages.clear();
  churn.farm.set_count("other", 1);
  churn.lose_workers(1);
  churn.cluster.run_for(5s);
  EXPECT_EQ(churn.messages[room::Holdings::name] + churn.messages[room::Waiting::name], 0);
}

TEST(Churn, AFrameThatWasGrantedASilentNodeStartsElsewhereBeforeTheVerdict) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    Churn churn(seed, trace);
    // The matcher chooses the lowest of nodes that are equally free.
    ASSERT_NE(churn.cluster.view().coordinators.back(), NodeId{1});
    churn.cluster.crash(NodeId{1});
    const JobId job = churn.farm.start({Uid{1}, "need true", churn.workers.back()});
    EXPECT_TRUE(churn.cluster.run_until([&] { return churn.farm.statuses().contains(job); }, 2500ms));
    EXPECT_EQ(churn.messages[room::Reserve::name], 2);
  });
}

TEST(Churn, AMoveGoesElsewhereIfItsDestinationDiesBeforeTheGrant) {
  for_each_seed(Seeds::fixed(3), [](std::uint64_t seed, bool trace) {
    Churn churn(seed, trace);
    Cluster& cluster = churn.cluster;
    const NodeId source = churn.workers.back();
    churn.farm.start(
        {Uid{1}, fmt::format("need vsh -c 'migrate {}; exec sleep 999'", number_of(source)), source});
    cluster.run_for(1s);
    // The matcher chooses the lowest of nodes that are equally free.
    ASSERT_NE(cluster.view().coordinators.back(), NodeId{1});
    cluster.crash(NodeId{1});
    std::optional<MoveResult> result;
    cluster.on(source, [&](Node& node) {
      const Pid tenant = *node.room().holds().all().begin()->second.tenants.begin();
      node.room().move_away(*node.kernel().find(tenant),
                            [&](MoveResult moved) { result = std::move(moved); });
    });
    ASSERT_TRUE(cluster.run_until([&] { return result.has_value(); }, 10s));
    EXPECT_TRUE(*result);
  });
}

// Both parts of a need that a failed move has left on two nodes may want to leave them.
TEST(Churn, TwoNodesThatWantOneNeedMovedAreBothAnswered) {
  Churn churn(1, false);
  Cluster& cluster = churn.cluster;
  churn.farm.start({Uid{1}, "need sleep 999", churn.workers.back()});
  cluster.run_for(1s);
  room::MoveWanted wish{.reach = {.tags = {"nowhere"}}};
  churn.farm.each_process([&](Node&, Vproc& process) {
    if (const Tenancy* tenancy = Kernel::tenancy_of(process)) wish.hold = tenancy->hold;
  });
  for (const NodeId asker : {churn.workers.front(), churn.workers.back()})
    cluster.on(asker, [&](Node& node) { node.room().liaison().tell(wish); });
  cluster.run_for(3s);
  EXPECT_EQ(churn.messages[room::NoRoom::name], 2);
}

}  // namespace
}  // namespace vproc::sim
