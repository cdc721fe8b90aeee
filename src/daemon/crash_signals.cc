#include "daemon/crash_signals.h"

#include <execinfo.h>
#include <unistd.h>

#include <cstring>
#include <tuple>

namespace vproc {
namespace {

using Frames = std::array<void*, 64>;

void announce_crash(int signal) {
  ::alarm(2);  // The log may have stalled.
  std::array<char, 64> line{};
  char* end = line.data();
  for (const char* part : {"vpd: crashed with SIG", ::sigabbrev_np(signal), "\n"}) end = ::stpcpy(end, part);
  std::ignore = ::write(STDERR_FILENO, line.data(), end - line.data());
  // Last, since a damaged stack may end the process here.
  Frames frames{};
  ::backtrace_symbols_fd(frames.data(), ::backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::raise(signal);
}

}  // namespace

void announce_crashes() {
  Frames frames{};
  ::backtrace(frames.data(), 1);  // The first call loads the unwinder, which a handler must not do.
  static std::array<char, 1 << 16> spare_stack;
  const stack_t stack{.ss_sp = spare_stack.data(), .ss_size = spare_stack.size()};
  for (const int signal : crash_signals) {
    struct sigaction action {};
    ::sigaction(signal, nullptr, &action);
    if (action.sa_handler != SIG_DFL) continue;  // A sanitizer has more to say.
    action.sa_handler = announce_crash;
    action.sa_flags = SA_ONSTACK | SA_RESETHAND;
    ::sigaction(signal, &action, nullptr);
  }
  ::sigaltstack(&stack, nullptr);
}

}  // namespace vproc
