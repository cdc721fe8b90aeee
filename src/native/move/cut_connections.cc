#include "native/move/cut_connections.h"

#include <arpa/inet.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <memory>
#include <optional>

#include "native/move/descriptors.h"
#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

// A client need not survive a reset in the middle of an exchange, such as its first request for a seat.
constexpr Duration quiet_time = 1s;
// The source gives the seat back only once it hears that the copy has landed, and the client must not ask
// for another before that.
constexpr Duration reset_delay = 1s;
constexpr int most_unread = 32 << 10;  // A new connection takes this much at once.

// An IPv4 address is in its mapped form.
struct Endpoint {
  std::array<std::uint8_t, sizeof(in6_addr)> address{};
  std::uint16_t port = 0;
  bool operator==(const Endpoint&) const = default;
};

struct Connection {
  int fd = 0;
  Endpoint peer;
  bool is_in_exchange = false;
};

Endpoint endpoint_in(const sockaddr* name) {
  Endpoint found;
  if (name->sa_family == AF_INET6) {
    const auto* ipv6 = reinterpret_cast<const sockaddr_in6*>(name);
    std::memcpy(found.address.data(), &ipv6->sin6_addr, sizeof ipv6->sin6_addr);
    found.port = ntohs(ipv6->sin6_port);
  } else {
    const auto* ipv4 = reinterpret_cast<const sockaddr_in*>(name);
    found.address[10] = found.address[11] = 0xff;
    std::memcpy(&found.address[12], &ipv4->sin_addr, sizeof ipv4->sin_addr);
    found.port = ntohs(ipv4->sin_port);
  }
  return found;
}

template <class T>
T option_of(const RealFd& socket, int level, int option) {
  T value{};
  socklen_t size = sizeof value;
  getsockopt(socket.get(), level, option, &value, &size);
  return value;
}

// Of a TCP socket. Unlike getpeername, this also answers while it connects, and after a reset.
std::optional<Endpoint> server_of(const RealFd& socket) {
  const int family = option_of<int>(socket, SOL_SOCKET, SO_DOMAIN);
  if ((family != AF_INET && family != AF_INET6) || option_of<int>(socket, SOL_SOCKET, SO_TYPE) != SOCK_STREAM)
    return std::nullopt;
  sockaddr_in6 name{};
  socklen_t size = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERNAME, &name, &size) != 0) return std::nullopt;
  return endpoint_in(reinterpret_cast<const sockaddr*>(&name));
}

// Empty if the name cannot be looked up.
std::vector<Endpoint> look_up(const HostPort& server, Strand& strand) {
  const auto found = std::make_shared<std::vector<Endpoint>>();
  const bool has_looked = strand.call_on_thread([server, found] {
    const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
    addrinfo* all = nullptr;
    if (getaddrinfo(server.host.c_str(), std::to_string(server.port).c_str(), &hints, &all) != 0)
      return false;
    for (const addrinfo* each = all; each != nullptr; each = each->ai_next)
      found->push_back(endpoint_in(each->ai_addr));
    freeaddrinfo(all);
    return true;
  });
  return has_looked ? *found : std::vector<Endpoint>();
}

int count(const RealFd& socket, unsigned long request) {
  int bytes = 0;
  ioctl(socket.get(), request, &bytes);
  return bytes;
}

bool is_in_exchange(const RealFd& socket) {
  const auto info = option_of<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  return info.tcpi_state != TCP_CLOSE && (info.tcpi_state == TCP_SYN_SENT || count(socket, SIOCOUTQ) != 0 ||
                                          info.tcpi_last_data_sent * 1ms < quiet_time);
}

