// The daemon's hold on a spawner. Destroying it makes the spawner kill whatever it has started, and end.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>

#include "agent/orders.h"
#include "base/errnos.h"
#include "base/lifetime.h"
#include "os/fd.h"

namespace vproc::agent {

class SpawnerLink {
 public:
  // `on_end` is called from the loop if the spawner dies. Deadlines are readings of CLOCK_BOOTTIME.
  static OrErrno<std::unique_ptr<SpawnerLink>> start(boost::asio::io_context& loop, Duration lease_deadline,
                                                     int lifeline, int farm_tmp,
                                                     std::function<void()> on_end);

  void renew_lease(Duration deadline) const;
  void send(const Order& order, std::vector<os::Fd> descriptors = {});

 private:
  SpawnerLink(boost::asio::io_context& loop, os::Fd orders, os::Fd lease)
      : orders_(loop, orders.release()), lease_(std::move(lease)) {}
  void send_waiting();

  boost::asio::posix::stream_descriptor orders_;
  os::Fd lease_;
  os::Fd process_;  // A pidfd.
  std::deque<os::Parcel> waiting_;
  Lifetime lifetime_;
};

}  // namespace vproc::agent
