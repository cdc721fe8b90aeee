#include "daemon/config.h"

#include <gtest/gtest.h>

namespace vproc {
namespace {

constexpr std::string_view least = R"(node = 7
address = "10.0.0.7:7400"
credentials = "secret"
[etcd]
endpoints = ["https://10.0.0.1:2379"]
)";

std::string complaint_with(std::string_view before, std::string_view after) {
  std::string text(least);
  const auto config = parse_config(text.replace(text.find(before), before.size(), after), "/etc/vpd.toml");
  return config ? "none" : config.error();
}

TEST(Config, FiveLinesAreEnough) {
  const Config config = parse_config(least, "/etc/vpd.toml").value();
  EXPECT_EQ(config.node, NodeId{7});
  EXPECT_EQ(config.address.text(), "10.0.0.7:7400");
  EXPECT_EQ(config.credentials, "/etc/secret");
  EXPECT_FALSE(config.machine.empty());
  EXPECT_EQ(complaint_with("10.0.0.7", "[fd00::7]"), "none");
}

TEST(Config, AWorkerNeedsNothingOfItsOwn) {
  for (const std::string url : {"https://127.0.0.1:2379", "http://127.0.0.1:2379/", "unix:etcd1:2379"}) {
    const std::string text = "node = 'auto'\ncredentials = 'secret'\n[etcd]\nendpoints = ['" + url + "']\n";
    const Config config = parse_config(text, "/etc/vpd.toml").value();
    EXPECT_EQ(config.node, no_node);
    EXPECT_EQ(config.address.text(), "127.0.0.1:7402");
    EXPECT_EQ(parse_config("port = 9\n" + text, "/etc/vpd.toml")->address.text(), "127.0.0.1:9");
  }
}

TEST(Config, OnlyNodesOnLoopbackIgnoreTies) {
  std::string text(least);
  EXPECT_TRUE(parse_config(text, "/etc/vpd.toml")->heeds_ties);
  text.replace(text.find("10.0.0.7"), 8, "127.0.0.7");
  EXPECT_FALSE(parse_config(text, "/etc/vpd.toml")->heeds_ties);
  EXPECT_TRUE(parse_config("local_places = []\n" + text, "/etc/vpd.toml")->heeds_ties);
}

TEST(Config, EveryErrorNamesItsLine) {
  const std::vector<std::array<std::string_view, 3>> cases{
      {"= 7", "= 4081", "/etc/vpd.toml:1: 'node' must be a whole number from 1 to 4080"},
      {"= 7", "= \"7\"", "/etc/vpd.toml:1: 'node' must be a whole number"},
      {"node = 7", "", "/etc/vpd.toml:1: 'node' is missing"},
      {"[etcd]", "port = 7\n[etcd]", "/etc/vpd.toml:4: 'port' is only for a file with no `address`"},
      {"[etcd]", "leave_after_idle = 9\n[etcd]",
       "/etc/vpd.toml:4: 'leave_after_idle' is only for a node with"},
      {"[etcd]", "owner = \"no such user\"\n[etcd]", "/etc/vpd.toml:4: 'owner' is 'no such user', whom"},
      {":7400", "", "/etc/vpd.toml:2: 'address' cannot be used: '10.0.0.7' is not HOST:PORT"},
      {":7400", ":74000", "/etc/vpd.toml:2: 'address' cannot be used"},
      {"10.0.0.7", "0.0.0.0", "/etc/vpd.toml:2: 'address' must be one that other nodes can call"},
      {"\"secret\"", "secret", "/etc/vpd.toml:3: "},
      {"credentials", "credential", "/etc/vpd.toml:3: 'credential' is not a setting here"},
      {"[etcd]", "transport = \"udp\"\n[etcd]", "/etc/vpd.toml:4: 'transport' must be one of auto, tls"},
      {"[etcd]", "scratch = \"mnt\"\n[etcd]", "/etc/vpd.toml:4: 'scratch' must be the absolute path"},
      {"[etcd]", "local_places = [\"/\"]\n[etcd]", "/etc/vpd.toml:4: 'local_places' has '/', which must be"},
      {"[etcd]", "local_places = [\"/var\"]\n[etcd]",
       "/etc/vpd.toml:4: 'local_places' has '/var', which would hide /var/tmp"},
      {"https://", "", "/etc/vpd.toml:5: 'endpoints' has '10.0.0.1:2379'"},
      {"\"https://10.0.0.1:2379\"", "", "/etc/vpd.toml:5: 'endpoints' must be a list"}};
  for (const auto& [before, after, start] : cases)
    EXPECT_EQ(complaint_with(before, after).substr(0, start.size()), start);
}

}  // namespace
}  // namespace vproc
