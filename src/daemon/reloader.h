// On SIGHUP, reads the configuration and the credentials again. Another thread does that, since the files, or
// the names of users, may come from a server that is slow.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <thread>

#include "daemon/config.h"
#include "net/credentials.h"

namespace vproc {

// All that may change while a daemon runs.
struct Reloaded {
  AccessRules access;
  net::Credentials credentials;
  EtcdKeys etcd_keys;
};

// A process has only one.
class Reloader {
 public:
  using Apply = std::function<void(net::Outcome<Reloaded>)>;
  // Keeps a SIGHUP that comes before there is a Reloader, which would otherwise end the daemon.
  static void hold_signal();

  Reloader(boost::asio::io_context& loop, const Config& config, Apply apply);

  bool is_under_way() const;  // From the moment of the signal.

 private:
  void await_signal();
  void begin();

  boost::asio::io_context& loop_;
  const Config& config_;
  Apply apply_;
  boost::asio::signal_set signals_;  // It keeps a signal that comes while we are reading.
  std::jthread reader_;
};

}  // namespace vproc
