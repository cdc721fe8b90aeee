#include "net/socket.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <linux/pkt_sched.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/host_port.h"
#include "os/impatience.h"

namespace vproc::net {
namespace {

constexpr int probe_seconds = 3;
constexpr int established = 1;  // Of tcpi_state. The header that names it has too short a tcp_info.

Fd open_socket(int family, int type) { return Fd(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

void set_option(const Fd& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

// Accepted sockets inherit these from their listener.
Fd open_tcp(const Address& address) {
  Fd socket = open_socket(address.data()->sa_family, SOCK_STREAM);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  expect_queues(socket.get(), false);
  return socket;
}

// Abstract names need no folder, have no limit on a path's depth, and vanish with their process. Anyone may
// use them, so both ends check peer credentials.
class LocalName {
 public:
  explicit LocalName(std::string_view address) {
    const auto written = fmt::format_to_n(&raw_.sun_path[1], sizeof raw_.sun_path - 1, "vproc/{}", address);
    size_ = static_cast<socklen_t>(written.out - reinterpret_cast<char*>(&raw_));
  }
  const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&raw_); }
  socklen_t size() const { return size_; }

 private:
  sockaddr_un raw_{.sun_family = AF_UNIX};
  socklen_t size_;
};

LocalName flag_name(std::uint64_t token) { return LocalName(fmt::format("client/{}", token)); }

Fd listen_at(Fd socket, const auto& name) {
  if (!socket || ::bind(socket.get(), name.data(), name.size()) != 0) return Fd();
  return ::listen(socket.get(), SOMAXCONN) == 0 ? std::move(socket) : Fd();
}

Fd connect_to(Fd socket, const auto& name) {
  if (!socket || (::connect(socket.get(), name.data(), name.size()) != 0 && errno != EINPROGRESS))
    return Fd();
  return socket;
}

std::optional<ucred> peer_credentials(int fd) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (::getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) return std::nullopt;
  return credentials;
}

std::optional<std::uint64_t> capabilities_of(pid_t pid) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, pid};
  std::array<__user_cap_data_struct, 2> sets{};
  if (::syscall(SYS_capget, &header, sets.data()) != 0) return std::nullopt;
  return std::uint64_t{sets[1].permitted} << 32 | sets[0].permitted;
}

}  // namespace

Outcome<Address> Address::look_up(std::string_view text, int flags) {
  const std::optional<HostPort> server = HostPort::parse(text);
  if (!server) return failure(fmt::format("'{}' is not HOST:PORT", text));
  const std::string& host = server->host;
  const std::string port = std::to_string(server->port);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), port.c_str(), &hints, &found))
    return failure(fmt::format("cannot look up '{}': {}", host, ::gai_strerror(error)));
  Address address;
  std::memcpy(&address.raw_, found->ai_addr, std::min<std::size_t>(found->ai_addrlen, sizeof address.raw_));
  ::freeaddrinfo(found);
  return address;
}

std::optional<Address> Address::parse(std::string_view text) {
  const auto address = look_up(text, AI_NUMERICHOST);
  return address ? std::optional(*address) : std::nullopt;
}

Outcome<Address> Address::resolve(std::string_view text) { return look_up(text, 0); }

std::string Address::text() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(data(), size(), host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
  if (data()->sa_family == AF_INET6) return fmt::format("[{}]:{}", host.data(), port.data());
  return fmt::format("{}:{}", host.data(), port.data());
}

Fd listen_tcp(const Address& address) {
  Fd socket = open_tcp(address);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return listen_at(std::move(socket), address);
}

Fd bind_udp(const Address& address) {
  Fd socket = open_socket(address.data()->sa_family, SOCK_DGRAM);
  // Seconds of heartbeats. Only the last two, which need root, go beyond Debian's limit of 208 KiB.
  for (const int buffer : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE})
    set_option(socket, SOL_SOCKET, buffer, 4 << 20);
  set_option(socket, SOL_SOCKET, SO_PRIORITY,
             TC_PRIO_INTERACTIVE);  // Ahead of data, in a queue that has bands.
  return socket && ::bind(socket.get(), address.data(), address.size()) == 0 ? std::move(socket) : Fd();
}

Fd listen_local(std::string_view address, int type) {
  return listen_at(open_socket(AF_UNIX, type), LocalName(address));
}

Fd connect_tcp(const Address& address) { return connect_to(open_tcp(address), address); }

Fd connect_local(std::string_view address, Uid owner, int type) {
  Fd socket = connect_to(open_socket(AF_UNIX, type), LocalName(address));
  if (!socket || peer_uid(socket.get()) == owner) return socket;
  const os::Impatience impatience;  // The stranger may have sent descriptors already.
  socket = {};
  errno = EPERM;
  return socket;
}

