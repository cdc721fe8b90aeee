// Once a thread has been reaped, or replaced by an exec, its ID may be a stranger's. Here this process plays
// the stranger, whose memory must not be touched.
#include "native/trace/tracee.h"

#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>

#include "native/move/thread_image.h"
#include "native/trace/tracer.h"

namespace vproc::native {
namespace {

class TraceeTest : public testing::Test {
 protected:
  static bool can_change(const Tracee& tracee) {
    char byte = 'a';
    tracee.write_at_once(std::bit_cast<Address>(&byte), "b");
    return *static_cast<volatile char*>(&byte) == 'b';
  }

  boost::asio::io_context loop_;
  agent::Workers workers_{loop_};
  Strand strand_{workers_, [] {}};
  ThreadGroup group_{strand_, [] { return false; }};
  Tracer tracer_{loop_, [] {}};
};

TEST_F(TraceeTest, AReapedIdIsNotUsed) {
  Tracee tracee(tracer_, group_, getpid(), [](const Stop&) {});
  EXPECT_TRUE(can_change(tracee));
  tracee.on_collected(Stop::Kind::ended);
  EXPECT_FALSE(can_change(tracee));
}

TEST_F(TraceeTest, AReplacedIdIsNotUsedUntilTheExecIsReported) {
  Tracee tracee(tracer_, group_, getpid(), [](const Stop&) {});
  tracee.on_collected(Stop::Kind::executed);
  EXPECT_FALSE(can_change(tracee));
  tracee.report({.kind = Stop::Kind::executed});
  EXPECT_TRUE(can_change(tracee));
}

TEST_F(TraceeTest, ItKnowsOfItsEndBeforeThatIsReported) {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  ASSERT_GT(child, 0);
  std::optional<bool> was_reaped;
  const Tracee tracee(tracer_, group_, child, [&](const Stop&) { was_reaped = tracee.is_reaped(); });
  while (!was_reaped && loop_.run_one_for(30s) > 0) tracer_.dispatch();
  EXPECT_EQ(was_reaped, true);
}

TEST_F(TraceeTest, ARestartThatWeDidNotSeeBeginIsNotMadeAgainAsAnEarlierCall) {
  const Tracee tracee(tracer_, group_, getpid(), [](const Stop&) {});
  const auto after_move = [&](std::uint64_t first, std::uint64_t second) {
    ThreadImage image;
    image.progress = {.restartable = SYS_clock_nanosleep, .restartables_arguments = {CLOCK_MONOTONIC, 0}};
    Registers& registers = image.registers.value;
    registers.set_call(SYS_restart_syscall);
    registers.set_result(restart_where_left);
    registers.set_arg(0, first);
    registers.set_arg(1, second);
    make_call_restartable(tracee, image);
    return std::pair(registers.call(), registers.result());
  };
  EXPECT_EQ(after_move(CLOCK_MONOTONIC, 0), std::pair(long{SYS_clock_nanosleep}, restart_unless_handled));
  EXPECT_EQ(after_move(0x7000, FUTEX_WAIT_BITSET_PRIVATE), std::pair(Registers::no_call, long{-EINTR}));
}

}  // namespace
}  // namespace vproc::native
