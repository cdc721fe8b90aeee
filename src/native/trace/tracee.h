// One real thread under ptrace. It can be killed during any call, so the calls do not report failure:
// its exit is always reported next.
#pragma once

#include <signal.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "native/trace/listener.h"
#include "native/trace/strand.h"
#include "native/trace/task.h"
#include "vproc/signal.h"

namespace vproc::native {

class Tracer;

// EXITKILL passes to every descendant, so all of them die with the agent.
inline constexpr long trace_options = PTRACE_O_EXITKILL | PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD |
                                      PTRACE_O_TRACEEXEC | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
                                      PTRACE_O_TRACECLONE;

// A wait status, decoded, or a question.
struct Stop {
  enum class Kind : std::uint8_t {
    ended,
    trapped,  // The filter caught a call, which has not run yet.
    asked,    // The same, but it is no ptrace stop: all that we have of the thread is its memory.
    call_boundary,
    signalled,
    parked,  // In the kernel's signal path, so a call that it was in is restarted when it resumes.
    cloned,
    executed,
    exiting,  // Only after `watch_exit`. It goes on by itself as soon as `on_stop` has returned.
  };
  Kind kind = Kind::parked;
  int signal = 0;     // signalled; or parked, while the kernel has the whole process stopped by it
  pid_t child = 0;    // cloned
  Status status;      // ended
  Usage usage;        // ended
  Question question;  // asked
};

Usage usage_in(const rusage& used);
bool read_memory(pid_t tid, Address at, std::span<char> into);  // It may wait for a file server.

// What the threads of one process have in common.
struct ThreadGroup {
  Strand& strand;  // Their stops are reported on it.
  // Whether some thread may be running in their address space, and so may hold its lock for long.
  std::function<bool()> is_memory_contended;
};

class Tracee {
 public:
  // `on_stop` gets `exiting` and the exit, and every other stop that no task is waiting for.
  Tracee(Tracer& tracer, const ThreadGroup& group, pid_t tid, std::function<void(const Stop&)> on_stop);
  Tracee(const Tracee&) = delete;
  ~Tracee();

  pid_t tid() const { return tid_; }
  Strand& strand() const { return group_.strand; }

  void resume(int signal = 0) const;
  void resume_to_call_boundary(int signal = 0) const;
  // It is parked in a stop of the kernel's own: see SignalGate::on_delivery.
  bool is_really_stopped() const { return last_stop_.kind == Stop::Kind::parked && last_stop_.signal != 0; }
  void await_sigcont() const;  // For such a thread. It parks again then, or when it is interrupted.
  // Parks it soon, unless another stop comes first: any stop uses the request up.
  void interrupt() const;
  // Whether it has been interrupted since it was last let go. It then runs no more of its program.
  bool is_interrupted() const { return is_interrupted_; }
  // The same since it last parked or took a signal. If not, we have not cut its call short.
  bool was_disturbed() const { return was_disturbed_; }
  // Its last stop was `asked`. Without a result, the kernel runs the call.
  void answer(std::optional<long> result);

  Rendezvous::Wait next_stop() { return stopped_.wait(); }
  const Stop& last_stop() const { return last_stop_; }
  void report(const Stop& stop);
  // Its report may have to wait on the strand. Meanwhile its ID may be that of a new program or a stranger.
  void on_collected(Stop::Kind kind);
  bool is_reaped() const { return is_reaped_; }

  // While it is stopped. The first also after a question.
  Registers registers() const;
  void set_registers(const Registers& registers) const;
  std::string extended_state() const;
  bool set_extended_state(std::string state) const;
  SignalMask blocked() const;
  void set_blocked(SignalMask mask) const;
  siginfo_t signal_info() const;
  void set_signal_info(const siginfo_t& info) const;
  std::vector<siginfo_t> pending_signals(bool of_process) const;
  // Whether it, and the threads and processes that it makes from now on, stop once more before they end.
  void watch_exit(bool watches) const;

  // If the memory may be slow to reach, these set the strand aside, and other processes are served meanwhile.
  bool read(Address at, std::span<char> into) const;
  bool write(Address at, std::string_view bytes) const;
  // For pages that need no file server, of a process whose threads are all stopped.
  bool read_at_once(Address at, std::span<char> into) const;
  bool write_at_once(Address at, std::string_view bytes) const;
  bool write_code(Address at, std::string_view bytes) const;  // Into a private page that it may not write.
  void grow_stack_to(Address at) const;  // As the program's own access would, but `write` does not.
  template <class T>
  std::optional<T> load(Address at) const {
    T value{};
    return read(at, {reinterpret_cast<char*>(&value), sizeof value}) ? std::optional(value) : std::nullopt;
  }
  template <class T>
  bool store(Address at, const T& value) const {
    return write(at, {reinterpret_cast<const char*>(&value), sizeof value});
  }

 private:
  bool may_be_slow(Address at, std::size_t size, bool writes) const;
  // What the kernel is given. While the ID may be another's, this is one that no thread has.
  pid_t target() const { return is_reaped_ || is_replaced_ ? no_thread : tid_; }

  static constexpr pid_t no_thread = -1;

  Tracer& tracer_;
  const ThreadGroup& group_;
  pid_t tid_;
  std::function<void(const Stop&)> on_stop_;
  Stop last_stop_;
  Rendezvous stopped_;
  mutable Instant answered_at_;  // Or resumed.
  bool is_exiting_ = false;
  bool is_reaped_ = false;
  bool is_replaced_ = false;  // By an exec that has yet to be reported.
  mutable bool is_interrupted_ = false, was_disturbed_ = false;
  unsigned quick_questions_ = 0;  // In a row.
};

}  // namespace vproc::native