// Both ends are on IPv4's loopback, which a machine has even if IPv6 is switched off. Empty after a failure.
std::optional<std::pair<RealFd, RealFd>> connect_on_loopback(bool is_ipv6) {
  sockaddr_in door_name{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&door_name);
  socklen_t size = sizeof door_name;
  const RealFd door(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(door.get(), name, size) != 0 || listen(door.get(), 1) != 0 ||
      getsockname(door.get(), name, &size) != 0)
    return std::nullopt;
  sockaddr_in6 mapped{.sin6_family = AF_INET6, .sin6_port = door_name.sin_port};
  inet_pton(AF_INET6, "::ffff:127.0.0.1", &mapped.sin6_addr);

  RealFd own(socket(is_ipv6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int off = 0;
  if (is_ipv6) setsockopt(own.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  const timeval patience{.tv_usec = 200'000};
  setsockopt(own.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  setsockopt(door.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  if (connect(own.get(), is_ipv6 ? reinterpret_cast<sockaddr*>(&mapped) : name,
              is_ipv6 ? sizeof mapped : size) != 0)
    return std::nullopt;
  RealFd peer(accept4(door.get(), nullptr, nullptr, SOCK_CLOEXEC));
  // Anybody on the machine could have called first.
  size = sizeof mapped;
  if (getsockname(own.get(), reinterpret_cast<sockaddr*>(&mapped), &size) != 0 ||
      server_of(peer) != endpoint_in(reinterpret_cast<sockaddr*>(&mapped)))
    return std::nullopt;
  return std::pair(std::move(own), std::move(peer));
}

std::uint64_t cookie_of(const RealFd& socket) {
  return option_of<std::uint64_t>(socket, SOL_SOCKET, SO_COOKIE);
}

}  // namespace

std::set<int> CutConnections::find(pid_t pid, const std::vector<HostPort>& servers, Strand& strand) const {
  std::set<int> found;
  if (servers.empty() && made_.empty()) return found;
  // All are looked at before any name is looked up, since a frozen process seems quiet.
  std::vector<Connection> connections;
  for (const int fd : procfs::numbers_in(pid, "fd")) {
    if (procfs::inode_behind(pid, fd).value_or(procfs::Inode{}).type != S_IFSOCK) continue;
    const RealFd socket = RealFd::borrow(pid, fd);
    if (made_.contains(cookie_of(socket))) {
      found.insert(fd);
    } else if (const std::optional<Endpoint> peer = server_of(socket)) {
      connections.push_back({fd, *peer, is_in_exchange(socket)});
    }
  }
  std::map<const HostPort*, std::vector<Endpoint>> looked_up;
  for (const Connection& connection : connections) {
    const HostPort* unknown = nullptr;
    const auto is_its_server = [&](const HostPort& server) {
      if (server.port != connection.peer.port) return false;
      const auto [entry, is_new] = looked_up.try_emplace(&server);
      if (is_new) entry->second = look_up(server, strand);
      if (entry->second.empty()) unknown = &server;
      return std::ranges::count(entry->second, connection.peer) != 0;
    };
    if (std::ranges::any_of(servers, is_its_server)) {
      if (connection.is_in_exchange) throw PassingRefusal("it has just been talking to its licence server");
      found.insert(connection.fd);
    } else if (unknown != nullptr) {
      throw Refusal(
          fmt::format("it holds a socket (descriptor {}), and '{}' of `reconnects` cannot be looked up",
                      connection.fd, unknown->host));
    }
  }
  return found;
}

CutSocket CutConnections::describe(const RealFd& socket, int flags) {
  const int unread = count(socket, SIOCINQ);
  if (unread > most_unread) throw PassingRefusal("it has much to read from its licence server");
  CutSocket image{option_of<int>(socket, SOL_SOCKET, SO_DOMAIN) == AF_INET6, flags, std::string(unread, '\0'),
                  options_of(socket)};
  // A peek that found nothing would take the socket's pending error, and one with an offset would move that.
  int offset = -1;
  socklen_t size = sizeof offset;
  getsockopt(socket.get(), SOL_SOCKET, SO_PEEK_OFF, &offset, &size);
  if (unread > 0 &&
      (offset >= 0 || recv(socket.get(), image.unread.data(), unread, MSG_PEEK | MSG_DONTWAIT) != unread))
    throw PassingRefusal("what its licence server has sent it cannot be copied");
  return image;
}

RealFd CutConnections::make(const CutSocket& image) {
  auto ends = connect_on_loopback(image.is_ipv6);
  if (!ends || send(ends->second.get(), image.unread.data(), image.unread.size(),
                    MSG_DONTWAIT | MSG_NOSIGNAL) != std::ssize(image.unread))
    throw Refusal(fmt::format("cannot make a stand-in for its licence connection: {}", std::strerror(errno)));
  auto& [own, peer] = *ends;
  const linger none{.l_onoff = 1, .l_linger = 0};
  setsockopt(peer.get(), SOL_SOCKET, SO_LINGER, &none, sizeof none);
  set_options(own, image.options);
  fcntl(own.get(), F_SETFL, image.flags & O_NONBLOCK);
  made_.insert(cookie_of(own));
  peers_.push_back(std::move(peer));
  return std::move(own);
}

bool CutConnections::reset_soon() {
  if (!peers_.empty()) reset_timer_.set(reset_delay);
  return !peers_.empty();
}

}  // namespace vproc::native
