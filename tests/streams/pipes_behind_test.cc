// Writing behind to pipes on other nodes, and loans from pipes and files, against
// docs/internals/write-behind.md.
#include "scripts.h"
#include "sim/cluster/faults.h"

namespace vproc::sim {
namespace {

int requests_of(ShellCluster& farm, const std::string& script) {
  auto requests = std::make_shared<int>(0);
  farm.cluster().observe([=](const Sent& sent) { *requests += sent.name == "StreamRequest" ? 1 : 0; });
  farm.start(tools + script);
  expect_clean_end(farm);
  return *requests;
}

TEST(PipesBehind, ALoopThatWritesToAnotherNodesPipeMakesFewRequests) {
  ShellCluster farm({.nodes = 3});
  EXPECT_LT(requests_of(farm, "{ migrate 2; numbered a 5000; } | copy"), 500);
  EXPECT_EQ(farm.devices.output, numbered("a", 5000));
}

TEST(PipesBehind, ALoopThatReadsAndPrintsAnotherNodesFileMakesFewRequests) {
  ShellCluster farm({.nodes = 3});
  farm.disk.create("/tmp/list")->bytes = numbered("in", 5000);
  EXPECT_LT(requests_of(farm, "exec <list; migrate 2; copy"), 500);
  EXPECT_EQ(farm.devices.output, numbered("in", 5000));
}

TEST(PipesBehind, TheStagesOfABackgroundPipelineStartOnOneNode) {
  ShellCluster farm({.nodes = 6});
  farm.start(
      "for i in 1 2 3 4 5 6 7 8; do whereami | { read -r node; echo $((node - $(whereami))); } & done; wait");
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "0\n0\n0\n0\n0\n0\n0\n0\n");
}

// The parent keeps each of them open on node 1, and reads on from where its child stopped.
TEST(PipesBehind, ALoopThatReadsWhatAnotherNodeHoldsTooMakesFewRequestsAndTakesNoMoreThanItRead) {
  const std::string reader = R"({ (migrate 2; until [ "$x" = "in 4990" ]; do read -r x; done); copy; })";
  for (const std::string& script : {reader + " <list", "copy <list | " + reader}) {
    ShellCluster farm({.nodes = 3});
    farm.disk.create("/tmp/list")->bytes = numbered("in", 5000);
    EXPECT_LT(requests_of(farm, script), 500) << script;
    EXPECT_EQ(farm.devices.output, numbered("in", 5000).substr(numbered("in", 4991).size()));
  }
}

// The writer has credit when the reader ends. It hears of that from node 3, and word from node 1 is slow.
TEST(PipesBehind, AWriterWithCreditGetsSigpipeOnceItsReadersEndIsKnown) {
  ShellCluster farm({.nodes = 3});
  farm.start(R"(exec 3>&1; { migrate 2; trap go=1 USR1; echo $VPID; sleep 1; echo a; echo b; echo c
      until [ "$go" ]; do sleep 0.001; done; (echo y); echo $? >&3; } |
    { read writer; migrate 3; exec 4<&0 <&-; { migrate 1; sleep 0.5; echo set; read a; read b; read c; sleep 0.005; } <&4 &
      exec 4<&-; wait; kill -USR1 $writer; })");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().network().slow(NodeId{1}, NodeId{2}, 20ms);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\n141\n");
}

// Node 2's lines are slow to reach the pipe, and whatever follows them could get there by way of node 3.
TEST(PipesBehind, EverythingWaitsForThePipesLinesThatCameBeforeIt) {
  const std::map<std::string, std::string> writers{
      {"exit", "migrate 3; (migrate 2; numbered a 9); echo b"},
      {"move", "migrate 2; numbered a 9; migrate 3; echo b"},
      {"signal",
       "migrate 3; trap 'echo b' USR1; me=$VPID; { migrate 2; numbered a 9; kill -USR1 $me; } & wait; wait"},
      {"the client", "migrate 3; { read x <&4; echo b; } & migrate 2; numbered a 9; echo go >&3"}};
  for (const auto& [way, writer] : writers) {
    SCOPED_TRACE(way);
    ShellCluster farm({.nodes = 4});
    farm.devices.is_input_closed = false;
    farm.start(tools + "migrate 1; exec 3>&2 4<&0; { sleep 1; " + writer + "; } | copy", NodeId{4});
    farm.cluster().run_for(500ms);
    farm.cluster().network().slow(NodeId{2}, NodeId{1}, 30ms);
    if (way == "the client") {
      ASSERT_TRUE(farm.cluster().run_until([&] { return !farm.devices.errors.empty(); }, 10s));
      farm.devices.input = "go\n";
      farm.client().on_ready();
    }
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, numbered("a", 9) + "b\n");
  }
}

