// What users of a stream see when its home, one of its holders or its client goes away.
#include "scripts.h"
#include "sim/cluster/faults.h"

namespace vproc::sim {
namespace {

const ClusterOptions six{.nodes = 6};

// Runs the script until it says "set", crashes node 5, and gives what it says after that.
std::string after_crash(const std::string& script) {
  ShellCluster farm(six);
  farm.start(tools + script);
  EXPECT_TRUE(await_output(farm, "set\n"));
  farm.cluster().run_for(100ms);
  farm.cluster().crash(NodeId{5});
  expect_clean_end(farm);
  return farm.devices.output.substr(4);
}

TEST(Failures, AWriteAfterWaitingForTheLastReaderGetsSigpipeThoughItsCloseIsSlow) {
  ShellCluster farm({.nodes = 3});
  // The pipe's home is node 1. Its last reader ends on node 2, whose parent on node 3 then tells the writer.
  farm.start(R"(exec 3>&1; { trap go=1 USR1; echo $VPID; until [ "$go" ]; do sleep 0.01; done
      (echo y); echo $? >&3; } | { read writer; migrate 3; exec 4<&0 <&-
      { migrate 2; echo moved; sleep 1; } <&4 & exec 4<&-; wait; kill -USR1 $writer; })");
  ASSERT_TRUE(await_output(farm, "moved\n"));
  farm.cluster().run_for(500ms);
  farm.cluster().network().slow(NodeId{2}, NodeId{1}, 200ms);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "moved\n141\n");
}

TEST(Failures, AWriteAfterWaitingForTheLastReaderGetsSigpipeThoughASlowNodeHadBegunToRestoreIt) {
  ShellCluster farm(six);
  Cluster& cluster = farm.cluster();
  // The pipe's home is node 3. Its reader on node 2 is sent to node 5, whose consent is slow, and then
  // killed.
  farm.start(R"(exec 3>&1; { trap : USR1; trap '' PIPE; echo $VPID; { migrate 1; sleep 99; } >&- & wait
      echo y 2>&-; echo $? >&3; kill $!; } | { read writer; migrate 3; sleep 1; exec 4<&0 <&-
      { migrate 2; exec sleep 99; } <&4 & reader=$!; sleep 1
      { migrate 1; sleep 1; echo set; sleep 0.1; migrate $reader 5 2>&-; } 4<&- &
      sleep 1.55; exec 4<&-; kill $reader; wait $reader 2>&-; kill -USR1 $writer; })");
  ASSERT_TRUE(await_output(farm, "set\n"));
  cluster.network().slow(NodeId{5}, NodeId{2}, 300ms);
  cluster.run_for(480ms);
  cluster.network().slow(NodeId{2}, NodeId{5}, 300ms);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\n1\n");
}

// A close may go to a former home, for one.
TEST(Failures, AWriteAfterWaitingForTheLastReaderGetsSigpipeAmidMovesAndAPause) {
  for_seeds(60, [](ClusterOptions options) {
    options.weather.skew = 8ms;
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    farm.start(R"(exec 3>&1; { trap go=1 USR1; trap '' PIPE; echo $VPID; sleep 99 >&- & wait
        echo y 2>&-; echo $? >&3; kill $!; } | { read writer; exec 4<&0 <&-
        { sleep 1; echo set; sleep 0.1; sleep 0.1; :; } <&4 & exec 4<&-; wait; kill -USR1 $writer; })");
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.shuffle(2ms);
    cluster.run_for(cluster.random().between(0ms, 300ms));
    cluster.pause(NodeId{5});
    cluster.after(2s, [&] { cluster.resume(NodeId{5}); });
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "set\n1\n");
  });
}

// Runs `writer` into a pipe that `sleep 99` keeps on node 5, with a reader on node 3 that begins after the
// crash.
std::string read_after_home_dies(const std::string& writer) {
  return after_crash(
      "migrate 5; { " + writer +
      "; } | { exec 4<&0; { migrate 5; sleep 99; } & sleep 0.1; migrate $$ 1; migrate 3; sleep 1; "
      "echo set; sleep 1; copy; echo end; }; echo $?");
}

TEST(Failures, AReaderIsKilledAndGetsNoEndOfFileWhenTheHomeDiesWithBytesOfAWriterThatDoesNot) {
  for (const std::string writer :
       {"migrate 2; sleep 0.5; echo unread; sleep 30", "migrate 2; sleep 0.5; numbered a 50",
        "sleep 0.5; echo unread; migrate 2; sleep 30", "sleep 0.5; (echo unread); sleep 99",
        "sleep 0.5; (echo unread; exec >&-; sleep 0.1); sleep 99", "(echo unread); sleep 99"}) {
    EXPECT_EQ(read_after_home_dies(writer), "137\n") << writer;
  }
}

TEST(Failures, AReaderGetsTheEndWhenTheHomeDiesWithNothingButTheBytesOfAWriterThatDiesToo) {
  for (const std::string writer : {"echo unread; sleep 99", "sleep 0.5; echo unread; sleep 99", "sleep 99"})
    EXPECT_EQ(read_after_home_dies(writer), "end\n0\n") << writer;
}

