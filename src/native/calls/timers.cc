// Interval timers. The kernel stops a traced thread even for a signal that it ignores, so a fast timer could
// keep it from ever running. Such a timer is slowed for as long as its signal is ignored.
#include <sys/syscall.h>
#include <sys/time.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr Duration shortest_harmless_interval = 1ms;
constexpr Duration slowed_interval = 100ms;
constexpr int alarm_clock = -1;  // ITIMER_REAL, among the IDs of POSIX timers.

// Both struct itimerspec and struct itimerval, which differ only in the unit of their fractions.
struct TimerSetting {
  std::int64_t interval_seconds = 0, interval_fraction = 0, first_seconds = 0, first_fraction = 0;
};

// The ID of the clock of a thread's processor time.
int clock_of_thread(pid_t tid) { return ~tid * 8 + 6; }

Duration unit_of(int timer) { return timer == alarm_clock ? Duration(1us) : Duration(1ns); }

TimerSetting every(Duration interval, int timer) {
  return {.interval_fraction = interval / unit_of(timer), .first_fraction = interval / unit_of(timer)};
}

bool is_fast(const TimerSetting& setting, int timer) {
  const auto is_short = [&](std::int64_t seconds, std::int64_t fraction) {
    return seconds == 0 && fraction > 0 && fraction < shortest_harmless_interval / unit_of(timer);
  };
  return is_short(setting.interval_seconds, setting.interval_fraction) &&
         is_short(setting.first_seconds, setting.first_fraction);
}

// Empty for the timers of processor time, which never tick faster than the scheduler.
std::optional<int> timer_in(const Syscall& call) {
  if (call.number() != SYS_setitimer && call.number() != SYS_getitimer)
    return call.int_arg(0) >= 0 ? std::optional(call.int_arg(0)) : std::nullopt;
  return call.int_arg(0) == ITIMER_REAL ? std::optional(alarm_clock) : std::nullopt;
}

// 0 if it sends none. "ID: 0\nsignal: 23/0000000000000000\nnotify: signal/pid.42\n..."
int signal_of(const Syscall& call, int timer) {
  if (timer == alarm_clock) return SIGALRM;
  const std::string all = procfs::read(call.process.real_pid(), "timers");
  const std::string_view entry =
      std::string_view(all).substr(std::min(all.find(fmt::format("ID: {}\n", timer)), all.size()));
  if (entry.find("notify: ") == entry.find("notify: none")) return 0;
  return static_cast<int>(procfs::field(entry, "signal:"));
}

// Puts the program's own interval into a setting that the kernel has reported.
void hide_slowness(const Syscall& call, int timer, Address report) {
  const auto& timers = call.process.accounts.fast_timers;
  const auto fast = timers.find(timer);
  if (report != 0 && fast != timers.end() && fast->second.is_slowed)
    call.tracee.store(report, every(fast->second.interval, timer));
}

}  // namespace

// The kernel must be given the real ID of a thread that is to be signalled. It would not say later whose
// clock "the caller's" was, so it is told that too.
Task create_timer(Syscall& call) {
  auto event = call.arg(1) != 0 ? call.tracee.load<sigevent>(call.arg(1)) : std::nullopt;
  if (event && (event->sigev_notify & SIGEV_THREAD_ID) != 0) {
    const Thread* thread = call.process.find_thread(event->_sigev_un._tid);
    if (thread == nullptr) co_return call.fail(EINVAL);
    event->_sigev_un._tid = thread->tracee.tid();
    call.rewritten.set_arg(1, call.stash(*event));
  }
  const int clock = call.int_arg(0);
  if (clock == CLOCK_THREAD_CPUTIME_ID || clock == clock_of_thread(0)) {
    call.rewritten.set_arg(0, clock_of_thread(call.tracee.tid()));
  } else {
    co_await with_cpu_clock(call);
  }
  if (!call.is_answered()) co_await call.run();
}

Task set_timer(Syscall& call) {
  if (call.number() != SYS_timer_settime) call.process.accounts.has_set_timer = true;
  auto& timers = call.process.accounts.fast_timers;
  if (call.number() == SYS_alarm) {
    timers.erase(alarm_clock);
    co_return;
  }
  const std::optional<int> timer = timer_in(call);
  if (!timer) co_return;
  const int index = timer == alarm_clock ? 1 : 2;
  const TimerSetting setting = call.tracee.load<TimerSetting>(call.arg(index)).value_or(TimerSetting{});
  const int signal = is_fast(setting, *timer) ? signal_of(call, *timer) : 0;
  if (!is_signal(signal) && !timers.contains(*timer)) co_return;

  const procfs::ThreadStatus status = procfs::status(call.tracee.tid());
  const bool slows =
      is_signal(signal) && is_ignored(signal, status) && (status.blocked & bit_of(signal)) == 0;
  if (slows) call.rewritten.set_arg(index, call.stash(every(slowed_interval, *timer)));
  co_await call.run();
  if (call.result() != 0) co_return;
  hide_slowness(call, *timer, call.arg(index + 1));
  timers.erase(*timer);
  if (is_signal(signal)) timers[*timer] = {signal, setting.interval_fraction * unit_of(*timer), slows};
}

Task get_timer(Syscall& call) {
  const std::optional<int> timer = timer_in(call);
  if (!timer || !call.process.accounts.fast_timers.contains(*timer)) co_return;
  co_await call.run();
  if (call.result() == 0) hide_slowness(call, *timer, call.arg(1));
}

Task delete_timer(Syscall& call) {
  if (const std::optional<int> timer = timer_in(call)) call.process.accounts.fast_timers.erase(*timer);
  co_return;
}

Task pace_timers(Syscall& call, int signal, bool is_to_be_ignored) {
  auto& timers = call.process.accounts.fast_timers;
  const auto wrong = std::ranges::find_if(timers, [&](const auto& entry) {
    return entry.second.signal == signal && entry.second.is_slowed != is_to_be_ignored;
  });
  if (wrong == timers.end()) co_return;
  if (call.was_asked()) {
    call.thread.wants_trap = true;
    co_return call.restart();
  }
  auto& [timer, fast] = *wrong;
  fast.is_slowed = is_to_be_ignored;
  const Address setting = call.stash(every(fast.is_slowed ? slowed_interval : fast.interval, timer));
  call.rewrite(timer == alarm_clock ? RemoteCall::to(SYS_setitimer, ITIMER_REAL, setting, 0)
                                    : RemoteCall::to(SYS_timer_settime, timer, 0, setting, 0));
  co_await call.run();
  call.restart();
}

void forget_posix_timers(Process& process) {
  std::erase_if(process.accounts.fast_timers, [](const auto& entry) { return entry.first != alarm_clock; });
}

}  // namespace vproc::native::calls
