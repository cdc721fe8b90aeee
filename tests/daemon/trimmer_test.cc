#include "daemon/trimmer.h"

#include <gtest/gtest.h>

namespace vproc {
namespace {

int trims_in(Trimmer& trimmer, int beats, std::size_t residents, bool is_busy = false) {
  int trims = 0;
  for (; beats > 0; --beats) trims += trimmer.observe(residents, 0, is_busy) ? 1 : 0;
  return trims;
}

TEST(Trimmer, TrimsOnceAfterABigJobButNotAtItsEndNorWhileBusy) {
  Trimmer trimmer;
  EXPECT_EQ(trims_in(trimmer, 100, 5000), 0);
  EXPECT_EQ(trims_in(trimmer, 5, 10), 0);
  EXPECT_EQ(trims_in(trimmer, 100, 10, true), 0);
  EXPECT_EQ(trims_in(trimmer, 100, 10), 1);
}

TEST(Trimmer, LeavesAloneANodeWhoseJobsComeAndGoBesideMany) {
  Trimmer trimmer;
  for (int shots = 0; shots < 5; ++shots)
    EXPECT_EQ(trims_in(trimmer, 50, 1200) + trims_in(trimmer, 50, 800), 0);
}

TEST(Trimmer, TrimsOnceAfterABurstThatNoHeartbeatSaw) {
  Trimmer trimmer;
  int trims = 0;
  for (int beat = 0; beat < 100; ++beat) trims += trimmer.observe(10, beat < 50 ? 100 : 2000, false) ? 1 : 0;
  EXPECT_EQ(trims, 1);
}

}  // namespace
}  // namespace vproc
