// A daemon's side: it leaves its will with the machine's watcher, and starts one whenever there is none.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/lifetime.h"
#include "obituary/protocol.h"
#include "os/lifeline.h"

namespace vproc::obituary {

class WatcherLink {
 public:
  WatcherLink(boost::asio::io_context& loop, net::Credentials credentials, os::Lifeline lifeline);

  // Replaces the last one. It never waits: without a watcher, a death is only found later.
  void leave(Will will);
  // Each spawner must hold this for as long as it lives.
  int lifeline() const { return lifeline_.held.get(); }

 private:
  void deliver();
  bool connect();
  void retry_later();

  boost::asio::io_context& loop_;
  net::Credentials credentials_;
  os::Lifeline lifeline_;
  Will will_;
  boost::asio::posix::stream_descriptor connection_;
  boost::asio::steady_timer retry_;
  Lifetime lifetime_;
};

}  // namespace vproc::obituary
