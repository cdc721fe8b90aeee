// Passes signals from the core's queue to the real process, one at a time.
//
// The core is told that every signal is caught, and the real kernel applies the real mask and dispositions.
// So sigprocmask and sigsuspend need no trap. The kernel would merge and reorder signals, so:
//
// 1. The next is sent only when the last one's handler has had its *turn*. That ends when the handler
//    returns, has computed for 10 ms, or makes a call that is not known to be harmless: see `is_harmless`.
// 2. While a signal waits for a turn, no thread makes any but a harmless call. The signal comes first.
// 3. One that a running handler masks waits for it, and keeps later ones back. An exit, an exec or a fatal
//    signal ends that wait. So does a second of the handler's own time (see hindrance.h), if it could be
//    waiting for a later signal.
#pragma once

#include <signal.h>
#include <sys/signalfd.h>

#include <vector>

#include "base/timers.h"
#include "native/trace/procfs.h"
#include "native/trace/tracee.h"
#include "vproc/vproc.h"

namespace vproc::native {

class Process;
class Thread;

// A signal with its true sender. The kernel lets us forge only some of the fields, so the rest are packed
// into those, and `unpack` restores them just before the program looks.
siginfo_t pack_signal(const SignalInfo& info, int code);
// The si_code and si_status that tell of a child.
std::pair<int, int> describe_child(Status status);

// Whether a handler's turn lasts through the call. It can neither wait for a later signal, nor show one's
// effects, nor end the program. To leave one out only makes handlers nest, as they do on Linux.
bool is_harmless(const Process& process, const Tracee& tracee, const Registers& call);

bool is_ignored(int signal, const procfs::ThreadStatus& status);

// What a signal's sender has chosen of its details.
struct Queued {
  std::optional<std::uint64_t> value;
  SignalForm form;
};

class SignalGate {
 public:
  explicit SignalGate(Process& process) : process_(process) {}

  // Makes the core leave every signal to us.
  void take_over();
  void deliver();
  // Whether one that has just come may interrupt the program, or show as pending.
  bool could_be_noticed(int signal) const;
  // Whether the core has a signal that would interrupt the thread if we did not keep it back.
  bool is_due(const Thread& thread) const;
  bool has_unblocked(const Thread& thread, int signal) const;  // In the core, or just sent.
  SignalMask fatal_signals() const;  // Those that would surely end it now, without a core dump.
  // Whether some signal may be waiting for an earlier one's handler.
  bool keeps_back() const;
  void end_turn_of(const Thread& thread);
  // Sends what it can ahead of the thread's call. True if that must wait, or be made again after a handler.
  bool comes_before(const Thread& thread, const Registers& call);
  // POSIX: what a process sends itself arrives before kill returns, even inside a handler.
  void deliver_at_once(const Thread& sender, int signal);
  // Sends one thread a signal of its process's own. Gives an errno, or 0.
  int send_to(const Thread& thread, int signal, const Queued& queued = {});
  int send_to(const Thread& thread, const SignalInfo& info);  // Or another's.
  // What a signal that the thread sends says of itself.
  SignalInfo from(const Thread& sender, int signal, const Queued& queued) const;

  SignalInfo describe(siginfo_t pending) const;  // One that the kernel has, as the core would have it.

  enum class Fate : std::uint8_t { dropped, handled, left_to_kernel, made_sigstop };
  Fate on_delivery(Thread& thread, int signal);
  void on_handler_returning(const Thread& thread);  // At its rt_sigreturn, which may be made more than once.
  void on_handler_returned(const Thread& thread);
  void on_taken(siginfo_t& info);  // By sigwait.
  void on_taken(signalfd_siginfo& read);
  // It is about to be ignored. The kernel discards the one that it has, and we the rest.
  void discard(int signal);
  // No handler is running in a new program.
  void reset() { state_ = {.given = std::move(state_.given)}; }

  struct State {
    std::uint8_t sent = 0;  // Unblocked, and not yet seen to arrive.
    // The thread that is in a handler, how many it has entered, and its mask before the first. One that has
    // left by longjmp counts until the wait for it is over.
    std::uint32_t thread = 0, depth = 0;
    SignalMask outer_mask = 0;
    std::uint32_t turn = 0;  // The depth of the handler that has it. 0 if none does.
    bool is_returning = false;
    bool is_next_masked = false;    // By those handlers. Later signals wait behind it.
    std::vector<SignalInfo> given;  // To the kernel, and not yet taken. It may have dropped their details.
  };
  const State& state() const { return state_; }
  // After a stop or a move, for which time does not count.
  void carry_on(const State& state);

  // No signal is taken from the core while this is above 0, so that a fork cannot miss one.
  int forks_under_way = 0;
  // The program is known not to ignore any other.
  SignalMask maybe_ignored = ~SignalMask{0};

 private:
  bool is_shut() const;
  bool keeps_stop_for_exec() const;
  procfs::ThreadStatus read_status() const;
  procfs::ThreadStatus status_of(const Thread& thread, const procfs::ThreadStatus& of_all) const;
  Duration count_wait(const procfs::ThreadStatus& status);
  void restart_wait();
  bool must_wait(const procfs::ThreadStatus& status);
  void enter_handler(const Thread& thread, SignalMask blocked, bool was_sent);
  void forget_handlers();
  void discard_ignored(const procfs::ThreadStatus& status);
  void note_ignored(int signal) const;
  std::optional<SignalInfo> take_next(const procfs::ThreadStatus& status);
  bool is_surely_fatal(int signal, const procfs::ThreadStatus& status) const;
  void catch_up_for(const SignalInfo& info) const;
  void send(const SignalInfo& info, const procfs::ThreadStatus& status);
  void note_taken_from_core(const SignalInfo& info) const;
  void unpack(siginfo_t& info) const;
  void restore_details(siginfo_t& info) const;
  void take_details(siginfo_t& info);
  void forget_details(int signal);
  void queue_in_kernel(const siginfo_t& info) const;
  bool is_fence_unreported(const Thread* but = nullptr) const;
  void restore_sigcont(const Thread& stopped);

  Process& process_;
  State state_;
  Instant since_;      // The last change of state_.
  Duration waited_{};  // As much of the time since then as counts.
  Instant looked_at_;
  Duration processor_used_{};
  Duration used_before_turn_{};
  // A SIGCONT has come since the last stop signal that we sent, which a thread may have taken just before it.
  bool are_stops_undone_ = false;
  // The one that we gave the kernel, and that the program has not taken. The fence's SIGSTOP discards it.
  std::optional<siginfo_t> sigcont_;
};

}  // namespace vproc::native
