// Runs a command with all that vproc uses, and that Linux 5.14 lacks, refused as that kernel refuses it.
// docs/installing.md has the list.
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/personality.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>

namespace {

struct Refusal {
  int call;
  unsigned argument;
  std::uint32_t value;
  int error;
  std::uint32_t mask = UINT32_MAX;
};

constexpr int first_new_call = SYS_process_mrelease, last_new_call = 511;
constexpr std::uint32_t wait_killable = SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
constexpr std::array refusals{
    Refusal{SYS_getsockopt, 2, 77, ENOPROTOOPT},                   // SO_PEERPIDFD
    Refusal{SYS_setsockopt, 2, 83, ENOPROTOOPT},                   // SO_PASSRIGHTS
    Refusal{SYS_prctl, 0, 77, EINVAL},                             // PR_TIMER_CREATE_RESTORE_IDS
    Refusal{SYS_ioctl, 1, 0xc0606610, ENOTTY},                     // PAGEMAP_SCAN
    Refusal{SYS_ioctl, 1, UFFDIO_API, EINVAL},                     // We ask for UFFD_FEATURE_WP_ASYNC.
    Refusal{SYS_ioctl, 1, SECCOMP_IOW(4, std::uint64_t), EINVAL},  // SECCOMP_IOCTL_NOTIF_SET_FLAGS
    Refusal{SYS_seccomp, 1, wait_killable, EINVAL, wait_killable},
    Refusal{SYS_mmap, 3, 8, EINVAL, 0xf},  // MAP_DROPPABLE
};

bool refuse() {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  int failed = seccomp_attr_set(filter, SCMP_FLTATR_CTL_NNP, 0) |
               seccomp_attr_set(filter, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_ALLOW);
  for (int call = first_new_call; call <= last_new_call; ++call)
    failed |= seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(ENOSYS), call, 0, nullptr);
  for (const Refusal& refusal : refusals) {
    const scmp_arg_cmp test{refusal.argument, SCMP_CMP_MASKED_EQ, refusal.mask, refusal.value};
    failed |= seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(refusal.error), refusal.call, 1, &test);
  }
  return failed == 0 && seccomp_load(filter) == 0;
}

}  // namespace

int main(int count, char** words) {
  // The agent asks the kernel's version, and this is the one way to give an older one.
  if (count > 1 && personality(UNAME26) >= 0 && refuse()) execvp(words[1], words + 1);
  std::perror("usage: as-linux-5.14 COMMAND...");
  return 127;
}
