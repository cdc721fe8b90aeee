// Typed messages between a daemon and an agent, in order, over a stream socket that neither ever waits for.
//
// A message is any struct that base/wire.h can encode. Both ends are the same binary, so a hash of the type's
// name says which it is.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "base/invariant.h"
#include "base/wire.h"
#include "os/fd.h"

namespace vproc::agent {

inline constexpr std::size_t largest_message = 16 << 20;

using Kind = std::uint32_t;

template <class Message>
Kind kind_of() {
  static const auto kind = static_cast<Kind>(std::hash<std::string_view>()(typeid(Message).name()));
  return kind;
}

struct FrameHeader {
  std::uint32_t size = 0;  // Of the message that follows.
  Kind kind = 0;
};

template <class Message>
void append_frame(std::string& out, const Message& message) {
  const std::size_t start = out.size();
  out.resize(start + sizeof(FrameHeader));
  Writer writer(out);
  writer(message);
  const FrameHeader header{static_cast<std::uint32_t>(out.size() - start - sizeof header),
                           kind_of<Message>()};
  std::memcpy(&out[start], &header, sizeof header);
}

// What to do with each kind of message. `Context` is passed on to the handlers.
template <class... Context>
class Handlers {
 public:
  template <class Message, class Handler>
  void add(Handler handler) {
    wire::note_local<Message>();
    const auto decode_and_handle = [handler = std::move(handler)](Context... context,
                                                                  std::string_view bytes) mutable {
      auto message = decode<Message>(bytes);
      if (message) handler(context..., std::move(*message));
      return message.has_value();
    };
    const bool is_new = by_kind_.try_emplace(kind_of<Message>(), decode_and_handle).second;
    INVARIANT(is_new, "two handlers for {}", typeid(Message).name());
  }

  // False if the message is unknown or damaged.
  bool handle(Context... context, Kind kind, std::string_view bytes) const {
    const auto found = by_kind_.find(kind);
    if (found == by_kind_.end()) return false;
    const auto handler = found->second;  // It may add others.
    return handler(context..., bytes);
  }

 private:
  absl::flat_hash_map<Kind, std::function<bool(Context..., std::string_view)>> by_kind_;
};

// Is given each callback that arises in the event loop, to run it in the node's next turn.
using Deliver = std::function<void(std::function<void()>)>;

class Channel : public std::enable_shared_from_this<Channel> {
 public:
  enum class Failure : std::uint8_t { closed, nonsense, unread };
  struct Hooks {
    // The other hooks are called through this one. Nothing more is read until it has run what it was given.
    Deliver deliver = [](const std::function<void()>& callback) { callback(); };
    std::function<bool(Kind, std::string_view)> message;  // If not set, the handlers given to `on` are used.
    std::function<void(Failure)> failed;                  // At most once, and never from inside `send`.
    std::size_t most_unsent = SIZE_MAX;                   // A longer backlog is the failure `unread`.
    std::function<void()> let_peer_run;  // If the peer is in this thread, `wait_until` calls this to wait.
  };

  static std::shared_ptr<Channel> open(boost::asio::io_context& loop, os::Fd socket, Hooks hooks);
  // The same in two steps. What is sent between them is kept.
  static std::shared_ptr<Channel> unconnected(boost::asio::io_context& loop, Hooks hooks);
  void connect(os::Fd socket);

  template <class Message, class Handler>
  void on(Handler handler) {
    handlers_.add<Message>(std::move(handler));
  }

  // An urgent message is handled like any other, and also inside `wait_until`.
  template <class Message, class Handler>
  void on_urgent(Handler handler) {
    on<Message>(std::move(handler));
    urgent_.push_back(kind_of<Message>());
  }

  // For the agent's end only. Sends, and handles urgent messages in their order, until `is_over` says so. The
  // others are kept, in order, for the loop. False if the channel has failed.
  bool wait_until(const std::function<bool()>& is_over);

  void take_urgent();  // Handles those that have come, without waiting.

  // Leaves when the loop next runs, together with whatever else has been sent by then.
  template <class Message>
  void send(const Message& message) {
    if (prelude_) prelude_();
    if (is_closed_ || is_overfull()) return;
    append_frame(unsent_, message);
    flush_soon();
  }
  // It is called first by every `send`, and may put messages ahead of that one with `send_later`.
  void set_prelude(std::function<void()> prelude) { prelude_ = std::move(prelude); }
  // It is called before each message that has come is handled.
  void set_herald(std::function<void()> herald) { herald_ = std::move(herald); }
  // Keeps its place in the order, but leaves only with the next `send` or `flush`.
  template <class Message>
  void send_later(const Message& message) {
    if (!is_closed_ && !is_overfull()) append_frame(unsent_, message);
  }
  void flush();                                         // Writes at once as much as the socket will take.
  int descriptor() { return socket_.native_handle(); }  // To poll.
  void flush_if_due() {
    if (will_flush_) flush();
  }

  void receive();  // Handles what has come, without waiting for the loop to notice it.

  // A sender of bulk data keeps this small, by waiting for `when_drained`.
  std::size_t backlog() const { return unsent_.size() - sent_; }
  std::uint64_t bytes_written() const { return bytes_written_; }
  void when_drained(std::function<void()> callback);

  void close();  // No hook is called after this.

 private:
  struct Frame {
    Kind kind = 0;
    std::string bytes;
  };

  Channel(boost::asio::io_context& loop, Hooks hooks) : socket_(loop), hooks_(std::move(hooks)) {}
  bool is_overfull() const { return backlog() > hooks_.most_unsent; }
  template <class Step>
  void deliver(Step step);
  void await_input();
  void read();
  void handle(const Frame& frame);
  void handle_inbox();
  bool handle_next_urgent();
  void leave_rest_to_loop();
  void write();
  void flush_soon();
  void fail(Failure failure);

  boost::asio::posix::stream_descriptor socket_;
  Hooks hooks_;
  std::function<void()> prelude_, herald_;
  Handlers<> handlers_;
  std::vector<Kind> urgent_;
  std::string received_;     // The start of a frame.
  Frame arriving_;           // Or a long one, at its full size,
  std::size_t arrived_ = 0;  // of which this much has come.
  std::deque<Frame> inbox_;  // Whole ones.
  std::optional<Failure> end_of_input_;
  std::string unsent_;
  std::size_t sent_ = 0;  // The start of `unsent_` that has left.
  std::uint64_t bytes_written_ = 0;
  std::vector<std::function<void()>> drained_;
  bool will_flush_ = false;
  bool is_closed_ = false;
};

}  // namespace vproc::agent
