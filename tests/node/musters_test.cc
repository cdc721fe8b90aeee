#include <gtest/gtest.h>

#include "trio.h"

namespace vproc {
namespace {

constexpr NodeId n1{1}, n2{2}, n3{3};

struct Word {
  static constexpr std::string_view name = "Word";
  int id = 0;
};

class MustersTest : public testing::Test {
 protected:
  MustersTest() {
    trio.has_lease = [this](NodeId node) { return !silent.contains(node); };
    trio.at(n1).node.post().observe(
        [this](NodeId, std::string_view name, std::string_view) { calls += name == "MusterCall" ? 1 : 0; });
  }

  ViewNumber next_view(NodeId dead = no_node) {
    ++trio.view.number;
    std::erase_if(trio.view.members, [dead](const Member& member) { return member.node == dead; });
    for (const Member& member : trio.view.members) trio.at(member.node).node.install(trio.view);
    trio.run(1, 1ms);
    return trio.view.number;
  }
  void keep_views_unsettled() {
    trio.at(n1).node.barrier().add_participant([](const Barrier::Done&) {});
  }
  void wait_a_second() { trio.run(100, 10ms); }

  Trio trio;
  Musters& musters = trio.at(n1).node.barrier().musters();
  std::set<NodeId> silent;
  int calls = 0;
  bool is_done = false;
  std::function<void()> done = [this] { is_done = true; };
};

TEST_F(MustersTest, AViewThatSettlesEndsThemWithNoCall) {
  musters.rebuild(next_view(), done);
  EXPECT_FALSE(is_done);
  wait_a_second();
  EXPECT_TRUE(is_done);
  EXPECT_EQ(calls, 0);
}

TEST_F(MustersTest, AnAnswerCountsThoughItsNodeFallsSilentLater) {
  silent = {n3};
  musters.await(next_view(), done);
  wait_a_second();
  EXPECT_FALSE(is_done);

  silent = {n2, n3};
  const ViewNumber later = next_view(n3);
  musters.await(later, [] {});
  wait_a_second();
  EXPECT_TRUE(is_done);
  EXPECT_FALSE(musters.is_over(later));
}

TEST_F(MustersTest, ARebuildAsksAgainAfterANodeHasDiedWithoutAnswering) {
  silent = {n3};
  musters.rebuild(next_view(), done);
  wait_a_second();
  silent = {n2, n3};
  next_view(n3);
  wait_a_second();
  EXPECT_FALSE(is_done);

  next_view(n2);
  wait_a_second();
  EXPECT_TRUE(is_done);
}

// Node 3 is the marshal, and hears node 2 when node 1 does not.
TEST_F(MustersTest, TheMarshalDoesNotVouchForAMemberWhoseMessagesAreOnTheirWay) {
  keep_views_unsettled();
  trio.view.coordinators = {n3};
  bool is_cut = true, has_word = false;
  trio.tamper = [&](const std::string& packet) {
    const auto header = Reader(packet).take<PacketHeader>();
    return is_cut && header.from.node == n2 && header.to.node == n1 ? std::string() : packet;
  };
  trio.at(n1).node.post().on<Word>([&](Incarnation, Word) { has_word = true; });
  Node& sender = trio.at(n2).node;
  sender.roster().on_change([&](const ViewChange&) { sender.post().send(n1, Word{}); });
  musters.await(next_view(), [&] { is_done = has_word; });
  wait_a_second();
  is_cut = false;
  trio.run(500, 10ms);
  EXPECT_TRUE(is_done);
}

TEST_F(MustersTest, APrerequisiteThatIsMetLateCountsForItsOwnView) {
  std::vector<Barrier::Done> unmet;
  trio.at(n2).node.barrier().add_prerequisite([&](Barrier::Done met) { unmet.push_back(std::move(met)); });
  musters.await(next_view(), done);
  const ViewNumber later = next_view();
  musters.await(later, [] {});
  wait_a_second();
  EXPECT_FALSE(is_done);

  trio.at(n2).node.submit(unmet.front());
  wait_a_second();
  EXPECT_TRUE(is_done);
  EXPECT_FALSE(musters.is_over(later));
}

TEST_F(MustersTest, ADeadCoordinatorsSuccessorAnswersInItsPlace) {
  keep_views_unsettled();
  silent = {n3};
  trio.view.coordinators = {n3};
  musters.await(next_view(), done);
  wait_a_second();

  Barrier::Done loaded;
  trio.at(n2).node.barrier().add_prerequisite([&](Barrier::Done met) { loaded = std::move(met); });
  trio.view.coordinators = {n2};
  next_view(n3);
  wait_a_second();
  EXPECT_FALSE(is_done);

  trio.at(n2).node.submit(loaded);
  wait_a_second();
  EXPECT_TRUE(is_done);
}

}  // namespace
}  // namespace vproc
