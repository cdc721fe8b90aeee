#include "link/roster.h"

#include <gtest/gtest.h>

#include <random>

namespace vproc {
namespace {

// A roster that follows news, some of them merged, must be as one that is given each view whole.
TEST(Roster, NewsBuildTheSameViewAsTheWhole) {
  std::mt19937 random(1);
  const NodeId self{max_node};
  std::map<NodeId, Member> members{{self, {.node = self, .since = 1, .machine = "m0"}}};
  Roster following({self, 1});
  NodeSet died;
  following.on_change([&](const ViewChange& change) { died = change.died; });
  std::optional<ViewNews> pending = ViewNews::of_whole({1, {members.at(self)}});
  for (ViewNumber number = 2; number < 500; ++number) {
    std::set<NodeId> changed;
    for (unsigned left = random() % 6; left > 0; --left)
      changed.insert(static_cast<NodeId>(1 + random() % 40 * 100));
    ViewNews news{{number}};
    for (const NodeId node : changed) {
      if (random() % 3 == 0) {
        members.erase(node);
        news.gone.set(number_of(node));
        continue;
      }
      if (!members.contains(node) || random() % 2 == 0)
        members[node] = {.node = node, .since = number, .machine = "m" + std::to_string(random() % 9)};
      members[node].draining = random() % 2 == 0;
      news.view.members.push_back(members[node]);
    }
    if (pending) {
      pending->add(std::move(news));
    } else {
      pending = std::move(news);
    }
    if (random() % 3 == 0) continue;

    const View before = following.view();
    following.follow(*std::exchange(pending, std::nullopt));
    View whole{number};
    for (const auto& [node, member] : members) whole.members.push_back(member);
    ASSERT_EQ(following.view(), whole);
    Roster fresh({self, 1});
    fresh.install(whole);
    EXPECT_EQ(following.up().count(), members.size());
    EXPECT_EQ(following.open(), fresh.open());
    for (const auto& [node, member] : members) {
      EXPECT_EQ(*following.find(node), member);
      EXPECT_EQ(following.is_open(node), member.is_open());
      EXPECT_EQ(following.machines().of(node), fresh.machines().of(node));
      EXPECT_EQ(following.machines().are_together(node, self), member.machine == "m0");
    }
    NodeSet gone;
    for (const Member& old : before.members)
      gone[number_of(old.node)] = !fresh.is_alive({old.node, old.since});
    EXPECT_EQ(died, gone);
  }
}

}  // namespace
}  // namespace vproc
