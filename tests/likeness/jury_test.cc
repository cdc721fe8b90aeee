#include "likeness/jury.h"

#include <gtest/gtest.h>

namespace vproc::likeness {
namespace {

// Node 1 asks, and each of the seven nodes is a juror and a machine.
class JuryOfSeven : public testing::Test {
 protected:
  using Nodes = std::vector<int>;

  JuryOfSeven() {
    View view{.number = 1};
    for (int node = 1; node <= 7; ++node)
      view.members.push_back(
          {.node = static_cast<NodeId>(node), .since = 1, .machine = std::to_string(node)});
    roster.install(std::move(view));
    for (const Member& member : roster.view().members) jurors.push_back(&member);
  }

  static Footing with_renderer(std::uint64_t digest) {
    Footing footing{.folder = Stamp{.path = "/"}, .programs = {Stamp{.path = "/opt/render"}}};
    footing.programs.front().digest = digest;
    return footing;
  }
  Nodes call() {
    Nodes called;
    for (const NodeId node : jury.call(question, ours, jurors, roster, now))
      called.push_back(number_of(node));
    return called;
  }
  Nodes answer(int node, const std::optional<Footing>& footing) {
    jury.hear(std::to_string(node), static_cast<NodeId>(node), footing);
    return call();
  }

  const Question question = Question::about({"/", "/"}, "/opt/render", "");
  const Footing ours = with_renderer(1), theirs = with_renderer(2);
  Roster roster{Incarnation{NodeId{1}, 1}};
  Jury::Jurors jurors;
  Instant now{};
  Jury jury;
};

TEST_F(JuryOfSeven, TwoAreAskedTogetherAndBothMustAgree) {
  EXPECT_EQ(call(), (Nodes{2, 3}));
  EXPECT_EQ(answer(3, ours), Nodes{});
  EXPECT_TRUE(jury.is_out());
  EXPECT_EQ(answer(2, ours), Nodes{});
  EXPECT_FALSE(jury.is_out());
}

TEST_F(JuryOfSeven, ADissentCallsAllTheOthersTogetherAndMostWin) {
  call();
  EXPECT_EQ(answer(2, theirs), (Nodes{4, 5, 6, 7}));
  for (const int node : {3, 4}) answer(node, ours);
  for (const int node : {5, 6, 7}) {
    EXPECT_TRUE(jury.is_out());
    answer(node, theirs);
  }
  EXPECT_FALSE(jury.is_out());
  EXPECT_EQ(jury.find(question, ours, jurors, roster).first, NodeId{2});
}

TEST_F(JuryOfSeven, OneThatFailsOrIsLateIsReplacedAndALateAnswerCounts) {
  call();
  now += 1s;
  EXPECT_EQ(answer(2, std::nullopt), Nodes{4});
  now += Jury::patience - 1s;
  EXPECT_EQ(call(), Nodes{5});
  answer(3, ours);
  EXPECT_TRUE(jury.is_out());
  answer(5, ours);
  EXPECT_FALSE(jury.is_out());
}

TEST_F(JuryOfSeven, IsCalledAnewUntilSomebodyAnswers) {
  for (const Nodes& pair : {Nodes{2, 3}, Nodes{4, 5}, Nodes{6, 7}, Nodes{2, 3}}) {
    EXPECT_EQ(call(), pair);
    EXPECT_EQ(call(), Nodes{});
    EXPECT_TRUE(jury.is_out());
    now += Jury::patience;
  }
}

}  // namespace
}  // namespace vproc::likeness
