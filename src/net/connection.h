// A Channel that the daemon's loop serves. Its handlers run only from the loop, never inside a call to it.
#pragma once

#include <functional>
#include <memory>

#include "net/channel.h"
#include "net/poller.h"

namespace vproc::net {

// Always held by shared_ptr. Dropping the last one closes it, even from inside a handler.
class Connection final : public Poller::Watcher, public std::enable_shared_from_this<Connection> {
 public:
  // Whoever holds the connection. It must outlive it, or first call `serve` with another.
  class Owner {
   public:
    virtual void on_frame(Connection& connection, std::string_view frame) = 0;
    virtual void on_close(Connection& connection) = 0;
    virtual void on_read(Connection& /*connection*/) {}  // Bytes have come, whether or not they end a frame.
    virtual void on_drained(Connection& /*connection*/) {}  // A backlog has all been written.

   protected:
    ~Owner() = default;
  };

  Connection(Poller& poller, Fd socket, std::unique_ptr<Tls> tls, Owner& owner);
  ~Connection();

  // Later frames go to `owner`, even those that have already been read.
  void serve(Owner& owner) { owner_ = &owner; }
  // No handler is called after this.
  void close();

  Channel& channel() { return channel_; }
  // Writes now; what the socket will not take follows when it can.
  void flush();
  void send(std::string_view frame);
  void pause_reading(bool paused);
  void on_ready(std::uint32_t events) override;

  bool is_costly() const override { return channel_.is_shaking_hands(); }

 private:
  void write();
  void update_interest();

  Poller& poller_;
  Channel channel_;
  Owner* owner_;  // Null once closed.
  std::uint32_t interest_ = 0;
  bool paused_ = false;
};

}  // namespace vproc::net
