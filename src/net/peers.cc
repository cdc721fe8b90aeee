#include "net/peers.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/wire.h"
#include "net/greeting.h"
#include "net/tls.h"

namespace vproc::net {
namespace {

constexpr std::size_t longest_packet = 1 << 20;
constexpr std::size_t longest_backlog = 16 << 20;  // Several of Links' windows, with what we relay.

// Whether `connect` failed because of the network or a firewall.
bool is_unreachable(int error) {
  return error == ECONNREFUSED || error == ENETUNREACH || error == EHOSTUNREACH || error == EPERM;
}

}  // namespace

struct Peers::Line final : Connection::Owner {
  Line(Peers& owner, NodeId peer) : peers(owner), node(peer) {}
  ~Line() {
    if (connection) connection->close();
  }

  void touch() {
    used = peers.poller_.timers().now();
    peers.lines_.splice(peers.lines_.end(), peers.lines_, place);
  }

  void on_frame(Connection&, std::string_view frame) override {
    touch();
    if (!std::exchange(awaits_reception, false)) return peers.hooks_.packet(frame);
    const auto reception = decode<Reception>(frame);
    if (const auto* refusal = reception ? std::get_if<Refusal>(&*reception) : nullptr)
      peers.hooks_.refused(node, refusal->reason);
  }

  void on_close(Connection& closed) override {
    peers.failed_[number_of(node)] = never_got_through(closed.channel().fd());
    peers.hooks_.lost(node);
    peers.remove(*this);
  }

