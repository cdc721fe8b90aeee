#include "links_fixture.h"

namespace vproc {
namespace {

class PostOnLargeFarm : public testing::Test {
 protected:
  static constexpr std::uint16_t nodes = 300;

  PostOnLargeFarm() {
    View view{.number = 1};
    for (std::uint16_t number = 1; number <= nodes; ++number)
      view.members.push_back({.node = NodeId{number}, .since = 1, .machine = std::to_string(number)});
    station.install(view);
  }
  void run_until(Duration time) {
    station.timers.set_now(Instant(time));
    station.timers.fire_due();
    station.post.flush([&](NodeId to, const std::string&) { reached.insert(to); });
  }

  Station station{{NodeId{1}, 1}, {}};
  std::set<NodeId> reached;
};

TEST_F(PostOnLargeFarm, AnOlderLazyMessageDoesNotHurryABurst) {
  station.post.send(NodeId{2}, Note{"older"}, Urgency::lazy);
  run_until(140ms);
  for (std::uint16_t number = 3; number <= nodes; ++number)
    station.post.send(NodeId{number}, Note{"burst"}, Urgency::lazy);
  run_until(150ms);
  EXPECT_TRUE(reached.contains(NodeId{2}));
  run_until(280ms);
  EXPECT_LT(reached.size(), 10U);
  run_until(290ms);
  EXPECT_EQ(reached.size(), nodes - 1U);
}

}  // namespace
}  // namespace vproc
