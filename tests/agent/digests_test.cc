#include "files/digests.h"

#include <gtest/gtest.h>

#include <ctime>

namespace vproc::files {
namespace {

// The loopback device has no speed, so this file can be opened, and has a size, but cannot be read.
TEST(Digests, FailedReadIsAnError) { EXPECT_FALSE(digest_of_file("/sys/class/net/lo/speed").has_value()); }

TEST(Digests, TimeInWholeSecondsIsUnsettledWithinTheNext) {
  struct statx file {};
  file.stx_ctime.tv_sec = std::time(nullptr);
  EXPECT_EQ(settled_version(file), 0U);
  file.stx_ctime.tv_sec -= 10;
  EXPECT_NE(settled_version(file), 0U);
}

}  // namespace
}  // namespace vproc::files
