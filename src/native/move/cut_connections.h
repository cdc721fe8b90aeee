// Connections to servers whose clients connect again by themselves, such as licence servers. A move may cut
// one: the copy gets a socket that holds what was unread, and that its peer then resets. The original is
// untouched until the move has committed. journal/licence-connections.md has the reasons.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/host_port.h"
#include "base/timers.h"
#include "native/move/socket_pairs.h"
#include "native/trace/strand.h"

namespace vproc::native {

struct CutSocket {
  bool is_ipv6 = false;
  int flags = 0;
  std::string unread;
  SocketOptions options;
};

// Those of one process.
class CutConnections {
 public:
  explicit CutConnections(Timers& timers) : reset_timer_(timers, [this] { peers_.clear(); }) {}

  // At the source, of a frozen process. These two throw Refusal.
  // The descriptors of its connections to `servers`, and of those that an earlier move has cut.
  std::set<int> find(pid_t pid, const std::vector<HostPort>& servers, Strand& strand) const;
  bool were_cut() const { return !made_.empty(); }
  static CutSocket describe(const RealFd& socket, int flags);

  // At the destination.
  RealFd make(const CutSocket& image);  // Throws Refusal.
  bool reset_soon();                    // Once the copy runs. False if it has none.

 private:
  std::set<std::uint64_t> made_;  // The sockets' cookies, which the kernel never gives twice.
  std::vector<RealFd> peers_;     // To close one resets its connection.
  Timer reset_timer_;
};

}  // namespace vproc::native
