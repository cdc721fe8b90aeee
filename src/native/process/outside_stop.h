// A stop that somebody outside the job has sent to a program's real PID.
//
// A thread that its tracer holds takes no signal, so the SIGCONT that ends such a stop is looked for among
// the pending ones. The program is held at once, but the core hears of that only a moment later: whoever
// pauses a whole node stops its programs too, and their parents are not to notice.
//
// The fence's SIGSTOP discards a pending SIGCONT. So an agent that has itself been stopped lets its programs
// go on, lest they stay stopped for ever.
#pragma once

#include <signal.h>

#include "base/timers.h"
#include "native/process/services.h"

namespace vproc::native {

class Process;

class OutsideStop {
 public:
  enum class Stage : std::uint8_t { none, held, told_to_core };

  explicit OutsideStop(Process& process) : process_(process) {}

  // For an agent that is a process of its own.
  static void watch_for_own_stops();
  // Whether another process than the agent sent it by `kill` or `sigqueue`. The fence uses `tgkill`.
  static bool is_outsiders(const siginfo_t& info);

  // A thread has taken such a signal.
  void on_sigstop();
  void on_sigcont() { has_seen_sigcont_ = true; }
  void on_terminal_stop();
  // Once the threads' stops have been handled, and whenever a stopped process is woken.
  void follow();
  void on_continued_by_core();

 private:
  bool is_undone() const;
  void begin(Stage stage);

  Process& process_;
  Duration since_ = read_clock(CLOCK_MONOTONIC);
  bool has_seen_sigcont_ = false;
};

}  // namespace vproc::native
