// Output that is written behind, and input that is lent, against the wording of
// docs/internals/write-behind.md.
#include <fstream>

#include "scripts.h"
#include "sim/cluster/faults.h"

namespace vproc::sim {
namespace {

std::vector<std::string> lines_of(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream in(text);
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

// Each line is "NAME CAUSE...": its own name, and those of the lines that were written before something that
// its writer has seen. So a history shows by itself whether a line is lost, repeated or out of order. "NAME
// !WHO" says that WHO was reported killed by node failure, after which no line of WHO's may come.
const std::string witnesses = R"sh(exec 3>&1
  say() { n=$((n + 1)); echo "$me.$n $last $1" >&3; last=$me.$n; }
  begin() { me=$1 n=0; say; }
  chat() { say; (me=$me-sub$n; n=0; say); say $me-sub$n.1; }
  reap() { wait $1; case $?:$WAIT_REASON in *node\ failure) say "!$2" ;; $3:*) say $2.$3 ;; esac; }
  by_status() {
    for k in 1 2 3; do { begin $me-s$k; chat; sleep 0.00$k; say; exit $n; } & eval p$k=$!; done
    reap $p1 $me-s1 4; reap $p2 $me-s2 4; reap $p3 $me-s3 4; }
  by_signal() {
    trap "say $me-k.2" USR1; parent=$VPID
    { begin $me-k; say; kill -USR1 $parent 2>/dev/null; say; } & until wait $!; [ $? != 138 ]; do :; done; }
  by_pipe() {
    { begin $me-w; for k in 1 2 3; do say; echo $last; sleep 0.001; done; } |
      { exec 4<&0; { begin $me-r; while read -r cause; do say $cause; done; } <&4 & exec 4<&- <&-; wait; }; }
  by_end_of_file() {
    { begin $me-c; echo $me.2; say; exec >&-; sleep 0.02; } |
      { exec 4<&0; { read -r cause; read -r nothing; begin $me-e; [ "$faultless" ] && say $cause; } <&4 & exec 4<&- <&-; wait; }; }
  by_file() {
    file=$me; { begin $me-f; echo $last >$file; } & sleep 0.002
    while [ "$faultless" ] && [ ! -s $file ]; do sleep 0.001; done; [ -s $file ] && read -r cause <$file && say $cause; wait; }
  by_move() { for k in 2 3 4; do say; migrate $k 2>/dev/null; done; say; }
  begin root
  for way in status signal pipe end_of_file file move; do
    { begin $way; for round in 1 2 3; do me=$way$round; by_$way; sleep 0.05; done; say; } &
  done
  wait; say)sh";

void expect_causal(const std::string& output) {
  std::set<std::string> seen, dead;
  for (const std::string& line : lines_of(output)) {
    std::istringstream words(line);
    std::string name;
    words >> name;
    ASSERT_TRUE(seen.insert(name).second) << "repeated: " << line;
    ASSERT_FALSE(dead.contains(name.substr(0, name.find('.')))) << "after its writer's death: " << line;
    for (std::string cause; words >> cause;) {
      if (cause.starts_with('!')) {
        dead.insert(cause.substr(1));
      } else {
        ASSERT_TRUE(seen.contains(cause)) << "before its cause, or without it: " << line << "\n" << output;
      }
    }
  }
}

// Output is slow to reach the gateway from some nodes, so that anything which does not wait for it gets
// ahead.
void slow_some_routes(Cluster& cluster) {
  for (const NodeId from : cluster.nodes()) {
    if (from != NodeId{1} && cluster.random().percent(50))
      cluster.network().slow(from, NodeId{1}, cluster.random().any_scale(40ms, 4));
  }
}

void check_every_line_while_processes_move(const ClusterOptions& options) {
  ShellCluster farm(options);
  Cluster& cluster = farm.cluster();
  farm.start("faultless=1; " + witnesses);
  slow_some_routes(cluster);
  farm.shuffle(5ms);
  for (int turn = 0; turn < 12 && options.seed % 4 >= 2; ++turn) {
    cluster.run_for(cluster.random().any_scale(200ms, 6));
    if (cluster.random().percent(25)) farm.stop_client(cluster.random().between(0ms, 1500ms));
    if (cluster.random().percent(40)) farm.reconnect(cluster.any_node());
  }
  expect_clean_end(farm);
  expect_causal(farm.devices.output);
  EXPECT_EQ(lines_of(farm.devices.output).size(), 134);
  EXPECT_TRUE(farm.notices().all().empty());
}

