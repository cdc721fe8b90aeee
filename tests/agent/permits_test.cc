#include "agent/permits.h"

#include <gtest/gtest.h>

namespace vproc::agent {
namespace {

Job job(std::uint32_t number, std::uint32_t user = 1000) { return {.id = {number, 1}, .uid = Uid{user}}; }

TEST(Permits, JobsBeyondTheLimitGetTheirsInOrder) {
  Permits permits(1);
  std::vector<std::uint32_t> granted;
  std::map<std::uint32_t, std::shared_ptr<void>> held;
  for (const std::uint32_t n : {1, 4, 3, 2})
    held[n] = permits.ask(job(n), [&granted, n] { granted.push_back(n); });
  EXPECT_TRUE(permits.is_granted(job(1).id));
  EXPECT_FALSE(permits.would_grant(job(4)));
  EXPECT_TRUE(permits.would_grant(job(5, 1001)));
  for (const std::uint32_t n : {3, 1, 4}) held.erase(n);
  EXPECT_EQ(granted, (std::vector<std::uint32_t>{4, 2}));
}

TEST(Permits, OneThatIsTakenServesTheWholeJobAndCountsAgainstTheOthers) {
  Permits permits(1);
  auto first = permits.ask(job(1), [] {});
  bool was_told = false;
  const auto waiting = permits.ask(job(2), [&] { was_told = true; });
  const auto last = permits.ask(job(3), [] {});
  const auto taken = permits.take(job(2));
  EXPECT_TRUE(was_told);
  first.reset();
  EXPECT_FALSE(permits.is_granted(job(3).id));
}

}  // namespace
}  // namespace vproc::agent
