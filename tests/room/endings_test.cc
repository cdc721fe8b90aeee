// How needs end before their time, are tried again, and give up their room.
#include "night.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

// Each grant looks for the first in line that lives.
TEST(Interrupt, OfALongQueueBringsNoGrantsForTheKilled) {
  constexpr std::size_t frames = 20'000, cores = 4;
  Farm farm({.nodes = 1, .capacity = [](NodeId) { return Capacity{cores, 64ULL << 30}; }});
  Cluster& cluster = farm.cluster();
  std::size_t grants = 0;
  cluster.observe([&](const Sent& sent) { grants += sent.name == room::Grant::name ? 1 : 0; });
  ASSERT_TRUE(cluster.await_ready());
  const JobId job = farm.start(
      {Uid{1}, fmt::format("while [ $((n += 1)) -le {} ]; do need sleep 999 & done; wait", frames)});
  const room::Queue& queue = cluster.node(NodeId{1})->room().queue();
  ASSERT_TRUE(cluster.run_until([&] { return queue.size() == frames - cores; }, 60s));
  grants = 0;
  farm.signal(Scope::of(job), SIGTERM);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.node(NodeId{1})->kernel().resident_count() == 0; }, 60s));
  EXPECT_LE(grants, 2 * cores);
}

TEST(Timeout, EndsTheWholeNeedWith124AndCountsNoTimeInTheQueue) {
  Night night({.nodes = 1});
  EXPECT_EQ(
      night.ready().run("need sleep 20 & sleep 1; need --timeout 5 vsh -c 'setsid sleep 99 & sleep 98'"),
      124);
  const Night::Attempt& timed = night.attempts.at(1);
  EXPECT_GE(timed.ended - timed.began, 5s);
  EXPECT_LT(timed.ended - timed.began, 5300ms);
  EXPECT_TRUE(night.processes("sleep").empty());
  EXPECT_EQ(night.run("need --timeout 5 sleep 4.99"), 0);
  night.expect_empty_tables();
}

TEST(Timeout, OfAnInnerNeedEndsThatAlone) {
  Night night({.nodes = 1});
  EXPECT_EQ(night.ready().run("need vsh -c 'sleep 5 & need --timeout 1 sleep 99; [ $? = 124 ] && wait $!'"),
            0);
}

TEST(Timeout, EndsWhatACommandThatSucceededHasLeftRunning) {
  Night night({.nodes = 1});
  EXPECT_EQ(night.ready().run("need --timeout 2 vsh -c 'sleep 99 &'"), 0);
  night.cluster.run_for(3s);
  EXPECT_TRUE(night.processes().empty());
}

TEST(Timeout, GoesOnThroughMovesAndStandsStillInAStop) {
  for_each_seed(Seeds::fixed(20), [](std::uint64_t seed, bool trace) {
    Night night({.nodes = 4, .seed = seed, .trace = trace});
    const JobId job = night.ready().start("need --timeout 10 vsh -c 'sleep 99 & sleep 99; :'");
    std::set<NodeId> visited;
    for (int moves = 0; moves < 16; ++moves) {
      night.cluster.run_for(night.cluster.random().between(200ms, 400ms));
      const Vproc& sleeper = *night.processes("sleep").at(0);
      visited.insert(sleeper.node());
      night.on(sleeper, [](Node& node, Vproc& tenant) { node.room().move_away(tenant, [](const auto&) {}); });
    }
    night.farm.signal(Scope::of(job), SIGSTOP);
    night.cluster.run_for(60s);
    night.farm.signal(Scope::of(job), SIGCONT);
    EXPECT_EQ(night.finish(job), 124);
    EXPECT_GT(visited.size(), 1U);
    const Duration ran = night.attempts.at(0).ended - night.attempts.at(0).began - 60s;
    EXPECT_TRUE(ran > 9800ms && ran < 10600ms) << ran / 1ms;
  });
}

TEST(Retry, IsOnlyForTheReasonsGiven) {
  Night night({.nodes = 3});
  night.ready();
  const auto attempts_of = [&](const std::string& need, int status) {
    night.attempts.clear();
    EXPECT_EQ(night.run("need --retry 2 " + need), status) << need;
    return night.attempts.size();
  };
  EXPECT_EQ(attempts_of("exit 7", 7), 1U);
  EXPECT_EQ(attempts_of("--on fail exit 7", 7), 3U);
  EXPECT_EQ(attempts_of("--on fail vsh -c 'kill -SEGV $$'", 139), 3U);
  EXPECT_EQ(attempts_of("--on fail vsh -c '[ $VP_ATTEMPT = 2 ]'", 0), 2U);
  EXPECT_EQ(attempts_of("--on timeout,memory exit 124", 124), 1U);
  EXPECT_EQ(attempts_of("--on fail --timeout 1 sleep 9", 124), 1U);
  EXPECT_EQ(attempts_of("--on timeout --timeout 1 sleep 9", 124), 3U);
}

TEST(Retry, NamesTheNodeThatFailedThoughTheAttemptWasStillOnItsWayThere) {
  Night night({.nodes = 4, .capacity = [](NodeId node) { return Capacity{number_of(node), 1 << 30}; }});
  std::vector<Notice> notices;
  night.ready().cluster.node(NodeId{1})->kernel().hooks().noticed = [&](JobId, const Notice& notice,
                                                                        const std::function<void()>& stored) {
    notices.push_back(notice);
    stored();
  };
  night.cluster.node(NodeId{4})->room().hooks().began = [&](Vproc&, const std::string&) {
    night.cluster.network().cut(NodeId{4}, NodeId{1});
    night.cluster.crash(NodeId{4});
  };
  night.start("need -c 4 --retry 1 sleep 9");
  ASSERT_TRUE(night.cluster.run_until([&] { return !notices.empty(); }, 60s));
  EXPECT_EQ(notices.back().text, "a need was tried again after node failure");
  EXPECT_TRUE(std::ranges::equal(notices.back().nodes, std::vector{NodeId{4}}));
}

