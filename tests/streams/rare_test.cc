// After a whole run, checks that the tests have reached every rare branch of src/streams.
#include <gtest/gtest.h>

#include "base/invariant.h"

namespace vproc {
namespace {

struct RareBranches final : testing::Environment {
  void TearDown() override {
    const auto& tests = *testing::UnitTest::GetInstance();
    if (tests.test_to_run_count() != tests.total_test_count()) return;
    int ours = 0;
    for (const RareBranch* branch : RareBranch::all()) {
      if (!std::string_view(branch->name).starts_with("streams:")) continue;
      EXPECT_GT(branch->count, 0) << branch->name;
      ++ours;
    }
    EXPECT_GT(ours, 0) << "no branch has that prefix any more";
  }
};

[[maybe_unused]] const auto* const registered = testing::AddGlobalTestEnvironment(new RareBranches);

}  // namespace
}  // namespace vproc
