#include "keeper/traps.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "native/trace/path_calls.h"
#include "native/trace/rules.h"

namespace vproc::keeper {
namespace {

constexpr long first_common_call = 424;  // From here on, all ABIs have the same numbers.

scmp_arg_cmp has_bits(unsigned argument, std::uint32_t mask, std::uint32_t bits) {
  return {argument, SCMP_CMP_MASKED_EQ, mask, bits};
}

// The paths and flags of each pair are in the same arguments.
long number_of_i386_call(long number) {
  static const std::map<long, long> numbers{
      {5, SYS_open},         {8, SYS_creat},        {9, SYS_link},       {10, SYS_unlink},
      {11, SYS_execve},      {12, SYS_chdir},       {14, SYS_mknod},     {15, SYS_chmod},
      {30, SYS_utime},       {33, SYS_access},      {37, SYS_kill},      {38, SYS_rename},
      {39, SYS_mkdir},       {40, SYS_rmdir},       {55, SYS_fcntl},     {61, SYS_chroot},
      {83, SYS_symlink},     {85, SYS_readlink},    {92, SYS_truncate},  {99, SYS_statfs},
      {106, SYS_stat},       {107, SYS_lstat},      {143, SYS_flock},    {192, SYS_mmap},
      {193, SYS_truncate},   {195, SYS_stat},       {196, SYS_lstat},    {198, SYS_lchown},
      {212, SYS_chown},      {221, SYS_fcntl},      {268, SYS_statfs},   {271, SYS_utimes},
      {295, SYS_openat},     {296, SYS_mkdirat},    {297, SYS_mknodat},  {298, SYS_fchownat},
      {300, SYS_newfstatat}, {301, SYS_unlinkat},   {302, SYS_renameat}, {303, SYS_linkat},
      {304, SYS_symlinkat},  {305, SYS_readlinkat}, {306, SYS_fchmodat}, {307, SYS_faccessat},
      {320, SYS_utimensat},  {353, SYS_renameat2},  {358, SYS_execveat}, {383, SYS_statx},
      {412, SYS_utimensat}};
  const auto found = numbers.find(number);
  if (found != numbers.end()) return found->second;
  return number >= first_common_call ? number : native::Registers::no_call;
}

}  // namespace

bool add_traps() {
  native::Rules rules(/*has_listener=*/false);
  for (const native::PathCall& known : native::path_calls()) {
    const auto call = static_cast<int>(known.number);
    if (call == SYS_newfstatat || call == SYS_statx) {  // But not as glibc's fstat.
      rules.trap({call}, {has_bits(known.arguments[0].flags, AT_EMPTY_PATH, 0)});
      rules.trap({call}, {has_bits(0, UINT32_MAX, AT_FDCWD)});
    } else if (call != SYS_bind && call != SYS_connect) {
      rules.trap({call});
    }
  }
  rules.trap({SYS_mmap}, {has_bits(3, MAP_SHARED | MAP_ANONYMOUS, MAP_SHARED)});
  // No descriptor is copied while WrittenFiles::review looks at them.
  rules.trap({SYS_flock, SYS_dup, SYS_dup2, SYS_dup3});
  for (const int command : {F_DUPFD, F_DUPFD_CLOEXEC, F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW})
    rules.trap({SYS_fcntl}, {has_bits(1, UINT32_MAX, command)});
  rules.trap({SYS_fcntl}, {has_bits(1, UINT32_MAX, F_SETFL), has_bits(2, O_APPEND, O_APPEND)});
  rules.trap({SYS_kill, SYS_tkill, SYS_pidfd_send_signal}, {has_bits(1, UINT32_MAX, SIGKILL)});
  rules.trap({SYS_tgkill}, {has_bits(2, UINT32_MAX, SIGKILL)});
  rules.trap({SYS_prctl}, {has_bits(0, UINT32_MAX, PR_SET_PDEATHSIG), has_bits(1, UINT32_MAX, SIGKILL)});
  // A ring could open files unseen. This is Linux's answer where rings are turned off.
  rules.deny(EPERM, {SYS_io_uring_setup});
  std::vector<sock_filter> filter = rules.compile(/*for_other_abis=*/SECCOMP_RET_TRACE);
  const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) == 0;
}

native::Registers call_in(const __ptrace_syscall_info& trap) {
  native::Registers call{};
  const bool is_i386 = trap.arch == AUDIT_ARCH_I386;
  const auto number = static_cast<long>(trap.seccomp.nr & ~std::uint64_t{__X32_SYSCALL_BIT});
  call.set_call(is_i386 ? number_of_i386_call(number) : number);
  for (int i = 0; i < std::ssize(trap.seccomp.args); ++i)
    call.set_arg(i, trap.seccomp.args[i] & (is_i386 ? UINT32_MAX : UINT64_MAX));
  return call;
}

}  // namespace vproc::keeper