TEST(Retry, WaitsForAnotherMachineAndUsesTheSameIfThereIsNone) {
  Night night({.nodes = 4, .nodes_per_machine = 2});
  night.ready().start("need -c 1 sleep 5 & need sleep 5 & need sleep 5; wait", 2);
  night.await_attempts(3);
  EXPECT_EQ(night.run("need --retry 3 --on fail false"), 1);
  ASSERT_EQ(night.attempts.size(), 7U);
  for (std::size_t i = 4; i < 7; ++i)
    EXPECT_FALSE(night.cluster.network().are_together(night.attempts[i].node, night.attempts[i - 1].node));
  Night alone({.nodes = 2, .nodes_per_machine = 2});
  EXPECT_EQ(alone.ready().run("need --retry 3 --on fail vsh -c '[ $VP_ATTEMPT = 4 ]'"), 0);
}

TEST(Retry, DoublesTheMemoryUpToTheLargestNodeThoughAWrapperHidesTheDeath) {
  Night night({.nodes = 2, .capacity = Night::cores(6)});
  const JobId job = night.ready().start("need --retry 3 --on memory vsh -c 'sleep 99; :'");
  for (std::size_t count = 1; count <= 4; ++count) {
    night.await_attempts(count);
    night.cluster.run_for(1s);
    night.on(*night.processes("sleep").at(0),
             [](Node&, Vproc& large) { large.exit(Status::out_of_memory()); });
  }
  EXPECT_EQ(night.finish(job), 137);
  EXPECT_EQ(night.attempts.back().status, Status::out_of_memory());
  std::vector<std::uint64_t> gibs;
  for (const Night::Attempt& attempt : night.attempts) gibs.push_back(attempt.memory >> 30);
  EXPECT_EQ(gibs, (std::vector<std::uint64_t>{1, 2, 4, 6}));
}

TEST(Retry, FindsItsInputAsTheFirstAttemptDid) {
  Night night({.nodes = 2});
  EXPECT_EQ(night.ready().run(R"sh(printf 'a\nb\n' >in
      need --retry 3 --on fail vsh -c 'read x; [ $x$VP_ATTEMPT = a3 ]' <in)sh"),
            0);
}

TEST(Retry, IsRefusedOnceAnAttemptHasReadFromAPipe) {
  Night night({.nodes = 2});
  EXPECT_EQ(night.ready().run("echo a | need --retry 3 --on fail vsh -c 'read x && exit 7; :'"), 7);
  EXPECT_EQ(night.attempts.size(), 1U);
}

TEST(Options, ThatCannotBeHonouredAreRefused) {
  Night night({.nodes = 1});
  night.ready();
  for (const std::string options :
       {"--on fail", "--retry 1 --on", "--retry 1 --on fail,", "--timeout 0", "--timeout 1h", "--timeout nan",
        "--evict park --local-tmp", "--evict TERM", "--evict STOP:1", "--evict TERM:-1"})
    EXPECT_EQ(night.run("need " + options + " true"), 2) << options;
  EXPECT_EQ(night.run("need need --evict TERM:1 true"), 1);
}

TEST(Strays, GiveUpTheRoomButNotTheCounts) {
  Night night({.nodes = 2});
  night.ready().farm.set_count("lic", 1);
  EXPECT_EQ(
      night.run("for f in 1 2 3 4 5; do need vsh -c '{ sleep 1; exec setsid sleep 99; } &' & done; wait"), 0);
  night.cluster.run_for(2s);
  EXPECT_EQ(night.processes("sleep 99").size(), 5U);
  EXPECT_TRUE(night.survey().nodes.empty());

  EXPECT_EQ(night.run("need -r lic vsh -c 'setsid sleep 50 &'"), 0);
  const JobId licensed = night.start("need -r lic true");
  night.cluster.run_for(1s);
  const NodeId first = night.processes("sleep 50").at(0)->node();
  night.on(*night.processes("sleep 50").at(0),
           [](Node& node, Vproc& stray) { node.room().move_away(stray, [](const auto&) {}); });
  EXPECT_EQ(night.finish(night.start("need sleep 2 & need sleep 2; wait"), 3s), 0);
  EXPECT_NE(night.processes("sleep 50").at(0)->node(), first);
  EXPECT_EQ(night.finish(licensed, 40s), -1);
  EXPECT_EQ(night.finish(licensed, 20s), 0);
  night.expect_empty_tables();
}

TEST(Strays, AreOnlyThoseThatLeftTheSessionAndOutlivedTheCommand) {
  Night night({.nodes = 1});
  night.ready();
  for (const std::string frame :
       {"sleep 5 &", "setsid sleep 1 & sleep 5", "exec setsid vsh -c \"sleep 5 &\""}) {
    night.attempts.clear();
    EXPECT_EQ(night.run("need vsh -c '" + frame + "' & sleep 0.1; need true; wait"), 0);
    EXPECT_GE(night.attempts.at(1).began - night.attempts.at(0).began, 5s) << frame;
  }
}

}  // namespace
}  // namespace vproc::sim
