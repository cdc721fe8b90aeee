// A listing of many processes is spread over many messages and turns.
#include <gtest/gtest.h>

#include "sim/cluster/cluster.h"

namespace vproc::sim {
namespace {

// Forks so many children, and then does nothing.
class Sleeper final : public Pproc {
 public:
  explicit Sleeper(int children) : children_(children) {}

  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "sleeper"; }
  void bind(Vproc& self) override { self_ = &self; }
  void save(Writer& out, NodeId /*to*/) override { out(children_); }
  void run() override {
    while (children_ > 0 && self_->fork(std::make_unique<Sleeper>(0), {})) --children_;
  }

 private:
  int children_;
  Vproc* self_ = nullptr;
};

TEST(LargeListing, NoMessageOrTurnHasMostOfItsRows) {
  constexpr int nodes = 40, per_node = 4000;
  constexpr NodeId lister{nodes};
  Cluster cluster({.nodes = nodes, .nodes_per_machine = nodes, .seed = 3, .balancing = false});
  std::size_t all_bytes = 0, most_bytes = 0, turns_since_a_message = 0;
  cluster.observe([&](const Sent& sent) {
    if (sent.name != "Visited" || sent.to != lister) return;
    all_bytes += sent.bytes.size();
    most_bytes = std::max(most_bytes, sent.bytes.size());
    turns_since_a_message = 0;
  });
  ASSERT_TRUE(cluster.await_ready());
  for (const NodeId id : cluster.nodes()) {
    cluster.on(id, [](Node& node) {
      EXPECT_TRUE(node.kernel().start_job({}, std::make_unique<Sleeper>(per_node - 1)));
    });
  }
  cluster.run_for(5s);

  std::optional<Listing> listing;
  cluster.on(lister, [&](Node& node) {
    node.on_flush([&] { ++turns_since_a_message; });
    node.kernel().list(Scope::cluster(), 20s, false,
                       [&](Result<Listing> found) { listing = std::move(found.value()); });
  });
  ASSERT_TRUE(cluster.run_until([&] { return listing.has_value(); }, 20s));
  EXPECT_EQ(listing->rows.size(), nodes * per_node);
  const auto number_in = [](const ProcessRow& row) { return row.pid.number; };
  EXPECT_TRUE(std::ranges::adjacent_find(listing->rows, std::greater_equal(), number_in) ==
              listing->rows.end());
  EXPECT_LT(most_bytes, all_bytes / 10);
  EXPECT_GE(turns_since_a_message, 8U);
}

TEST(LargeListing, NoNodeIsAskedAgainBecauseItsRelayIsSlow) {
  constexpr int nodes = 40;
  Cluster cluster({.nodes = nodes, .nodes_per_machine = nodes, .seed = 3, .balancing = false});
  std::size_t visits = 0;
  cluster.observe([&](const Sent& sent) { visits += sent.name == "Visit" ? 1 : 0; });
  ASSERT_TRUE(cluster.await_ready());
  const auto visits_for_a_listing = [&] {
    bool is_listed = false;
    cluster.on(NodeId{nodes}, [&](Node& node) {
      node.kernel().list(Scope::cluster(), 20s, false,
                         [&](const Result<Listing>& found) { is_listed = !!found; });
    });
    EXPECT_TRUE(cluster.run_until([&] { return is_listed; }, 20s));
    return std::exchange(visits, 0);
  };
  const std::size_t usual = visits_for_a_listing();
  cluster.hold_up(NodeId{1}, 2500ms);
  EXPECT_EQ(visits_for_a_listing(), usual);
}

}  // namespace
}  // namespace vproc::sim
