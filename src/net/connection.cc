#include "net/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "net/tls.h"

namespace vproc::net {

Connection::Connection(Poller& poller, Fd socket, std::unique_ptr<Tls> tls, Owner& owner)
    : poller_(poller), channel_(std::move(socket), std::move(tls)), owner_(&owner) {
  update_interest();
}

Connection::~Connection() { close(); }

void Connection::close() {
  if (std::exchange(owner_, nullptr) == nullptr) return;
  poller_.forget(channel_.fd());
  ::shutdown(channel_.fd(), SHUT_RDWR);
}

void Connection::flush() {
  if (is_costly()) {
    update_interest();
  } else {
    write();
  }
}

void Connection::write() {
  if (owner_ == nullptr) return;
  if (!channel_.flush()) ::shutdown(channel_.fd(), SHUT_RDWR);  // So that the loop reports it.
  update_interest();
}

void Connection::send(std::string_view frame) {
  channel_.queue(frame);
  flush();
}

void Connection::pause_reading(bool paused) {
  paused_ = paused;
  update_interest();
}

void Connection::update_interest() {
  const std::uint32_t wanted = EPOLLRDHUP | (paused_ ? 0U : std::uint32_t{EPOLLIN}) |
                               (channel_.wants_write() ? std::uint32_t{EPOLLOUT} : 0U);
  if (owner_ != nullptr && std::exchange(interest_, wanted) != wanted)
    poller_.watch(channel_.fd(), wanted, *this);
}

void Connection::on_ready(std::uint32_t events) {
  const auto alive = shared_from_this();
  if ((events & EPOLLOUT) != 0) {
    write();
    if (channel_.unsent() == 0) owner_->on_drained(*this);
  }
  // A peer that has hung up is read to the end even while paused: it can send no more than a buffer's worth.
  if ((events & ~std::uint32_t{EPOLLOUT}) == 0 || owner_ == nullptr) return;
  const bool open = channel_.receive([this](std::string_view frame) {
    if (owner_ != nullptr) owner_->on_frame(*this, frame);
  });
  if (open && owner_ != nullptr) owner_->on_read(*this);
  if (open) return update_interest();
  if (Owner* owner = owner_) {
    close();
    owner->on_close(*this);
  }
}

}  // namespace vproc::net
