#include "native/process/plain_locks.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "os/fd.h"

namespace vproc::native {
namespace {

using Verdict = PlainLocks::Verdict;

class PlainLocksTest : public testing::Test {
 protected:
  PlainLocksTest() {
    set_version(1);
    locks_.add_device(procfs::inode_behind(procfs::self, database_.get()).value().device);
  }

  void set_version(char version) const {  // 2 is WAL mode.
    const std::string header = "SQLite format 3" + std::string(4, '\0') + version;
    ASSERT_EQ(pwrite(database_.get(), header.data(), header.size(), 0), std::ssize(header));
  }

  Verdict read_lock_at(off_t start) {
    return locks_.judge(getpid(), database_.get(), {.l_type = F_RDLCK, .l_start = start, .l_len = 1});
  }

  os::Fd database_{memfd_create("database", MFD_CLOEXEC)};
  PlainLocks locks_;
};

TEST_F(PlainLocksTest, OnlyLocksOnAKnownDiskGoOn) {
  EXPECT_EQ(read_lock_at(sqlite_first_lock), Verdict::goes_on);
  EXPECT_EQ(read_lock_at(sqlite_first_lock + 2), Verdict::goes_on);
  locks_.clear();
  EXPECT_EQ(read_lock_at(0), Verdict::needs_trap);
}

TEST_F(PlainLocksTest, TheFirstLockOnAWalDatabaseIsTrapped) {
  set_version(2);
  EXPECT_EQ(read_lock_at(sqlite_first_lock), Verdict::needs_trap);
  EXPECT_EQ(read_lock_at(sqlite_first_lock + 2), Verdict::goes_on);
}

TEST_F(PlainLocksTest, ADatabaseThatEntersWalModeDuringTheFirstLockIsBusy) {
  EXPECT_EQ(read_lock_at(sqlite_first_lock), Verdict::goes_on);
  set_version(2);
  EXPECT_EQ(read_lock_at(sqlite_first_lock + 2), Verdict::is_refused);
  EXPECT_EQ(read_lock_at(sqlite_first_lock + 2), Verdict::is_refused);
  EXPECT_EQ(read_lock_at(sqlite_first_lock), Verdict::needs_trap);
  EXPECT_EQ(read_lock_at(sqlite_first_lock + 2), Verdict::goes_on);
}

}  // namespace
}  // namespace vproc::native
