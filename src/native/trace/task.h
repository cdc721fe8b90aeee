// A coroutine for steps that each wait for a tracee to stop. The agent never blocks on a tracee, which is
// niced and may be stuck in a file system. Destroying a task cancels it.
#pragma once

#include <coroutine>
#include <exception>
#include <stdexcept>
#include <utility>

namespace vproc::native {

// Why a process cannot be saved or restored, for the user. The only exception that a task throws.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A call has failed before the new process could run anything.
struct FailedStart : Refusal {
  FailedStart(const std::string& why, int its_error) : Refusal(why), error(its_error) {}
  int error;
};

class [[nodiscard]] Task {
 public:
  struct promise_type {
    struct ReturnToCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> task) const noexcept {
        return task.promise().caller;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() const { return {}; }
    ReturnToCaller final_suspend() const noexcept { return {}; }
    void return_void() const {}
    void unhandled_exception() { failure = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr failure;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // Runs an outermost task up to its first wait.
  void start() const { handle_.resume(); }
  bool is_done() const { return handle_.done(); }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) const {
    handle_.promise().caller = caller;
    return handle_;
  }
  void await_resume() const {
    if (handle_.promise().failure) std::rethrow_exception(handle_.promise().failure);
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}
  Handle handle_;
};

// Where one task waits for an event. It must outlive the task.
class Rendezvous {
 public:
  struct [[nodiscard]] Wait : std::suspend_always {
    explicit Wait(Rendezvous& at) : place(at) {}
    Wait(const Wait&) = delete;
    ~Wait() { place.waiting_ = nullptr; }
    void await_suspend(std::coroutine_handle<> task) const { place.waiting_ = task; }
    Rendezvous& place;
  };
  bool has_waiter() const { return static_cast<bool>(waiting_); }
  Wait wait() { return Wait(*this); }
  // False if no task was waiting.
  bool notify() {
    if (!waiting_) return false;
    std::exchange(waiting_, nullptr).resume();
    return true;
  }

 private:
  std::coroutine_handle<> waiting_;
};

}  // namespace vproc::native