TEST(Failures, AnEmptyPipeGoesOnWorkingWhenItsHomeDies) {
  EXPECT_EQ(read_after_home_dies("migrate 2; sleep 1.5; numbered a 50; sleep 20; echo b"),
            numbered("a", 50) + "b\nend\n0\n");
  EXPECT_EQ(after_crash(
                "migrate 5; { migrate 2; echo a; sleep 2; echo b; } | { exec 4<&0; { migrate 5; sleep 99; } "
                "& sleep 0.1; migrate $$ 1; migrate 3; read x; sleep 1; echo set; copy; echo $x; }"),
            "b\na\n");
}

// Node 5 holds the read end and never reads, so it is the home until it dies. The writers come and go.
TEST(Failures, APipeThatIsMadeAgainHasNoGapAndNoFalseEnd) {
  int whole = 0;
  for_seeds(100, [&](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    farm.start(tools + R"(exec 3>&1; migrate 5; { migrate 2; sleep 1; for w in a b c d e f; do
        (migrate $((3 + (n += 1) % 3)); numbered $w 20) && echo wrote $w >&3; n=$((n + 1)); sleep 0.1; done; } |
      { exec 4<&0; { migrate 5; sleep 99; } & sleep 0.1; migrate $$ 1; migrate 3; echo set; copy; echo end; })");
    ASSERT_TRUE(await_output(farm, "a 0\n"));
    if (options.seed % 3 == 0)
      cluster.network().slow(NodeId{5}, NodeId{3}, cluster.random().any_scale(100ms));
    cluster.run_for(cluster.random().between(0ms, 600ms));
    cluster.crash(NodeId{5});
    expect_clean_end(farm);
    auto lines = by_writer(farm.devices.output);
    whole += lines.contains("end") ? 1 : 0;
    for (const std::string who : {"a", "b", "c", "d", "e", "f"}) {
      EXPECT_TRUE(numbered(who, 20).starts_with(lines[who])) << lines[who];
      if (lines.contains("end") && lines["wrote"].find("wrote " + who) != std::string::npos) {
        EXPECT_EQ(lines[who], numbered(who, 20));
      }
    }
  });
  EXPECT_GT(whole, 0);
}

// `sleep 99` keeps the read end, and so the pipe, on node 5.
TEST(Failures, ALoopThatLosesItsPipeDoesNotSucceedThoughItsWriterDid) {
  EXPECT_EQ(
      after_crash("migrate 5; echo unread | { exec 4<&0; { migrate 5; sleep 99; } & sleep 0.1; migrate $$ 1; "
                  "migrate 3; echo set; sleep 1; while read x; do echo $x; done; }; echo $?"),
      "137\n");
}

TEST(Failures, AWriterGetsSigpipeWhenTheHomeOfItsPipeDies) {
  EXPECT_EQ(after_crash("migrate 5; exec 3>&1; { migrate $$ 1; migrate 2; echo set >&3; "
                        "(for i in 1 2 3; do sleep 1; echo y; done); echo $? >&3; } | sleep 999; :"),
            "141\n");
}

TEST(Failures, AReaderGetsWhatWasWrittenAndThenTheEndWhenItsOnlyWriterDies) {
  EXPECT_EQ(
      after_crash(
          "exec 3>&1; { migrate 5; echo last; echo set >&3; sleep 999; } | { sleep 1; copy; echo end; }"),
      "last\nend\n");
}

TEST(Failures, AWriterGetsSigpipeWhenItsOnlyReaderDies) {
  EXPECT_EQ(after_crash("exec 3>&1; { (while sleep 1; do echo y; done); echo $? >&3; } | { migrate 5; echo "
                        "set; sleep 999; }"),
            "141\n");
}

// The writer is known to the home only through node 5 for a moment, and node 5 dies at about that moment.
TEST(Failures, AWriterThatEscapesADyingNodeKeepsThePipeOpen) {
  int escapes = 0;
  for_seeds(60, [&](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    farm.start(tools +
               "exec 3>&1; { migrate 5; echo set >&3; migrate 6; sleep 20; echo alive >&3; echo data; } | { "
               "copy; echo end; }");
    ASSERT_TRUE(await_output(farm, "set\n"));
    cluster.network().slow(NodeId{6}, NodeId{1}, cluster.random().any_scale(15s, 3));
    cluster.run_for(cluster.random().between(0ms, 4ms));
    cluster.crash(NodeId{5});
    cluster.after(16s, [&] { cluster.network().heal(); });
    expect_clean_end(farm);
    const bool escaped = farm.devices.output.find("alive") != std::string::npos;
    escapes += escaped ? 1 : 0;
    EXPECT_EQ(farm.devices.output, escaped ? "set\nalive\ndata\nend\n" : "set\nend\n");
  });
  EXPECT_GT(escapes, 0);
}

TEST(Failures, OutputOutlivesTheNodeThatTheClientTalksTo) {
  for_seeds(20, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.start(tools + "migrate 2; numbered a 100", NodeId{5});
    ASSERT_TRUE(await_output(farm, "a 20\n"));
    farm.cluster().run_for(farm.cluster().random().any_scale(5ms));
    farm.cluster().crash(NodeId{5});
    farm.reconnect(NodeId{4});
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, numbered("a", 100));
  });
}

