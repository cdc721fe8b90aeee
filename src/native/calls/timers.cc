// Interval timers. The kernel stops a traced thread even for a signal that it ignores, so a fast timer could
// keep it from ever running. Such a timer is slowed for as long as its signal is ignored. One that is handled
// is slowed only once it has shown that it leaves the program no time.
#include <sys/syscall.h>
#include <sys/time.h>

#include <climits>

#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/move/timers.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr Duration shortest_harmless_interval = 1ms;
constexpr Duration slowed_interval = 100ms;
// Of FastTimer::lateness, which rises if more than a quarter of the ticks are late.
constexpr std::uint32_t late_tick = 3, most_lateness = 96;
constexpr int alarm_clock = -1;  // ITIMER_REAL, among the IDs of POSIX timers.

// Both struct itimerspec and struct itimerval, which differ only in the unit of their fractions.
struct TimerSetting {
  std::int64_t interval_seconds = 0, interval_fraction = 0, first_seconds = 0, first_fraction = 0;
};

// The ID of the clock of a thread's processor time.
int clock_of_thread(pid_t tid) { return ~tid * 8 + 6; }

Duration unit_of(int timer) { return timer == alarm_clock ? Duration(1us) : Duration(1ns); }

Duration first_of(const TimerSetting& setting, int timer) {
  return std::clamp<std::int64_t>(setting.first_seconds, 0, INT_MAX) * 1s +
         setting.first_fraction * unit_of(timer);
}

// A timer that has yet to begin keeps its first expiry.
TimerSetting every(Duration interval, int timer, const FastTimer& fast) {
  const Duration first = std::max(fast.begins_at - read_clock(CLOCK_REALTIME), interval);
  return {.interval_fraction = interval / unit_of(timer),
          .first_seconds = first / 1s,
          .first_fraction = first % 1s / unit_of(timer)};
}

bool is_fast(const TimerSetting& setting, int timer) {
  const bool is_armed = setting.first_seconds != 0 || setting.first_fraction != 0;
  return is_armed && setting.interval_seconds == 0 && setting.interval_fraction > 0 &&
         setting.interval_fraction < shortest_harmless_interval / unit_of(timer);
}

// In place of the call, which is then made again.
Task set_pace(Syscall& call, int timer, const FastTimer& fast) {
  const Address setting =
      call.stash(every(fast.is_slowed ? slowed_interval : fast.handled_interval, timer, fast));
  call.rewrite(timer == alarm_clock ? RemoteCall::to(SYS_setitimer, ITIMER_REAL, setting, 0)
                                    : RemoteCall::to(SYS_timer_settime, timer, 0, setting, 0));
  co_await call.run();
  call.restart();
}

Duration used_toward(int which, const Process& process) {
  Usage used = process.accounts.before_moves;
  used.add(time_used_by(process.real_pid()));
  return static_cast<std::int64_t>(used.user_us + (which == ITIMER_PROF ? used.system_us : 0)) * 1us;
}

// A managed shell may have to take it over.
void note_alarm(const Syscall& call, int which, const TimerSetting& setting) {
  const auto is_valid = [](std::int64_t seconds, std::int64_t fraction) {
    return seconds >= 0 && fraction >= 0 && fraction < 1s / 1us;
  };
  if (!is_valid(setting.first_seconds, setting.first_fraction) ||
      !is_valid(setting.interval_seconds, setting.interval_fraction))
    return;
  Accounts& accounts = call.process.accounts;
  Alarm alarm = accounts.alarm.value_or(Alarm{});
  const Duration first = first_of(setting, alarm_clock);
  const Duration interval =
      std::min<std::int64_t>(setting.interval_seconds, INT_MAX) * 1s + setting.interval_fraction * 1us;
  if (which == ITIMER_REAL) {
    alarm.due = first > 0s ? read_clock(CLOCK_REALTIME) + first : Alarm::never;
    alarm.interval = first > 0s ? interval : 0s;
  } else if (which == ITIMER_VIRTUAL || which == ITIMER_PROF) {
    alarm.on_processor.at(which - ITIMER_VIRTUAL) = {first, interval};
    accounts.used_at_timers.at(which - ITIMER_VIRTUAL) = used_toward(which, call.process);
  }
  accounts.alarm = alarm;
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
  const std::string entry = describe_timer(call.process.real_pid(), timer);
  if (entry.find("notify: ") == entry.find("notify: none")) return 0;
  return static_cast<int>(procfs::field(entry, "signal:"));
}

