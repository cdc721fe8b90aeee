// The clients of one incarnation of a node, and the handlers of their requests. A new request is a struct
// in src/client and a handler here:
//
//   sessions.on<client::Ping>([](Session&, client::Ping, ClientCall<client::Ping> call) { call.reply(); });
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include <deque>
#include "daemon/own_job.h"
#include "daemon/session.h"
#include "daemon/user_limits.h"
#include "node/node.h"

namespace vproc {

struct SessionLimits {
  // A session's requests wait while it has this much to read, and its connection is not read while it has
  // this much waiting. So a client that stops reading holds up only itself.
  std::size_t backlog = 8 << 20;
  // With this much unread in all, the client that is furthest behind is cut off.
  std::size_t total_backlog = 512 << 20;
  // So that one user cannot take all of a node's descriptors.
  std::size_t per_user = UserLimits().connections;
  // When a user's clients hold this much in all, in requests, answers and calls, the one with most is cut
  // off. They have a limit of their own so that a user whose jobs are out of memory can still stop those
  // jobs.
  std::size_t bytes_per_user = 256 << 20;
  // A client whose machine has not answered for this long has vanished.
  Duration silence = 110s;
};

// Must be destroyed with its Node, with no turn in between.
class Sessions {
 public:
  explicit Sessions(Node& node, const SessionLimits& limits = {});

  // The session lives until its connection ends, or this object does.
  std::weak_ptr<Session> open(Caller caller, std::unique_ptr<ClientLine> line);
  // Whether the user has far more than it may. Those over the limit are dismissed only in that user's turns.
  bool is_swamped_by(Uid user) const;
  std::size_t count() const { return sessions_.size(); }
  const std::set<std::shared_ptr<Session>>& all() const { return sessions_; }
  void limit_users(const UserLimits& limits);
  Node& node() { return node_; }

  static constexpr std::size_t notices_only = 0;
  // `handler(Session&, Request, ClientCall<Request>)` runs inside a turn. String views in the request last
  // only for the call. One session may have `at_once` such calls unanswered.
  template <class Request, class Handler>
  void on(Handler handler, std::size_t at_once = 16) {
    routes_[Request::name] = {at_once, client::oldest_version_of<Request>(),
                              [handler](Session& session, client::CallId id, std::string_view body) {
                                auto request = decode<Request>(body, client::most_items_in_request);
                                if (!request) return false;
                                const ClientCall<Request> call(session.shared_from_this(), id);
                                if (const auto lapse = objection_to(*request, session)) {
                                  call.fail(Error::refused, *lapse);
                                } else {
                                  handler(session, std::move(*request), call);
                                }
                                return true;
                              }};
  }
  // For a request whose calls one event answers all together, in a turn that is nobody's. All of one user's
  // sessions may then have so many unanswered.
  template <class Request>
  void limit_each_user(std::size_t calls) {
    routes_.at(Request::name).per_user = calls;
  }

 private:
  friend class Session;
  struct Route {
    std::size_t at_once = 0;
    std::uint32_t oldest_version = 0;
    std::function<bool(Session&, client::CallId, std::string_view body)> serve;  // False if damaged.
    std::size_t per_user = SIZE_MAX;
  };

  // One user's clients. Users with requests waiting take turns, and so do the sessions of each.
  struct Clients {
    std::set<Session*> sessions;
    std::deque<std::weak_ptr<Session>> awake;
    std::size_t bytes = 0;
    std::map<std::string_view, std::size_t> open_by_request;
  };

  template <class Request>
  static std::optional<std::string> objection_to(const Request& request, const Session& session) {
    if (!session.restrictions.lapse || keeps_to_own_job(request, session.own_job)) return std::nullopt;
    if (resumes(request, session.restrictions.resumable)) return std::nullopt;
    return session.restrictions.lapse();
  }

  void forget(Session& session);
  void wake(Session& session);
  void serve_next(Uid user);
  void recharge(Session& session);
  void shed_memory(Clients& clients);
  void cut_off(Session& session, const client::Failure& why);
  void flush();
  void shed_backlog();
  void drop_the_silent();

  Node& node_;
  SessionLimits limits_;
  std::map<std::string_view, Route> routes_;
  std::set<std::shared_ptr<Session>> sessions_;
  std::map<Uid, Clients> by_user_;  // Never erased from: users are few.
  std::vector<std::weak_ptr<Session>> to_flush_;
  Timer silence_check_;  // Runs while any client is remote.
};

}  // namespace vproc
