#include "daemon/sessions.h"

#include <fmt/format.h>
#include <algorithm>

namespace vproc {
namespace {

constexpr Duration silence_check_period = 1s;

}  // namespace

Sessions::Sessions(Node& node, const SessionLimits& limits)
    : node_(node), limits_(limits), silence_check_(node.timers(), [this] { drop_the_silent(); }) {
  node_.on_flush([this] { flush(); });
  on<client::Ping>([](Session&, client::Ping, const ClientCall<client::Ping>& call) { call.reply(); });
}

std::weak_ptr<Session> Sessions::open(Caller caller, std::unique_ptr<ClientLine> line) {
  const auto session = std::make_shared<Session>(*this, std::move(caller), std::move(line));
  sessions_.insert(session);
  if (session->is_remote()) silence_check_.set_within(silence_check_period);
  Clients& clients = by_user_[session->caller().uid];
  clients.sessions.insert(session.get());
  if (clients.sessions.size() > limits_.per_user) {
    session->dismiss(
        {Error::unavailable,
         fmt::format("you have too many connections to this node: one user may have {}", limits_.per_user)});
    session->wake();
  }
  return session;
}

bool Sessions::is_swamped_by(Uid user) const {
  constexpr std::size_t most_being_dismissed = 64;
  const auto clients = by_user_.find(user);
  return clients != by_user_.end() &&
         clients->second.sessions.size() >= limits_.per_user + most_being_dismissed;
}

void Sessions::limit_users(const UserLimits& limits) {
  limits_.per_user = limits.connections;
  limits_.bytes_per_user = std::clamp(limits.memory / 4, 4 * client::longest_request, limits_.bytes_per_user);
}

void Sessions::forget(Session& session) {
  Clients& clients = by_user_[session.caller().uid];
  clients.bytes -= session.charge_.bytes();
  session.charge_ = {};
  clients.sessions.erase(&session);
  sessions_.erase(session.shared_from_this());
}

// Invariant: the node has one task for each user who has a session awake.
void Sessions::wake(Session& session) {
  const Uid user = session.caller().uid;
  auto& awake = by_user_[user].awake;
  awake.push_back(session.weak_from_this());
  if (awake.size() == 1) node_.submit([this, user] { serve_next(user); });
}

void Sessions::serve_next(Uid user) {
  constexpr Duration spell = 2ms;
  const auto& clock = node_.kernel().hooks().clock;
  const Instant end = clock ? clock() + spell : Instant::max();
  const auto is_over = [&] { return clock && clock() > end; };
  auto& awake = by_user_[user].awake;
  // A session leaves the queue only after its work, so that nothing which it wakes adds a second task.
  for (std::size_t left = awake.size(); left > 0; --left) {
    if (const auto session = awake.front().lock()) session->work(is_over);
    awake.pop_front();
    if (is_over()) break;
  }
  if (!awake.empty()) node_.submit([this, user] { serve_next(user); });
}

void Sessions::recharge(Session& session) {
  if (!session.line_) return;
  Clients& clients = by_user_[session.caller().uid];
  clients.bytes -= session.charge_.bytes();
  session.charge_.set(session.footprint());
  clients.bytes += session.charge_.bytes();
  if (clients.bytes > limits_.bytes_per_user) shed_memory(clients);
}

void Sessions::shed_memory(Clients& clients) {
  Session& largest = **std::ranges::max_element(
      clients.sessions, {}, [](const Session* session) { return session->charge_.bytes(); });
  cut_off(largest,
          {Error::out_of_memory, fmt::format("your clients hold more than {} MiB of this node's memory",
                                             limits_.bytes_per_user >> 20)});
}

void Sessions::cut_off(Session& session, const client::Failure& why) {
  by_user_[session.caller().uid].bytes -= session.charge_.bytes();
  session.cut_off(why);
}

void Sessions::flush() {
  bool congested = false;
  for (const auto& entry : std::exchange(to_flush_, {})) {
    const auto session = entry.lock();
    if (!session) continue;
    session->flush();
    recharge(*session);
    congested |= session->backlog() > limits_.backlog;
  }
  if (congested) shed_backlog();
}

void Sessions::drop_the_silent() {
  for (const auto& session : sessions_) {
    if (!session->is_remote()) continue;
    silence_check_.set_within(silence_check_period);
    if (session->silence() < limits_.silence) continue;
    session->was_given_up_ = true;
    session->line_.reset();
    session->disconnected();
  }
}

void Sessions::shed_backlog() {
  std::size_t total = 0;
  for (const auto& session : sessions_) total += session->backlog();
  if (total <= limits_.total_backlog) return;
  const auto slowest = *std::ranges::max_element(sessions_, {}, &Session::backlog);
  cut_off(*slowest, {Error::unavailable, "the client reads its answers too slowly"});
}

}  // namespace vproc
