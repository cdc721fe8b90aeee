// The kernel's counters, as plain files. tests/e2e/test_cgroups.py has the real ones.
#include "daemon/cgroups.h"

#include <gtest/gtest.h>

#include <fstream>

namespace vproc {
namespace {

std::uint64_t kills_with(const std::map<std::string, std::string>& files) {
  std::string folder = testing::TempDir() + "cgroup.XXXXXX";
  EXPECT_NE(::mkdtemp(folder.data()), nullptr);
  for (const auto& [name, text] : files) std::ofstream(std::filesystem::path(folder) / name) << text;
  const std::uint64_t kills = Cgroups::kills_in(folder);
  std::filesystem::remove_all(folder);
  return kills;
}

TEST(Cgroups, TheMachinesOwnKillsAreNotPutDownToANeedsLimit) {
  EXPECT_EQ(kills_with({{"memory.events", "max 0\noom 0\noom_kill 1\n"}}), 0U);
  EXPECT_EQ(kills_with({{"memory.events", "max 40\noom 1\noom_kill 2\n"}}), 1U);
  EXPECT_EQ(kills_with({{"memory.events", "max 40\noom 3\noom_kill 1\n"}}), 1U);
  for (const std::uint64_t times_at_limit : {0, 40}) {
    EXPECT_EQ(kills_with({{"memory.limit_in_bytes", "4096\n"},
                          {"memory.failcnt", std::to_string(times_at_limit)},
                          {"memory.oom_control", "oom_kill_disable 0\nunder_oom 0\noom_kill 1\n"}}),
              times_at_limit == 0 ? 0U : 1U);
  }
}

}  // namespace
}  // namespace vproc