TEST(Behind, EveryLineComesOnceAndAfterItsCausesWhileProcessesMoveAndTheClientStopsAndReconnects) {
  for_seeds(40, check_every_line_while_processes_move);
}

// With this seed the routes are so slow that moves are asked for faster than they finish.
TEST(Behind, AProcessThatMovesItselfGetsItsTurnAmongEndlessOtherMoves) {
  check_every_line_while_processes_move(options_for(268, false));
}

TEST(Behind, AProcessMovesItselfAgainAndAgainThoughOthersAskFasterThanItCanMove) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    for (const NodeId from : farm.cluster().nodes()) {
      for (const NodeId to : farm.cluster().nodes()) {
        if (from != to) farm.cluster().network().slow(from, to, 20ms);
      }
    }
    farm.start("for n in 2 3 4 5 6 1 2 3 4 5; do migrate $n || exit; done; echo done");
    farm.shuffle(5ms);
    ASSERT_TRUE(await_output(farm, "done\n"));
    expect_clean_end(farm);
  });
}

TEST(Behind, ACrashLosesOnlyLinesWhoseEffectsNobodyHasSeen) {
  for_seeds(100, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    Faults faults(cluster);
    farm.start(witnesses);
    slow_some_routes(cluster);
    farm.shuffle(10ms);
    for (int crash = 0; crash < 2; ++crash) {
      const auto victim = static_cast<NodeId>(cluster.random().between(2, 6));
      cluster.after(cluster.random().between(0ms, 400ms), [&cluster, victim] { cluster.crash(victim); });
    }
    if (options.seed % 3 == 0)
      faults.aim(cluster.random().one_of({"ToClient", "FromClient", "Ask"}), cluster.random().between(1, 60));
    cluster.run_for(12s);
    faults.stop();
    ASSERT_TRUE(cluster.await_ready());
    farm.reconnect(NodeId{2});
    expect_clean_end(farm);
    expect_causal(farm.devices.output);
  });
}

// Readers on three nodes share the input. A line is missing only if it was printed by none, and is then still
// unread.
TEST(Behind, LentInputIsReadOnceAndNoneIsSkippedThoughABorrowerDies) {
  for_seeds(40, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    farm.devices.input = numbered("in", 3000);
    farm.start(R"(exec 4<&0; for n in 2 3 5; do
      { migrate $n; while read -r line; do echo "$line"; case $line in *00) sleep 0.01; esac; done; } <&4 & done; wait)");
    const bool crashes = options.seed % 4 < 2;
    if (!crashes) farm.shuffle(3ms);
    ASSERT_TRUE(await_output(farm, "in 5\n"));
    cluster.run_for(cluster.random().between(0ms, 40ms));
    if (crashes) cluster.crash(NodeId{5});
    if (options.seed % 3 == 0) farm.reconnect(NodeId{4});
    expect_clean_end(farm);
    const std::vector<std::string> lines = lines_of(farm.devices.output);
    EXPECT_EQ(std::set(lines.begin(), lines.end()).size(), lines.size()) << "a line was read twice";
    // A process that dies between a read at the client and its echo has taken that line, as on one machine.
    EXPECT_GE(lines.size(), crashes ? 2999 : 3000);
    EXPECT_EQ(farm.devices.input, "");
  });
}

TEST(Behind, WhatAJobLeavesOfLentInputIsStillThere) {
  ShellCluster farm({.nodes = 3});
  farm.devices.input = numbered("in", 900);
  farm.start("migrate 2; until [ \"$line\" = 'in 499' ]; do read -r line; done");
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.input, numbered("in", 900).substr(numbered("in", 500).size()));
}

TEST(Behind, AFileThatIsReadAheadKeepsItsOffsetForOtherNodesAndShowsWhatItsReaderWrites) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.disk.create("/tmp/list")->bytes = numbered("in", 400);
    farm.start(R"sh(some() { i=0; while [ $((i += 1)) -le 20 ] && read -r line; do echo "$line"; done; }
      { for turn in 1 2 3 4 5; do some; some <&4 & wait; sleep 0.02; done; some; : >list; some; } <list 4<&0)sh");
    if (options.seed > 5) farm.shuffle(2ms);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, numbered("in", 220));
  });
}

