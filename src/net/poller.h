// Readiness of many sockets as one Asio event. So all that are ready are read before the node's next turn,
// into one shared buffer: Asio's own reads would need a buffer for each of a thousand connections.
//
// The sockets are in Asio's own epoll set. To add one to a set that is inside another, Linux takes a lock of
// the whole machine's, for which the nodes of a busy one would queue for seconds.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <vector>

#include "base/lifetime.h"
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
  // For one who runs the loop a handler at a time: runs on until the sockets found ready have been served.
  void finish_round();

 private:
  struct Entry;

  void await(const std::weak_ptr<Entry>& watched, std::uint32_t event);
  void note_ready(const std::shared_ptr<Entry>& entry, std::uint32_t event);
  void dispatch_when_all_are_found(std::size_t found_before);
  void dispatch();

  boost::asio::io_context& loop_;
  Timers& timers_;
  std::vector<std::shared_ptr<Entry>> entries_;  // By descriptor.
  std::vector<std::weak_ptr<Entry>> ready_, unread_;
  Timer hang_up_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::net
