#include "native/move/timers.h"

#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/timerfd.h>

#include <charconv>
#include <cstring>

#include "native/process/process.h"

namespace vproc::native {
namespace {

// Newer than Debian 12's headers, or in one that clashes with glibc's.
constexpr int restore_timer_ids = 77;  // PR_TIMER_CREATE_RESTORE_IDS, since Linux 6.15.
constexpr int restore_off = 0, restore_on = 1, restore_query = 2;
constexpr unsigned long set_ticks = _IOW('T', 0, std::uint64_t);  // TFD_IOC_SET_TICKS

constexpr int most_looks = 32;
constexpr int most_ids_skipped = 10'000;
constexpr std::int64_t longest_s = std::int64_t{1} << 32;
constexpr std::string_view setting_timers = "its timers";

// The ID of a clock of processor time is negative: the complement of a real ID, above three bits of kind.
constexpr int clock_kind_bits = 3, clock_kinds = 1 << clock_kind_bits, clock_of_thread = 4;
constexpr int scheduler_time = 2;

int cpu_clock(pid_t owner, int kind) { return ~owner * clock_kinds + kind; }
int kind_of(int cpu_clock) { return cpu_clock & (clock_kinds - 1); }
bool is_cpu_clock(int clock) { return clock < 0; }

Duration length_of(const timespec& time) {
  return std::min(time.tv_sec, longest_s) * 1s + time.tv_nsec * 1ns;
}
timespec as_timespec(Duration length) { return {length / 1s, (length % 1s).count()}; }
// A time of zero would disarm the timer.
itimerspec setting_for(Duration first, Duration interval) {
  return {as_timespec(interval), as_timespec(std::max<Duration>(first, 1ns))};
}

// How far one of the process's clocks is ahead of ours.
Duration lead_of(pid_t pid, int clock) {
  if (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME && clock != CLOCK_BOOTTIME_ALARM) return {};
  const std::string_view name = clock == CLOCK_MONOTONIC ? "monotonic" : "boottime";
  return procfs::clock_offset(pid, name) - procfs::clock_offset(procfs::self, name);
}

Duration monotonic_time_of(pid_t pid) {
  const Duration lead = lead_of(pid, CLOCK_MONOTONIC);
  return read_clock(CLOCK_MONOTONIC) + lead;
}

// What our `clock` will show when the process's monotonic clock shows `due`.
Duration on_our_clock(int clock, pid_t pid, Duration due) {
  const Duration ours = due - lead_of(pid, CLOCK_MONOTONIC);
  if (clock == CLOCK_MONOTONIC) return ours;
  const Duration left = ours - read_clock(CLOCK_MONOTONIC);
  return read_clock(clock) + left;
}

// To arm a timerfd clears its count, and to set its count forgets an expiry in between. So the expiries of
// the next moment are counted here, and the moment is made longer until both calls fit in it.
bool arm_with_ticks(const RealFd& timer, const TimerFileState& state, Duration due, int flags) {
  const Duration interval = state.countdown.interval;
  for (Duration moment = 20us; moment < 1s; moment *= 2) {
    const Duration until = read_clock(state.clock) + moment;
    const std::int64_t passed = due > until ? 0 : (until - due) / interval + 1;
    const std::uint64_t ticks = state.ticks + passed;
    const itimerspec setting = setting_for(due + passed * interval, interval);
    if (timerfd_settime(timer.get(), flags, &setting, nullptr) != 0) return false;
    if (ticks > 0 && ioctl(timer.get(), set_ticks, &ticks) != 0) return false;
    if (ticks == 0 || read_clock(state.clock) < length_of(setting.it_value)) return true;
  }
  return false;
}

bool arm(const RealFd& timer, const TimerFileState& state, pid_t copy) {
  const int flags = TFD_TIMER_ABSTIME | (state.is_cancelled_on_set ? TFD_TIMER_CANCEL_ON_SET : 0);
  const auto& [due, interval] = state.countdown;
  itimerspec setting{.it_interval = as_timespec(interval)};
  if (due && interval > 0ns)
    return arm_with_ticks(timer, state, on_our_clock(state.clock, copy, *due), flags);
  if (due) setting = setting_for(on_our_clock(state.clock, copy, *due), interval);
  return timerfd_settime(timer.get(), flags, &setting, nullptr) == 0 &&
         (state.ticks == 0 || ioctl(timer.get(), set_ticks, &state.ticks) == 0);
}

std::optional<std::uint32_t> index_of_thread(const Process& process, pid_t tid) {
  const auto& threads = process.threads();
  const auto found = std::ranges::find(threads, tid, [](const auto& thread) { return thread->tracee.tid(); });
  return found == threads.end() ? std::nullopt : std::optional<std::uint32_t>(found - threads.begin());
}

void set_clock(PosixTimer& timer, const Process& process, int clock) {
  if (clock == CLOCK_PROCESS_CPUTIME_ID) clock = cpu_clock(0, scheduler_time);
  if (clock == CLOCK_THREAD_CPUTIME_ID) clock = cpu_clock(0, scheduler_time | clock_of_thread);
  timer.clock = clock;
  if (!is_cpu_clock(clock)) return;
  timer.clock = cpu_clock(0, kind_of(clock));
  const pid_t owner = ~(clock >> clock_kind_bits);
  if (owner == 0 && (clock & clock_of_thread) == 0) return;
  const auto index = index_of_thread(process, owner);
  if (!index) throw Refusal("it has a timer on the processor time of another process, or of an ended thread");
  timer.clock_owner = *index;
}

// "ID: 0\nsignal: 23/0000000000000000\nnotify: signal/pid.42\nClockID: -6\n", for each.
std::vector<PosixTimer> list_timers(const Process& process) {
  const std::string text = procfs::read(process.real_pid(), "timers");
  const std::vector<std::string_view> lines = procfs::split(text, '\n');
  std::vector<PosixTimer> timers;
  for (std::size_t at = 0; at + 3 < lines.size(); at += 4) {
    PosixTimer timer{.id = static_cast<int>(procfs::field(lines[at], "ID:")),
                     .signal = static_cast<int>(procfs::field(lines[at + 1], "signal:")),
                     .value = procfs::field(lines[at + 1], "/", 16)};
    const std::string_view notify = lines[at + 2];
    if (const auto tid = static_cast<pid_t>(procfs::field(notify, "/tid.")); tid != 0) {
      timer.thread = index_of_thread(process, tid);
      if (!timer.thread) timer.signal = 0;
    }
    if (notify.starts_with("notify: none")) timer.signal = 0;
    const std::string_view clock_text = lines[at + 3].substr(lines[at + 3].find(' ') + 1);
    int clock = 0;
    std::from_chars(clock_text.begin(), clock_text.end(), clock);
    set_clock(timer, process, clock);
    timers.push_back(timer);
  }
  std::ranges::sort(timers, {}, &PosixTimer::id);
  return timers;
}

pid_t tid_at(const Process& copy, std::uint32_t index) {
  if (index >= copy.threads().size()) throw Refusal("its image is damaged");
  return copy.threads()[index]->tracee.tid();
}

void add_creation(CallTable& table, const Process& copy, const PosixTimer& timer) {
  sigevent event{.sigev_value = std::bit_cast<sigval>(timer.value),
                 .sigev_signo = timer.signal,
                 .sigev_notify = timer.signal == 0 ? SIGEV_NONE : SIGEV_SIGNAL};
  if (timer.thread) {
    event.sigev_notify = SIGEV_THREAD_ID;
    event._sigev_un._tid = tid_at(copy, *timer.thread);
  }
  const bool is_threads = is_cpu_clock(timer.clock) && (timer.clock & clock_of_thread) != 0;
  const int clock =
      is_threads ? cpu_clock(tid_at(copy, timer.clock_owner), kind_of(timer.clock)) : timer.clock;
  table.add(setting_timers, SYS_timer_create, clock, table.put(event), table.put(timer.id));
}

// A kernel that cannot be told a timer's ID gives them out in order.
void add_skipping(CallTable& table, int from, int to) {
  if (to - from > most_ids_skipped) throw Refusal("it has made too many timers for the destination's kernel");
  const Address silent = table.put(sigevent{.sigev_notify = SIGEV_NONE}), id = table.put(0);
  for (int skipped = from; skipped < to; ++skipped) {
    table.add(setting_timers, SYS_timer_create, CLOCK_MONOTONIC, silent, id);
    table.add(setting_timers, SYS_timer_delete, skipped);
  }
}

void add_arming(CallTable& table, pid_t copy, const PosixTimer& timer) {
  const auto& [due, interval] = timer.countdown;
  if (!due) return;
  const bool is_relative = is_cpu_clock(timer.clock);
  const Duration first =
      is_relative ? *due : on_our_clock(timer.clock, copy, *due) + lead_of(copy, timer.clock);
  table.add(setting_timers, SYS_timer_settime, timer.id, is_relative ? 0 : TIMER_ABSTIME,
            table.put(setting_for(first, interval)), 0);
}

}  // namespace

// timerfd_gettime brings the count up to date, and /proc then gives it. The two agree unless the timer has
// expired in between.
TimerFileState read_timer_file(pid_t pid, int fd) {
  const RealFd timer = RealFd::borrow(pid, fd);
  const Duration lead = lead_of(pid, CLOCK_MONOTONIC);
  TimerFileState state;
  for (int look = 0; look < most_looks; ++look) {
    const Duration began = read_clock(CLOCK_MONOTONIC);
    itimerspec setting{};
    if (timerfd_gettime(timer.get(), &setting) != 0)
      throw Refusal(fmt::format("cannot read its timerfd: {}", std::strerror(errno)));
    const Duration left = length_of(setting.it_value), now = read_clock(CLOCK_MONOTONIC) + lead;
    const std::string info = procfs::read(pid, fmt::format("fdinfo/{}", fd));
    state = {
        .clock = static_cast<int>(procfs::field(info, "clockid:")),
        .countdown = {left > 0ns ? std::optional(now + left) : std::nullopt, length_of(setting.it_interval)},
        .ticks = procfs::field(info, "ticks:"),
        .is_cancelled_on_set = (procfs::field(info, "settime flags:", 8) & TFD_TIMER_CANCEL_ON_SET) != 0};
    const bool is_exact = read_clock(CLOCK_MONOTONIC) - began < left;
    if (is_exact || (left == 0ns && state.countdown.interval == 0ns)) return state;
  }
  // The count may include the expiry that was due, and a tick must never come early.
  if (state.countdown.due) *state.countdown.due += state.countdown.interval;
  return state;
}

// A timer with a very short period may seem disarmed every time, but its count grows.
void read_again(pid_t pid, int fd, TimerFileState& state) {
  const std::uint64_t ticks_before = state.ticks;
  state = read_timer_file(pid, fd);
  if (!state.countdown.due && state.countdown.interval > 0ns && state.ticks > ticks_before)
    state.countdown.due = monotonic_time_of(pid) + state.countdown.interval;
}

void arm_timer_files(pid_t copy, const TimerFiles& files) {
  for (const auto& [fd, state] : files) {
    if (!arm(RealFd::borrow(copy, fd), state, copy))
      throw Refusal(fmt::format("cannot set its timerfd: {}", std::strerror(errno)));
  }
}

std::string describe_timer(pid_t pid, int timer) {
  const std::string all = '\n' + procfs::read(pid, "timers");
  return all.substr(std::min(all.find(fmt::format("\nID: {}\n", timer)), all.size()));
}

void note_first_expiry(Process& process, int timer, Duration first, Duration interval, bool is_absolute) {
  process.timers_told_until.erase(timer);
  const std::string entry = describe_timer(process.real_pid(), timer);
  if (entry.find("ClockID: ") == entry.find("ClockID: -")) return;  // It counts processor time.
  if (is_absolute) {
    const auto clock = static_cast<int>(procfs::field(entry, "ClockID:"));
    first -= lead_of(process.real_pid(), clock);
    first -= read_clock(clock);
  }
  process.timers_told_until[timer] = read_clock(CLOCK_MONOTONIC) + first - interval;
}

PosixTimerReader::PosixTimerReader(const Process& process, CallTable& table)
    : timers(list_timers(process)), process_(process), pid_(process.real_pid()) {
  for (const PosixTimer& timer : timers) {
    const Readings& at = readings_.emplace_back(
        Readings{table.put(timespec{}), table.put(itimerspec{}), table.put(timespec{})});
    table.add("clock_gettime", SYS_clock_gettime, CLOCK_MONOTONIC, at.before);
    table.add("timer_gettime", SYS_timer_gettime, timer.id, at.setting);
    table.add("clock_gettime", SYS_clock_gettime, CLOCK_MONOTONIC, at.now);
  }
}

void PosixTimerReader::note(const CallTable& table) {
  for (std::size_t i = 0; i < timers.size(); ++i) {
    const auto setting = table.get<itimerspec>(readings_[i].setting);
    const Duration left = length_of(setting.it_value);
    const Duration now =
        is_cpu_clock(timers[i].clock) ? 0ns : length_of(table.get<timespec>(readings_[i].now));
    timers[i].countdown = {left > 0ns ? std::optional(now + left) : std::nullopt,
                           length_of(setting.it_interval)};
    readings_[i].earliest_due = length_of(table.get<timespec>(readings_[i].before)) + left;
  }
}

// Before the one that is due. Linux gives the count only to whoever takes the signal, so it is worked out
// from the time when the last was taken. An expiry that is in doubt is left out, since none may be counted
// twice.
std::int64_t PosixTimerReader::untold_expiries(std::size_t index) const {
  const Duration interval = timers[index].countdown.interval;
  const auto told = process_.timers_told_until.find(timers[index].id);
  if (interval == 0ns || told == process_.timers_told_until.end()) return 0;
  return (readings_[index].earliest_due - lead_of(pid_, CLOCK_MONOTONIC) - told->second - 1ns) / interval;
}

// A timer queues no second signal while its last is pending, so a periodic one must queue that itself: it is
// set back to the expiry that sent it. A timer that was due by now has sent the signal since it was read.
bool PosixTimerReader::absorb(const siginfo_t& pending) {
  const auto timer = std::ranges::find(timers, pending.si_timerid, &PosixTimer::id);
  if (pending.si_code != SI_TIMER || timer == timers.end() || timer->signal != pending.si_signo) return false;
  auto& [due, interval] = timer->countdown;
  would_lose_overruns |= is_cpu_clock(timer->clock) && interval > 0ns;
  if (!due || is_cpu_clock(timer->clock)) return false;
  const std::size_t index = timer - timers.begin();
  if (const std::int64_t untold = untold_expiries(index); untold > 0) {
    *due -= untold * interval;
    readings_[index].earliest_due -= untold * interval;
    return true;
  }
  const Duration now = monotonic_time_of(pid_);
  if (*due <= now) return true;
  if (interval == 0ns || *due - interval > now) return false;  // It has been set again since.
  *due -= interval;
  return true;
}

void add_posix_timers(CallTable& table, Process& copy, const std::vector<PosixTimer>& timers) {
  if (timers.empty()) return;
  static const bool may_choose_ids = prctl(restore_timer_ids, restore_query, 0, 0, 0) >= 0;
  if (may_choose_ids) table.add(setting_timers, SYS_prctl, restore_timer_ids, restore_on, 0, 0, 0);
  int next_id = 0;
  for (const PosixTimer& timer : timers) {
    if (!may_choose_ids) add_skipping(table, next_id, timer.id);
    add_creation(table, copy, timer);
    add_arming(table, copy.real_pid(), timer);
    if (const auto& [due, interval] = timer.countdown; due && !is_cpu_clock(timer.clock))
      copy.timers_told_until[timer.id] = on_our_clock(CLOCK_MONOTONIC, copy.real_pid(), *due) - interval / 2;
    next_id = timer.id + 1;
  }
  if (may_choose_ids) table.add(setting_timers, SYS_prctl, restore_timer_ids, restore_off, 0, 0, 0);
}

}  // namespace vproc::native
