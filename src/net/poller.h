// Readiness of many sockets as one Asio event. So all that are ready are read before the node's next turn,
// into one shared buffer: Asio's own reads would need a buffer for each of a thousand connections.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <vector>

#include "base/timers.h"

namespace vproc::net {

class Poller {
 public:
  class Watcher {
   public:
    // Level-triggered, with epoll's flags. May be called without cause, and may destroy any watcher.
    virtual void on_ready(std::uint32_t events) = 0;
    // Such watchers share a little time in each round, so that a crowd of them delays no heartbeat or client.
    virtual bool is_costly() const { return false; }

   protected:
    ~Watcher() = default;
  };

  // Gives `timers` the time before it calls any watcher.
  Poller(boost::asio::io_context& loop, Timers& timers);

  Timers& timers() { return timers_; }
  // Also changes the events of a socket that is already watched.
  void watch(int fd, std::uint32_t events, Watcher& watcher);
  void forget(int fd);

 private:
  void wait();
  void dispatch();

  Timers& timers_;
  boost::asio::posix::stream_descriptor epoll_;
  std::vector<Watcher*> watchers_;  // By descriptor.
};

}  // namespace vproc::net
