// A restored store begins a new cluster, to which no daemon from before can write.
#include <gtest/gtest.h>

#include "fleet.h"
#include "link/restores.h"
#include "support/seeds.h"

namespace vproc::sim {
namespace {

void await_whole(Fleet& fleet) {
  ASSERT_TRUE(fleet.run_until([&] { return fleet.is_whole(); }, 120s));
}

void set(Fleet& fleet, NodeId node, const std::string& key, const std::string& value) {
  const auto is_set = [&] {
    bool is_done = false;
    fleet.on(node, [&](Membership& asked) { is_done = asked.set_setting(key, value, fleet.view().number); });
    return is_done;
  };
  EXPECT_TRUE(fleet.run_until(is_set, 60s)) << key;
}

// The node that is out of reach may be a coordinator, and its view may be ahead of the restored farm's or
// not.
void restore_behind_one_nodes_back(std::uint64_t seed, bool trace) {
  Fleet fleet({.nodes = seed % 8 == 0 ? 70 : 5, .seed = seed, .trace = trace});
  const NodeId asked{1}, absent = NodeId(2 + seed % 4);
  await_whole(fleet);
  set(fleet, asked, "before", "kept");
  const Store::Entries backup = fleet.store().backup();
  for (std::uint64_t view = 0; view < seed % 3 * 10; ++view) set(fleet, asked, "count", std::to_string(view));
  EXPECT_EQ(restored_in(fleet.view()), 0);
  const ViewNumber last = fleet.view().number;

  fleet.pause(absent);
  std::vector<NodeId> others = fleet.nodes();
  std::erase(others, absent);
  for (const NodeId node : others) fleet.crash(node);
  fleet.run_for(30s);
  fleet.store().restore(backup);
  const bool returns_first = seed % 5 == 0;
  if (returns_first) {
    fleet.resume(absent);
    fleet.run_for(10s);
  }
  for (const NodeId node : others) fleet.start(node);
  ASSERT_TRUE(fleet.run_until([&] { return fleet.holds_lease(asked) && !fleet.is_member(absent); }, 180s));
  set(fleet, asked, "count", "after");
  const ViewNumber first = restored_in(fleet.view());
  EXPECT_GT(first, last);

  if (!returns_first) fleet.resume(absent);
  ASSERT_TRUE(fleet.run_until([&] { return fleet.displaced().any(); }, 60s));
  EXPECT_EQ(nodes_in(fleet.displaced()), std::vector{absent});
  fleet.start(absent);
  await_whole(fleet);
  EXPECT_EQ(restored_in(fleet.view()), first);
  EXPECT_EQ(fleet.view().settings.at("before"), "kept");
  EXPECT_EQ(fleet.view().settings.at("count"), "after");
}

TEST(Restore, ADaemonFromBeforeItWritesNothingAndStartsAgain) {
  for_each_seed(Seeds::fixed(60), restore_behind_one_nodes_back);
}

}  // namespace
}  // namespace vproc::sim
