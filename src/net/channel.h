// Frames over a non-blocking stream socket, in the clear or through TLS. It never waits, so it suits any
// event loop: poll fd() for input, and for output while wants_write(). A frame is a 32-bit little-endian
// length and that many bytes.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "net/system.h"

namespace vproc::net {

class Tls;

class Channel {
 public:
  explicit Channel(Fd socket);
  Channel(Fd socket, std::unique_ptr<Tls> tls);
  ~Channel();

  int fd() const { return socket_.get(); }
  const Tls* tls() const { return tls_.get(); }
  // A longer frame from the peer breaks the channel.
  void limit_frames(std::size_t longest) { longest_frame_ = longest; }
  // For a Unix socket whose peer might send descriptors: see os::Impatience.
  void distrust() { is_distrusted_ = true; }

  void queue(std::string_view frame);
  // Writes what the socket will take. False if the channel is broken; frames may still be left to read.
  bool flush();
  bool send(std::string_view frame) {
    queue(frame);
    return flush();
  }
  bool wants_write() const { return !broken_ && (written_ < wire_.size() || !plain_.empty()); }
  bool is_shaking_hands() const;
  std::size_t unsent() const;
  std::size_t unfinished() const { return partial_.capacity(); }  // Kept for a frame that has not all come.

  // Reads a bounded amount, and calls `on_frame` with each whole frame, which lasts only for the call.
  // `on_frame` must not destroy the channel. False once the peer has closed it, or it is broken.
  bool receive(const std::function<void(std::string_view)>& on_frame);
  // Whether this machine ended it, with no word from the peer, who may therefore still be there.
  bool was_aborted() const;

 private:
  bool must_wait();  // After a call that failed. If it is false, the error is kept.
  ssize_t read(std::span<char> buffer);
  bool take(std::string_view bytes, const std::function<void(std::string_view)>& on_frame);

  Fd socket_;
  std::unique_ptr<Tls> tls_;
  std::size_t longest_frame_ = 1 << 30;
  std::string plain_;  // Queued, and not yet encrypted.
  std::string wire_;
  std::size_t written_ = 0;  // Of `wire_`.
  std::string partial_;      // The start of a frame that is still arriving.
  int first_error_ = 0;
  bool broken_ = false;
  bool is_distrusted_ = false;
};

}  // namespace vproc::net
