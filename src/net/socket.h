// A node's address, and non-blocking sockets for it. One "IP:port" names three: TCP, UDP, and for callers on
// the same machine an abstract Unix socket. A function that fails gives an empty Fd, and sets errno.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "net/system.h"

namespace vproc::net {

class Address {
 public:
  // "10.0.0.7:7400" or "[fd00::7]:7400". Never looks a name up, so never blocks.
  static std::optional<Address> parse(std::string_view text);
  // Also takes a host's name.
  static Outcome<Address> resolve(std::string_view text);

  std::string text() const;
  const sockaddr* data() const { return &raw_.any; }
  socklen_t size() const { return raw_.any.sa_family == AF_INET ? sizeof raw_.v4 : sizeof raw_.v6; }

 private:
  static Outcome<Address> look_up(std::string_view text, int flags);

  union {
    sockaddr_in6 v6;
    sockaddr_in v4;
    sockaddr any;
  } raw_{};
};

Fd listen_tcp(const Address& address);
Fd bind_udp(const Address& address);
Fd listen_local(std::string_view address, int type = SOCK_STREAM);
// The connection may still be under way. If it fails, so does the first read or write.
Fd connect_tcp(const Address& address);
// Anybody can take a local name. This fails with EPERM if the listener is not `owner`'s.
Fd connect_local(std::string_view address, Uid owner, int type = SOCK_STREAM);

struct Progress {
  bool is_connecting = false;
  bool is_resending = false;  // After a timeout, with nothing acknowledged since.
  std::uint64_t bytes_acknowledged = 0;
  std::size_t mtu = 0;
};
// As the kernel knows it. A Unix socket has the defaults.
Progress progress_of(int fd);
// A connection is given up once it has made no progress for 5 s, since TCP's own back-off would keep it
// silent long after its link has healed. Behind a long queue a fresh one would only do worse, so there it has
// 30 s.
void expect_queues(int fd, bool are_long);
// So that no firewall forgets an idle TCP connection.
void keep_warm(const Fd& socket);
// For a TCP connection that has ended: whether it was never made, or its last bytes never arrived.
bool never_got_through(int fd);
// As the kernel has measured it, so a stalled process at either end adds nothing. It is 2 s at most, and 0
// for a Unix socket or one that has had no answer.
Duration round_trip_of(int fd);

// For a TCP connection that must outlast a broken link, or a peer that reads nothing. The kernel no longer
// gives it up within seconds, and probes the other machine while it is idle.
void make_patient(int fd);

// Tells how long the other machine has been silent on a connection that both ends have made patient, or 0 if
// nothing is overdue. Its kernel speaks for a process that is stopped. Read it about once a second.
class SilenceGauge {
 public:
  Duration read(int fd);

 private:
  std::uint32_t segments_ = 0;
  Instant last_segment_ = now();
};

// A name that others on this machine can see for as long as the descriptor is open, even if its process is
// stopped.
Fd raise_flag(std::uint64_t token);
bool is_flag_raised(std::uint64_t token);

struct Identity {
  Uid uid{};
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> groups;
};

// The kernel's word on who is at the other end of a Unix socket.
std::optional<Uid> peer_uid(int fd);
std::optional<Identity> peer_identity(int fd);
// 0 if it is in a PID namespace that we cannot see into.
std::optional<pid_t> peer_pid(int fd);
// Whether the peer lacks a capability that we have, or has its capabilities only in a user namespace of its
// own. False if it is in a PID namespace that we cannot see into.
bool is_peer_confined(int fd);

pid_t pid_of_peer(int fd);  // 0 unless it is on this machine.

}  // namespace vproc::net
