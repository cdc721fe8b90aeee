// Seccomp's user notification: a thread *asks* about a call, and waits for the answer without a ptrace stop.
// The kernel then hands one processor to and fro, where ptrace would wake an idle one each way.
//
// Once we have heard a question, only our answer or SIGKILL ends the wait. Until then a signal withdraws it,
// and the call looks as if it had waited and been interrupted.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "native/trace/real_fd.h"
#include "native/trace/registers.h"

namespace vproc::native {

class Listener;

struct Question {
  std::shared_ptr<Listener> listener;
  std::uint64_t id = 0;
  Registers registers{};  // Only the call, its arguments and its address.

  // Without a result, the kernel runs the call.
  void answer(std::optional<long> result) const;
};

// Hears one filter, and so a program and all that it forks.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  static bool is_supported();

  struct Hooks {
    std::function<void(pid_t tid, Question question)> asked;
    std::function<void(const std::shared_ptr<Listener>&)> deserted;
  };
  Listener(boost::asio::io_context& loop, RealFd fd, const Hooks& hooks);
  void listen();

 private:
  friend struct Question;
  void hear();

  boost::asio::posix::stream_descriptor fd_;
  const Hooks& hooks_;
};

}  // namespace vproc::native
