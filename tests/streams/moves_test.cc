// Streams stay exact while processes, homes and the client's connection all move.
#include "scripts.h"

namespace vproc::sim {
namespace {

using Lines = std::map<std::string, std::string>;

// A run in which nothing moved would prove nothing.
void run_shuffled(ShellCluster& farm, const std::string& script, std::size_t least_moves = 1) {
  farm.start(tools + script);
  farm.shuffle(200us);
  farm.shuffle_homes(3ms);
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.errors, "");
  EXPECT_EQ(farm.status(), Status::exited(0));
  EXPECT_GE(farm.moves(), least_moves);
}

// A short script may end before its first move, but not in most runs.
void expect_output(const std::string& script, const std::string& wanted) {
  std::size_t runs = 0, runs_with_moves = 0, moves = 0;
  for_seeds(10, [&](const ClusterOptions& options) {
    ShellCluster farm(options);
    run_shuffled(farm, script, 0);
    EXPECT_EQ(farm.devices.output, wanted);
    ++runs;
    moves += farm.moves();
    runs_with_moves += farm.moves() > 0 ? 1 : 0;
  });
  EXPECT_GT(moves, runs) << "the script ends too soon to be moved";
  EXPECT_GT(2 * runs_with_moves, runs);
}

TEST(Moves, ManyWritersFillOnePipeAndNoLineIsLostTornOrReordered) {
  for_seeds(6, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    run_shuffled(
        farm, "widen 2048; { for w in a b c d e f g h; do numbered $w 15 & done; } | { sleep 0.1; copy; }");
    Lines wanted;
    for (const char* who : {"a", "b", "c", "d", "e", "f", "g", "h"}) wanted[who] = numbered(who, 15, 2048);
    EXPECT_TRUE(by_writer(farm.devices.output) == wanted);
  });
}

TEST(Moves, WritersOnManyNodesDoNotAllResendEachTimeThereIsRoom) {
  ShellCluster farm({.nodes = 50});
  std::size_t writes = 0;
  farm.cluster().observe([&](const Sent& sent) { writes += sent.name == "StreamRequest" ? 1 : 0; });
  farm.start(tools + R"(widen 2048; { n=0; while [ $((n += 1)) -le 100 ]; do numbered $n 5 & done; wait; } |
    { n=0; while read x; do n=$((n + 1)); sleep 0.001; done; echo $n; })");
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "500\n");
  EXPECT_GT(writes, 400);
  EXPECT_LT(writes, 4 * 500);
}

TEST(Moves, ManyReadersOfOnePipeGetEachLineOnce) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    run_shuffled(farm, R"({ sleep 0.05; numbered '' 60; } | {
      exec 3<&0; for r in 1 2 3 4 5 6 7 8; do while read n <&3; do echo $n; done & done; wait; })");
    Lines wanted;
    for (int n = 0; n < 60; ++n) wanted[std::to_string(n)] = fmt::format("{}\n", n);
    EXPECT_EQ(by_writer(farm.devices.output), wanted);
  });
}

TEST(Moves, ALongWriteGoesOnFromWhereItWasBlocked) {
  expect_output(
      R"(widen 524288; printf 'a%sz\n' $pad | { sleep 0.1; read x; echo ${#x} ${x%%.*} ${x##*.}; })",
      "524290 a z\n");
}

// It ends too soon for many moves, but no stage is held back, so the lines stream.
TEST(Moves, AFastPipelinePassesEveryByte) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    run_shuffled(farm, "numbered n 40 | copy | copy | copy", 0);
    EXPECT_EQ(farm.devices.output, numbered("n", 40));
  });
}

// Only the network holds this one back. Two of its moves are its own.
TEST(Moves, AFastPipelinePassesEveryByteThroughManyMoves) {
  for_seeds(6, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    run_shuffled(
        farm, "widen 2048; numbered n 600 | { migrate 2 2>&-; copy; } | { migrate 3 2>&-; copy; } | copy", 5);
    EXPECT_TRUE(farm.devices.output == numbered("n", 600, 2048));
  });
}

TEST(Moves, ALongPipelinePassesEveryByte) {
  expect_output("numbered n 40 | copy | copy | while read -r x; do echo $x; sleep 0.0002; done",
                numbered("n", 40));
}

TEST(Moves, AReadOfOneLineLeavesTheRest) {
  expect_output(R"(for turn in 1 2 3 4 5; do
      numbered n 3 | { exec 3<&0; read a; { read b <&3; echo $b; } & wait; copy; }
    done)",
                "n 1\nn 2\nn 1\nn 2\nn 1\nn 2\nn 1\nn 2\nn 1\nn 2\n");
}

