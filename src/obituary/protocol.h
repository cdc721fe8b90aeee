// What is said to a machine's watcher, the process that announces the deaths of its daemons.
// docs/internals/membership.md has the design.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "net/credentials.h"
#include "os/fd.h"

namespace vproc::obituary {

// A daemon starts the watcher by executing its own binary under this name, with this listening socket.
inline constexpr std::string_view watcher_name = "vpd-watcher";
inline constexpr int listener_fd = 3;

// What to send, and to whom, once this node's daemon and programs are gone. It comes with
// the watched end of the daemon's lifeline.
struct Will {
  NodeId node{};
  std::string datagram;  // Signed, so the watcher needs no secret.
  std::vector<std::string> addresses;
};

// The present daemons of these nodes are to die unannounced. The watcher hangs up when it has noted that.
struct Hush {
  std::vector<NodeId> nodes;
};

using Request = std::variant<Will, Hush>;

// Whoever holds a will can have its node declared dead, so each end checks that the other is the same user.
// The result is invalid if no such watcher is listening.
os::Fd connect_to_watcher(const net::Credentials& credentials);
// Invalid if another process has the name.
os::Fd listen_as_watcher(const net::Credentials& credentials);

}  // namespace vproc::obituary
