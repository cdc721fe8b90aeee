#include "agent/channel.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/asio/post.hpp>

namespace vproc::agent {
namespace {

// One reading handles no more than this, or one long frame, so that a talkative peer cannot make a turn long.
constexpr std::size_t read_size = 128 << 10;
constexpr std::size_t peek_size = 4 << 10;  // What is read beyond a long frame, since another often follows.
constexpr std::size_t kept_capacity = 1 << 20;
constexpr int socket_room = 1 << 20;  // Several messages of bulk data, if the kernel allows that much.

void drop_front(std::string& buffer, std::size_t count) {
  buffer.erase(0, count);
  if (buffer.empty() && buffer.capacity() > kept_capacity) buffer.shrink_to_fit();
}

}  // namespace

std::shared_ptr<Channel> Channel::open(boost::asio::io_context& loop, os::Fd socket, Hooks hooks) {
  auto channel = unconnected(loop, std::move(hooks));
  channel->connect(std::move(socket));
  return channel;
}

std::shared_ptr<Channel> Channel::unconnected(boost::asio::io_context& loop, Hooks hooks) {
  return std::shared_ptr<Channel>(new Channel(loop, std::move(hooks)));
}

void Channel::connect(os::Fd socket) {
  os::refuse_descriptors(socket.get());
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &socket_room, sizeof socket_room);
  boost::system::error_code error;
  socket_.assign(socket.get(), error);
  if (!error) socket.release();
  await_input();  // After an error, the first read fails.
  if (backlog() > 0 || !drained_.empty()) flush_soon();
}

template <class Step>
void Channel::deliver(Step step) {
  if (is_closed_) return;
  hooks_.deliver([weak = weak_from_this(), step] {
    const auto self = weak.lock();
    if (self && !self->is_closed_) step(*self);
  });
}

void Channel::await_input() {
  socket_.async_wait(socket_.wait_read, [weak = weak_from_this()](const boost::system::error_code&) {
    const auto self = weak.lock();
    if (!self) return;
    self->deliver([](Channel& channel) {
      channel.read();
      channel.handle_inbox();
      if (!channel.is_closed_) channel.await_input();
    });
  });
}

void Channel::receive() {
  deliver([](Channel& channel) {
    channel.read();
    channel.handle_inbox();
  });
}

// The rest of a long frame is read straight into its place.
void Channel::read() {
  if (end_of_input_) return;
  char bytes[read_size];
  const std::size_t missing = arriving_.bytes.size() - arrived_;
  std::array<iovec, 2> places{
      {{&arriving_.bytes[arrived_], missing}, {bytes, missing == 0 ? read_size : peek_size}}};
  msghdr wanted{.msg_iov = places.data(), .msg_iovlen = places.size()};
  const ssize_t count = recvmsg(socket_.native_handle(), &wanted, MSG_DONTWAIT);
  if (count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR)) end_of_input_ = Failure::closed;
  if (count <= 0) return;
  if (std::cmp_less(count, missing)) {
    arrived_ += count;
    return;
  }
  if (missing != 0) inbox_.push_back(std::exchange(arriving_, {}));
  arrived_ = 0;
  received_.append(bytes, count - missing);
  std::string_view rest = received_;
  while (rest.size() >= sizeof(FrameHeader)) {
    FrameHeader header;
    std::memcpy(&header, rest.data(), sizeof header);
    if (header.size > largest_message) end_of_input_ = Failure::nonsense;
    if (end_of_input_) break;
    if (rest.size() - sizeof header < header.size) {
      if (header.size <= peek_size || header.size > kept_capacity) break;
      arriving_ = {header.kind, std::string(header.size, '\0')};
      arrived_ = std::exchange(rest, {}).copy(arriving_.bytes.data(), header.size, sizeof header);
      break;
    }
    inbox_.push_back({header.kind, std::string(rest.substr(sizeof header, header.size))});
    rest.remove_prefix(sizeof header + header.size);
  }
  drop_front(received_, received_.size() - rest.size());
}

