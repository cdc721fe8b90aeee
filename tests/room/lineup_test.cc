#include "room/lineup.h"

#include <gtest/gtest.h>

#include <deque>

namespace vproc::room {
namespace {

TEST(Lineup, StaysShortAndInOrderAndHidesNoKindOfWork) {
  constexpr std::uint32_t jobs = 1000;
  std::deque<Demand> demands;
  std::deque<Backlog> backlogs;
  Lineup lineup;
  for (std::uint32_t job = 0; job < jobs; ++job) {
    const std::uint32_t place = job * 7 % jobs;
    demands.push_back({.need = {.cores = place == jobs - 1 ? 1U : 8U}});
    backlogs.push_back({.demand = &demands.back(), .first = {place}});
    lineup.enter(backlogs.back());
  }
  for (std::uint32_t place = 0; place < jobs; ++place) {
    ASSERT_LT(std::ranges::distance(lineup), 20);
    ASSERT_EQ((*lineup.begin())->first.birth_order, place);
    ASSERT_EQ((*std::prev(lineup.end()))->demand->need.cores, 1U);
    lineup.leave(**lineup.begin());
  }
  EXPECT_TRUE(lineup.empty());
}

}  // namespace
}  // namespace vproc::room
