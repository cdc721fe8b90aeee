// Counts of a job's needs, through moves and failures.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/callbacks.h"
#include "roaming_client.h"
#include "support/seeds.h"

namespace vproc::test {
namespace {

using namespace client;
using Kind = AnswerFrame::Kind;

// It prints the status of each need, as the parent sees it.
constexpr const char* shot = R"(
  frame() { sleep $((1 + $1 % 4)); return $(($1 % 5 == 0)); }
  i=0; while [ $((i += 1)) -le 60 ]; do need frame $i & all="$all $!"; done
  echo up; for each in $all; do wait $each; echo "=$?"; done)";

std::uint64_t count_of(const std::string& text, std::string_view word) {
  std::uint64_t count = 0;
  for (std::size_t at = text.find(word); at != std::string::npos; at = text.find(word, at + 1)) ++count;
  return count;
}

JobRow row_of(ServedCluster& cluster, NodeId node, JobId job) {
  FrameClient asker(cluster, node);
  return asker.await<ListJobs::Reply>(asker.start(ListJobs{job}), Kind::reply).value().rows.at(0);
}

TEST(Progress, TheCountsAreThoseThatTheParentSawWhicheverNodesDieOrDrain) {
  sim::for_each_seed(sim::Seeds::fixed(200), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const NodeId home = cluster.any_node();
    RoamingClient client(cluster);
    client.run(shot, home, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    for (int fault = 0; fault < 2; ++fault) {
      // Frames begin and end within moments of a whole second. A death in those moments may misstate one.
      cluster.run_for(fault == 0 ? 1500ms : 12s);
      const NodeId victim = cluster.any_node();
      if (victim == home) continue;
      if (fault == 1) {
        cluster.on(victim, [&cluster, victim](Node&) { cluster.membership(victim).set_draining(true); });
      } else if (seed % 4 != 0) {
        cluster.crash(victim);
      }
    }
    ASSERT_EQ(client.await_end(600s), Status::exited(0));

    const std::string& said = client.devices.output;
    for (const Duration later : {Duration(100ms), Duration(100s)}) {
      cluster.run_for(later);
      const Progress progress = row_of(cluster, home, *client.job).record.progress.or_blank();
      EXPECT_EQ(progress.total.done, count_of(said, "=0\n"));
      EXPECT_EQ(progress.total.failed, 60 - progress.total.done);
      EXPECT_EQ(progress.failures.by_pid.size(), progress.total.failed);
      const auto is_lost = [](const auto& entry) { return entry.second.status == Status::node_failure(); };
      EXPECT_EQ(std::ranges::count_if(progress.failures.by_pid, is_lost), count_of(said, "=137\n"));
    }
    for (const Member& member : cluster.view().members)
      EXPECT_EQ(cluster.layers<Services>(member.node).clients.jobs().progress_entries(), 0U);
  });
}

// Expected to fail: room-72.
TEST(Progress, ANeedThatEndsAsItsNodeDiesIsCountedAsItsParentSawIt) {
  int misstated = 0;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    ServedCluster cluster({.nodes = 7, .seed = seed});
    ASSERT_TRUE(cluster.await_ready());
    RoamingClient client(cluster);
    client.run("need sleep 2 & echo up; wait $!; echo =$?", NodeId{7}, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    for (const NodeId id : cluster.nodes()) {
      if (id == NodeId{7}) continue;
      cluster.on(id, [&cluster, id](Node& node) {
        add_listener(node.room().hooks().ended,
                     [&cluster, id](Vproc&, const std::string&, Status) { cluster.crash(id); });
      });
    }
    ASSERT_EQ(client.await_end(60s), Status::exited(0));
    cluster.run_for(20s);
    const Progress progress = row_of(cluster, NodeId{7}, *client.job).record.progress.or_blank();
    misstated += progress.total.done != count_of(client.devices.output, "=0\n") ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misstated, 0), "misstated");
}

TEST(Progress, AJobWithNoNeedAndNoRealProgramIsNeverReported) {
  ServedCluster cluster(5);
  RoamingClient client(cluster);
  client.run("for i in 1 2 3 4 5 6; do sleep 3 & done; echo up; wait", NodeId{1}, PlacePolicy::random);
  ASSERT_TRUE(client.await_output("up\n"));
  cluster.run_for(2s);
  for (const Member& member : cluster.view().members)
    EXPECT_EQ(cluster.layers<Services>(member.node).clients.jobs().progress_entries(), 0U);
}

TEST(Progress, TheFailuresThatAreKeptDoNotDependOnTheOrderOfMerging) {
  FailedNeeds odd, even;
  for (std::uint32_t number = 1; number <= 1000; ++number)
    (number % 2 == 0 ? even : odd).add(Pid{number}, {NodeId{1}, Status::exited(1), "frame"});
  FailedNeeds one = odd, other = even;
  one.merge(even);
  other.merge(odd);
  EXPECT_EQ(one, other);
  EXPECT_EQ(one.by_pid.size(), FailedNeeds::most);
  const std::string shortened = FailedNeeds::shorten("blender " + std::string(900, 'x') + " -f 12");
  EXPECT_EQ(shortened.size(), FailedNeeds::longest_command);
  EXPECT_TRUE(shortened.starts_with("blender ") && shortened.ends_with(" -f 12"));
}

}  // namespace
}  // namespace vproc::test