  Peers& peers;
  NodeId node;
  std::shared_ptr<Connection> connection;
  std::list<Line>::iterator place;
  Instant used{};
  std::optional<Instant> dialed;  // By us.
  std::optional<Blockages::Trouble> trouble;
  bool awaits_reception = false, owes_welcome = false, is_patient = false;
};

Peers::Peers(Poller& poller, NodeId self, const Credentials& credentials, PeerHooks hooks,
             const PeerOptions& options)
    : poller_(poller),
      self_(self),
      key_name_(credentials.node_key_name()),
      key_(credentials.key(key_name_)),
      cluster_(credentials.fingerprint()),
      hooks_(std::move(hooks)),
      options_(options),
      chosen_(max_node + 1),
      line_counts_(max_node + 1),
      idle_timer_(poller.timers(), [this] { close_idle(); }) {}

Peers::~Peers() = default;

void Peers::rekey(const Credentials& credentials) {
  key_name_ = credentials.node_key_name();
  key_ = credentials.key(key_name_);
  std::set<NodeId> stale;
  for (const Line& line : lines_) {
    const Tls* tls = line.connection->channel().tls();
    if (tls != nullptr && !credentials.is_node_key_name(tls->key_name())) stale.insert(line.node);
  }
  disconnect_if([&](NodeId node) { return stale.contains(node); });
  for (const NodeId node : stale) hooks_.lost(node);
}

void Peers::send(NodeId to, std::string_view packet) {
  Line* line = line_to(to);
  if (line == nullptr) return hooks_.lost(to);
  line->touch();
  Channel& channel = line->connection->channel();
  if (!channel.wants_write()) unflushed_.push_back(line->connection);  // Else it is listed, or awaits room.
  if (std::exchange(line->owes_welcome, false)) channel.queue(encode(Reception(Welcome{self_})));
  if (channel.unsent() < longest_backlog) channel.queue(packet);
}

void Peers::flush() {
  for (const auto& connection : unflushed_) connection->flush();
  unflushed_.clear();
}

Peers::Line* Peers::line_to(NodeId node) {
  Line* line = chosen_[number_of(node)];
  return line != nullptr ? line : dial(node);
}

Peers::Line* Peers::dial(NodeId to) {
  const auto route = hooks_.route(to);
  if (!route) return nullptr;
  Fd socket;
  if (route->local) {
    socket = connect_local(route->address, Uid{::geteuid()});
    if (!socket && errno == EPERM) {
      hooks_.refused(to,
                     "it runs as another user; nodes of one machine need one user, or transport = \"tls\"");
      return nullptr;
    }
  } else if (const auto address = Address::parse(route->address)) {
    socket = connect_tcp(*address);
    if (socket && route->is_kept) keep_warm(socket);
  }
  failed_[number_of(to)] = !socket && is_unreachable(errno);
  if (!socket) return nullptr;

  Line& line = add_line(to);
  line.dialed = line.used;
  line.awaits_reception = true;
  line.connection = std::make_shared<Connection>(poller_, std::move(socket),
                                                 route->local ? nullptr : Tls::client(key_name_, key_), line);
  line.connection->channel().limit_frames(longest_packet);
  set_patience(line);
  line.connection->channel().queue(encode(Hello{.caller = NodeHello{self_, to, cluster_}}));
  unflushed_.push_back(line.connection);
  return chosen_[number_of(to)] = &line;
}

void Peers::adopt(std::shared_ptr<Connection> connection, NodeId from) {
  Line& line = add_line(from);
  line.connection = std::move(connection);
  line.connection->serve(line);
  line.connection->channel().limit_frames(longest_packet);
  line.owes_welcome = true;
  set_patience(line);

  // A peer that dials has given up any older connection, unless we dialed at the same moment. Then both of
  // us choose the lower node's.
  Line*& chosen = chosen_[number_of(from)];
  const bool crossed = chosen != nullptr && chosen->dialed && line.used - *chosen->dialed < 1s;
  if (!crossed || from < self_) chosen = &line;
}

void Peers::set_late(const std::bitset<max_node + 1>& late) {
  if (std::exchange(late_, late) == late) return;
  for (Line& line : lines_) set_patience(line);
}

void Peers::set_patience(Line& line) const {
  const bool is_late = late_[number_of(line.node)] || late_[number_of(self_)];
  if (std::exchange(line.is_patient, is_late) != is_late)
    expect_queues(line.connection->channel().fd(), is_late);
}

bool Peers::is_connected(NodeId node) const {
  const Line* line = chosen_[number_of(node)];
  return line != nullptr && !line->connection->channel().is_shaking_hands();
}

bool Peers::is_blocked(Line& line) {
  return blockages_.is_blocked(progress_of(line.connection->channel().fd()), line.trouble,
                               poller_.timers().now());
}

bool Peers::reaches(NodeId node) {
  Line* line = chosen_[number_of(node)];
  return line != nullptr && !is_blocked(*line);
}

// The bytes that are stuck may be on a spare connection, if the node has dialed us since we sent them.
bool Peers::is_blocked(NodeId node) {
  if (chosen_[number_of(node)] == nullptr) return failed_[number_of(node)];
  if (line_counts_[number_of(node)] == 1)
    return !reaches(node);  // In an overload this is asked of every peer.
  return std::ranges::any_of(lines_, [&](Line& line) { return line.node == node && is_blocked(line); });
}

std::size_t Peers::full_packet(NodeId node) {
  const Line* line = line_to(node);
  return line != nullptr ? progress_of(line->connection->channel().fd()).mtu : 0;
}

Peers::Line& Peers::add_line(NodeId node) {
  Line& line = lines_.emplace_back(*this, node);
  ++line_counts_[number_of(node)];
  line.place = std::prev(lines_.end());
  line.touch();
  idle_timer_.set_within(options_.crowd_idle);
  return line;
}

void Peers::remove(Line& line) {
  if (Line*& chosen = chosen_[number_of(line.node)]; chosen == &line) chosen = nullptr;
  --line_counts_[number_of(line.node)];
  lines_.erase(line.place);
}

void Peers::disconnect_if(const std::function<bool(NodeId)>& condition) {
  for (auto next = lines_.begin(); next != lines_.end();) {
    if (Line& line = *next++; condition(line.node)) remove(line);
  }
}

void Peers::close_idle() {
  while (!lines_.empty()) {
    const Duration allowed = lines_.size() > options_.regulars ? options_.crowd_idle : options_.regular_idle;
    const Duration left = lines_.front().used + allowed - poller_.timers().now();
    if (left > 0s) return idle_timer_.set(std::max(left, options_.crowd_idle / 16));
    Line& line = lines_.front();
    const auto route = hooks_.route(line.node);
    if (route && route->is_kept && chosen_[number_of(line.node)] == &line) {
      line.touch();
    } else {
      remove(line);
    }
  }
}

}  // namespace vproc::net
