#include "native/process/hindrance.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include "native/process/process.h"

namespace vproc::native {
namespace {

// /proc gives the call's number, and then its arguments. Syscall::doze leaves the true number in the last.
Registers call_asleep(const Thread& thread) {
  constexpr int arguments = 6;
  const std::string text = procfs::read(thread.tracee.tid(), "syscall");
  const std::vector<std::string_view> words = procfs::split(text, ' ');
  Registers call{};
  call.set_call(Registers::no_call);
  if (std::ssize(words) <= arguments) return call;
  for (int i = 0; i < arguments; ++i) call.set_arg(i, procfs::field(words[i + 1], "0x", 16));
  const std::uint64_t number = procfs::field(words[0], "");
  const bool dozes = number == SYS_pause && thread.is_in_hand();
  call.set_call(static_cast<long>(dozes ? call.arg(arguments - 1) : number));
  return call;
}

// Such a pipe, socket or terminal fills up just as it does on Linux.
bool is_kernels_own(const Process& process, pid_t tid, int fd) {
  const auto inode = procfs::inode_behind(tid, fd);
  return inode && inode->type != S_IFREG && process.services().proxies.find(*inode) == nullptr;
}

}  // namespace

Hindrance hindrance_of(const Process& process, const Thread& thread, const procfs::ThreadStatus& status) {
  if (status.state == 't' || status.state == 'D' || thread.io.holds_up()) return Hindrance::held;
  if (process.may_be_executing()) return Hindrance::none;
  const pid_t tid = thread.tracee.tid();
  switch (const Registers call = call_asleep(thread); call.call()) {
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_sendto:
    case SYS_sendmsg:
      return is_kernels_own(process, tid, call.int_arg(0)) ? Hindrance::none : Hindrance::writing;
    case SYS_openat: return procfs::waits_at_fifo(tid) ? Hindrance::none : Hindrance::writing;
    case SYS_close:
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_lseek:
    case SYS_fsync:
    case SYS_fdatasync: return Hindrance::held;
    default: return Hindrance::none;
  }
}

}  // namespace vproc::native
