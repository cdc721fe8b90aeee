#include "net/gate.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/wire.h"
#include "net/tls.h"
#include "os/impatience.h"

namespace vproc::net {
namespace {

constexpr Duration time_to_greet = 30s;
constexpr std::size_t cost_of_connection = 32 << 10;
constexpr std::size_t most_cost = 2048 * cost_of_connection;  // All nodes at once, and as many again.
constexpr std::size_t longest_hello = 400'000;                // A user may be in 65,536 groups.

std::string origin_of(int socket, bool is_local) {
  if (is_local)
    return fmt::format("user {}", static_cast<std::uint32_t>(peer_uid(socket).value_or(root_uid)));
  sockaddr_in6 peer{};
  socklen_t size = sizeof peer;
  if (::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0) return "gone";
  std::string_view address(reinterpret_cast<const char*>(&peer.sin6_addr), sizeof peer.sin6_addr);
  if (peer.sin6_family == AF_INET) {
    address = {reinterpret_cast<const char*>(&peer) + offsetof(sockaddr_in, sin_addr), sizeof(in_addr)};
  } else if (IN6_IS_ADDR_V4MAPPED(&peer.sin6_addr)) {
    address.remove_prefix(address.size() - sizeof(in_addr));
  }
  // Any user of this machine may call from any of the loopback addresses.
  const bool is_loopback = address.size() == sizeof(in_addr) && address.front() == IN_LOOPBACKNET;
  return is_loopback ? "loopback" : std::string(address);
}

constexpr int peer_pidfd_option = 77;  // SO_PEERPIDFD, of Linux 6.5.

bool kernel_names_peers(int socket) {
  static const bool is_known = [socket] {
    int process = -1;
    socklen_t size = sizeof process;
    if (::getsockopt(socket, SOL_SOCKET, peer_pidfd_option, &process, &size) != 0)
      return errno != ENOPROTOOPT;
    return static_cast<bool>(Fd(process));
  }();
  return is_known;
}

// A descriptor for the process that connected. An older kernel can give only that of whoever has its PID now.
Fd process_of_peer(int socket) {
  if (!kernel_names_peers(socket))
    return Fd(static_cast<int>(::syscall(SYS_pidfd_open, peer_pid(socket).value_or(0), 0)));
  int process = -1;
  socklen_t size = sizeof process;
  return ::getsockopt(socket, SOL_SOCKET, peer_pidfd_option, &process, &size) == 0 ? Fd(process) : Fd();
}

bool is_alive(const Fd& process) {
  pollfd end{process.get(), POLLIN, 0};
  return process && ::poll(&end, 1, 0) == 0;
}

}  // namespace

Outcome<Listeners> Listeners::open(const Address& address) {
  Fd tcp = listen_tcp(address);
  Fd local = tcp ? listen_local(address.text()) : Fd();
  if (!local) return system_failure("cannot listen at " + address.text());
  os::refuse_descriptors(local.get());  // What it accepts inherits that.
  return Listeners{std::move(local), std::move(tcp)};
}

Gate::Gate(Poller& poller, Listeners listeners, NodeId self, const Credentials& credentials, GateHooks hooks)
    : poller_(poller),
      listeners_(std::move(listeners)),
      self_(self),
      credentials_(credentials),
      cluster_(credentials.fingerprint()),
      hooks_(std::move(hooks)),
      sweep_timer_(poller.timers(), [this] { drop_strangers_from_before(now() - time_to_greet); }),
      reopen_timer_(poller.timers(), [this] { listen(EPOLLIN); }) {
  listen(EPOLLIN);
}

Gate::~Gate() {
  poller_.forget(listeners_.local.get());
  poller_.forget(listeners_.tcp.get());
  if (listeners_.for_jobs) poller_.forget(listeners_.for_jobs.get());
}

void Gate::listen(std::uint32_t events) {
  poller_.watch(listeners_.local.get(), events, *this);
  poller_.watch(listeners_.tcp.get(), events, *this);
  if (listeners_.for_jobs) poller_.watch(listeners_.for_jobs.get(), events, *this);
}

void Gate::on_ready(std::uint32_t) {
  for (const Fd* listener : {&listeners_.local, &listeners_.tcp, &listeners_.for_jobs}) {
    if (!*listener) continue;
    for (int count = 0; count < 256 && accept(*listener);) ++count;
  }
}

bool Gate::accept(const Fd& listener) {
  Fd socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) {
    if (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS) {
      hooks_.turned_away(system_failure("accept").value());
      listen(0);  // The caller stays queued, and would make us spin.
      reopen_timer_.set(100ms);
    }
    return false;
  }
  const bool local = &listener != &listeners_.tcp;
  const auto connection = std::make_shared<Connection>(
      poller_, std::move(socket), local ? nullptr : Tls::server(credentials_), static_cast<Owner&>(*this));
  connection->channel().limit_frames(longest_hello);
  if (local && !os::can_refuse_descriptors() && peer_uid(connection->channel().fd()) != Uid{::geteuid()})
    connection->channel().distrust();
  Stranger& stranger = strangers_[connection.get()];
  stranger = {connection, now(), origin_of(connection->channel().fd(), local)};
  const int fd = connection->channel().fd();
  if (local && !kernel_names_peers(fd)) stranger.process = process_of_peer(fd);
  set_cost(stranger, cost_of_connection);
  if (local) connection->on_ready(EPOLLIN);  // Its first packets are usually there, and belong in this turn.
  shed_strangers();
  if (!strangers_.empty()) sweep_timer_.set_within(time_to_greet);
  return true;
}

