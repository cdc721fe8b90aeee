// Errors that a file server may give, here given by a seccomp filter on one thread.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "files/operations.h"
#include "files/redirected_file.h"

namespace vproc::files {
namespace {

void while_failing(std::uint32_t call, std::uint32_t error, const std::function<void()>& work) {
  std::thread([&] {
    std::array<sock_filter, 4> filter{{
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    }};
    const sock_fprog program{filter.size(), filter.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    work();
  }).join();
}

// /proc is not known to be a local disk.
TEST(DroppedErrors, RefreshFailsIfTheSizeCannotBeFetched) {
  Descriptor file(open("/proc/version", O_RDONLY | O_CLOEXEC), std::uint32_t{S_IFREG});
  ASSERT_TRUE(refresh(file).has_value());
  while_failing(SYS_statx, EIO, [&] { EXPECT_FALSE(refresh(file).has_value()); });
}

TEST(DroppedErrors, ClientsAppendFailsIfItsCloseDoes) {
  const auto given = std::make_shared<Descriptor>(memfd_create("log", MFD_CLOEXEC), std::uint32_t{S_IFREG});
  RedirectedFile file(given);
  const auto append = [&] {
    return file
        .perform({.operation = streams::Write{"line\n"}, .log = streams::NamedLog{describe(*given).value()}})
        .error;
  };
  ASSERT_EQ(append(), 0);
  while_failing(SYS_close, EDQUOT, [&] { EXPECT_EQ(append(), EDQUOT); });
}

}  // namespace
}  // namespace vproc::files