// Node 2 has no credit, so its write is in flight when it is stopped. Its parent's is by a faster way.
TEST(PipesBehind, AShellsStopIsReportedAfterItsWriteInFlight) {
  ShellCluster farm({.nodes = 4});
  farm.start(tools + R"(migrate 1; { migrate 3; set -m; { migrate 2; sleep 1; echo a; sleep 1; } & p=$!
    { migrate 3; sleep 1.05; kill -STOP $p; } & fg %1 >/dev/null; echo b; kill -KILL $p; } | { migrate 4; copy; })");
  farm.cluster().run_for(800ms);
  farm.cluster().network().slow(NodeId{2}, NodeId{4}, 200ms);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "a\nb\n");
}

void check_order_while_everything_moves(const ClusterOptions& options) {
  ShellCluster farm(options);
  farm.disk.create("/tmp/list")->bytes = numbered("f", 1500);
  farm.start(tools +
             R"(trickle() { while read -r line; do echo "$line"; case $line in *0) sleep 0.0003; esac; done; }
      { for w in a b; do numbered $w 1500 | trickle & done; trickle <list; wait; } | trickle | copy)");
  farm.shuffle(3ms);
  farm.shuffle_homes(5ms);
  for (const NodeId from : farm.cluster().nodes())
    farm.cluster().network().slow(from, farm.cluster().any_node(), farm.cluster().random().any_scale(10ms));
  if (options.seed % 3 == 0) farm.cluster().after(30ms, [&] { farm.stop_client(1200ms); });
  expect_clean_end(farm);
  auto lines = by_writer(farm.devices.output);
  for (const std::string who : {"a", "b", "f"}) EXPECT_EQ(lines[who], numbered(who, 1500));
  EXPECT_TRUE(farm.notices().all().empty());
}

TEST(PipesBehind, EveryLineComesOnceAndInOrderWhileWritersReadersAndHomesMove) {
  for_seeds(30, check_order_while_everything_moves);
}

// With this seed a pipe's home reaches its only writer's node while that node's lines are on their way to it.
TEST(PipesBehind, AWriteAtAPipesNewHomeDoesNotOvertakeThoseSentToItsOldOne) {
  check_order_while_everything_moves(options_for(5030, false));
}

// Each writer tells the client how far it has got. Whatever dies, the reader has a prefix of its lines, and
// if it came to the end, all those that the client was told of, unless the writer died with the pipe.
TEST(PipesBehind, BurstsUnderRandomFaultsLeaveNoGapAndNoFalseEnd) {
  for_seeds(60, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    Faults faults(cluster);
    farm.start(tools + R"(exec 3>&1
      bursts() { i=0; while [ $i -lt 200 ]; do echo "$1 $i" || exit; case $((i += 1)) in *0) sleep 0.01; esac; done; }
      { for w in a b c; do { { bursts $w; } & wait $! && echo "wrote $w" >&3; } & done; } | { copy; echo end; })");
    farm.shuffle(10ms);
    farm.shuffle_homes(20ms);
    faults.spread(2, 300ms);
    faults.aim(cluster.random().one_of({"StreamRequest", "StreamReply", "AdoptStream", "StreamRehomed"}),
               cluster.random().between(1, 30));
    cluster.run_for(15s);
    faults.stop();
    ASSERT_TRUE(cluster.await_ready());
    farm.reconnect(NodeId{2});
    expect_clean_end(farm);
    auto lines = by_writer(farm.devices.output);
    for (const std::string who : {"a", "b", "c"}) {
      EXPECT_TRUE(numbered(who, 200).starts_with(lines[who])) << lines[who];
      if (lines.contains("end") && lines["wrote"].find("wrote " + who) != std::string::npos) {
        EXPECT_EQ(lines[who], numbered(who, 200));
      }
    }
  });
}

// Readers on three nodes share a list, and print one line in fifty. Node 5 dies: a borrower, or the file's
// home. A line whose print was seen is never read again, and only a dead reader's last can be missing.
TEST(PipesBehind, LentLinesAreReadOnceAndNoneIsSkippedThoughABorrowerOrTheHomeDies) {
  const std::string readers = R"({ exec 4<&0; sleep 0.1; for n in 2 3 $third; do { migrate $n
    while read -r line; do case $line in *[05]0) echo "$line"; sleep 0.002; esac; done; } <&4 & done; wait; })";
  for (const std::string& script : {"third=5; " + readers + " <list", "third=5; copy <list | " + readers,
                                    "third=4; migrate 5; exec <list; migrate 1; " + readers}) {
    for_seeds(15, [&](const ClusterOptions& options) {
      ShellCluster farm(options);
      farm.disk.create("/tmp/list")->bytes = numbered("in", 5000);
      farm.start(tools + script);
      ASSERT_TRUE(await_output(farm, "in 500\n"));
      farm.cluster().run_for(farm.cluster().random().between(0ms, 30ms));
      farm.cluster().crash(NodeId{5});
      expect_clean_end(farm);
      std::multiset<std::string> seen;
      std::istringstream lines(farm.devices.output);
      for (std::string line; std::getline(lines, line);) EXPECT_EQ(seen.count(*seen.insert(line)), 1) << line;
      EXPECT_GE(seen.size(), script.starts_with("third=5") ? 98 : 99) << script;
    });
  }
}