void Gate::on_read(Connection& connection) {
  const auto stranger = strangers_.find(&connection);
  if (stranger == strangers_.end()) return;
  set_cost(stranger->second, cost_of_connection + connection.channel().unfinished());
  shed_strangers();
}

void Gate::set_cost(Stranger& stranger, std::size_t cost) {
  const auto origin = cost_by_origin_.try_emplace(stranger.origin).first;
  origin->second += cost - stranger.cost;
  cost_ += cost - stranger.cost;
  stranger.cost = cost;
  if (origin->second == 0) cost_by_origin_.erase(origin);
}

void Gate::forget(const Connection& connection) {
  const auto stranger = strangers_.find(&connection);
  if (stranger == strangers_.end()) return;
  set_cost(stranger->second, 0);
  strangers_.erase(stranger);
}

// Whoever costs most loses its oldest, so callers that never greet push out only their own.
void Gate::shed_strangers() {
  while (cost_ > most_cost) {
    const std::string& origin =
        std::ranges::max_element(cost_by_origin_, {}, [](const auto& entry) { return entry.second; })->first;
    const auto oldest = std::ranges::min_element(strangers_, {}, [&](const auto& entry) {
      return entry.second.origin == origin ? entry.second.came : Instant::max();
    });
    forget(*oldest->first);
  }
}

void Gate::drop_strangers_from_before(Instant limit) {
  for (auto next = strangers_.begin(); next != strangers_.end();) {
    const Stranger& stranger = next->second;
    ++next;
    if (stranger.came < limit) forget(*stranger.connection);
  }
  if (!strangers_.empty()) sweep_timer_.set(time_to_greet);
}

void Gate::on_close(Connection& connection) {
  if (connection.channel().tls() != nullptr)
    hooks_.turned_away("it did not complete a TLS handshake with our credentials");
  forget(connection);
}

void Gate::on_frame(Connection& connection, std::string_view frame) {
  const auto stranger = connection.shared_from_this();
  const auto known = strangers_.find(&connection);
  const Fd process = known != strangers_.end() ? std::move(known->second.process) : Fd();
  forget(connection);
  const auto admitted = admit(stranger, frame, process);
  if (admitted) return;
  hooks_.turned_away(admitted.error());
  connection.send(encode(Reception(Refusal{false, admitted.error()})));
  connection.close();
}

