// A daemon's connection to one keeper. It never waits.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/lifetime.h"
#include "keeper/protocol.h"
#include "os/fd.h"

namespace vproc::keeper {

class Link {
 public:
  using Deliver = std::function<void(std::function<void()>)>;  // Runs that in a turn of the node.
  Link(boost::asio::io_context& loop, Deliver deliver, os::Fd socket, os::Fd pidfd, int lifeline);

  // False if the keeper has gone, or has not said which frame it has by then.
  bool await_greeting(std::chrono::steady_clock::time_point limit);
  void listen();

  Order order;
  void send();  // The order, as it is now.
  bool is_obeyed() const { return is_lost_ || (!is_unsent_ && report_.obeyed == order.serial); }

  // It keeps its booking, and its output and question until those are dealt with.
  const Report& report() const { return report_; }
  void take_output();
  void answer(Answer answer);
  void kill_keeper() const;
  bool is_lost() const { return is_lost_; }
  bool is_over() const { return is_lost_ || report_.end; }

  std::function<void()> on_news = [] {};  // It may destroy the link.

 private:
  void receive();

  Deliver deliver_;
  boost::asio::posix::stream_descriptor socket_;
  os::Fd pidfd_;
  int lifeline_;
  bool has_lent_lifeline_ = false;
  Report report_;
  bool is_unsent_ = false, is_lost_ = false;
  Lifetime lifetime_;
};

}  // namespace vproc::keeper