void Channel::handle(const Frame& frame) {
  if (herald_) herald_();
  const bool understood =
      hooks_.message ? hooks_.message(frame.kind, frame.bytes) : handlers_.handle(frame.kind, frame.bytes);
  if (!understood) fail(Failure::nonsense);
}

void Channel::handle_inbox() {
  while (!is_closed_ && !inbox_.empty()) {
    const Frame frame = std::move(inbox_.front());
    inbox_.pop_front();
    handle(frame);
  }
  if (end_of_input_) fail(*end_of_input_);
}

bool Channel::handle_next_urgent() {
  const auto urgent = std::ranges::find_first_of(inbox_, urgent_, {}, &Frame::kind);
  if (urgent == inbox_.end()) return false;
  const Frame frame = std::move(*urgent);
  inbox_.erase(urgent);
  handle(frame);
  return true;
}

void Channel::leave_rest_to_loop() {
  if (!inbox_.empty())
    boost::asio::post(socket_.get_executor(), [self = shared_from_this()] { self->receive(); });
}

void Channel::take_urgent() {
  read();
  while (!is_closed_ && handle_next_urgent()) continue;
  leave_rest_to_loop();
}

bool Channel::wait_until(const std::function<bool()>& is_over) {
  while (!is_closed_ && !is_over()) {
    if (handle_next_urgent()) continue;
    if (end_of_input_) fail(*end_of_input_);
    if (is_closed_) break;
    write();
    if (hooks_.let_peer_run) {
      hooks_.let_peer_run();
    } else {
      pollfd wanted{socket_.native_handle(), static_cast<short>(backlog() > 0 ? POLLIN | POLLOUT : POLLIN),
                    0};
      poll(&wanted, 1, -1);
    }
    read();
  }
  leave_rest_to_loop();
  return !is_closed_;
}

void Channel::flush_soon() {
  if (is_overfull()) {
    boost::asio::post(socket_.get_executor(), [self = shared_from_this()] {
      self->deliver([](Channel& channel) { channel.fail(Failure::unread); });
    });
    return;
  }
  if (will_flush_) return;
  will_flush_ = true;
  boost::asio::post(socket_.get_executor(), [self = shared_from_this()] {
    self->will_flush_ = false;
    self->flush();
  });
}

// A peer that has gone is noticed by reading, after its last words.
void Channel::write() {
  if (backlog() == 0) return;
  const ssize_t count =
      ::send(socket_.native_handle(), &unsent_[sent_], backlog(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count >= 0) {
    sent_ += count;
    bytes_written_ += count;
  }
  if (count < 0 && (errno == EPIPE || errno == ECONNRESET || errno == EBADF)) sent_ = unsent_.size();
  if (sent_ >= backlog()) drop_front(unsent_, std::exchange(sent_, 0));
}

void Channel::flush() {
  if (!socket_.is_open() || is_overfull()) return;
  write();
  if (backlog() > 0 && !will_flush_) {
    will_flush_ = true;
    socket_.async_wait(socket_.wait_write, [weak = weak_from_this()](const boost::system::error_code&) {
      const auto self = weak.lock();
      if (!self) return;
      self->will_flush_ = false;
      self->flush();
    });
  }
  if (backlog() > 0) return;
  for (auto& callback : std::exchange(drained_, {})) {
    deliver([callback = std::move(callback)](Channel&) { callback(); });
  }
}

void Channel::when_drained(std::function<void()> callback) {
  if (is_closed_) return;
  drained_.push_back(std::move(callback));
  flush_soon();
}

void Channel::fail(Failure failure) {
  if (is_closed_) return;
  close();
  hooks_.failed(failure);
}

void Channel::close() {
  is_closed_ = true;
  boost::system::error_code ignored;
  socket_.close(ignored);
  unsent_ = {};
  sent_ = 0;
  drained_.clear();
}

}  // namespace vproc::agent
