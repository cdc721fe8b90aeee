#include "net/channel.h"

#include <sys/socket.h>

#include <array>
#include <boost/endian/buffers.hpp>
#include <cstring>

#include "base/bulk_room.h"
#include "net/tls.h"
#include "os/impatience.h"

namespace vproc::net {
namespace {

using Length = boost::endian::little_uint32_buf_t;

constexpr std::size_t long_frame = 32 << 10;  // It is encrypted at once, which saves a copy.

// A node may have a thousand channels, so an idle one keeps only room for a small frame.
void empty(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > 512) buffer.shrink_to_fit();
}

}  // namespace

Channel::Channel(Fd socket) : socket_(std::move(socket)) {}
Channel::Channel(Fd socket, std::unique_ptr<Tls> tls) : socket_(std::move(socket)), tls_(std::move(tls)) {}

Channel::~Channel() {
  const os::Impatience impatience(is_distrusted_);
  socket_ = {};
}

bool Channel::must_wait() {
  if (errno == EAGAIN || errno == EINTR) return true;
  if (first_error_ == 0) first_error_ = errno;
  return false;
}

bool Channel::was_aborted() const {
  return first_error_ != 0 && first_error_ != ECONNRESET && first_error_ != EPIPE;
}

void Channel::queue(std::string_view frame) {
  if (broken_) return;
  const Length length(static_cast<std::uint32_t>(frame.size()));
  make_bulk_room(wire_, frame.size());
  std::string& queued = tls_ ? plain_ : wire_;
  queued.append(reinterpret_cast<const char*>(length.data()), sizeof length);
  if (!tls_ || !tls_->is_established() || frame.size() < long_frame) {
    queued.append(frame);
    return;
  }
  broken_ = !tls_->encrypt(plain_, wire_) || !tls_->encrypt(frame, wire_);
  empty(plain_);
}

bool Channel::flush() {
  if (!plain_.empty()) {
    broken_ = broken_ || !tls_->encrypt(plain_, wire_);
    empty(plain_);
  }
  if (!wants_write()) return !broken_;
  const ssize_t count = ::send(fd(), wire_.data() + written_, wire_.size() - written_, MSG_NOSIGNAL);
  if (count < 0) {
    broken_ = !must_wait();
    return !broken_;
  }
  written_ += static_cast<std::size_t>(count);
  if (2 * written_ >= wire_.size()) wire_.erase(0, std::exchange(written_, 0));
  if (wire_.empty()) empty(wire_);
  return true;
}

bool Channel::is_shaking_hands() const { return tls_ && !tls_->is_established(); }

std::size_t Channel::unsent() const {
  return plain_.size() + wire_.size() - written_ + (tls_ ? tls_->held() : 0);
}

ssize_t Channel::read(std::span<char> buffer) {
  const os::Impatience impatience(is_distrusted_);
  return ::recv(fd(), buffer.data(), buffer.size(), 0);
}

bool Channel::receive(const std::function<void(std::string_view)>& on_frame) {
  std::array<char, 64 << 10> buffer;
  for (int reads = 0; reads < 4; ++reads) {
    const ssize_t count = read(buffer);
    if (count <= 0) return count < 0 && must_wait() && !broken_;
    if (!take({buffer.data(), static_cast<std::size_t>(count)}, on_frame)) {
      broken_ = true;
      return false;
    }
    if (count < std::ssize(buffer)) break;  // Another read would only say that there is no more.
  }
  return true;
}

bool Channel::take(std::string_view bytes, const std::function<void(std::string_view)>& on_frame) {
  bool sound = true;
  if (tls_) {
    sound = tls_->decrypt(bytes, partial_, wire_);
    flush();  // The handshake's next step, or the alert that says why it failed.
    bytes = partial_;
  } else if (!partial_.empty()) {
    bytes = partial_.append(bytes);
  }

  while (bytes.size() >= sizeof(Length)) {
    Length length;
    std::memcpy(length.data(), bytes.data(), sizeof length);
    if (length.value() > longest_frame_) return false;
    if (bytes.size() - sizeof length < length.value()) break;
    on_frame(bytes.substr(sizeof length, length.value()));
    bytes.remove_prefix(sizeof length + length.value());
  }

  if (bytes.empty()) {
    empty(partial_);
  } else if (partial_.empty()) {
    partial_ = bytes;
  } else {
    partial_.erase(0, partial_.size() - bytes.size());
  }
  return sound;
}

}  // namespace vproc::net