// Word of the broken connection is slow, so the writer's next lines reach the new one ahead of those that
// were lost.
TEST(Behind, NoLineOvertakesOneThatWasLostWithTheConnection) {
  ShellCluster farm({.nodes = 3});
  farm.start("migrate 2; i=0; while [ $i -lt 50 ]; do echo a $i; i=$((i + 1)); sleep 0.005; done");
  ASSERT_TRUE(await_output(farm, "a 5\n"));
  farm.cluster().network().slow(NodeId{1}, NodeId{2}, 50ms);
  farm.stop_client(20ms);
  farm.cluster().run_for(15ms);
  farm.reconnect(NodeId{1});
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, numbered("a", 50));
}

TEST(Behind, ALoopOfManyLinesMakesFewRequests) {
  ShellCluster farm({.nodes = 3});
  int requests = 0;
  farm.cluster().observe([&](const Sent& sent) { requests += sent.name == "ToClient" ? 1 : 0; });
  farm.devices.input = numbered("in", 5000);
  farm.start(tools + "migrate 2; copy | copy");
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, numbered("in", 5000));
  EXPECT_LT(requests, 500);
}

// Node 2 cannot reach the gateway for a long time, so only what its exit carries can get there.
TEST(Behind, AChildsLastLineAndItsExitCostNoRoundTrip) {
  ShellCluster farm({.nodes = 3});
  farm.start("migrate 3; { migrate 2; sleep 1; echo child; exit 0; } & echo set; wait; echo parent");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().run_for(500ms);
  farm.cluster().network().slow(NodeId{2}, NodeId{1}, 200ms);
  farm.cluster().run_for(600ms);
  EXPECT_EQ(farm.devices.output, "set\nchild\nparent\n");
  EXPECT_EQ(farm.status(), Status::exited(0));
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\nchild\nparent\n");
}

// The client acknowledges nothing, so only exits that wait for no acknowledgement can reach the shot's first
// process.
TEST(Behind, InTheMainJobOnlyTheFirstProcessWaitsForTheClient) {
  std::ifstream file(SHOT_SCRIPT);
  const std::string shot{std::istreambuf_iterator<char>(file), {}};
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    ShellCluster farm({.nodes = 6, .seed = seed, .balancing = false});
    farm.start("set -- 7 1 2 3 30 1 20 40 5 2 9\n" + shot);
    farm.cluster().run_for(1s);
    farm.stop_client(1s);
    farm.signal(Scope::of(farm.job()), SIGINT);
    farm.cluster().run_for(100ms);
    std::size_t processes = 0;
    for (const NodeId node : farm.cluster().nodes())
      processes += farm.cluster().node(node)->kernel().resident_count();
    EXPECT_EQ(processes, 1);
    EXPECT_FALSE(farm.status());
    expect_clean_end(farm);
    EXPECT_EQ(farm.status(), Status::exited(130));
    EXPECT_EQ(lines_of(by_writer(farm.devices.output)["collected"]).size(), 11);
  }
}

// In each script, a process on node 2 says "a" after a second, and then causes "b" on node 3. Only an exit
// may carry, and only the lines of ended processes, so nothing can appear until node 2's slow route has
// brought "a".
TEST(Behind, EverythingElseWaitsForTheLinesThatCameBeforeIt) {
  const std::map<std::string, std::string> scripts{
      {"move", "migrate 2; sleep 1; echo a; migrate 3; echo b"},
      {"placement", "migrate 2; sleep 1; echo a; for i in 1 2 3 4 5 6; do echo b & done"},
      {"close", "migrate 3; { migrate 2; sleep 1; echo a >&3; exec >&-; sleep 1; } | { read x; echo b; }"},
      {"living neighbour",
       "migrate 3; { migrate 2; sleep 1; echo a; sleep 1; } & { migrate 2; sleep 1.05; echo a; :; } & wait "
       "$!; "
       "echo b"},
      {"local pipe",
       "migrate 2; sleep 1; { echo a >&3; echo go; sleep 1; } | { read x; migrate 3; echo b; }"},
      {"local status", "migrate 2; sleep 1; (echo a); migrate 3; echo b"},
      {"stop",
       "migrate 3; set -m; { migrate 2; sleep 1; echo a; sleep 1; } & p=$!; { migrate 3; sleep 1.05; "
       "kill -STOP $p; } & wait $p; echo b; kill -CONT $p"}};
  for (const auto& [way, script] : scripts) {
    SCOPED_TRACE(way);
    ShellCluster farm({.nodes = 4});
    farm.start("exec 3>&1; " + script, NodeId{4});
    farm.reconnect(NodeId{1});
    farm.cluster().run_for(800ms);
    farm.cluster().network().slow(NodeId{2}, NodeId{1}, 300ms);
    farm.cluster().run_for(450ms);
    EXPECT_EQ(farm.devices.output, "");
    expect_clean_end(farm);
    EXPECT_TRUE(farm.devices.output.starts_with("a\n") && farm.devices.output.ends_with("b\n"))
        << farm.devices.output;
  }
}

