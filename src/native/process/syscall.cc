#include "native/process/syscall.h"

#include <sys/syscall.h>

#include "native/process/process.h"

namespace vproc::native {
namespace {

// A thread that has asked feels no signal, so one that must wait longer does so in a trapped call.
constexpr Duration longest_question = 2ms;

}  // namespace

int errno_for(Error error) {
  switch (error) {
    case Error::no_such_process: return ESRCH;
    case Error::no_children: return ECHILD;
    case Error::not_permitted:
    case Error::refused: return EPERM;
    case Error::no_such_node:
    case Error::invalid: return EINVAL;
    case Error::interrupted: return EINTR;
    default: return EAGAIN;
  }
}

Syscall::Syscall(Process& process, Thread& thread, const Registers& at_entry, bool is_asked)
    : process(process),
      thread(thread),
      tracee(thread.tracee),
      self(process.self()),
      entry(at_entry),
      rewritten(at_entry),
      state_(is_asked ? State::asked : State::trapped) {}

void Syscall::rewrite(const RemoteCall& instead) {
  rewritten.set_call(instead.number);
  for (int i = 0; i < std::ssize(instead.arguments); ++i) rewritten.set_arg(i, instead.arguments.at(i));
}

void Syscall::refuse(int error, std::string_view predicate) {
  process.complain(predicate);
  fail(error);
}

void Syscall::restart_trapped() {
  thread.wants_trap = true;
  restart();
}

void Syscall::start() {
  if (state_ == State::trapped) tracee.set_registers(rewritten);
  state_ = State::running;
  if (process.is_held_back()) tracee.interrupt();
  tracee.resume_to_call_boundary();
}

Task Syscall::run() {
  start();
  while (is_running()) co_await changed();
}

Task Syscall::inject(RemoteCall& extra) {
  const SignalMask own_mask = tracee.blocked();
  tracee.set_blocked(~SignalMask{0});
  Registers registers = entry;
  registers.rip -= Registers::call_size;
  registers.set_call(Registers::no_call);
  registers.set_result(extra.number);
  for (int i = 0; i < std::ssize(extra.arguments); ++i) registers.set_arg(i, extra.arguments.at(i));
  tracee.set_registers(registers);
  for (int boundaries = 0; boundaries < 2;) {  // Its entry and its exit.
    tracee.resume_to_call_boundary();
    co_await tracee.next_stop();
    if (tracee.last_stop().kind == Stop::Kind::call_boundary) ++boundaries;
    if (tracee.last_stop().kind != Stop::Kind::executed) continue;
    tracee.report(tracee.last_stop());  // Another thread has taken this one's place, which ends the task.
    co_await std::suspend_always();
  }
  extra.result = tracee.registers().result();
  tracee.set_blocked(own_mask);
  process.open_files.note_opening(/*is_for_writing=*/true);
  self.wake();  // The core may be called only in the process's step.
  co_await changed();
}

void Syscall::doze() {
  if (state_ != State::trapped) return;
  has_dozed_ = true;
  rewritten.set_call(SYS_pause);
  rewritten.set_arg(5, number());  // So that /proc shows which call this stands for: see hindrance.cc.
  start();
}

Task Syscall::await(std::function<void(std::function<void()> done)> start) {
  const auto is_done = std::make_shared<bool>(false);
  start([weak = std::weak_ptr(is_done), &waiter = self] {
    const auto still_wanted = weak.lock();
    if (still_wanted == nullptr) return;
    *still_wanted = true;
    waiter.wake();
  });
  while (!*is_done) co_await changed();
}

Task Syscall::ask(std::function<void()> start_call, Vproc::CallResult* reply) {
  while (!process.can_ask()) co_await changed();
  const auto slot = process.ask(start_call);
  while (!*slot) co_await changed();
  const Vproc::CallResult& got = **slot;
  answer(got.error ? -errno_for(*got.error) : 0);
  if (reply != nullptr) *reply = got;
}

Task Syscall::perform(Io io, bool on_terminal, IoResult& result) {
  if (!thread.io) thread.io = std::move(io);
  thread.io.forget_interrupt();
  for (const Instant began = process.services().timers.now();; co_await changed()) {
    if (was_interrupted()) thread.io.interrupt();
    if (auto ended =
            on_terminal ? process.poll_terminal(thread) : process.services().streams.poll(thread.io, self)) {
      result = std::move(*ended);
      co_return;
    }
    if (must_set_aside(began)) {
      thread.unanswered = std::move(thread.io);
      result = {.error = EINTR};
      co_return;
    }
    if (!thread.io.in_flight()) doze();
    if (state_ == State::asked && !thread.io.holds_up()) process.wake_within(longest_question);
  }
}

bool Syscall::must_set_aside(Instant began) const {
  if (!may_set_aside) return false;
  if (state_ != State::asked) return thread.io.is_stalled() && process.is_freezing() && !is_running();
  return !thread.io.holds_up() && !thread.io.awaits_core() &&
         (process.is_held_back() || process.services().timers.now() - began >= longest_question);
}

void Syscall::on_stop(Stop::Kind kind) {
  state_ = kind == Stop::Kind::cloned ? State::cloned : State::returned;
  if (state_ == State::returned && !has_dozed_) result_ = tracee.registers().result();
}

bool Syscall::conclude() {
  if (is_running()) {
    if (!std::exchange(was_roused_, true)) tracee.interrupt();
    return false;
  }
  if (!result_ || keeps_registers_ || state_ == State::asked) return true;
  const bool restarts = is_restart(*result_);
  Registers registers = entry;
  registers.set_result(*result_);
  if (state_ == State::trapped) {
    registers.set_call(Registers::no_call);
    if (restarts) {
      registers.set_result(entry.call());
      registers.rip -= Registers::call_size;
    }
  } else if (restarts) {
    tracee.interrupt();  // Only in its signal path does the kernel understand these results.
  }
  tracee.set_registers(registers);
  return true;
}

}  // namespace vproc::native
