// An agent's way to speak to its daemon about programs.
#pragma once

#include "agent/channel.h"
#include "native/bridge/messages.h"

namespace vproc::native {

class Daemon {
 public:
  explicit Daemon(agent::Channel& channel) : channel_(channel) {
    channel.on_urgent<bridge::Answered>(
        [this](bridge::Answered given) { answer_ = std::move(given.answer); });
  }

  template <class Message>
  void tell(const Message& message) {
    channel_.send(message);
  }

  // Waits for the answer, which a daemon gives only while it has a lease. Meanwhile the handlers of urgent
  // messages run, so they must only take note.
  template <class Question>
  typename Question::Answer ask(const Question& question) {
    using Answer = typename Question::Answer;
    channel_.send(question);
    if (!channel_.wait_until([this] { return answer_.has_value(); })) return {};
    return decode<Answer>(*std::exchange(answer_, std::nullopt)).value_or(Answer{});
  }

 private:
  agent::Channel& channel_;
  std::optional<std::string> answer_;
};

}  // namespace vproc::native
