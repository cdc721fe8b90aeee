// Files and pipes outlive their homes, and those that cannot never look as if they had.
#include "scripts.h"
#include "sim/cluster/faults.h"
#include "streams/home/reopening.h"

namespace vproc::sim {
namespace {

constexpr NodeId home{5};

bool forbids_success(const ShellCluster& farm) { return farm.notices().exit_code(0) != 0; }

// Crashes the nodes at a random moment soon after the script has said "set", and lets it end.
void crash_when_set(ShellCluster& farm, std::initializer_list<NodeId> victims, Duration within) {
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.cluster().run_for(200ms + farm.cluster().random().between(0ns, within));
  for (const NodeId victim : victims) farm.cluster().crash(victim);
  expect_clean_end(farm);
}

// Crashes the home as the first such message after "set" is sent. Call it before the start.
void crash_home_at(ShellCluster& farm, std::string_view message) {
  farm.cluster().observe([&farm, message, has_crashed = false](const Sent& sent) mutable {
    if (sent.name != message || farm.devices.output.empty() || std::exchange(has_crashed, true)) return;
    farm.cluster().after(1ns, [&farm] { farm.cluster().crash(home); });
  });
}

// An append that a dead home has made cannot be told from another writer's, and so fails. This goes on.
const std::string persistent_tools = R"(
  numbered() { i=0; while [ $i -lt $2 ]; do echo "$1 $i" || :; i=$((i + 1)); done; }
)";

// Three writers on three nodes, none of which is the home. A writer may be placed on the home at first, so
// each says "set" once it has reached its own node.
std::string writers_to(std::string_view redirection) {
  return persistent_tools + fmt::format(R"(migrate 5; exec 3>&1 {}; migrate 1; sleep 1
    for n in 2 3 4; do {{ migrate $n; echo set >&3; numbered w$n 400; }} & done; wait; echo last line)",
                                        redirection);
}

void expect_every_line_once(const ShellCluster& farm, bool appends) {
  auto lines = by_writer(farm.disk.find("/tmp/log")->bytes);
  for (const std::string who : {"w2", "w3", "w4"}) EXPECT_EQ(lines[who], numbered(who, 400));
  EXPECT_TRUE(farm.disk.find("/tmp/log")->bytes.ends_with("last line\n"));
  EXPECT_EQ(lines.size(), 4);
  EXPECT_LE(std::ranges::count(farm.devices.errors, '\n'), appends ? 3 : 0);
  EXPECT_EQ(forbids_success(farm), !farm.devices.errors.empty());
}

TEST(Recovery, EveryWriteIsInTheFileOnceThoughItsHomeDiesInTheMiddleOfOne) {
  for (const std::string_view redirection : {">log", ">>log"}) {
    for_seeds(25, [&](const ClusterOptions& options) {
      ShellCluster farm(options);
      farm.start(writers_to(redirection));
      ASSERT_TRUE(await_output(farm, "set\nset\nset\n"));
      farm.cluster().run_for(200ms + farm.cluster().random().between(0ns, 100ms));
      EXPECT_LT(std::ranges::count(farm.disk.find("/tmp/log")->bytes, '\n'), 1200) << "the crash is too late";
      farm.cluster().crash(home);
      expect_clean_end(farm);
      expect_every_line_once(farm, redirection == ">>log");
    });
  }
}

// Two writers open the log separately, and write the same line over and over.
TEST(Recovery, AnAppendIsNeverTakenForAnotherWritersLineInSilence) {
  int whole = 0, doubted = 0;
  for_seeds(40, [&](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.start(R"(tiles() { i=0; while [ $((i += 1)) -le $1 ]; do echo tile; sleep $2; done; }
      { migrate 3; tiles 100 0.1 >>log; } &
      migrate 5; exec 3>&1 >>log; migrate 2; sleep 1; echo set >&3; tiles 100 0.003; wait)");
    crash_when_set(farm, {home}, 100ms);
    if (forbids_success(farm)) {
      ++doubted;
    } else {
      ++whole;
      EXPECT_EQ(std::ranges::count(farm.disk.find("/tmp/log")->bytes, '\n'), 200);
    }
  });
  EXPECT_GT(whole, doubted) << "only an append that the home had begun can be in doubt";
}

// Another node appends a line, and the home dies at some step of appending the same one.
TEST(Recovery, AnAppendIsNotTakenForTheSameLineThatAnotherWriterHadJustAppended) {
  for (const std::string_view step :
       {"StreamRequest", "UpdateFileRecord", "FileRecordUpdated", "StreamReply"}) {
    SCOPED_TRACE(step);
    ShellCluster farm({.nodes = 6});
    crash_home_at(farm, step);
    farm.start(
        R"(migrate 5; exec 3>>log; migrate 2; sleep 1; (exec 3>&-; echo tile >>log); echo set; sleep 1; echo tile >&3)");
    expect_clean_end(farm);
    EXPECT_EQ(farm.disk.find("/tmp/log")->bytes, "tile\ntile\n");
  }
}

