// A trapped system call, from its trap to its result. The handlers in calls/ are tasks over one of these.
// A freeze drives every call to its end or to a restart, so no task's frame ever needs saving.
#pragma once

#include <functional>

#include "base/timers.h"
#include "files/walk.h"
#include "native/remote/remote_vproc.h"
#include "native/trace/injector.h"
#include "native/trace/tracee.h"

namespace vproc::native {

class Process;
class Thread;

int errno_for(Error error);

class Syscall {
 public:
  Syscall(Process& process, Thread& thread, const Registers& at_entry, bool is_asked);

  Process& process;
  Thread& thread;
  Tracee& tracee;
  RemoteVproc& self;
  // As the program made the call. It gets these back, whatever is done to `rewritten`.
  const Registers entry;
  // What the kernel is to run.
  Registers rewritten;
  bool may_set_aside = true;  // Its Io, for a freeze: see `perform`.
  // On a farm: where each of its paths leads, in the order of its arguments.
  std::array<files::Reached, 2> reached;

  long number() const { return entry.call(); }
  Address arg(int index) const { return entry.arg(index); }
  int int_arg(int index) const { return entry.int_arg(index); }
  void rewrite(const RemoteCall& instead);
  // Puts a small value below the program's stack, for a rewritten argument to point to.
  template <class T>
  Address stash(const T& value) const {
    static_assert(sizeof value <= 88);
    const Address at = (entry.rsp - red_zone - sizeof value) & ~Address{15};
    if (tracee.store(at, value)) return at;
    tracee.grow_stack_to(at);
    return tracee.store(at, value) ? at : ~Address{15};  // The call then fails with EFAULT.
  }

  // A handler that neither answers nor starts the call lets it run as it was made.
  void answer(long result) { result_ = result; }
  void fail(int error) { result_ = -error; }
  // Fails, and tells the job's user why, as Process::complain does.
  void refuse(int error, std::string_view predicate);
  // Answers 0, unless the program gave a bad address.
  template <class T>
  void answer_with(Address at, const T& value) {
    result_ = tracee.store(at, value) ? 0 : -EFAULT;
  }
  void restart() { result_ = restart_always; }
  void restart_trapped();  // For a call that was asked, and that must be run or rewritten.
  bool is_answered() const { return result_.has_value(); }
  long result() const { return result_.value_or(0); }

  // Something may have happened: the thread has stopped, or the process was woken.
  Rendezvous::Wait changed() { return changed_.wait(); }

  bool was_asked() const { return state_ == State::asked; }
  // Not for a call that was asked.
  // Lets the kernel run `rewritten`. It then is running until the call returns, or has cloned.
  void start();
  bool is_running() const { return state_ == State::running; }
  // It was caught ahead of the filter and run, but a signal may have withdrawn the filter's question.
  bool may_be_withdrawn() const {
    return !has_met_filter_ && state_ == State::returned && !has_dozed_ && result_ == restart_if_asked;
  }
  bool has_cloned() const { return state_ == State::cloned; }
  Task run();
  // Has the thread make another call, which must not wait, once its own has returned. Its signals are held
  // back meanwhile.
  Task inject(RemoteCall& extra);
  // For rt_sigreturn, which replaces them all.
  void keep_registers() { keeps_registers_ = true; }

  // A call that must wait sleeps in pause, so the kernel wakes it for a signal and can restart it. It is
  // roused when its handler ends.
  void doze();
  bool was_interrupted() const { return state_ == State::returned; }

  // Waits until `start` has had its argument called, from the event loop. The thread stays stopped.
  Task await(std::function<void(std::function<void()> done)> start);
  // Makes a Vproc call, when no other is outstanding. Answers 0 or its error.
  Task ask(std::function<void()> start_call, Vproc::CallResult* reply = nullptr);
  // Runs `io` until it ends, a signal comes, or it is set aside as the thread's `unanswered`. Answers
  // nothing.
  Task perform(Io io, bool on_terminal, IoResult& result);

 private:
  friend class Thread;
  static constexpr Address red_zone = 128;
  enum class State : std::uint8_t { asked, trapped, running, cloned, returned };

  bool must_set_aside(Instant began) const;
  void on_stop(Stop::Kind kind);
  // Sets the registers that the program is to go on with. False until the thread has stopped.
  bool conclude();

  State state_;
  std::optional<long> result_;
  bool has_met_filter_ = tracee.last_stop().kind != Stop::Kind::call_boundary;
  bool keeps_registers_ = false;
  bool has_dozed_ = false, was_roused_ = false;
  Rendezvous changed_;
};

}  // namespace vproc::native
