// A moving process's POSIX timers and timerfds. They run on at the source, so a move that is given up changes
// nothing, and each expiry is seen exactly once: either as having happened, or as still due.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/timers.h"
#include "native/trace/injector.h"

namespace vproc::native {

class Process;

struct Countdown {
  // On the process's own monotonic clock, which a move carries on. For a clock of processor time, what is
  // left. Empty if the timer is disarmed.
  std::optional<Duration> due;
  Duration interval{};
};

struct TimerFileState {
  int clock = 0;
  Countdown countdown;
  std::uint64_t ticks = 0;  // Expiries that have not been read.
  bool is_cancelled_on_set = false;
};
using TimerFiles = std::map<int, TimerFileState>;  // By descriptor.

TimerFileState read_timer_file(pid_t pid, int fd);
// Between its time and the interrupt that counts it, a timerfd looks disarmed. So one that does is read again
// once that interrupt must have come.
void read_again(pid_t pid, int fd, TimerFileState& state);
// Throws Refusal.
void arm_timer_files(pid_t copy, const TimerFiles& files);

struct PosixTimer {
  int id = 0;
  int clock = 0;                  // Without the ID of a thread or process.
  std::uint32_t clock_owner = 0;  // For a clock of processor time: the index of its thread.
  int signal = 0;                 // 0 if it sends none.
  std::uint64_t value = 0;
  std::optional<std::uint32_t> thread;  // The index of the only one that it signals.
  Countdown countdown;
};

// What /proc says of that POSIX timer, and of those after it. Empty if there is none.
std::string describe_timer(pid_t pid, int timer);
// Of a periodic timer that has just been set, with `first` as the call gave it.
void note_first_expiry(Process& process, int timer, Duration first, Duration interval, bool is_absolute);

// The timers are read before the pending signals, so no expiry falls between the two.
class PosixTimerReader {
 public:
  // Throws Refusal.
  PosixTimerReader(const Process& process, CallTable& table);
  void note(const CallTable& table);
  // For each pending signal. True if its timer will send it again at the destination.
  bool absorb(const siginfo_t& pending);

  std::vector<PosixTimer> timers;
  bool would_lose_overruns = false;  // Of a timer on processor time, which cannot be set back.

 private:
  struct Readings {
    Address before = 0, setting = 0, now = 0;
    Duration earliest_due{};
  };
  std::int64_t untold_expiries(std::size_t index) const;

  const Process& process_;
  pid_t pid_;
  std::vector<Readings> readings_;
};

// Once the copy has all its threads. Throws Refusal.
void add_posix_timers(CallTable& table, Process& copy, const std::vector<PosixTimer>& timers);

}  // namespace vproc::native
