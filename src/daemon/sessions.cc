#include "daemon/sessions.h"

#include <algorithm>

namespace vproc {

Sessions::Sessions(Node& node, const SessionLimits& limits) : node_(node), limits_(limits) {
  node_.on_flush([this] { flush(); });
  on<client::Ping>([](Session&, client::Ping, const ClientCall<client::Ping>& call) { call.reply(); });
}

std::weak_ptr<Session> Sessions::open(Caller caller, std::unique_ptr<ClientLine> line) {
  const auto session = std::make_shared<Session>(*this, std::move(caller), std::move(line));
  sessions_.insert(session);
  if (++open_by_user_[session->caller().uid] > limits_.per_user) {
    session->dismiss({Error::unavailable, "you have too many connections to this node"});
    session->wake();
  }
  return session;
}

void Sessions::forget(Session& session) {
  const Uid user = session.caller().uid;
  if (sessions_.erase(session.shared_from_this()) != 0 && --open_by_user_[user] == 0)
    open_by_user_.erase(user);
}

void Sessions::flush() {
  bool congested = false;
  for (const auto& entry : std::exchange(to_flush_, {})) {
    const auto session = entry.lock();
    if (!session) continue;
    session->flush();
    congested |= session->backlog() > limits_.backlog;
  }
  if (congested) shed_backlog();
}

void Sessions::shed_backlog() {
  std::size_t total = 0;
  for (const auto& session : sessions_) total += session->backlog();
  if (total <= limits_.total_backlog) return;
  const auto slowest = *std::ranges::max_element(sessions_, {}, &Session::backlog);
  slowest->line_.reset();
  slowest->disconnected();
}

}  // namespace vproc
