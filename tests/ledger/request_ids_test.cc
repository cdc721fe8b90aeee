#include "jobs/request_ids.h"

#include <gtest/gtest.h>

namespace vproc {
namespace {

// SHA-256 of "abc" begins ba 78 16 bf 8f 01 cf ea.
TEST(RequestIds, ComeFromAHashThatNoUserCanInvert) { EXPECT_EQ(caller_named("abc"), 0xeacf018fbf1678baU); }

}  // namespace
}  // namespace vproc
