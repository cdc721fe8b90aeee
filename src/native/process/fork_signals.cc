#include "native/process/fork_signals.h"

#include <sys/syscall.h>

#include <algorithm>

namespace vproc::native {

bool is_fork(long call) {
  return call == SYS_clone || call == SYS_clone3 || call == SYS_fork || call == SYS_vfork;
}

// A thread may compute for hours without a call, while others take the signals.
void ForkSignals::add(const SignalInfo& info, bool has_parked) {
  std::erase_if(signals_,
                [&](const Entry& old) { return old.came_before_call && old.info.signal == info.signal; });
  signals_.push_back({info, has_parked});
}

void ForkSignals::on_stop(const Tracee& tracee, Stop::Kind kind) {
  if (signals_.empty() || kind == Stop::Kind::signalled) return clear();
  const Registers registers = tracee.registers();
  if (is_fork(registers.call()) && (kind != Stop::Kind::parked || is_restart(registers.result()))) return;
  const bool has_set_mask = registers.call() == SYS_rt_sigprocmask && registers.result() == 0;
  if (registers.call() != Registers::no_call && !has_set_mask) return clear();
  for (Entry& entry : signals_) entry.came_before_call = true;
}

// A spawn begins when the C library blocks every signal, a few instructions before its vfork.
std::vector<SignalInfo> ForkSignals::for_child(const Tracee& parent, bool is_vfork) const {
  if (signals_.empty()) return {};
  constexpr SignalMask standard = (bit_of(SIGSYS + 1) - 1) & ~bit_of(SIGKILL) & ~bit_of(SIGSTOP);
  const SignalMask blocked = parent.blocked();
  const bool is_spawn = is_vfork && (blocked & standard) == standard;
  std::vector<SignalInfo> shared;
  for (const auto& [info, came_before_call] : signals_) {
    if ((blocked & bit_of(info.signal)) != 0 && (is_spawn || !came_before_call)) shared.push_back(info);
  }
  return shared;
}

}  // namespace vproc::native
