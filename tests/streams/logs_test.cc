// A job's appends to one file never overwrite each other, on a disk whose machines cache its size.
#include "scripts.h"
#include "sim/cluster/faults.h"

namespace vproc::sim {
namespace {

constexpr auto separate = ShellCluster::Machines::separate;

void set_draining(Cluster& cluster, NodeId node) {
  cluster.on(node, [&cluster, node](Node&) { cluster.membership(node).set_draining(true); });
}

// Two writers keep the log open, and two open it for each line, with pauses in which it has no keeper.
const std::string four_writers = R"(
  lines() { i=0; while [ $i -lt 30 ]; do $2 "$1 $i" && echo "wrote-$1 $i" || exit; i=$((i + 1)); sleep $3; done; }
  kept() { echo "$1" >&5; }
  anew() { echo "$1" >>log; }
  for w in a b; do { exec 5>>log; lines $w kept 0.02; } & done
  lines c anew 0.03 & lines d anew 0.4 &
  wait)";

// A writer that was killed may have made one append more than it has said.
void expect_confirmed_lines(const ShellCluster& farm) {
  auto said = by_writer(farm.devices.output);
  const auto log = farm.disk.find("/tmp/log");
  auto logged = by_writer(log != nullptr ? log->bytes : "");
  for (const std::string who : {"a", "b", "c", "d"}) {
    const auto confirmed = static_cast<int>(std::ranges::count(said["wrote-" + who], '\n'));
    EXPECT_TRUE(logged[who] == numbered(who, confirmed) || logged[who] == numbered(who, confirmed + 1))
        << logged[who] << "of " << confirmed;
  }
}

TEST(Logs, AreWholeWhileNodesFail) {
  for_seeds(50, [](const ClusterOptions& options) {
    ShellCluster farm(options, {}, separate);
    farm.disk.caches_sizes = true;
    Cluster& cluster = farm.cluster();
    Faults faults(cluster);
    farm.start(four_writers);
    farm.shuffle(30ms);
    farm.shuffle_homes(100ms);
    faults.spread(2, 600ms);
    faults.aim(cluster.random().one_of({"ClaimLog", "KeeperOfLog", "WithdrawLog", "AdoptStream",
                                        "StreamAdopted", "StreamDeparted", "UpdateFileRecord"}),
               cluster.random().between(1, 8));
    cluster.run_for(30s);
    faults.stop();
    ASSERT_TRUE(cluster.await_ready());
    farm.reconnect(NodeId{2});
    expect_clean_end(farm);
    expect_confirmed_lines(farm);
  });
}

// On a busy machine each call waits for a processor four times.
TEST(Logs, TakeOneCallOnTheFileForEachLineOfABusyWriterElsewhere) {
  for (const std::string opening : {">", ">>"}) {
    ShellCluster farm({.nodes = 6}, {}, separate);
    farm.start(tools + "migrate 5; exec " + opening + "log; migrate 2; (migrate 3; numbered a 200); :");
    expect_clean_end(farm);
    EXPECT_EQ(farm.disk.find("/tmp/log")->bytes, numbered("a", 200));
    EXPECT_LT(farm.disk.calls, 250) << opening;
  }
}

TEST(Logs, GoOnFromTheStartJustAfterAnotherMachineHasEmptiedThem) {
  ShellCluster farm({.nodes = 6}, {}, separate);
  farm.disk.caches_sizes = true;
  farm.start("migrate 5; exec 3>>log; migrate 2; echo old >&3; : >log; echo new >&3");
  expect_clean_end(farm);
  EXPECT_EQ(farm.disk.find("/tmp/log")->bytes, "new\n");
}

// The file is the shell's own, which stays, since it is tied to that machine.
TEST(Logs, AreWholeIfTheirKeeperIsDrainedWhileItWrites) {
  for_seeds(10, [](const ClusterOptions& options) {
    ShellCluster farm(options, {}, separate);
    farm.disk.caches_sizes = true;
    farm.start(R"(slowly() { i=0; while [ $i -lt 100 ]; do echo "$1 $i"; i=$((i + 1)); sleep 0.03; done; }
      { migrate 4; : >/local/tie; exec 3>&1 >>log; echo set >&3; slowly a; } &
      { migrate 2; sleep 1.5; slowly b >>log; } & wait)");
    ASSERT_TRUE(await_output(farm, "set\n"));
    set_draining(farm.cluster(), NodeId{4});
    expect_clean_end(farm);
    auto logged = by_writer(farm.disk.find("/tmp/log")->bytes);
    for (const std::string who : {"a", "b"}) EXPECT_EQ(logged[who], numbered(who, 100));
  });
}

}  // namespace
}  // namespace vproc::sim
