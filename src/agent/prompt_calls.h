// Makes system calls that nearly always return at once, but take a kernel lock which a stalled process may
// hold. A program that waits for a page in the middle of a write holds its pipe's lock, for one, and then
// even a non-blocking read or a close of that pipe waits, beyond the reach of any signal.
//
// The call is made by another thread while the loop waits, so calls keep their order, as if the loop had made
// them. Only if the kernel keeps that thread for half a second does the loop go on without it.
#pragma once

#include <boost/asio/io_context.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/lifetime.h"

namespace vproc::agent {

class PromptCalls {
 public:
  // Names the thing whose lock a call takes, such as a pipe by its inode.
  using Lock = std::uint64_t;

  explicit PromptCalls(boost::asio::io_context& loop) : loop_(loop) {}
  PromptCalls(const PromptCalls&) = delete;
  ~PromptCalls();

  // `work` must own all that it uses. `done` is called before this returns, unless `lock` is stuck: the calls
  // that need it are then made in order once it is free.
  void run(Lock lock, std::function<void()> work, std::function<void()> done);

  // What `work` gives, or nothing if `lock` is stuck. It may then still be called later.
  template <class Work>
  std::optional<std::invoke_result_t<Work&>> attempt(Lock lock, Work work) {
    if (stuck_.contains(lock)) return std::nullopt;
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
    run(
        lock, [result, work = std::move(work)] { *result = work(); }, [result] {});
    if (stuck_.contains(lock)) return std::nullopt;
    return std::move(*result);
  }

 private:
  struct Call {
    std::function<void()> work, done;
  };
  struct Runner;
  bool make(Lock lock, std::function<void()> work);
  void on_freed(Lock lock);

  boost::asio::io_context& loop_;
  std::shared_ptr<Runner>
      runner_;  // The thread for the next call. It ends when it has been idle for a second.
  struct Stuck {
    std::shared_ptr<Runner> runner;
    std::deque<Call> calls;  // The first is the one that it is making.
  };
  std::map<Lock, Stuck> stuck_;
  Lifetime lifetime_;
};

}  // namespace vproc::agent
