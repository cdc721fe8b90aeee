// Counts of a job's needs, through moves and failures.
#include <gtest/gtest.h>

#include "base/callbacks.h"
#include "client/history_requests.h"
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

// As `vp frames` finds it: the scribe's answer, and then the book.
std::vector<Attempt> history_of(ServedCluster& cluster, NodeId node, JobId job) {
  FrameClient asker(cluster, node);
  const auto recent =
      asker.await<ListUnwritten::Reply>(asker.start(ListUnwritten{{job.number}}), Kind::reply).value();
  Volume volume = cluster.volumes[job];
  for (const history::Page& page : recent.pages) volume.add(page);
  std::vector<Attempt> attempts;
  attempts.reserve(volume.attempts.size());
  for (const auto& [key, attempt] : volume.attempts) attempts.push_back(attempt);
  return attempts;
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
      EXPECT_EQ(progress.counts().done, count_of(said, "=0\n"));
      EXPECT_EQ(progress.counts().failed, 60 - progress.counts().done);
      const std::vector<Attempt> attempts = history_of(cluster, home, *client.job);
      EXPECT_EQ(attempts.size(), 60U);
      EXPECT_EQ(std::ranges::count(attempts, Status::exited(0), &Attempt::status), progress.counts().done);
      EXPECT_EQ(std::ranges::count(attempts, Status::exited(1), &Attempt::status), count_of(said, "=1\n"));
      EXPECT_EQ(std::ranges::count(attempts, Status::node_failure(), &Attempt::status),
                count_of(said, "=137\n"));
    }
    for (const Member& member : cluster.view().members)
      EXPECT_EQ(cluster.layers<Services>(member.node).clients.jobs().progress_entries(), 0U);
  });
}

// `said` has a line "=PID STATUS" for each need.
void expect_all_as_told(ServedCluster& cluster, NodeId node, JobId job, const std::string& said) {
  const Tally counts = row_of(cluster, node, job).record.progress.or_blank().counts();
  EXPECT_EQ(counts.done, count_of(said, " 0\n"));
  EXPECT_EQ(counts.failed, count_of(said, "=") - count_of(said, " 0\n"));
  const std::vector<Attempt> attempts = history_of(cluster, node, job);
  EXPECT_EQ(attempts.size(), count_of(said, "="));
  for (const Attempt& attempt : attempts) {
    ASSERT_TRUE(attempt.status) << attempt.pid;
    const std::string line = fmt::format("={} {}\n", attempt.pid, attempt.status->shell_code());
    EXPECT_EQ(count_of(said, line), 1U) << line;
  }
}

// The node's last messages are lost at random. Those of a need that ends at once are all among them.
TEST(Progress, CountsAndHistoryAreWhatTheParentSawThoughNodesDieAsNeedsEnd) {
  int corrected = 0;
  for (std::uint64_t seed = 1; seed <= 120; ++seed) {
    ServedCluster cluster({.nodes = 7, .seed = seed});
    ASSERT_TRUE(cluster.await_ready());
    for (const NodeId id : cluster.nodes()) {
      if (id == NodeId{7}) continue;
      cluster.on(id, [&cluster, id](Node& node) {
        add_listener(node.room().hooks().ended,
                     [&cluster, id](Vproc&, const std::string&, Status) { cluster.crash(id); });
      });
    }
    RoamingClient client(cluster);
    const std::string frame = seed % 2 == 0 ? "sleep 2" : "true";
    client.run("need sleep 1 & a=$!; need " + frame + " & for p in $! $a; do wait $p; echo =$p $?; done",
               NodeId{7}, PlacePolicy::here);
    ASSERT_EQ(client.await_end(60s), Status::exited(0));
    const std::string& said = client.devices.output;
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, said));
    cluster.run_for(200ms);  // The job may have ended before any verdict.
    const JobRecord early = row_of(cluster, NodeId{7}, *client.job).record;
    const Tally counts = early.progress.or_blank().counts();
    EXPECT_TRUE(!early.has_exact_counts() ||
                (counts.done == count_of(said, " 0\n") && counts.failed == 2 - counts.done));
    for (const Duration later : {20s, 100s}) {
      cluster.run_for(later);
      expect_all_as_told(cluster, NodeId{7}, *client.job, said);
    }
    corrected +=
        row_of(cluster, NodeId{7}, *client.job).record.progress.or_blank().corrections.empty() ? 0 : 1;
  }
  EXPECT_GT(corrected, 0) << "no run has staged the race";
}

