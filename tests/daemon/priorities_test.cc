#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <mutex>
#include <thread>

#include "os/favour.h"
#include "os/priority_loan.h"

namespace vproc::os {
namespace {

int niceness_of_a_child() {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::getpriority(PRIO_PROCESS, 0) + 20);
  int status = 0;
  ::waitpid(child, &status, 0);
  return WEXITSTATUS(status) - 20;
}

TEST(Favour, IsNotInheritedAndCanBeGivenUp) {
  std::thread([] {
    if (::setpriority(PRIO_PROCESS, 0, -1) != 0) GTEST_SKIP() << "it needs the right to raise a priority";
    ::setpriority(PRIO_PROCESS, 0, 0);
    Favour favour;
    favour.set(true);
    EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), -20);
    EXPECT_EQ(niceness_of_a_child(), 0);
    favour.set(false);
    EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), 0);

    ::setpriority(PRIO_PROCESS, 0, 5);
    favour.set(true);
    EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), 5);
  }).join();
}

TEST(PriorityLoan, IsMadeWhileTheLenderWaitsForTheBorrowersLock) {
  using namespace std::chrono_literals;
  const auto is_real_time = [] { return (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_RR; };
  const int own_class = ::sched_getscheduler(0);
  PriorityLoan::set(true);
  const bool has_right = is_real_time();
  PriorityLoan::set(false);
  if (!has_right) GTEST_SKIP() << "it needs the right to real-time priority";

  std::mutex lock;
  lock.lock();
  std::thread lender([&] {
    PriorityLoan loan;
    loan.lend_after(1s);
    const std::lock_guard held(lock);
  });
  for (int looks = 0; looks < 6000 && !is_real_time(); ++looks) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(is_real_time());
  lock.unlock();
  lender.join();
  EXPECT_EQ(::sched_getscheduler(0), own_class);
}

}  // namespace
}  // namespace vproc::os
