// Between an agent's loop and the thread that serves its job's /proc.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string>
#include <utility>

#include "procview/messages.h"

namespace vproc::procview {

template <class Message>
class Mailbox {
 public:
  void put(Message message) {
    const std::scoped_lock lock(mutex_);
    messages_.push_back(std::move(message));
  }
  std::deque<Message> take_all() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(messages_, {});
  }

 private:
  std::mutex mutex_;
  std::deque<Message> messages_;
};

// The answer to a thread that follows a link to a stream. It is given once the agent's loop has heard of it.
struct HeldLink {
  std::int32_t thread = 0;
  std::uint64_t request = 0;
  std::string text;
};

// Whoever puts something in then writes a byte to a socket, to wake the other.
struct Mail {
  Mailbox<Ask> asks;
  Mailbox<Told> answers;
  Mailbox<HeldLink> held_links, released_links;
  std::atomic<bool> has_hidden_descriptors = false;
};

}  // namespace vproc::procview