// Puts the program's own interval into a setting that the kernel has reported.
void hide_slowness(const Syscall& call, int timer, Address report) {
  const auto& timers = call.process.accounts.fast_timers;
  const auto fast = timers.find(timer);
  if (report == 0 || fast == timers.end()) return;
  if (fast->second.is_slowed || fast->second.handled_interval != fast->second.interval)
    call.tracee.store(report, every(fast->second.interval, timer, fast->second));
}

}  // namespace

// The kernel must be given the real ID of a thread that is to be signalled. It would not say later whose
// clock "the caller's" was, so it is told that too.
Task create_timer(Syscall& call) {
  const auto real_id = [&](const Thread& thread) {
    return call.process.traits.is_in_pid_namespace ? static_cast<pid_t>(thread.id) : thread.tracee.tid();
  };
  auto event = call.arg(1) != 0 ? call.tracee.load<sigevent>(call.arg(1)) : std::nullopt;
  if (event && (event->sigev_notify & SIGEV_THREAD_ID) != 0) {
    const Thread* thread = call.process.find_thread(event->_sigev_un._tid);
    if (thread == nullptr) co_return call.fail(EINVAL);
    event->_sigev_un._tid = real_id(*thread);
    call.rewritten.set_arg(1, call.stash(*event));
  }
  const int clock = call.int_arg(0);
  if (clock == CLOCK_THREAD_CPUTIME_ID || clock == clock_of_thread(0)) {
    call.rewritten.set_arg(0, clock_of_thread(real_id(call.thread)));
  } else {
    co_await with_cpu_clock(call);
  }
  if (!call.is_answered()) co_await call.run();
}

Task set_timer(Syscall& call) {
  if (call.number() != SYS_timer_settime) call.process.accounts.has_set_timer = true;
  auto& timers = call.process.accounts.fast_timers;
  if (call.number() == SYS_alarm) {
    note_alarm(call, ITIMER_REAL, {.first_seconds = static_cast<unsigned>(call.arg(0))});
    timers.erase(alarm_clock);
    co_return;
  }
  const std::optional<int> timer = timer_in(call);
  const int index = call.number() == SYS_setitimer ? 1 : 2;
  const TimerSetting setting = call.tracee.load<TimerSetting>(call.arg(index)).value_or(TimerSetting{});
  if (call.number() == SYS_setitimer) note_alarm(call, call.int_arg(0), setting);
  if (!timer) co_return;
  const int signal = is_fast(setting, *timer) ? signal_of(call, *timer) : 0;
  const Duration period = std::clamp<std::int64_t>(setting.interval_seconds, 0, INT_MAX) * 1s +
                          std::clamp<Duration>(setting.interval_fraction * 1ns, 0s, 1s);
  const bool has_overruns = *timer != alarm_clock && period > 0s;
  call.process.accounts.last_overruns.erase(*timer);
  if (!is_signal(signal) && !timers.contains(*timer) && !has_overruns) co_return;

  const procfs::ThreadStatus status = procfs::status(call.tracee.tid());
  const bool slows =
      is_signal(signal) && is_ignored(signal, status) && (status.blocked & bit_of(signal)) == 0;
  TimerSetting slowed = setting;
  slowed.interval_fraction = slowed_interval / unit_of(*timer);
  if (slows) call.rewritten.set_arg(index, call.stash(slowed));
  co_await call.run();
  if (call.result() != 0) co_return;
  hide_slowness(call, *timer, call.arg(index + 1));
  timers.erase(*timer);
  Duration first = first_of(setting, *timer);
  if (has_overruns)
    note_first_expiry(call.process, *timer, first, period, (call.int_arg(1) & TIMER_ABSTIME) != 0);
  if (!is_signal(signal)) co_return;
  if (timer != alarm_clock && (call.int_arg(1) & TIMER_ABSTIME) != 0) {
    const Address left = call.stash(TimerSetting{});
    auto ask = RemoteCall::to(SYS_timer_gettime, *timer, left);
    co_await call.inject(ask);
    first = first_of(call.tracee.load<TimerSetting>(left).value_or(TimerSetting{}), *timer);
  }
  const Duration interval = setting.interval_fraction * unit_of(*timer);
  timers[*timer] = {signal, interval, slows, interval, read_clock(CLOCK_REALTIME) + first};
}

Task get_timer(Syscall& call) {
  const std::optional<int> timer = timer_in(call);
  if (!timer || !call.process.accounts.fast_timers.contains(*timer)) co_return;
  co_await call.run();
  if (call.result() == 0) hide_slowness(call, *timer, call.arg(1));
}

Task delete_timer(Syscall& call) {
  if (const std::optional<int> timer = timer_in(call)) call.process.accounts.fast_timers.erase(*timer);
  call.process.accounts.last_overruns.erase(call.int_arg(0));
  call.process.timers_told_until.erase(call.int_arg(0));
  co_return;
}