// The home dies just before it appends, and the other writer's first line comes while it is silent.
TEST(Recovery, AnAppendIsNeverPresumedToHaveBeenMade) {
  ShellCluster farm({.nodes = 6});
  crash_home_at(farm, "FileRecordUpdated");
  farm.start(
      R"({ migrate 3; sleep 3; echo tile >>log; } & migrate 5; exec 3>>log; migrate 2; sleep 1; echo set
    sleep 1; echo tile >&3 || echo failed; echo next >&3; wait)");
  expect_clean_end(farm);
  EXPECT_EQ(farm.devices.output, "set\nfailed\n");
  EXPECT_EQ(farm.disk.find("/tmp/log")->bytes, "tile\nnext\n");
  EXPECT_TRUE(forbids_success(farm));
}

TEST(Recovery, EveryAppendIsInTheLogOnceThoughItsHomeAndItsDeputyDieTogether) {
  for_seeds(25, [&](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.start(persistent_tools + R"(migrate 5; exec 3>&1 >>log; migrate 6; migrate 1; sleep 1
      for n in 2 3 4; do { migrate $n; echo set >&3; numbered w$n 400; } & done; wait; echo last line)");
    ASSERT_TRUE(await_output(farm, "set\nset\nset\n"));
    farm.cluster().run_for(200ms + farm.cluster().random().between(0ns, 100ms));
    EXPECT_LT(std::ranges::count(farm.disk.find("/tmp/log")->bytes, '\n'), 1200) << "the crash is too late";
    farm.cluster().crash(home);
    farm.cluster().crash(NodeId{6});
    expect_clean_end(farm);
    expect_every_line_once(farm, true);
  });
}

TEST(Recovery, AFileOutlivesItsHomeAndThenItsHeir) {
  for_seeds(20, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.start(persistent_tools + R"(migrate 5; exec 3>&1 >>log; migrate 6; migrate 1; echo set >&3
      for i in 1 2 3 4 5 6 7 8 9; do numbered w$i 20; sleep 2; done)");
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.cluster().run_for(100ms);
    farm.cluster().crash(home);
    farm.cluster().after(10s, [&] { farm.cluster().crash(NodeId{6}); });
    expect_clean_end(farm);
    std::string all;
    for (int i = 1; i <= 9; ++i) all += numbered(fmt::format("w{}", i), 20);
    EXPECT_EQ(farm.disk.find("/tmp/log")->bytes, all);
    EXPECT_LE(std::ranges::count(farm.devices.errors, '\n'), 2)
        << "only the append that meets a crash may fail";
    EXPECT_EQ(forbids_success(farm), !farm.devices.errors.empty());
  });
}

TEST(Recovery, AFileOutlivesTheWholeMachineOfItsHomeAndItsFirstHolder) {
  ShellCluster farm({.nodes = 8, .nodes_per_machine = 2});
  farm.start(
      "migrate 7; exec 3>f; echo a >&3; migrate 8; echo b >&3; migrate 1; echo set; sleep 1; echo c >&3");
  crash_when_set(farm, {NodeId{7}, NodeId{8}}, 0s);
  EXPECT_EQ(farm.disk.find("/tmp/f")->bytes, "a\nb\nc\n");
}

// Each line is read by a child on another node, which has ended by the time that the next is read.
TEST(Recovery, ReadersGoOnFromWhereTheLastOneStopped) {
  for_seeds(25, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.disk.create("/tmp/list")->bytes = numbered("line", 150);
    farm.start(R"(migrate 5; exec <list; migrate 1; echo set; n=0
      while (migrate $((n % 3 + 2)); read -r line && echo "$line"); do n=$((n + 1)); done)");
    crash_when_set(farm, {home}, 200ms);
    EXPECT_EQ(farm.devices.output, "set\n" + numbered("line", 150));
  });
}

TEST(Recovery, EveryCallFailsOnAFileThatLacksBytesWhichWereAccepted) {
  ShellCluster farm({.nodes = 6});
  farm.start(
      "migrate 5; exec 3>f; migrate 2; echo one >&3; echo set; sleep 1; echo two >&3 || echo failed; "
      "migrate 3; echo three >&3 || echo failed");
  ASSERT_TRUE(await_output(farm, "set\n"));
  farm.disk.find("/tmp/f")->bytes = "on";
  crash_when_set(farm, {home}, 0s);
  EXPECT_EQ(farm.devices.output, "set\nfailed\nfailed\n");
  EXPECT_EQ(farm.disk.find("/tmp/f")->bytes, "on");
  EXPECT_TRUE(forbids_success(farm));
}

TEST(Recovery, AReaderIsKilledAndAWriterFailsIfThePathNowMeansAnotherFile) {
  for_each_seed(Seeds::fixed(10), [](std::uint64_t seed, bool trace) {
    ShellCluster farm({.nodes = 6, .seed = seed, .trace = trace});
    farm.start(R"(migrate 5; echo a >f; exec 3<f 4>>f; migrate 2
      { migrate 3; echo set; sleep 1; read x <&3; echo survived; } &
      wait $!; echo $? $WAIT_REASON; echo b >&4 || echo failed)");
    ASSERT_TRUE(await_output(farm, "set\n"));
    farm.disk.create("/tmp/f")->bytes = "another\n";
    crash_when_set(farm, {home}, 0s);
    EXPECT_EQ(farm.devices.output, "set\n137 killed for lost input\nfailed\n");
    EXPECT_EQ(farm.disk.find("/tmp/f")->bytes, "another\n");
    EXPECT_TRUE(forbids_success(farm));
  });
}

