// A child process that shows the cluster that the client has not exited, by keeping one request open at a
// node other than the client's own. If that is on another machine, it keeps one open there too.
//
// A client that is stopped cannot replace a connection that is reset, or whose node dies. The child has a
// session and a name of its own, so it is not stopped with the client. When the client is killed, the child
// says so if it has a connection, and ends too.
#pragma once

#include <sys/types.h>

#include <string>

#include "net/dialer.h"

namespace vproc::client {

class Standby {
 public:
  // Call it on the thread that lasts as long as the client. A user who may have no more processes does
  // without.
  Standby(const net::Dialer& dialer, NodeId own_node, const std::string& frame);
  Standby(const Standby&) = delete;
  Standby& operator=(const Standby&) = delete;
  ~Standby();

 private:
  pid_t child_ = -1;
  net::Fd lifeline_;  // The child holds the other end.
};

}  // namespace vproc::client
