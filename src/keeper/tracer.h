// Traces a kept frame, only to hold it at each trapped call until its guards have seen that. Signals and
// stops are passed on as they are.
//
// Invariant: the tracing thread waits for no file server and no daemon, so one call that does holds up no
// other, and no signal.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "keeper/cut_call.h"
#include "os/fd.h"

namespace vproc::keeper {

// A guard that would have to wait, and may not, gives nothing. It is then called again on another thread.
enum class Haste : std::uint8_t { at_once, may_wait };

struct Ruling {
  int error = 0;  // If there is one, the call is not made.
  // Unless this is null, it is given the call's result, and the thread goes on once it has given true.
  std::function<bool(long result, Haste)> after;
};

using Processes = std::map<pid_t, std::vector<pid_t>>;  // With their threads.

class Tracer {
 public:
  struct Guards {
    std::function<std::optional<Ruling>(pid_t thread, const native::Registers& call, Haste)> rule;
    std::function<void(pid_t thread, int signal, bool is_from_job)> on_signal_from_outside;
    std::function<void()> on_killed;  // By SIGKILL: a process other than the first, while that lives.
    // No fork or trapped call begins during a review.
    std::function<Instant()> next_review;
    std::function<void(const Processes&)> review;
  };

  explicit Tracer(Guards guards);
  bool seize(pid_t process);  // False, with errno set, if it cannot be traced.
  void run();                 // Until it and all its descendants have ended.

 private:
  struct Thread {
    pid_t process = 0;
    bool is_nested = false;    // In a PID namespace of the frame's making, whose end kills it.
    std::uint64_t serial = 0;  // Its ID may be used again, and an exec may pass it on.
    std::function<bool(long, Haste)> after;
    CutCall cut_call;
  };
  struct Finished {
    pid_t tid = 0;
    std::uint64_t serial = 0;
    Ruling ruling;
  };

  Thread& thread_of(pid_t tid);
  bool take_stops();
  void on_stop(pid_t tid, int status);
  void on_end(pid_t tid, int status);
  void on_event(pid_t tid, int event);
  void on_trap(pid_t tid);
  void on_call_stop(pid_t tid);
  void on_signal(pid_t tid, int signal);
  void decide(pid_t tid, const std::function<std::optional<Ruling>(Haste)>& guard);
  void take_finished();
  void follow(pid_t tid, Ruling ruling);
  void resume(pid_t tid, int signal = 0);
  Processes processes() const;

  const Guards guards_;
  os::Fd stops_, bell_;
  std::map<pid_t, Thread> threads_;
  std::uint64_t serials_ = 0;
  pid_t first_ = 0;   // Until it has ended.
  std::mutex mutex_;  // Guards the next.
  std::vector<Finished> finished_;
};

}  // namespace vproc::keeper
