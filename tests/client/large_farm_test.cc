// What a death and a join cost a farm of one node a machine, with a shot for every 25 nodes.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "roaming_client.h"
#include "support/size.h"

namespace vproc::test {
namespace {

class LargeFarm : public testing::Test {
 protected:
  struct Cost {
    std::size_t all = 0, besides_musters = 0;
  };

  // At the full size, each is the main job's: 20,000 workers, or nearly, in 300 groups. Otherwise a tenth of
  // it.
  void launch_shots() {
    std::string script = "set -- 1";
    const int part = size >= 4000 ? 1 : 10;
    std::size_t workers = 0;
    for (int rank = 1; rank <= 300 / part; ++rank) {
      script += fmt::format(" {}", 3200 / part / rank);
      workers += 3200 / part / rank;
    }
    std::ifstream file(SHOT_SCRIPT);
    script += "\n" + std::string(std::istreambuf_iterator<char>(file), {});
    for (int shot = 0; shot < size / 25; ++shot) {
      RoamingClient& client = clients.emplace_back(cluster);
      client.run(script, static_cast<NodeId>(1 + 25 * shot), PlacePolicy::automatic);
      ASSERT_TRUE(cluster.run_until([&] { return client.devices.output.size() >= 3 * workers; }, 5s));
    }
    cluster.run_for(3s);
  }

  Cost cost_of(std::string_view what, const std::function<void()>& event) {
    sent.clear();
    const ViewNumber before = cluster.view().number;
    event();
    EXPECT_TRUE(cluster.run_until([&] { return cluster.view().number != before; }, 10s));
    cluster.run_for(2500ms);
    EXPECT_TRUE(cluster.is_ready());
    Cost cost;
    std::string kinds;
    for (const auto& [name, count] : sent) {
      cost.all += count;
      cost.besides_musters += name.starts_with("Muster") ? 0 : count;
      if (count * 10 >= static_cast<std::size_t>(size)) kinds += fmt::format(" {} {}", name, count);
    }
    fmt::print("{}: {} messages, {} besides musters:{}\n", what, cost.all, cost.besides_musters, kinds);
    return cost;
  }

  const int size = sim::chosen_size(1100);
  ServedCluster cluster{{.nodes = size, .seed = 3, .balancing = false}};
  std::map<std::string_view, std::size_t> sent;
  std::deque<RoamingClient> clients;
};

// At 4,000 nodes the limits are 30,000 and 241,000.
TEST_F(LargeFarm, ADeathCostsAFewMessagesForEachNode) {
  cluster.observe(
      [this](const sim::Sent& message) { sent[message.name] += message.to != message.from.node; });
  ASSERT_TRUE(cluster.await_ready());
  launch_shots();

  // The second and third find the claims of the earlier ones' PIDs with surrogates.
  for (const int number : {size / 2 + 2, size / 3 + 2, size / 4 + 2}) {
    const Cost death = cost_of("death", [&] { cluster.crash(static_cast<NodeId>(number)); });
    EXPECT_LT(death.besides_musters, size * 15U / 2);
    EXPECT_LT(death.all, size * 241U / 4);
  }
  EXPECT_LT(cost_of("join", [&] { cluster.restart(static_cast<NodeId>(size / 2 + 2)); }).all, size * 15U / 2);

  for (RoamingClient* client : {&clients.front(), &clients.back()}) {
    client->press_ctrl_c();
    EXPECT_EQ(client->await_end(10s), Status::exited(130));
  }
}

}  // namespace
}  // namespace vproc::test