TEST(PipesBehind, AFilesOnlyReaderReadsEachLineOnceThoughItsHomeDiesWhileItHasALoan) {
  for_seeds(20, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.disk.create("/tmp/list")->bytes = numbered("in", 2000);
    farm.start(R"(migrate 5; exec <list; migrate 2; sleep 1
      while read -r line; do echo "$line"; case $line in *00) migrate $((2 + (n += 1) % 2)) ;; *0) sleep 0.001; esac; done)");
    ASSERT_TRUE(await_output(farm, "in 20\n"));
    farm.cluster().run_for(farm.cluster().random().between(0ms, 100ms));
    farm.cluster().crash(NodeId{5});
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, numbered("in", 2000));
  });
}

// The child has read nothing when it leaves node 5, by a move or by being placed. That node then dies.
TEST(PipesBehind, AChildReadsOnAtTheRightOffsetThoughItsParentsNodeDiesWithALoan) {
  for (const std::string leave : {"(migrate 3; child)",
                                  "for i in 1 2 3 4 5 6 7; do sleep 1 & done; "
                                  "{ [ $(whereami) != 5 ] || migrate 3; child; } <&4 & wait"}) {
    for_seeds(10, [&](const ClusterOptions& options) {
      ShellCluster farm(options);
      farm.disk.create("/tmp/list")->bytes = numbered("in", 2000);
      farm.start(
          "child() { echo go; sleep 20; read c; echo $c; }; "
          "(exec <list 4<&0; migrate 5; sleep 1; read a; read a; read a; " +
          leave + "; :); sleep 40");
      ASSERT_TRUE(await_output(farm, "go\n"));
      farm.cluster().crash(NodeId{5});
      expect_clean_end(farm);
      EXPECT_EQ(farm.devices.output, "go\nin 3\n") << leave;
    });
  }
}

// The parent reads on while its child leaves, so loans and counts are on their way at that moment.
TEST(PipesBehind, AChildThatLeavesABusyReaderGoesOnAfterAllThatWasSeen) {
  for_seeds(40, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.disk.create("/tmp/list")->bytes = numbered("in", 20000);
    farm.start(fmt::format(R"((exec <list; migrate 5; sleep 1; exec 4<&0; while read -r x n; do echo "$x $n"
        if [ $n = {} ]; then {{ migrate 3; echo go; sleep 20; read x n; echo next $n; }} <&4 & fi
        sleep 0.0002; done); sleep 40)",
                           farm.cluster().random().between(0, 60)));
    ASSERT_TRUE(await_output(farm, "go\n"));
    farm.cluster().run_for(farm.cluster().random().between(0ms, 3ms));
    farm.cluster().crash(NodeId{5});
    expect_clean_end(farm);
    auto lines = by_writer(farm.devices.output);
    const auto seen = std::ranges::count(lines["in"], '\n');
    ASSERT_FALSE(lines["next"].empty());
    EXPECT_GE(std::stoi(lines["next"].substr(5)), seen);
    EXPECT_LE(std::stoi(lines["next"].substr(5)), seen + 1);
  });
}

TEST(PipesBehind, ChildrenThatDoNotInheritTheListLeaveItsLoanAlone) {
  ShellCluster farm({.nodes = 4});
  farm.disk.create("/tmp/list")->bytes = numbered("in", 1000);
  EXPECT_LT(
      requests_of(farm, "exec <list; migrate 2; sleep 1; while read -r x; do sleep 1 & echo $x; done; wait"),
      100);
  EXPECT_EQ(farm.devices.output, numbered("in", 1000));
}

TEST(PipesBehind, AReaderOfAnotherNodesFileSeesWhatItWritesThere) {
  ShellCluster farm({.nodes = 3});
  farm.disk.create("/tmp/list")->bytes = numbered("in", 400);
  farm.start(
      tools +
      R"(exec <list; migrate 2; sleep 1; for i in 1 2 3 4 5 6; do read -r x; done; : >list; copy; echo $x)");
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "in 5\n");
}

}  // namespace
}  // namespace vproc::sim
