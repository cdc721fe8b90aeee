// Machines that fail a job's needs, or lose packets.
#include "night.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

// Frames fail at once on the nodes that match `bad`. The status is the number that failed.
std::string shot(int frames, std::string_view bad, std::string_view options = "",
                 std::string_view ending = "&") {
  return fmt::format(R"sh(frame() {{ case $(whereami) in {}) exit 1;; esac; sleep 5; }}
      while [ $((n += 1)) -le {} ]; do need {} frame {} all="$all $!"; done
      for each in $all; do wait $each || failed=$((failed + 1)); done; exit $((failed)))sh",
                     bad, frames, options, ending);
}

TEST(SickMachine, CostsAJobAtMostItsCoresPlusThreeFrames) {
  for_each_seed(Seeds::fixed(12), [](std::uint64_t seed, bool trace) {
    Night night(
        {.nodes = 8, .nodes_per_machine = 2, .seed = seed, .capacity = Night::cores(2), .trace = trace});
    night.ready().cluster.run_for(8s);
    const NodeId matcher = night.cluster.view().coordinators.back();
    const int bad = number_of(matcher) > 6 ? 3 : 7;
    if (seed % 2 == 0) night.start("for f in 1 2 3 4 5 6 7 8 9 10 11 12; do need sleep 9 & done; wait", 2);
    const JobId job = night.start(shot(120, fmt::format("{}|{}", bad, bad + 1)));
    night.cluster.run_for(20s);
    const std::vector<JobId> closed{job};
    EXPECT_EQ(night.survey().closures,
              (std::map<NodeId, std::vector<JobId>>{{NodeId(bad), closed}, {NodeId(bad + 1), closed}}));
    night.drain(matcher, {});  // Another node becomes the matcher.
    const int failed = night.finish(job);
    EXPECT_NE(night.cluster.view().coordinators.back(), matcher);
    EXPECT_GE(failed, 3);
    EXPECT_LE(failed, 4 + 3);
    night.expect_empty_tables();
  });
}

TEST(SickMachine, CostsNoFrameWithOnFail) {
  for_each_seed(Seeds::fixed(6), [](std::uint64_t seed, bool trace) {
    Night night({.nodes = 3, .seed = seed, .capacity = Night::cores(4), .trace = trace});
    EXPECT_EQ(night.ready().run(shot(100, std::to_string(seed % 3 + 1), "--retry 1 --on fail")), 0);
  });
}

TEST(SickMachine, IsAlsoSparedAShotThatRunsOneFrameAtATime) {
  Night night({.nodes = 3});
  EXPECT_EQ(night.ready().run(shot(20, "1|2", "", "|| failed=$((failed + 1));")), 6);
}

TEST(SickMachine, IsTriedAgainAfterADrain) {
  Night night({.nodes = 4});
  const JobId job = night.ready().start(shot(60, "2"));
  night.cluster.run_for(10s);
  EXPECT_EQ(night.count_on(2, job), 3);
  night.drain(NodeId{2}, {});
  night.cluster.run_for(3s);
  night.drain(NodeId{2}, {.draining = false});
  EXPECT_EQ(night.finish(job), 6);
}

TEST(SickMachine, AShotThatFailsEverywhereEndsAndClosesNothingToOthers) {
  Night night({.nodes = 4});
  night.ready().start("need sleep 5000", 2);
  night.await_attempts(1);
  EXPECT_EQ(night.finish(night.start(shot(100, "*")), 10s), 100);
  night.start("while :; do need false; sleep 0.1; done");
  night.cluster.run_for(5s);
  const JobId good = night.start(shot(9, "0"));
  EXPECT_EQ(night.finish(good, 16s), 0);
}

TEST(LossyNode, GetsOnlyTheFramesThatNoOtherCouldRun) {
  for_each_seed(Seeds::fixed(5), [](std::uint64_t seed, bool trace) {
    const auto capacity = [](NodeId node) { return Capacity{number_of(node) == 2 ? 2U : 1U}; };
    Night night({.nodes = 6, .seed = seed, .capacity = capacity, .trace = trace});
    night.ready();
    for (const NodeId other : night.cluster.nodes()) night.cluster.network().lose(NodeId{2}, other, 50);
    night.cluster.run_for(30s);
    const JobId job = night.start(shot(40, "0"));
    EXPECT_EQ(night.finish(job), 0);
    EXPECT_EQ(night.count_on(2, job), 0);
    EXPECT_EQ(night.run("need --retry 9 -c 2 true"), 0);
  });
}

}  // namespace
}  // namespace vproc::sim
