// A stop that somebody outside the job has asked for, by SIGTSTP, SIGTTIN or SIGTTOU for a real PID.
//
// The core must know of it, for `wait` and `vp ps`. So must the kernel, since the same hand will end it with
// a real SIGCONT, and a tracer hears of that only from a thread that the kernel has stopped. Whichever of the
// two ends its stop first, the other's is then ended too.
#pragma once

#include <cstdint>
#include <variant>

namespace vproc::native {

class Process;

class OutsideStop {
 public:
  explicit OutsideStop(Process& process) : process_(process) {}

  void begin(int signal);  // A thread is about to be given SIGSTOP in its place.
  void on_run();           // Once the threads have been advanced.
  void on_stopped_step();
  bool is_shared_with_core() const { return std::holds_alternative<Shared>(state_); }
  // Each is asked about one SIGCONT, and is true if the program must not have it.
  bool absorb_sigcont_of_core();
  bool absorb_real_sigcont();

 private:
  struct None {};
  struct Begun {  // The kernel has yet to stop a thread.
    int signal = 0;
  };
  struct Shared {
    std::uint32_t listener = 0;  // That thread.
  };
  struct EndedByKernel {};  // The core's SIGCONT only repeats the real one.
  struct EndedByUs {};      // The core has let it run with no SIGCONT, as for an orphaned group or at Ctrl-C.

  Process& process_;
  std::variant<None, Begun, Shared, EndedByKernel, EndedByUs> state_;
};

}  // namespace vproc::native
