#include <gtest/gtest.h>

#include "jobs/progress_estates.h"

namespace vproc::progress {
namespace {

TEST(Estates, TestimonyAddsAnAttemptOnlyToAShareThatWasOpen) {
  for (const bool is_closed : {false, true}) {
    const Incarnation host{NodeId{2}, 1};
    const Attempt attempt{.pid = 7};
    Estates estates;
    estates.bury(host, {.is_closed = is_closed}, {});
    estates.correct({.sent = {attempt}, .ends = {{attempt.process(), host, Status::exited(0)}}}, {});
    EXPECT_EQ(estates.accounts().at(host).corrected.tally.done, is_closed ? 0U : 1U);
  }
}

}  // namespace
}  // namespace vproc::progress
