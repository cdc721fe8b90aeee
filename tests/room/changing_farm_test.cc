// What becomes of needs when the nodes that could run them are forgotten, expected or tagged anew.
#include "link/fleet_settings.h"
#include "night.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

// Only node 5 has the tag `cloud`, while `has_tag`.
class RentedNode {
 public:
  static constexpr NodeId rented{5}, asked{1};

  explicit RentedNode(std::uint64_t seed)
      : night({.nodes = 5, .seed = seed, .capacity = [this](NodeId node) {
                 Capacity capacity{4, std::uint64_t{4} << 30};
                 if (node == rented && has_tag) capacity.tags = {"cloud"};
                 return capacity;
               }}) {
    night.ready();
  }

  void until(const std::function<bool(Membership&, ViewNumber)>& ask) {
    bool is_done = false;
    for (int tries = 0; !is_done && tries < 300; ++tries) {
      cluster.on(asked,
                 [&](Node& node) { is_done = ask(cluster.membership(asked), node.roster().view().number); });
      cluster.run_for(100ms);
    }
    EXPECT_TRUE(is_done);
    night.ready();
  }
  void edit(NodeId node, bool forgets, const std::map<std::string, bool>& tags = {}) {
    const std::string machine = fmt::format("host{}", cluster.network().host_of(node));
    until([&](Membership& membership, ViewNumber view) {
      return membership.edit_record({node, forgets, tags, view}, machine).value_or(0) != 0;
    });
  }
  void expect(const std::string& tag, bool is_expected) {
    until([&](Membership& membership, ViewNumber view) {
      return membership.set_setting(std::string(expected_prefix) + tag, is_expected ? "yes" : "", view);
    });
  }
  void lose() {
    cluster.crash(rented);
    EXPECT_TRUE(cluster.run_until([this] { return cluster.view().members.size() == 4; }, 30s));
  }
  void start(bool with_tag) {
    has_tag = with_tag;
    cluster.restart(rented);
    night.ready();
  }
  JobId queue(std::string script) {
    const JobId job = night.start(std::move(script));
    EXPECT_EQ(night.finish(job, 3s), -1);
    return job;
  }

  bool has_tag = true;
  Night night;
  Cluster& cluster = night.cluster;
};

TEST(ForgottenNode, WhatIsQueuedWaitsOnThoughAnotherTakesItsNumber) {
  for_each_seed(Seeds::fresh(10), [](std::uint64_t seed, bool) {
    RentedNode farm(seed);
    farm.lose();
    const JobId queued = farm.queue("need -t cloud true");
    farm.edit(farm.rented, true);
    EXPECT_EQ(farm.night.run("need -t cloud true"), 1);
    farm.start(/*with_tag=*/false);
    EXPECT_EQ(farm.night.finish(queued, 5s), -1);
    farm.start(/*with_tag=*/true);
    EXPECT_EQ(farm.night.finish(queued), 0);
  });
}

TEST(ForgottenNode, DoesNotExcuseALaterNodeThatComesBackWithLess) {
  RentedNode farm(1);
  farm.lose();
  farm.edit(farm.rented, true);
  farm.start(/*with_tag=*/true);
  farm.lose();
  const JobId queued = farm.queue("need -t cloud true");
  farm.start(/*with_tag=*/false);
  EXPECT_EQ(farm.night.finish(queued), 1);
}

TEST(ExpectedTag, IsWaitedForAndCountedButAMistypedOneBesideItIsNot) {
  for_each_seed(Seeds::fresh(10), [](std::uint64_t seed, bool) {
    RentedNode farm(seed);
    EXPECT_EQ(farm.night.run("need -t gpu true"), 1);
    farm.expect("gpu", true);
    EXPECT_EQ(farm.night.run("need -t gpu -t cluod true"), 1);
    const JobId queued =
        farm.queue("need -t gpu -c 2 true & need -t gpu true & need -t gpu -t cloud -c 4 true; wait");
    using Queued = decltype(room::Occupancy::cores_queued);
    EXPECT_EQ(farm.night.survey().cores_queued, (Queued{{{"gpu"}, 3}, {{"cloud", "gpu"}, 4}}));
    farm.expect("gpu", false);
    EXPECT_EQ(farm.night.run("need -t gpu true"), 1);
    farm.start(/*with_tag=*/true);
    farm.edit(farm.rented, false, {{"gpu", true}});
    EXPECT_EQ(farm.night.finish(queued), 0);
    EXPECT_EQ(farm.night.count_on(5, queued), 3);
  });
}

TEST(RemovedTag, EndsNothingAndItsNeedsGoWhereItIsPutNext) {
  for_each_seed(Seeds::fresh(10), [](std::uint64_t seed, bool) {
    RentedNode farm(seed);
    const JobId shot = farm.queue("for i in 1 2 3; do need -t cloud -c 4 sleep 60 & done; wait");
    farm.edit(farm.rented, false, {{"cloud", false}});
    farm.cluster.run_for(100s);
    ASSERT_EQ(farm.night.attempts.size(), 1U);
    EXPECT_EQ(farm.night.attempts[0].status, Status::exited(0));
    farm.edit(NodeId{2}, false, {{"cloud", true}});
    EXPECT_EQ(farm.night.finish(shot), 0);
    EXPECT_EQ(farm.night.count_on(2, shot), 2);
  });
}

}  // namespace
}  // namespace vproc::sim