// A node that is cut off runs on until its lease ends, and if it is the scribe, writes what only it has seen.
TEST(Progress, CountsAndHistoryAreWhatTheParentSawThoughBusyNodesCrashOrAreCutOff) {
  sim::for_each_seed(sim::Seeds::fixed(40), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .obituary_percent = 50, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const NodeId home = cluster.any_node();
    RoamingClient client(cluster);
    client.run(
        R"(frame() { sleep 0.0$(($1 % 3))$(($1 % 7)); [ $(($1 % 4)) != 0 ] || migrate $((1 + $1 % 7)); return $(($1 % 5 == 0)); }
      i=0; while [ $((i += 1)) -le 200 ]; do need frame $i 2>&- & all="$all $!"; done
      echo up; for each in $all; do wait $each; echo "=$each $?"; done)",
        home, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    cluster.run_for(cluster.random().between(0ms, 60ms));
    NodeId victim = history::scribe_of(cluster.layers<Services>(home).roster);
    if (seed % 4 >= 2) victim = cluster.any_node();
    if (victim == home) return;
    for (const NodeId other : cluster.nodes()) {
      if (seed % 2 == 0 && other != victim) cluster.network().cut(victim, other);
    }
    if (seed % 2 != 0) cluster.crash(victim);
    ASSERT_EQ(client.await_end(600s), Status::exited(0));
    for (const Duration later : {15s, 100s}) {
      cluster.run_for(later);
      expect_all_as_told(cluster, home, *client.job, client.devices.output);
    }
  });
}