TEST(Behind, TheClientKnowsWhatWasReadBeforeAFileCanShowIt) {
  ShellCluster farm({.nodes = 3});
  farm.devices.input = numbered("in", 9);
  farm.start("migrate 2; sleep 1; read x; read x; read x; read x; read x; : >done");
  farm.cluster().run_for(500ms);
  farm.cluster().network().slow(NodeId{2}, NodeId{1}, 3ms);
  ASSERT_TRUE(farm.cluster().run_until([&] { return farm.disk.find("/tmp/done") != nullptr; }, 5s));
  EXPECT_EQ(farm.devices.input, "in 5\nin 6\nin 7\nin 8\n");
}

TEST(Behind, AnOrdinaryMoveWaitsForOutputThatNoGatewayHas) {
  ShellCluster farm({.nodes = 3});
  farm.start("migrate 2; sleep 1; echo a; migrate 3; whereami");
  farm.cluster().run_for(500ms);
  farm.disconnect(ClientPlace::State::attached);
  farm.cluster().run_for(5s);
  EXPECT_EQ(farm.moves(), 1);
  farm.reconnect(NodeId{1});
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "a\n3\n");
}

TEST(Behind, NeitherAFileNorTheJobsStatusGetsAheadOfACarriedLine) {
  for (const std::string rest : {"; : >done", ""}) {
    ShellCluster farm({.nodes = 3});
    farm.start("migrate 3; { migrate 2; sleep 1; echo part; exit 0; } & echo set; wait" + rest);
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.stop_client(5s);
    farm.cluster().run_for(4s);
    EXPECT_EQ(farm.disk.find("/tmp/done"), nullptr);
    EXPECT_FALSE(farm.status());
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "set\npart\n");
  }
}

TEST(Behind, OnlySigkillPassesTheOutputOfASilentClientAndThatIsNoted) {
  ShellCluster farm({.nodes = 3});
  farm.start("migrate 2; echo set; sleep 1; echo last; exec sleep 99");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.stop_client(20s);
  farm.cluster().run_for(2s);
  farm.signal(Scope::of(farm.job()), SIGTERM);
  farm.cluster().run_for(2s);
  EXPECT_FALSE(farm.status());
  farm.signal(Scope::of(farm.job()), SIGKILL);
  farm.cluster().run_for(100ms);
  EXPECT_EQ(farm.status(), Status::killed(SIGTERM));
  ASSERT_EQ(farm.notices().all().size(), 1);
  EXPECT_EQ(farm.notices().all()[0].text, output_in_doubt);
  ASSERT_TRUE(await_output(farm, "last\n"));
}

TEST(Behind, ADrainHandsUnacknowledgedOutputToAnotherNode) {
  ShellCluster farm({.nodes = 6});
  Cluster& cluster = farm.cluster();
  farm.start("migrate 4; echo set; sleep 1; echo one; sleep 20; echo two");
  ASSERT_TRUE(await_output(farm, "set\n"));
  cluster.run_for(100ms);
  farm.disconnect(ClientPlace::State::attached);
  cluster.run_for(3s);
  cluster.on(NodeId{4}, [&](Node&) { cluster.membership(NodeId{4}).set_draining(true); });
  ASSERT_TRUE(cluster.run_until([&] { return cluster.node(NodeId{4})->kernel().is_dispensable(); }, 5s));
  cluster.crash(NodeId{4});
  cluster.run_for(8s);
  farm.reconnect(NodeId{1});
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\none\ntwo\n");
}