Outcome<> Gate::admit(const std::shared_ptr<Connection>& connection, std::string_view hello,
                      const Fd& process) {
  const auto version = Reader(hello).take<std::uint32_t>();
  const auto decoded = decode<Hello>(hello);
  const bool is_client = decoded && std::holds_alternative<ClientHello>(decoded->caller);
  if (version > wire_version || version < (is_client ? oldest_client_greeting : wire_version)) {
    return failure(fmt::format(
        "node {} speaks protocol version {} and its caller version {}; install the same vproc everywhere",
        number_of(self_), wire_version, version));
  }
  if (!decoded) return failure("the greeting was damaged");
  if (is_client) return admit(connection, std::get<ClientHello>(decoded->caller), version, process);
  if (const auto* claims = std::get_if<JobClaims>(&decoded->caller)) return admit(connection, *claims);
  return admit(connection, std::get<NodeHello>(decoded->caller));
}

Outcome<> Gate::admit(const std::shared_ptr<Connection>& connection, const JobClaims& claims) {
  const Tls* tls = connection->channel().tls();
  if (tls == nullptr || key_name_of(claims) != tls->key_name())
    return failure("the ticket is not for the job that it names");
  hooks_.client(connection, {.identity = claims.identity, .job_ticket = claims});
  return {};
}

Outcome<> Gate::admit(const std::shared_ptr<Connection>& connection, const NodeHello& hello) {
  const Tls* tls = connection->channel().tls();
  const bool trusted = tls != nullptr ? credentials_.is_node_key_name(tls->key_name())
                                      : peer_uid(connection->channel().fd()) == Uid{::geteuid()};
  if (!trusted || hello.cluster != cluster_) return failure("the caller lacks this cluster's credentials");
  if (hello.to != self_ || hello.from == self_ || !is_valid(hello.from)) {
    return failure(fmt::format("node {} called node {} and reached node {}", number_of(hello.from),
                               number_of(hello.to), number_of(self_)));
  }
  hooks_.node(connection, hello.from);
  return {};
}

Outcome<> Gate::admit(const std::shared_ptr<Connection>& connection, const ClientHello& hello,
                      std::uint32_t version, const Fd& process) {
  const Tls* tls = connection->channel().tls();
  if (tls == nullptr) {
    auto identity = peer_identity(connection->channel().fd());
    if (!identity) return failure("the kernel does not say who the caller is");
    // Root may do anything through vproc, and its programs have every capability of the daemon's.
    if (identity->uid == root_uid && peer_pid(connection->channel().fd()) == 0)
      return failure(
          "the caller is root outside the daemon's PID namespace; enter it, or call as another user");
    if (identity->uid == root_uid && is_peer_confined(connection->channel().fd()))
      return failure("the caller is root but lacks some of root's capabilities; call as another user");
    // What is learnt by the caller's PID holds only while the process that connected still has that PID.
    const int fd = connection->channel().fd();
    const bool owns_its_pid =
        peer_pid(fd) == 0 || (kernel_names_peers(fd) ? is_alive(process_of_peer(fd)) : is_alive(process));
    if (identity->uid == root_uid && !owns_its_pid)
      return failure("the caller is root, but the process that connected cannot be found");
    hooks_.client(connection, {std::move(*identity), std::nullopt, hello.wants_passport,
                               owns_its_pid && version == wire_version});
    return {};
  }
  if (!hello.claims || key_name_of(*hello.claims) != tls->key_name())
    return failure("the ticket is not for the user that it names");
  if (has_expired(*hello.claims))
    return failure("the ticket has expired; run `vp cluster ticket` on a machine of the cluster");
  hooks_.client(connection, {hello.claims->identity, hello.claims});
  return {};
}

}  // namespace vproc::net