TEST(Progress, TheCountsStayExactIfANodeGoesAfterADrainOrAfterTheJob) {
  for (const bool drains : {false, true}) {
    ServedCluster cluster(7);
    RoamingClient client(cluster);
    client.run(shot, NodeId{7}, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    if (drains) {
      cluster.on(NodeId{6}, [&cluster](Node&) { cluster.membership(NodeId{6}).set_draining(true); });
      cluster.run_for(8s);
      cluster.crash(NodeId{6});
    }
    ASSERT_EQ(client.await_end(600s), Status::exited(0));
    const auto list = [&] { return row_of(cluster, NodeId{7}, *client.job); };
    JobRow first = list();
    while (!first.record.ended) first = list();
    EXPECT_TRUE(first.record.has_exact_counts()) << drains;
    cluster.crash(NodeId{5});
    cluster.run_for(100s);
    const JobRow row = row_of(cluster, NodeId{7}, *client.job);
    EXPECT_TRUE(row.record.has_exact_counts()) << drains;
    EXPECT_EQ(row.record.has_lost_processes(), false);
  }
}

// The nodes fail within moments of one another and of the job's end, so their verdicts come in any order.
TEST(Progress, ExactCountsAreRightWhicheverNodesFailAsTheJobEnds) {
  int exact = 0, inexact = 0;
  sim::for_each_seed(sim::Seeds::fixed(150), [&](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .obituary_percent = 50, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    RoamingClient client(cluster);
    client.run("for i in 1 2 3 4 5 6 7; do need sleep 1 & done; wait", cluster.any_node(), PlacePolicy::here);
    ASSERT_EQ(client.await_end(60s), Status::exited(0));
    for (const NodeId node : cluster.nodes()) {
      if ((seed >> (number_of(node) - 1)) % 2 == 0) continue;
      cluster.restart(node);
      cluster.run_for(cluster.random().between(0ms, 60ms));
    }
    cluster.run_for(100s);
    const JobRecord record = row_of(cluster, NodeId{1}, *client.job).record;
    ++(record.has_exact_counts() ? exact : inexact);
    EXPECT_TRUE(!record.has_exact_counts() || record.progress.or_blank().counts().done == 7);
    EXPECT_EQ(record.progress.or_blank().counts().failed, 0U);
    const Volume& volume = cluster.volumes[*client.job];
    EXPECT_TRUE(volume.attempts.size() == 7 || !volume.reckoning || volume.reckoning->lost_witnesses ||
                volume.reckoning->attempts == 7);
  });
  EXPECT_GT(exact, 0);
  EXPECT_GT(inexact, 0);
}

TEST(Progress, AJobsRecordIsClosedThoughEveryNodeThatHeardOfItsFirstNeedHasGone) {
  sim::for_each_seed(sim::Seeds::fixed(10), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 7, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    RoamingClient client(cluster);
    client.run("migrate 7; need true; echo up; sleep 120; need true", NodeId{6}, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    for (const NodeId node : cluster.nodes()) {
      cluster.run_for(15s);
      if (node != NodeId{7}) cluster.restart(node);
    }
    cluster.run_for(100s);
    const JobRecord record = row_of(cluster, NodeId{7}, *client.job).record;
    EXPECT_EQ(record.progress.or_blank().stage, Progress::Stage::closed);
    EXPECT_EQ(record.progress.or_blank().counts().done, 2U);
    EXPECT_FALSE(cluster.volumes[*client.job].reckoning.value().lost_witnesses);
  });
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

// Nodes crash at any moment, the scribe most often, while frames move and the book is slow or refuses.
TEST(History, HasEachAttemptAsItsParentSawItThroughCrashesMovesAndABookThatFails) {
  std::size_t presumed = 0, moved = 0;
  sim::for_each_seed(sim::Seeds::fixed(60), [&](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 9, .seed = seed, .weather = {.skew = 5ms}, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    const NodeId home{9};
    RoamingClient client(cluster);
    client.run(
        R"(frame() { sleep 1.$1; [ $(($1 % 4)) != 0 ] || migrate $((1 + $1 % 8)); sleep 1; return $(($1 % 5 == 0)); }
      echo up; i=0; while [ $((i += 1)) -le 60 ]; do need --name f$i frame $i 2>&- & all="$all $!"; sleep 0.5; done
      for each in $all; do wait $each; echo "=$each $?"; done)",
        home, PlacePolicy::here);
    ASSERT_TRUE(client.await_output("up\n"));
    for (int fault = 0; fault < 3; ++fault) {
      cluster.book_refuses = (seed + fault) % 3 == 0;
      cluster.book_delay = cluster.random().between(0ms, 3s);
      cluster.run_for(cluster.random().between(0ms, 3s));
      NodeId victim = cluster.any_node();
      if ((seed >> fault) % 2 == 0) victim = history::scribe_of(cluster.layers<Services>(home).roster);
      if (victim != home) cluster.restart(victim);
      cluster.run_for(9s);
    }
    ASSERT_EQ(client.await_end(600s), Status::exited(0));
    cluster.run_for(cluster.random().between(0ms, 60s));
    cluster.book_refuses = false;
    cluster.run_for(100s);

    const Volume& volume = cluster.volumes[*client.job];
    ASSERT_TRUE(volume.reckoning);
    EXPECT_GE(volume.attempts.size(), volume.reckoning->attempts);
    std::size_t seen_to_end = 0;
    std::set<std::string> names;
    for (const auto& [key, attempt] : volume.attempts) {
      const std::string line = fmt::format("={} {}\n", attempt.pid, attempt.status->shell_code());
      EXPECT_EQ(count_of(client.devices.output, line), 1U) << line;
      EXPECT_TRUE(names.insert(attempt.need.name).second) << attempt.need.name;
      seen_to_end += count_of(client.devices.output, fmt::format("={} 137", attempt.pid)) == 0 ? 1 : 0;
      presumed += attempt.is_presumed ? 1 : 0;
      moved += attempt.moves;
    }
    EXPECT_EQ(seen_to_end, 60 - count_of(client.devices.output, " 137\n"));
    EXPECT_EQ(names.size(), 60U);
    for (const Member& member : cluster.view().members)
      EXPECT_EQ(cluster.layers<Services>(member.node).clients.history().size(), 0U);
  });
  EXPECT_GT(presumed, 0U);
  EXPECT_GT(moved, 0U);
}

TEST(History, EachJobNamesTheOneBeforeItWhicheverCoordinatorsAreReplaced) {
  sim::for_each_seed(sim::Seeds::fixed(5), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 5, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    std::uint32_t earlier = 0;
    for (const int restarts : {0, 1, 3, 10, 0}) {
      RoamingClient client(cluster);
      client.run("need true", cluster.any_node());
      ASSERT_EQ(client.await_end(60s), Status::exited(0));
      cluster.run_for(cluster.random().between(0s, 1s));
      for (int left = restarts; left > 0; --left) {
        cluster.restart(restarts <= 3 ? history::scribe_of(cluster.layers<Services>(NodeId{1}).roster)
                                      : NodeId(1 + left % 5));
        cluster.run_for(15s);
      }
      cluster.run_for(5s);
      const std::optional<history::Reckoning>& reckoning = cluster.volumes[*client.job].reckoning;
      ASSERT_TRUE(reckoning) << restarts;
      EXPECT_EQ(reckoning->forerunner.value_or(history::Forerunner()).job, earlier) << restarts;
      earlier = client.job->number;
    }
  });
}

TEST(History, WhatCannotBeWrittenOutlivesAnyNumberOfFailuresInTurn) {
  sim::for_each_seed(sim::Seeds::fixed(10), [](std::uint64_t seed, bool trace) {
    ServedCluster cluster({.nodes = 5, .seed = seed, .trace = trace});
    ASSERT_TRUE(cluster.await_ready());
    cluster.book_refuses = true;
    RoamingClient client(cluster);
    client.run(shot, NodeId{5}, PlacePolicy::here);
    ASSERT_EQ(client.await_end(600s), Status::exited(0));
    for (int failure = 0; failure < 20; ++failure) {
      cluster.restart(cluster.any_node());
      cluster.run_for(15s);
    }
    EXPECT_EQ(history_of(cluster, NodeId{1}, *client.job).size(), 60U);
    cluster.book_refuses = false;
    cluster.run_for(10s);
    EXPECT_EQ(cluster.volumes[*client.job].attempts.size(), 60U);
    EXPECT_TRUE(cluster.volumes[*client.job].reckoning);
  });
}

}  // namespace
}  // namespace vproc::test