// The kernel's count is that of the slower timer, or began at the last move.
Task get_overruns(Syscall& call) {
  const auto& known = call.process.accounts.last_overruns;
  co_await call.run();
  if (call.result() >= 0 && known.contains(call.int_arg(0))) call.answer(known.at(call.int_arg(0)));
}

// The signal of a slowed timer stands for all the expiries that the program's own would have had.
void count_expiries(Process& process, siginfo_t& info) {
  const auto told = process.timers_told_until.find(info.si_timerid);
  if (told == process.timers_told_until.end()) return;
  const Duration now = read_clock(CLOCK_MONOTONIC), passed = now - std::exchange(told->second, now);
  if (const auto found = process.accounts.fast_timers.find(info.si_timerid);
      found != process.accounts.fast_timers.end()) {
    FastTimer& fast = found->second;
    if (fast.is_slowed || fast.handled_interval != fast.interval) {
      fast.uncounted += passed;
      const std::int64_t expiries = std::max<std::int64_t>(fast.uncounted / fast.interval, 1);
      fast.uncounted -= expiries * fast.interval;
      info.si_overrun = static_cast<int>(std::min<std::int64_t>(expiries - 1, INT_MAX));
    }
  }
  process.accounts.last_overruns[info.si_timerid] = info.si_overrun;
}

// Some timer's signal may have been taken, and nothing says whose.
void doubt_expiries(Process& process) {
  for (auto& [timer, told] : process.timers_told_until) told = std::max(told, read_clock(CLOCK_MONOTONIC));
  process.accounts.last_overruns.clear();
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
  co_await set_pace(call, timer, fast);
}

Task ease_timers(Syscall& call) {
  for (auto& [timer, fast] : call.process.accounts.fast_timers) {
    if (fast.lateness < most_lateness) continue;
    fast.lateness = 0;
    fast.handled_interval =
        std::min(std::max<Duration>(2 * fast.handled_interval, 50us), shortest_harmless_interval);
    co_return co_await set_pace(call, timer, fast);
  }
}

void note_late_ticks(const Syscall& call) {
  if (call.process.accounts.fast_timers.empty()) return;
  const procfs::ThreadStatus status = procfs::status(call.tracee.tid());
  const SignalMask due = (status.pending_for_thread | status.pending_for_process) & ~status.blocked;
  for (auto& [timer, fast] : call.process.accounts.fast_timers) {
    if ((due & bit_of(fast.signal)) != 0 && fast.handled_interval < shortest_harmless_interval) {
      fast.lateness += late_tick;
    } else if (fast.lateness > 0) {
      --fast.lateness;
    }
  }
}

Alarm pace_alarm(Process& process, Alarm alarm) {
  if (alarm.interval == 0s || alarm.interval >= shortest_harmless_interval) return alarm;
  const procfs::ThreadStatus status = procfs::status(process.real_pid());
  const bool slows = is_ignored(SIGALRM, status) && (status.blocked & bit_of(SIGALRM)) == 0;
  process.accounts.fast_timers[alarm_clock] = {SIGALRM, alarm.interval, slows, alarm.interval, alarm.due};
  if (slows) alarm.interval = slowed_interval;
  return alarm;
}

// If one has rung, its signal is among the pending ones, or has been taken.
std::optional<Alarm> alarm_left(const Process& process) {
  if (!process.accounts.alarm) return std::nullopt;
  Alarm alarm = *process.accounts.alarm;
  const auto next = [](Duration left, Duration interval) {
    return left > 0s ? left : interval > 0s ? interval + left % interval : 0s;
  };
  const Duration now = read_clock(CLOCK_REALTIME), left = next(alarm.due - now, alarm.interval);
  alarm.due = left > 0s ? now + left : Alarm::never;
  bool is_set = alarm.due != Alarm::never;
  for (const int which : {ITIMER_VIRTUAL, ITIMER_PROF}) {
    Alarm::OnProcessor& timer = alarm.on_processor.at(which - ITIMER_VIRTUAL);
    const Duration used =
        used_toward(which, process) - process.accounts.used_at_timers.at(which - ITIMER_VIRTUAL);
    if (timer.left > 0s) timer.left = next(timer.left - std::max(used, 0ns), timer.interval);
    is_set |= timer.left > 0s;
  }
  return is_set ? std::optional(alarm) : std::nullopt;
}

void forget_posix_timers(Process& process) {
  process.accounts.last_overruns.clear();
  process.timers_told_until.clear();
  std::erase_if(process.accounts.fast_timers, [](const auto& entry) { return entry.first != alarm_clock; });
}

}  // namespace vproc::native::calls
