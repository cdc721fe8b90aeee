// One thread of a real program: what it does at each kind of stop.
#pragma once

#include <optional>

#include "base/timers.h"
#include "native/process/fork_signals.h"
#include "native/process/syscall.h"

namespace vproc::native {

class Proxy;

// What a thread's current call needs if it is to carry on, rather than start afresh. It travels in a move.
struct CallProgress {
  long restartable = Registers::no_call;  // The call that restart_syscall stands for.
  // Its first two. The kernel may restart a later call with no stop, if another thread takes the signal.
  std::pair<std::uint64_t, std::uint64_t> restartables_arguments;
  Duration wakes_at{};             // Of the last relative sleep or timeout, on CLOCK_MONOTONIC.
  std::uint64_t written = 0;       // Or received, by a call that a stop cut short.
  std::uint64_t control_room = 0;  // That the last recvmsg was given. The kernel overwrites it.
  Claimed claimed;                 // By a long read that is wound back. No other reader will get that range.
  bool has_deadline = false;       // The call that is to be made again gives up at `wakes_at`.
  // Set while the thread is about to make that sleep or write again: the address after the call.
  Address resumes_before = 0;
  bool has_waited = false;  // We have interrupted its last call ourselves, so EINTR is no accident.

  bool needs_trap() const { return written != 0 || has_deadline; }
};

class Thread {
 public:
  Thread(Process& process, std::uint32_t id, pid_t tid);

  // Takes the thread as far as it can go.
  void advance();
  void hold() const;
  void note_signal_to_many(const SignalInfo& info);
  // While its process is stopped. One that was only waiting for a lock must not count as its holder.
  void stop_taking_lock();
  // Interrupts a call that was not trapped, and keeps `token` until the thread is out of it.
  void leave_kernel(std::shared_ptr<void> token);
  bool may_change_mask() const;  // It is in a trapped call that sleeps under a mask of its own.
  // While its process is stopped, both by the core and by the kernel: has the kernel report a SIGCONT.
  void go_on_listening();
  bool is_parked() const { return parked_; }
  // It is stopped, or is in a call that stops when it returns.
  bool is_in_hand() const { return parked_ || unhandled_ || call_; }
  // It has stopped, perhaps on its way out of a call that we have not seen, and has its registers from then.
  bool has_unhandled_return() const;
  // It may yet finish a call, but runs no more of its program without our leave.
  bool is_caught() const { return is_in_hand() || tracee.is_interrupted(); }
  // For a thread that a task has left stopped.
  void mark_parked() { parked_ = true; }
  // After an exec, which may have been made by another thread in this one's place.
  void forget_call();

  // What the program sees as its ID: the PID for the first thread, and a number below all PIDs for others.
  const std::uint32_t id;
  Tracee tracee;
  CallProgress progress;
  Usage before_moves;
  SignalMask awaited_signals = 0;  // In sigwait.
  ForkSignals fork_signals;
  Io io;
  // A request that is set aside while the thread is wound back to the call that made it, which is then
  // trapped and takes it up again. No handler may run in between. That is how a call that was asked gets to
  // sleep, and how a freeze gets past a request to a silent client, which can be neither finished nor taken
  // back.
  Io unanswered;
  // It is wound back in the same way, since only a trapped call can be run and then looked at, or since its
  // call blocks signals that its own mask would let in meanwhile.
  bool wants_trap = false;
  bool shows_next_call = false;  // To calls::note_call_after_action, whether the filter traps it or not.
  bool may_hold_unwatched_proxy = false;  // So calls::watch_held_proxies comes before its next call.
  // Its looks at a stdin that `need -o` has withheld: see calls::read.
  struct KeyLooks {
    bool has_polled = false;
    std::uint8_t in_haste = 0;
    Instant last{};
  } key_looks;
  // From its call of execve to its next stop. Many kernels close the descriptors that do not survive under a
  // lock which a look at the process needs too, and a close may wait for a file server.
  bool may_be_executing = false;
  bool is_leaving_handler = false;  // From an rt_sigreturn that it has only asked about, to its next stop.
  bool is_exiting = false;          // It has been let go on with its `exit`.
  bool may_be_opening = false;      // A file on NFS: from the trap of that call to the trap of its next.
  // The new program is there, but the process's traits are still the old one's.
  bool has_just_executed() const { return unhandled_ && unhandled_->kind == Stop::Kind::executed; }
  bool is_wound_back() const { return unanswered || wants_trap; }

  // Its call is to be made again, since the path has turned out to lead to a proxy.
  struct FoundProxy {
    long call = Registers::no_call;
    std::string path;
    std::weak_ptr<Proxy> proxy;
  };
  FoundProxy found_proxy;

  // An open that has been made, but is to seem to be made again after a handler: see
  // calls::gather_opened_log.
  struct PutOffLog {
    Address stack = 0;
    std::string path;
    int flags = 0, fd = -1;
    std::uint64_t inode = 0;
  };
  std::vector<PutOffLog> put_off_logs;

  // A new thread has the arguments of its parent's rewritten clone, and may have been told its real ID.
  struct Birth {
    Address first_argument = 0, second_argument = 0;
    Address id_word = 0;
  };
  std::optional<Birth> birth;
  // From a set_tid_address that the kernel has yet to see. That matters only once another shares its memory.
  std::optional<Address> word_to_clear;
  std::optional<TriedLock> claimed_lock;  // While its call is in the kernel.
  bool has_final_result = false;  // If its call has done only a part, so would Linux. It is about to park.

 private:
  void handle(const Stop& stop);
  void complete_birth();
  void on_boundary(Stop::Kind kind);
  void on_trap(bool is_asked);
  Task choose_handler(bool is_taken_up);
  void end_call();
  void park_after_call();
  void note_news();
  bool may_have_news(const Registers& call, long result) const;
  bool awaits_signal();
  bool awaits_owed_bytes();
  bool must_be_watched() const;  // The filter would let by a call that we must see.
  void on_signal(int signal);
  bool is_raised_by_write(int signal) const;
  void hide_interruption();
  bool needs_calls_mask(const Registers& registers) const;
  void note_restartable(const Registers& registers);
  void abandon_progress();
  void resume(int signal = 0);

  Process& process_;
  std::optional<Stop> unhandled_;
  bool parked_ = false;
  bool is_watched_ = false;                    // It stops at each call.
  bool has_news_ = false;                      // Its last call's result may be an effect of that signal.
  std::vector<std::shared_ptr<void>> tokens_;  // Until its next stop.
  std::optional<SignalMask> own_mask_;         // While we block every signal, since it is wound back.
  std::optional<Syscall> call_;
  std::optional<Task> handler_;
};

}  // namespace vproc::native