TEST(Failures, ADrainedNodeCanBeStopped) {
  ShellCluster farm(six);
  farm.start(tools + R"(migrate 5; exec 3>f; echo one >&3
    x=$(migrate $$ 2; migrate 3; echo before; echo set >&2; sleep 30; echo after); echo two >&3; echo $x; copy <f)");
  ASSERT_TRUE(farm.cluster().run_until([&] { return !farm.devices.errors.empty(); }, 10s));
  Streams& drained = farm.streams(NodeId{5});
  farm.cluster().run_for(1s);
  EXPECT_EQ(drained.homes_here().size(), 2);
  farm.cluster().on(NodeId{5}, [&](Node&) { drained.evacuate([] { return NodeId{4}; }); });
  ASSERT_TRUE(farm.cluster().run_until([&] { return drained.homes_here().empty(); }, 10s));
  farm.cluster().crash(NodeId{5});
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "before after\none\ntwo\n");
}

TEST(Failures, ADrainNamesAFileThatCannotBeOpenedAgainAndLeavesItWorking) {
  ShellCluster farm(six);
  farm.start(tools + "migrate 5; echo kept >f; exec 3<f; migrate 2; echo set; sleep 5; copy <&3");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.disk.create("/tmp/f");
  farm.shuffle_homes(50ms);
  farm.cluster().run_for(3s);
  const auto stuck = farm.streams(NodeId{5}).homes_here();
  ASSERT_EQ(stuck.size(), 1);
  EXPECT_NE(stuck[0].find("/tmp/f of job"), std::string::npos);
  EXPECT_NE(stuck[0].find("cannot be opened on another node"), std::string::npos);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\nkept\n");
}

// The writer sets out for node 6 with the old address, and the file's home leaves node 5 while it is on its
// way.
TEST(Failures, AWriterThatMovesDuringADrainFindsTheNewHome) {
  for_seeds(20, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    farm.start(
        "migrate 5; exec 3>f; migrate 2; sleep 1; echo set; migrate 6; echo one >&3; sleep 9; echo two >&3");
    ASSERT_TRUE(await_output(farm, "set\n"));
    cluster.network().slow(NodeId{2}, NodeId{6}, cluster.random().any_scale(200ms));
    cluster.run_for(cluster.random().any_scale(3ms));
    Streams& drained = farm.streams(NodeId{5});
    cluster.on(NodeId{5}, [&](Node&) { drained.evacuate([] { return NodeId{4}; }); });
    ASSERT_TRUE(cluster.run_until([&] { return drained.homes_here().empty(); }, 10s));
    cluster.crash(NodeId{5});
    expect_clean_end(farm);
    EXPECT_EQ(farm.disk.find("/tmp/f")->bytes, "one\ntwo\n");
  });
}

// Whatever dies, what was copied from each writer is a prefix of what it wrote. If the reader saw a true end
// of file, it had every line that a surviving writer wrote without an error.
void expect_no_gap_and_no_false_end(const std::function<void(Faults&, Random&)>& plan) {
  for_seeds(100, [&](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    Faults faults(cluster);
    farm.start(tools + R"(exec 3>&1
      slowly() { i=0; while [ $i -lt 10 ]; do echo "$1 $i" 2>/dev/null || exit; i=$((i + 1)); sleep 0.05; done; }
      { for w in a b c d; do { slowly $w; echo "wrote $w" >&3; } & done; } | { copy; echo end; })");
    farm.shuffle(10ms);
    farm.shuffle_homes(20ms);
    plan(faults, cluster.random());
    cluster.run_for(12s);
    faults.stop();
    ASSERT_TRUE(cluster.await_ready());
    farm.reconnect(NodeId{2});
    expect_clean_end(farm);

    auto lines = by_writer(farm.devices.output);
    const bool saw_end = lines.contains("end");
    for (const std::string who : {"a", "b", "c", "d"}) {
      EXPECT_TRUE(numbered(who, 10).starts_with(lines[who])) << lines[who];
      const bool wrote_all = lines["wrote"].find("wrote " + who) != std::string::npos;
      if (saw_end && wrote_all) {
        EXPECT_EQ(lines[who], numbered(who, 10)) << farm.devices.errors;
      }
    }
  });
}

TEST(Failures, RandomFaultsLeaveNoGapAndNoFalseEnd) {
  expect_no_gap_and_no_false_end([](Faults& faults, Random&) { faults.spread(3, 500ms); });
}

TEST(Failures, FaultsAimedAtHandOversLeaveNoGapAndNoFalseEnd) {
  expect_no_gap_and_no_false_end([](Faults& faults, Random& random) {
    for (int fault = 0; fault < 2; ++fault) {
      faults.aim(random.one_of({"AdoptStream", "StreamAdopted", "StreamRehomed", "HoldStream", "StreamHeld"}),
                 random.between(1, 8));
    }
  });
}

}  // namespace
}  // namespace vproc::sim
