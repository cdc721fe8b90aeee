// Random mixtures of work, for the promises that room makes to one need among them.
#include <gtest/gtest.h>

#include "sim/farm/farm.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

// One user keeps `count` frames waiting or running for ever.
std::string endless(int count, std::string_view options) {
  return fmt::format(
      "frame() {{ need {} sleep $((i * 7 % 5 + 1)).$((i * 13 % 10)) & i=$((i + 1)); }}; "
      "while [ $((n += 1)) -le {} ]; do frame; done; while :; do wait -n; frame; done",
      options, count);
}

struct Work {
  int user;
  std::string options;
};

// The first node has `cores`, and two more have half as many. There are `licences` of each of a and b.
bool is_starved(std::uint64_t seed, std::uint32_t cores, int licences, const std::vector<Work>& shots,
                const Work& need) {
  const auto capacity = [cores](NodeId node) {
    const std::uint32_t own = number_of(node) == 1 ? cores : cores / 2;
    return Capacity{own, std::uint64_t{own} << 21};
  };
  Farm farm({.nodes = 3, .seed = seed, .capacity = capacity, .membership_slowdown = 10});
  Cluster& cluster = farm.cluster();
  EXPECT_TRUE(cluster.await_ready(10min));
  farm.set_count("a", licences);
  farm.set_count("b", licences);
  for (const Work& shot : shots)
    farm.start({Uid(shot.user), endless(static_cast<int>(3 * cores), shot.options)});
  cluster.run_for(20s);
  const JobId job = farm.start({Uid(need.user), "need " + need.options + " true"});
  return !cluster.run_until([&] { return farm.statuses().contains(job); }, 6000s);
}

TEST(Mixtures, NoNeedIsStarved) {
  for_each_seed(Seeds::fixed(80), [](std::uint64_t seed, bool) {
    Random random(seed);
    const std::uint32_t cores = 4U << seed % 4;
    const int licences = random.between(1, 6);
    std::vector<Work> shots(random.between(1, 6));
    for (Work& shot : shots) {
      shot = {random.between(1, 4), random.one_of<std::string>({"", "", "-c 2", "-m 1M", "-m 4M"})};
      shot.options += random.one_of<std::string>({"", "", "", " -r a", " -r b", " -r a -r b"});
    }
    Work need{random.between(1, 5), random.one_of<std::string>(
                                        {"", fmt::format("-c {}", cores), fmt::format("-m {}M", 2 * cores)})};
    need.options += random.one_of<std::string>({"", " -r a", " -r a -r b", fmt::format(" -r b={}", licences),
                                                fmt::format(" -r a={0} -r b={0}", licences)});
    EXPECT_FALSE(is_starved(seed, cores, licences, shots, need)) << need.options;
  });
}

TEST(Mixtures, ANeedForEveryLicenceIsNotStarvedByItsUsersUseOfSpareOnes) {
  const std::vector<Work> shots{{2, "-c 2"}, {2, "-m 1M"}, {2, "-r a -r b"}, {1, "-r a -r b"}};
  for_each_seed(Seeds::fixed(10), [&](std::uint64_t seed, bool) {
    EXPECT_FALSE(is_starved(seed, 4, 6, shots, {1, "-c 4 -r b=6"}));
  });
}

// The frame fails if any of its processes is lost. Each names its attempt in the time for which it sleeps.
constexpr const char* retried_frame = R"(need -c 2 --retry 9 vsh -c '
  t=3.00$VP_ATTEMPT
  { sleep $t & a=$!; sleep 0.3; sleep $t && wait $a; } & a=$!
  sleep $t & b=$!
  sleep $t && wait $a && wait $b')";

TEST(Mixtures, AnAttemptThatIsLostInAMoveIsRetriedAndNeverRunsBesideTheNext) {
  for_each_seed(Seeds::fixed(300), [](std::uint64_t seed, bool trace) {
    const auto capacity = [](NodeId node) { return Capacity{number_of(node) == 1 ? 1U : 2U, 1 << 30}; };
    Farm farm({.nodes = 6, .seed = seed, .capacity = capacity, .trace = trace});
    Cluster& cluster = farm.cluster();
    Random& random = cluster.random();
    ASSERT_TRUE(cluster.await_ready());
    const JobId job = farm.start({Uid{1}, retried_frame});
    int crashes = 0;
    std::function<void()> move = [&] {
      if (farm.statuses().contains(job)) return;
      const NodeId id = cluster.any_node();
      if (id != NodeId{1}) cluster.on(id, [&](Node& node) { cluster.move_someone(node); });
      cluster.after(random.any_scale(50ms, 6), move);
    };
    move();
    const auto audit = [&] {
      std::set<std::string> attempts;
      std::set<NodeId> nodes;
      farm.each_process([&](Node& node, Vproc& process) {
        const std::string command = node.kernel().pproc_of(process).command();
        if (command.starts_with("sleep 3.")) attempts.insert(command);
        if (Kernel::tenancy_of(process) != nullptr) nodes.insert(process.node());
      });
      EXPECT_LE(attempts.size(), 1U);
      if (crashes < 2 && nodes.size() > 1 && random.percent(1)) {
        const NodeId victim = random.pick(std::vector(nodes.begin(), nodes.end()));
        if (number_of(victim) > 3 || crashes == 0) cluster.crash(victim);
        ++crashes;
      }
      return testing::Test::HasFailure() || farm.statuses().contains(job);
    };
    ASSERT_TRUE(cluster.run_until(audit, 300s));
    ASSERT_TRUE(farm.statuses().contains(job));
    EXPECT_EQ(farm.statuses().at(job), Status::exited(0));
  });
}

}  // namespace
}  // namespace vproc::sim
