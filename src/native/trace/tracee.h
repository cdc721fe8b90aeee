// One real thread under ptrace. It can be killed during any call, so the calls do not report failure:
// its exit is always reported next.
#pragma once

#include <signal.h>
#include <sys/resource.h>
#include <sys/types.h>
#include <sys/user.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "native/trace/task.h"
#include "vproc/signal.h"

namespace vproc::native {

class Tracer;

using Address = std::uint64_t;  // In a tracee's memory.
inline constexpr Address page_size = 4096;

// What an interrupted call returns inside the kernel, which then restarts it or turns it into EINTR.
inline constexpr long restart_if_asked = -512;        // ERESTARTSYS
inline constexpr long restart_always = -513;          // ERESTARTNOINTR
inline constexpr long restart_unless_handled = -514;  // ERESTARTNOHAND
inline constexpr long restart_where_left = -516;      // ERESTART_RESTARTBLOCK

struct Registers : user_regs_struct {
  static constexpr long no_call = -1;
  static constexpr Address call_size = 2;  // Of the `syscall` instruction.

  long call() const { return static_cast<long>(orig_rax); }
  long result() const { return static_cast<long>(rax); }
  void set_call(long number) { orig_rax = number; }
  void set_result(long value) { rax = value; }
  Address arg(int index) const { return this->*arguments[index]; }
  int int_arg(int index) const { return static_cast<int>(arg(index)); }
  void set_arg(int index, std::uint64_t value) { this->*arguments[index] = value; }

 private:
  static constexpr unsigned long long user_regs_struct::*arguments[] = {
      &Registers::rdi, &Registers::rsi, &Registers::rdx, &Registers::r10, &Registers::r8, &Registers::r9};
};

// A wait status, decoded.
struct Stop {
  enum class Kind : std::uint8_t {
    ended,
    trapped,  // The filter caught a call, which has not run yet.
    call_boundary,
    signalled,
    parked,  // In the kernel's signal path, so a call that it was in is restarted when it resumes.
    cloned,
    executed,
  };
  Kind kind = Kind::parked;
  int signal = 0;  // signalled
  Status status;   // ended
  Usage usage;     // ended
};

Usage usage_in(const rusage& used);

class Tracee {
 public:
  // `on_stop` gets the exit, and every other stop that no task is waiting for.
  Tracee(Tracer& tracer, pid_t tid, std::function<void(const Stop&)> on_stop);
  Tracee(const Tracee&) = delete;
  ~Tracee();

  pid_t tid() const { return tid_; }

  void resume(int signal = 0) const;
  void resume_to_call_boundary() const;
  // Parks it soon, unless another stop comes first: any stop uses the request up.
  void interrupt() const;

  Rendezvous::Wait next_stop() { return stopped_.wait(); }
  const Stop& last_stop() const { return last_stop_; }
  void report(const Stop& stop);

  // While it is stopped.
  Registers registers() const;
  void set_registers(const Registers& registers) const;
  std::string extended_state() const;
  bool set_extended_state(std::string state) const;
  SignalMask blocked() const;
  void set_blocked(SignalMask mask) const;
  siginfo_t signal_info() const;
  void set_signal_info(const siginfo_t& info) const;
  std::vector<siginfo_t> pending_signals(bool of_process) const;
  pid_t cloned_tid() const;

  bool read(Address at, std::span<char> into) const;
  bool write(Address at, std::string_view bytes) const;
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
  Tracer& tracer_;
  pid_t tid_;
  std::function<void(const Stop&)> on_stop_;
  Stop last_stop_;
  Rendezvous stopped_;
};

}  // namespace vproc::native