// The child moves while the client is silent, and dies. Then the connection breaks, with its line and its
// parent's in it, and the child's old node is the slowest to say its part again.
TEST(Behind, NoLineComesAfterWordOfItsWritersDeathThoughItMovedAndTheConnectionBroke) {
  for (const bool breaks_first : {false, true}) {
    ShellCluster farm({.nodes = 6});
    Cluster& cluster = farm.cluster();
    farm.start(
        "{ migrate 4; echo set; sleep 1; echo last; migrate 5; sleep 99; } & wait $!; echo $WAIT_REASON");
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.stop_client(breaks_first ? 3s : 20s);
    cluster.run_for(2s);
    ASSERT_EQ(cluster.node(NodeId{5})->kernel().resident_count(), 1);
    cluster.crash(NodeId{5});
    if (breaks_first) {
      farm.disconnect(ClientPlace::State::attached);
      cluster.network().slow_data(NodeId{4}, NodeId{2}, 200ms);
      ASSERT_TRUE(
          cluster.run_until([&] { return !cluster.node(NodeId{1})->roster().is_up(NodeId{5}); }, 10s));
    } else {
      cluster.run_for(10s);
      cluster.network().slow_data(NodeId{4}, NodeId{2}, 700ms);
    }
    farm.reconnect(NodeId{2});
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "set\nlast\nkilled by node failure\n");
  }
}

// As above, but the old node cannot reach the new gateway for seconds after the verdict.
TEST(Behind, NoLineComesAfterWordOfItsWritersDeathHoweverLongItsOldNodeIsSilent) {
  ShellCluster farm({.nodes = 6});
  Cluster& cluster = farm.cluster();
  farm.start(
      "{ migrate 4; echo set; sleep 1; echo last; migrate 5; sleep 99; } & wait $!; echo $WAIT_REASON");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.stop_client(3s);
  cluster.run_for(2s);
  cluster.crash(NodeId{5});
  farm.disconnect(ClientPlace::State::attached);
  cluster.network().slow_data(NodeId{4}, NodeId{2}, 2500ms);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.node(NodeId{1})->roster().is_up(NodeId{5}); }, 10s));
  farm.reconnect(NodeId{2});
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\nlast\nkilled by node failure\n");
}

// The client finds a node only after a second death, for which node 7 cannot give its last words. If the
// child's old node has some for the first death, the report must still wait for them.
TEST(Behind, WordOfAnEarlierDeathWaitsOnlyForTheLastWordsOfThatDeath) {
  for (const bool has_last_words : {false, true}) {
    ShellCluster farm({.nodes = 8, .balancing = false});
    Cluster& cluster = farm.cluster();
    const NodeId gateway{8};
    const auto kill = [&](NodeId node) {
      cluster.crash(node);
      return cluster.run_until([&] { return !cluster.node(NodeId{1})->roster().is_up(node); }, 10s);
    };
    farm.start(
        "{ migrate 4; echo set; sleep 1; echo last; migrate 5; sleep 99; } & wait $!; echo $WAIT_REASON");
    ASSERT_TRUE(await_output(farm, "set\n"));
    if (has_last_words) farm.stop_client(3s);
    cluster.run_for(2s);
    farm.disconnect(ClientPlace::State::attached);
    cluster.network().slow_data(NodeId{4}, gateway, 20s);
    ASSERT_TRUE(kill(NodeId{5}));
    cluster.run_for(1s);
    for (const NodeId to : cluster.nodes()) cluster.network().slow_data(NodeId{7}, to, 20s);
    ASSERT_TRUE(kill(NodeId{6}));
    farm.reconnect(gateway);
    cluster.run_for(2s);
    const std::string all = "set\nlast\nkilled by node failure\n";
    EXPECT_EQ(farm.devices.output, has_last_words ? "set\n" : all);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, all);
  }
}

// The gateway holds everything from node 6's death on, since its client has reconnected, no view settles,
// and node 7 cannot say that it has given its last words.
// Meanwhile a child writes and dies, its parent says so and moves, and the parent's new node dies too. The
// parent's last words must come after the child's line, and before word of its own death.
TEST(Behind, LastWordsDoNotPassTheHeldLineOfAProcessWhoseDeathTheyReport) {
  ShellCluster farm({.nodes = 7});
  Cluster& cluster = farm.cluster();
  const NodeId gateway{2};
  farm.start(R"({ migrate 3; { migrate 5; echo set; sleep 10; echo last; sleep 99; } & wait $!
      echo child $WAIT_REASON; migrate 4; sleep 99; } & wait $!; echo parent $WAIT_REASON)");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.reconnect(gateway);
  Barrier::Done settle;
  cluster.on(gateway, [&](Node& node) {
    node.barrier().add_participant([&](Barrier::Done done) { settle = std::move(done); });
  });
  for (const NodeId to : cluster.nodes()) cluster.network().slow_data(NodeId{7}, to, 50s);
  cluster.crash(NodeId{6});
  cluster.run_for(15s);
  cluster.crash(NodeId{5});
  cluster.run_for(15s);
  ASSERT_EQ(cluster.node(NodeId{4})->kernel().resident_count(), 1);
  cluster.crash(NodeId{4});
  cluster.run_for(15s);
  ASSERT_EQ(farm.devices.output, "set\n");
  cluster.on(gateway, [&](Node&) { settle(); });
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\nlast\nchild killed by node failure\nparent killed by node failure\n");
}

