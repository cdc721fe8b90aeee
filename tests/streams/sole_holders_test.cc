// A file goes to the node of the frame that alone writes it, and no line is lost on the way.
#include "scripts.h"
#include "sim/cluster/faults.h"

namespace vproc::sim {
namespace {

// Scripts run on node 1, and frames under `need -t far` on nodes 3 and up.
struct FrameFarm : ShellCluster {
  explicit FrameFarm(const ClusterOptions& options)
      : ShellCluster(with_tags(options), {}, Machines::separate) {
    disk.caches_sizes = true;
    cluster().observe([this](const Sent& message) { ++sent[std::string(message.name)]; });
  }

  static ClusterOptions with_tags(ClusterOptions options) {
    options.capacity = [](NodeId node) {
      return number_of(node) < 3 ? Capacity{} : Capacity{.tags = {"far"}};
    };
    return options;
  }

  std::string file(const std::string& name) const {
    const auto found = disk.find("/tmp/" + name);
    return found != nullptr ? found->bytes : "";
  }

  std::map<std::string, int> sent;
};

TEST(SoleHolders, AFramesOwnFileComesToIt) {
  for (const std::string how : {">log & wait", ">>log & wait", ">log", ">>log 2>&1"}) {
    SCOPED_TRACE(how);
    for_seeds(4, [&](const ClusterOptions& options) {
      FrameFarm farm(options);
      farm.start(fmt::format("{} need -t far numbered a 1000 {}; echo after", tools, how));
      expect_clean_end(farm);
      EXPECT_EQ(farm.file("log"), numbered("a", 1000));
      EXPECT_EQ(farm.devices.output, "after\n");
      EXPECT_GE(farm.sent["AdoptStream"], 1);
      EXPECT_LT(farm.sent.at("StreamRequest"), 500);
    });
  }
}

TEST(SoleHolders, AFileThatTheScriptStillHasStays) {
  for (const std::string script : {"exec >log; need -t far numbered a 200; echo b 0",
                                   "exec 3>>log; need -t far numbered a 200 >>log; echo b 0 >&3"}) {
    SCOPED_TRACE(script);
    for_seeds(4, [&](const ClusterOptions& options) {
      FrameFarm farm(options);
      farm.start(tools + script);
      expect_clean_end(farm);
      EXPECT_EQ(farm.file("log"), numbered("a", 200) + numbered("b", 1));
      EXPECT_GE(farm.sent["WantFile"], 1);
      EXPECT_EQ(farm.sent["AdoptStream"], 0);
    });
  }
}

// The script appends to two of the logs as well. A frame that was killed may have written one line more than
// it has said.
TEST(SoleHolders, NoConfirmedLineIsLostWhileNodesFail) {
  int hand_overs = 0;
  for_seeds(30, [&](const ClusterOptions& options) {
    FrameFarm farm(options);
    Cluster& cluster = farm.cluster();
    Faults faults(cluster);
    farm.start(R"(exec 3>&1
      lines() { i=0; while [ $i -lt 60 ]; do $2 "$1 $i" && echo "wrote-$1 $i" >&3 || exit; i=$((i + 1)); sleep $3; done; }
      both() { echo "$1" >>c && echo "$1" >>d; }
      for w in a b; do need -t far lines $w echo 0.01 >$w & done
      for w in c d; do need -t far lines $w echo 0.01 >>$w & done
      lines script both 0.02; wait)");
    faults.spread(2, 600ms);
    faults.aim(
        cluster.random().one_of({"WantFile", "AdoptStream", "StreamAdopted", "StreamDeparted", "ClaimLog"}),
        cluster.random().between(1, 4));
    cluster.run_for(30s);
    faults.stop();
    ASSERT_TRUE(cluster.await_ready());
    farm.reconnect(NodeId{2});
    expect_clean_end(farm);
    auto said = by_writer(farm.devices.output);
    const std::vector<std::pair<std::string, std::string>> written{
        {"a", "a"}, {"b", "b"}, {"c", "c"}, {"d", "d"}, {"script", "c"}, {"script", "d"}};
    for (const auto& [who, name] : written) {
      const auto confirmed = static_cast<int>(std::ranges::count(said["wrote-" + who], '\n'));
      const std::string logged = by_writer(farm.file(name))[who];
      EXPECT_TRUE(logged == numbered(who, confirmed) || logged == numbered(who, confirmed + 1))
          << logged << "of " << confirmed << " in " << name;
    }
    hand_overs += farm.sent["StreamDeparted"];
  });
  EXPECT_GT(hand_overs, 0);
}

}  // namespace
}  // namespace vproc::sim
