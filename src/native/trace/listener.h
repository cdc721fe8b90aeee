// Seccomp's user notification: a thread *asks* about a call, and waits for the answer without a ptrace stop.
//
// Once we have heard a question, only our answer or SIGKILL ends the wait. Until then a signal withdraws it,
// and the call looks as if it had waited and been interrupted.
//
// Waking an idle processor costs far more than a call does. So while a thread asks in quick succession, it
// and the agent take turns on one processor. The kernel arranges that only if we wait in poll, not in epoll.
//
// A busy listener may be *lent* to a thread, which lets some calls go on and passes the rest to the loop.
// Invariant: one thread at a time hears a listener, since a second could block for a question that the first
// took.
#pragma once

#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "base/lifetime.h"
#include "base/timers.h"
#include "native/trace/real_fd.h"
#include "native/trace/registers.h"

namespace vproc::native {

struct Listener;  // Hears one filter, and so a program and all that it forks.

struct Question {
  std::shared_ptr<Listener> listener;
  std::uint64_t id = 0;
  Registers registers{};  // Only the call, its arguments and its address.
};

class Listeners {
 public:
  // From an answer to the next question, and so the longest that the event loop is held up for one.
  static constexpr Duration quick = 150us;
  static bool are_supported();

  Listeners(boost::asio::io_context& loop, std::function<void(pid_t tid, Question)> on_question);
  Listeners(const Listeners&) = delete;
  ~Listeners();

  // Until no process has its filter.
  void add(RealFd listener);
  // Without a result, the kernel runs the call.
  void answer(const Question& question, std::optional<long> result, bool expects_another);
  // After a turn that has left no work. The wait also ends when any of `others` can be read.
  void await_expected(std::array<int, 2> others);
  // Whether the call may go on. It is called on another thread, and may block.
  using Filter = std::function<bool(pid_t tid, const Registers& call)>;
  // Counts a question that `filter` would have let go on. After enough of them, the listener is lent.
  void offer_to_lend(const Question& question, const Filter& filter);

 private:
  struct Mail;
  void listen(const std::shared_ptr<Listener>& listener);
  void hear(const std::shared_ptr<Listener>& listener);
  void poll_expected(std::array<int, 2> others);
  void take_back(const std::shared_ptr<Listener>& listener);
  void watch_loans();

  boost::asio::io_context& loop_;
  std::function<void(pid_t, Question)> on_question_;
  std::set<std::shared_ptr<Listener>> all_;
  std::vector<std::shared_ptr<Listener>> expected_;
  std::set<std::shared_ptr<Listener>> lent_;
  std::shared_ptr<Mail> mail_;  // Each borrowing thread has a copy.
  boost::asio::steady_timer loans_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace vproc::native