TEST(Moves, AWriterWhoseReaderHasGoneGetsSigpipeOrEpipe) {
  expect_output(R"(exec 3>&1
    { (while :; do echo y; done); echo $? >&3; } | { read x; sleep 0.01; }
    { trap '' PIPE; while echo y 2>/dev/null; do :; done; echo failed >&3; } | read x)",
                "141\nfailed\n");
}

TEST(Moves, WritersShareAFileOffset) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    run_shuffled(farm, "{ for w in a b c; do numbered $w 20 & done; wait; echo end; } >log");
    const std::string& log = farm.disk.find("/tmp/log")->bytes;
    EXPECT_EQ(
        by_writer(log),
        (Lines{
            {"a", numbered("a", 20)}, {"b", numbered("b", 20)}, {"c", numbered("c", 20)}, {"end", "end\n"}}));
    EXPECT_TRUE(log.ends_with("end\n"));
  });
}

TEST(Moves, ReadersShareTheOffsetOfAFileAndOfAHereDocument) {
  expect_output(R"(numbered n 4 >f; exec 3<f 4<<E
$(numbered h 4)
E
    for turn in 1 2; do { read x <&3; read y <&4; echo $x $y; } & wait; done; copy <&3; copy <&4)",
                "n 0 h 0\nn 1 h 1\nn 2\nn 3\nh 2\nh 3\n");
}

TEST(Moves, OutputComesBeforeWhatItsWriterCausedElsewhere) {
  expect_output(R"(exec 3>&1; echo 1; { echo 2; } & wait; echo 3
    { echo 4 >&3; echo go; } | { exec 4<&0; { read x <&4; echo 5; } & wait; }
    trap 'echo 7; exit 0' USR1; { echo 6; kill -USR1 $$; } & while :; do sleep 0.01; done)",
                "1\n2\n3\n4\n5\n6\n7\n");
}

TEST(Moves, SignalsInterruptReadsAndLoseNoData) {
  expect_output(R"({ for n in 0 1 2 3 4 5 6 7; do echo n $n; sleep 0.003; done; echo end; } | {
    trap : USR1; me=$VPID; while kill -USR1 $me 2>/dev/null; do sleep 0.001; done &
    until [ "$x" = end ]; do if read x; then echo $x; fi; done; })",
                numbered("n", 8) + "end\n");
}

TEST(Moves, AClientThatKeepsStoppingLosesAndRepeatsNothing) {
  for_seeds(20, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    farm.devices.input = numbered("in", 60);
    farm.start(tools + "for w in a b c; do numbered $w 60 & done; copy; wait");
    farm.shuffle(20ms);
    for (int stops = 0; stops < 10; ++stops) {
      farm.stop_client(2s);
      cluster.run_for(cluster.random().between(1s, 2s));
      if (cluster.random().percent(30)) farm.reconnect(cluster.any_node());
      farm.stop_client(0s);
      cluster.run_for(cluster.random().any_scale(1ms, 4));
    }
    expect_clean_end(farm);
    EXPECT_EQ(by_writer(farm.devices.output), (Lines{{"a", numbered("a", 60)},
                                                     {"b", numbered("b", 60)},
                                                     {"c", numbered("c", 60)},
                                                     {"in", numbered("in", 60)}}));
  });
}

TEST(Moves, AClientThatKeepsReconnectingLosesAndRepeatsNothing) {
  for_seeds(20, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    farm.devices.is_input_closed = false;
    farm.start(tools + "for w in a b c; do numbered $w 30 & done; copy; wait");
    farm.shuffle(2ms);
    for (int n = 0; n < 30; ++n) {
      cluster.run_for(cluster.random().any_scale(30ms, 6));
      farm.devices.input += fmt::format("in {}\n", n);
      farm.devices.is_input_closed = n == 29;
      farm.client().on_ready();
      if (cluster.random().percent(60)) farm.reconnect(cluster.any_node());
    }
    expect_clean_end(farm);
    EXPECT_EQ(by_writer(farm.devices.output), (Lines{{"a", numbered("a", 30)},
                                                     {"b", numbered("b", 30)},
                                                     {"c", numbered("c", 30)},
                                                     {"in", numbered("in", 30)}}));
  });
}

}  // namespace
}  // namespace vproc::sim
