// Joins a client's authenticated connection to its session.
#pragma once

#include "daemon/sessions.h"
#include "net/connection.h"
#include "net/socket.h"

namespace vproc {

Session& open_session(Sessions& sessions, std::shared_ptr<net::Connection> connection, net::Identity identity,
                      Restrictions restrictions);

}  // namespace vproc