TEST(Recovery, APipeOutlivesTheNodeThatMadeItOnceItsReaderHasLeft) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.start(tools + "migrate 5; numbered a 8 | { migrate $$ 1; migrate 3; echo set; sleep 3; copy; }");
    ASSERT_TRUE(await_output(farm, "set\n"));
    ASSERT_TRUE(
        farm.cluster().run_until([&] { return farm.streams(home).census()["stream homes"] == 0; }, 2s));
    farm.cluster().crash(home);
    expect_clean_end(farm);
    EXPECT_EQ(farm.devices.output, "set\n" + numbered("a", 8));
  });
}

// A lost packet may keep the bytes on the old home for longer than this. The reader must then be killed.
TEST(Recovery, APipeLeavesItsMakerWithin200MillisecondsUnlessAPacketIsLost) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options);
    farm.start(tools + "migrate 5; numbered a 8 | { migrate $$ 1; migrate 3; echo set; sleep 3; copy; }");
    crash_when_set(farm, {home}, 0s);
    if (options.weather.loss_percent != 0 && farm.status() == Status::exited(137)) {
      EXPECT_EQ(farm.devices.output, "set\n");
    } else {
      EXPECT_EQ(farm.devices.output, "set\n" + numbered("a", 8));
    }
  });
}

// Whatever dies, the log has each writer's lines in order, once, and all that it was told were written. A
// line of the list is never seen twice, and one is missing only if a process was killed.
TEST(Recovery, RandomFaultsNeverLoseOrRepeatALineInSilence) {
  for_seeds(100, [](ClusterOptions options) {
    options.nodes_per_machine = options.seed % 3 == 0 ? 2 : 1;
    ShellCluster farm(options);
    Cluster& cluster = farm.cluster();
    Faults faults(cluster);
    farm.disk.create("/tmp/list")->bytes = numbered("line", 120);
    farm.start(fmt::format(R"(exec 4<list 5{}log
      for w in a b c d; do {{ i=0; while [ $i -lt 30 ]; do
        read -r line <&4 && echo "$line"; echo "$w $i" >&5 && echo "wrote-$w $i" || exit; i=$((i + 1)); sleep 0.02
      done; echo done $w; }} & done)",
                           options.seed % 4 < 2 ? ">>" : ">"));
    farm.shuffle(10ms);
    farm.shuffle_homes(100ms);
    faults.spread(2, 600ms);
    faults.aim(cluster.random().one_of({"UpdateFileRecord", "FileRecordUpdated", "StreamReply", "ClaimStream",
                                        "StreamCandidate", "StreamRuling", "StreamDeparted"}),
               cluster.random().between(1, 8));
    cluster.run_for(20s);
    faults.stop();
    ASSERT_TRUE(cluster.await_ready());
    farm.reconnect(NodeId{2});
    expect_clean_end(farm);

    auto said = by_writer(farm.devices.output);
    const auto log = farm.disk.find("/tmp/log");
    auto logged = by_writer(log != nullptr ? log->bytes : "");
    for (const std::string who : {"a", "b", "c", "d"}) {
      const auto confirmed = static_cast<int>(std::ranges::count(said["wrote-" + who], '\n'));
      EXPECT_TRUE(logged[who] == numbered(who, confirmed) || logged[who] == numbered(who, confirmed + 1))
          << logged[who] << "of " << confirmed;
    }
    std::multiset<std::string> read;
    std::istringstream lines(said["line"]);
    for (std::string line; std::getline(lines, line);) EXPECT_EQ(read.count(*read.insert(line)), 1) << line;
    EXPECT_GE(read.size() + 4, std::ranges::count(farm.devices.output, '-'));
    if (std::ranges::count(said["done"], '\n') == 4) {
      EXPECT_EQ(read.size(), 120);
    }
  });
}

TEST(Recovery, AWriteIsDoubtedIfItsBytesAreInTheTailOrItsStartIsAtTheEnd) {
  using streams::may_have_been_appended;
  EXPECT_FALSE(may_have_been_appended("other\n", "tile\n"));
  EXPECT_FALSE(may_have_been_appended("til\n", "tile\n"));
  EXPECT_TRUE(may_have_been_appended("tile\n", "tile\n"));
  EXPECT_TRUE(may_have_been_appended("b 1\na 2\nb 2\n", "a 2\n"));
  EXPECT_TRUE(may_have_been_appended("no newline, tile\n", "tile\n"));
  EXPECT_TRUE(may_have_been_appended("one\ntw", "two\n"));
}

}  // namespace
}  // namespace vproc::sim
