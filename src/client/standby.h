// A second connection, to a node other than the client's own, on which one request is kept open. The kernel
// keeps it alive while the client is stopped, and closes it when the client exits.
#pragma once

#include <string>

#include "net/dialer.h"

namespace vproc::client {

class Standby {
 public:
  // Dialing blocks, so a thread does it, and again whenever the connection is lost.
  Standby(net::Dialer dialer, NodeId own_node, std::string frame);

 private:
  net::Fd lifeline_;  // Closing it ends the thread.
};

}  // namespace vproc::client
