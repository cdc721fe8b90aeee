#include "keeper/cut_call.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>

#include "native/trace/procfs.h"
#include "native/trace/tracee.h"

namespace vproc::keeper {
namespace {

using native::Registers;

bool is_ignored(pid_t thread, int signal) {
  const native::procfs::ThreadStatus status = native::procfs::status(thread);
  const bool is_by_default = signal == SIGCHLD || signal == SIGWINCH || signal == SIGURG || signal == SIGCONT;
  return (status.ignored & bit_of(signal)) != 0 || (is_by_default && (status.caught & bit_of(signal)) == 0);
}

bool is_short_write(const Registers& call) {
  return (call.call() == SYS_write || call.call() == SYS_sendto) && call.result() > 0 &&
         call.rax < call.arg(2);
}

// A close has taken effect in spite of its EINTR.
bool is_cut_short(const Registers& call) {
  if (!call.is_64_bit() || call.call() < 0 || call.call() == SYS_close) return false;
  return call.result() == -EINTR || is_short_write(call);
}

struct Timeout {
  Duration length;
  long result = 0;
};

std::optional<Timeout> timeout_of(pid_t thread, const Registers& call) {
  const auto at = [&](int argument, long result) -> std::optional<Timeout> {
    constexpr std::time_t for_ever = 1 << 30;
    timespec time{};
    if (!native::read_memory(thread, call.arg(argument), {reinterpret_cast<char*>(&time), sizeof time}))
      return std::nullopt;
    return Timeout{std::min(time.tv_sec, for_ever) * 1s + time.tv_nsec * 1ns, result};
  };
  switch (call.call()) {
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return call.int_arg(3) < 0 ? std::nullopt : std::optional(Timeout{call.int_arg(3) * 1ms});
    case SYS_epoll_pwait2: return at(3, 0);
    case SYS_io_getevents: return at(4, 0);
    case SYS_rt_sigtimedwait: return at(2, -EAGAIN);
    case SYS_semtimedop: return at(3, -EAGAIN);
    default: return std::nullopt;
  }
}

}  // namespace

void CutCall::on_signal(pid_t thread, int signal) {
  Registers call = cut_;
  const bool was_rewound = std::exchange(stage_, Stage::none) == Stage::rewound;
  if (!was_rewound && ptrace(PTRACE_GETREGS, thread, nullptr, &call) != 0) return;
  const Instant now = std::chrono::steady_clock::now();
  const Instant since = std::exchange(first_cut_at_, std::nullopt).value_or(now);
  if (!is_cut_short(call) || !is_ignored(thread, signal)) {
    if (was_rewound) ptrace(PTRACE_SETREGS, thread, nullptr, &call);
    return;
  }
  // Each time that it is made, it has its whole timeout.
  if (const auto timeout = timeout_of(thread, call); timeout && now >= since + timeout->length) {
    call.set_result(timeout->result);
  } else {
    stage_ = Stage::rewound;
    cut_ = call;
    first_cut_at_ = since;
    if (is_short_write(cut_)) {
      call.set_arg(1, cut_.arg(1) + cut_.rax);
      call.set_arg(2, cut_.arg(2) - cut_.rax);
    }
    call.set_result(native::restart_always);
  }
  ptrace(PTRACE_SETREGS, thread, nullptr, &call);
}

void CutCall::on_call_stop(pid_t thread) {
  stage_ = stage_ == Stage::rewound ? Stage::entered : Stage::none;
  Registers call{};
  if (stage_ == Stage::entered || ptrace(PTRACE_GETREGS, thread, nullptr, &call) != 0) return;
  if (call.result() != -EINTR) first_cut_at_.reset();
  if (!is_short_write(cut_)) return;
  cut_.set_result(cut_.result() + std::max(call.result(), 0L));
  ptrace(PTRACE_SETREGS, thread, nullptr, &cut_);
}

}  // namespace vproc::keeper
