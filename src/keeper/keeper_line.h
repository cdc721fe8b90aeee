// The watch's socket to its keeper. Several threads may use it.
#pragma once

#include <mutex>

#include "keeper/frame.h"

namespace vproc::keeper {

class KeeperLine {
 public:
  explicit KeeperLine(os::Fd socket) : socket_(std::move(socket)) {}

  // Questions take turns. The answer may take as long as the frame is without a daemon.
  Answer ask(Question question) {
    const std::scoped_lock lock(mutex_);
    question.number = ++questions_;
    tell(question);
    return decode<Answer>(os::receive_parcel(socket_.get()).bytes).value_or(Answer{.error = EPERM});
  }
  void tell(const ChildsNews& news) const { keeper::tell(socket_, news); }
  [[noreturn]] void give_up(std::string_view what, int error) const { keeper::give_up(socket_, what, error); }

 private:
  const os::Fd socket_;
  std::mutex mutex_;
  std::uint64_t questions_ = 0;
};

}  // namespace vproc::keeper