Progress progress_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return {info.tcpi_state != established, info.tcpi_retransmits != 0, info.tcpi_bytes_acked, info.tcpi_pmtu};
}

void expect_queues(int fd, bool are_long) {
  const int milliseconds = are_long ? 30'000 : 5'000;
  ::setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds, sizeof milliseconds);
}

void keep_warm(const Fd& socket) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 120);
}

bool never_got_through(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  return info.tcpi_rtt == 0 || info.tcpi_retransmits != 0;
}

Duration round_trip_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return std::min<Duration>(1us * info.tcpi_rtt, 2s);
}

void make_patient(int fd) {
  constexpr int most_probes = 127;
  for (const auto [level, name, value] : {std::array{+IPPROTO_TCP, TCP_USER_TIMEOUT, 0},
                                          {IPPROTO_TCP, TCP_KEEPIDLE, probe_seconds},
                                          {IPPROTO_TCP, TCP_KEEPINTVL, probe_seconds},
                                          {IPPROTO_TCP, TCP_KEEPCNT, most_probes},
                                          {SOL_SOCKET, SO_KEEPALIVE, 1}}) {
    ::setsockopt(fd, level, name, &value, sizeof value);
  }
}

// Our probes of a full buffer come up to two minutes apart, so they cannot show a silence in time. The other
// end's own probes go on, and show only in the count of segments.
Duration SilenceGauge::read(int fd) {
  constexpr int unanswered = 3;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};  // A Unix socket.
  const Instant time = now();
  if (info.tcpi_segs_in != segments_) {
    segments_ = info.tcpi_segs_in;
    last_segment_ = time;
  }
  const Duration unheard = time - last_segment_;
  const bool owes_answer = info.tcpi_retransmits >= unanswered || info.tcpi_probes >= unanswered;
  const Duration unacknowledged = 1ms * std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv);
  if (owes_answer) return unacknowledged;
  return unheard > unanswered * probe_seconds * 1s ? unheard : Duration();
}

Fd raise_flag(std::uint64_t token) {
  Fd socket = open_socket(AF_UNIX, SOCK_DGRAM);
  const LocalName name = flag_name(token);
  // It takes no datagram, since one could hold a descriptor whose close would never return.
  if (!socket || ::shutdown(socket.get(), SHUT_RD) != 0) return Fd();
  if (::bind(socket.get(), name.data(), name.size()) != 0) return Fd();
  return socket;
}

// If we are short of descriptors, we cannot tell that it is not.
bool is_flag_raised(std::uint64_t token) {
  return connect_to(open_socket(AF_UNIX, SOCK_DGRAM), flag_name(token)) || errno != ECONNREFUSED;
}

std::optional<Uid> peer_uid(int fd) {
  const auto credentials = peer_credentials(fd);
  return credentials ? std::optional(Uid{credentials->uid}) : std::nullopt;
}

std::optional<pid_t> peer_pid(int fd) {
  const auto credentials = peer_credentials(fd);
  return credentials ? std::optional(credentials->pid) : std::nullopt;
}

std::optional<Identity> peer_identity(int fd) {
  const auto credentials = peer_credentials(fd);
  if (!credentials) return std::nullopt;
  socklen_t size = 0;
  ::getsockopt(fd, SOL_SOCKET, SO_PEERGROUPS, nullptr, &size);  // Only learns the size.
  Identity identity{Uid{credentials->uid}, credentials->gid,
                    std::vector<std::uint32_t>(size / sizeof(gid_t))};
  if (::getsockopt(fd, SOL_SOCKET, SO_PEERGROUPS, identity.groups.data(), &size) != 0) return std::nullopt;
  return identity;
}

bool is_peer_confined(int fd) {
  const auto credentials = peer_credentials(fd);
  if (!credentials) return true;
  if (credentials->pid == 0) return false;
  const auto theirs = capabilities_of(credentials->pid);
  if (!theirs || (capabilities_of(0).value_or(0) & ~*theirs) != 0) return true;
  std::error_code unknown;
  const bool shares_namespace = std::filesystem::equivalent(
      "/proc/" + std::to_string(credentials->pid) + "/ns/user", "/proc/self/ns/user", unknown);
  // The look also fails if the peer has been reaped since the first.
  return unknown ? !capabilities_of(credentials->pid) : !shares_namespace;
}

pid_t pid_of_peer(int fd) { return peer_credentials(fd).value_or(ucred{}).pid; }

}  // namespace vproc::net