// The line is held as above, and its writer is moved because the gateway has it. Then both its nodes die.
TEST(Behind, AHeldLineArrivesOnceItsWriterWasSeenToMoveThoughBothItsNodesDie) {
  ShellCluster farm({.nodes = 7});
  Cluster& cluster = farm.cluster();
  const NodeId gateway{2};
  farm.start(R"({ migrate 5; echo set; sleep 10; echo last; sleep 99; } & sleep 12
      migrate $! 4 && echo moved; wait $!; echo $WAIT_REASON)");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.reconnect(gateway);
  Barrier::Done settle;
  cluster.on(gateway, [&](Node& node) {
    node.barrier().add_participant([&](Barrier::Done done) { settle = std::move(done); });
  });
  for (const NodeId to : cluster.nodes()) cluster.network().slow_data(NodeId{7}, to, 50s);
  cluster.crash(NodeId{6});
  cluster.run_for(15s);
  cluster.crash(NodeId{5});
  cluster.crash(NodeId{4});
  cluster.run_for(15s);
  ASSERT_EQ(farm.devices.output, "set\n");
  cluster.on(gateway, [&](Node&) { settle(); });
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\nlast\nmoved\nkilled by node failure\n");
}

// The second time, a death interrupts the catching up, which starts again when that view has settled.
TEST(Behind, AClientThatHasCaughtUpAfterReconnectingHearsOfADeathBeforeTheViewSettles) {
  for (const bool is_interrupted : {false, true}) {
    ShellCluster farm({.nodes = 7, .balancing = false});
    Cluster& cluster = farm.cluster();
    const NodeId gateway{2};
    farm.start("{ migrate 5; echo set; sleep 99; } & wait $!; echo $WAIT_REASON");
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.reconnect(gateway);
    if (is_interrupted) cluster.crash(NodeId{6});
    cluster.run_for(15s);
    Barrier::Done settle;
    cluster.on(gateway, [&](Node& node) {
      node.barrier().add_participant([&](Barrier::Done done) { settle = std::move(done); });
    });
    cluster.crash(NodeId{5});
    cluster.run_for(10s);
    EXPECT_EQ(farm.devices.output, "set\nkilled by node failure\n");
    cluster.on(gateway, [&](Node&) { settle(); });
    expect_clean_end(farm);
  }
}

// A slow node keeps the view from settling.
TEST(Behind, AClientThatHasCaughtUpAfterASilenceHearsOfADeathAtOnce) {
  ShellCluster farm({.nodes = 6});
  Cluster& cluster = farm.cluster();
  farm.start("{ migrate 5; echo set; sleep 1; echo late; sleep 99; } & wait $!; echo $WAIT_REASON");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.stop_client(3s);
  ASSERT_TRUE(await_output(farm, "set\nlate\n"));
  cluster.run_for(1s);
  cluster.crash(NodeId{5});
  for (const NodeId to : cluster.nodes()) cluster.network().slow_data(NodeId{6}, to, 1s);
  ASSERT_TRUE(await_output(farm, "set\nlate\nkilled by node failure\n"));
  EXPECT_FALSE(cluster.node(NodeId{1})->barrier().is_settled());
}

// The talker dies while the output is paused. Its parent's word of that is among the last words of a later
// move, which are sent first.
TEST(Behind, LastWordsDoNotBringWordOfADeathAheadOfTheLinesThatWereHeld) {
  // A client that falls silent soon after it has reconnected has not yet caught up.
  const std::vector<std::pair<Attaching, Duration>> beginnings{
      {Attaching::first, 1s}, {Attaching::again, 1s}, {Attaching::again, 10ms}, {Attaching::again, 0s}};
  for (const auto& [attaching, before_silence] : beginnings) {
    ShellCluster farm({.nodes = 20, .balancing = false});
    Cluster& cluster = farm.cluster();
    farm.start(R"({ migrate 5; while sleep 0.1; do echo tick; done; } & echo set; wait $!; echo $WAIT_REASON
                  sleep 1; { migrate 4; sleep 99; } & wait)");
    ASSERT_TRUE(await_output(farm, "set\ntick\n"));
    if (attaching == Attaching::again) farm.reconnect(NodeId{1});
    cluster.run_for(before_silence);
    farm.stop_client(5s);
    // Each crashes before the verdict on the last, so no view settles.
    for (const NodeId victim : {NodeId{3}, NodeId{7}, NodeId{5}, NodeId{8}, NodeId{9}, NodeId{4}}) {
      cluster.crash(victim);
      cluster.run_for(2500ms);
    }
    expect_clean_end(farm);
    EXPECT_TRUE(farm.devices.output.ends_with("tick\nkilled by node failure\n")) << farm.devices.output;
  }
}

// Each writer is on a node that has not written yet. The first write finds the pipe closed only as it
// returns.
TEST(Behind, OnceAWriteHasFoundTheClientsPipeClosedThoseThatFollowItOnOtherNodesGetSigpipe) {
  ShellCluster farm({.nodes = 6});
  farm.devices.write_error = EPIPE;
  farm.start(
      "for n in 2 3 4 5 6; do (migrate $n; sleep 2; echo y; sleep 0.1); s=\"$s $?\"; done; echo $s "
      ">statuses");
  expect_clean_end(farm);
  EXPECT_TRUE(farm.disk.find("/tmp/statuses")->bytes.ends_with(" 141 141 141\n"))
      << farm.disk.find("/tmp/statuses")->bytes;
}

TEST(Behind, ErrexitCostsNoRoundTripForEachLine) {
  for_seeds(4, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    int requests = 0;
    farm.cluster().observe([&](const Sent& sent) { requests += sent.name == "ToClient" ? 1 : 0; });
    farm.start(
        "set -e; say() { echo \"a $1\"; }; i=0; while [ $i -lt 5000 ]; do say $i; i=$((i + 1)); done; : "
        ">done");
    farm.shuffle(5ms);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, numbered("a", 5000));
    EXPECT_NE(farm.disk.find("/tmp/done"), nullptr);
    EXPECT_TRUE(0 < requests && requests < 500) << requests;
  });
}

TEST(Behind, UnderErrexitNothingThatFollowsARefusedLineIsSeen) {
  for (const std::string_view script :
       {"echo y; : >seen", "echo y; x=1; echo z; (: >seen)", "echo y; echo seen >&2; :", "echo y; read x",
        "echo y; [ seen -eq 1 ] || :", "echo y; : ${x?seen}", "echo y; set +e; true", "echo y; exit 0",
        "echo y; true", "echo y; while :; do :; done", "echo y; echo z || :; : >seen", "echo y; kill $$",
        "f() { echo y; return 0; }; f; command : >seen", "echo y; trap ': >seen' EXIT",
        "trap '[ -z \"$x\" ] || : >seen' EXIT; echo y; x=1"}) {
    for (const int error : {EPIPE, ENOSPC}) {
      SCOPED_TRACE(fmt::format("{}, with errno {}", script, error));
      ShellCluster farm({.nodes = 3});
      farm.devices.write_error = error;
      farm.devices.is_piped = true;
      farm.devices.input = "line\n";
      farm.start(fmt::format("set -e; {}", script));
      farm.shuffle(1ms);
      expect_clean_end(farm);
      EXPECT_EQ(farm.status(), error == EPIPE ? Status::killed(SIGPIPE) : Status::exited(1));
      EXPECT_EQ(farm.disk.find("/tmp/seen"), nullptr);
      EXPECT_EQ(farm.devices.errors.find("seen"), std::string::npos) << farm.devices.errors;
      EXPECT_EQ(farm.devices.input, "line\n");
    }
  }
}

TEST(Behind, AWriterThatSeldomWritesStillGetsSigpipe) {
  ShellCluster farm({.nodes = 3});
  farm.devices.write_error = EPIPE;
  farm.start("migrate 2; for i in 1 2 3 4 5; do echo y; sleep 30; done");
  expect_clean_end(farm);
  EXPECT_EQ(farm.status(), Status::killed(SIGPIPE));
}

}  // namespace
}  // namespace vproc::sim
