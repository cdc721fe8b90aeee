// One client's connection, as a node sees it: frames in, calls to handlers, frames out. It touches no socket.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/memory_account.h"
#include "base/timers.h"
#include "client/protocol.h"
#include "daemon/admission.h"
#include "vproc/types.h"

namespace vproc {

class Sessions;

// Who the connection has proved to be.
struct Caller {
  Uid uid{};
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> groups;

  bool may_control(Uid owner) const { return vproc::may_control(uid, owner); }
};

struct Restrictions {
  // These two say why the client may not do something, if it may not now. Either may be null.
  std::function<std::optional<std::string>()> lapse;  // Anything but to see its own job to the end.
  std::function<std::optional<std::string>()> ban;    // To start a job.
  // Of a client that came with a job's ticket: the job that it may resume in spite of the lapse, and its
  // token.
  std::optional<std::pair<JobId, std::uint64_t>> resumable;
  std::function<bool()> is_operator;  // By the node's rules as they are now. If it is null, only root is.
};

// The way back to the client. Destroying it closes the connection. No method may call into the session.
class ClientLine {
 public:
  virtual ~ClientLine() = default;
  virtual void send(std::vector<std::string> frames) = 0;
  virtual std::size_t unsent() const = 0;  // Bytes. Session::drained is owed when they have gone.
  virtual std::size_t unfinished() const { return 0; }  // Bytes of a frame that has not all come.
  virtual void set_reading(bool reading) = 0;
  virtual bool is_remote() const { return false; }
  // For how long the client's machine has failed to answer. That of a stopped client still does.
  virtual Duration silence() const { return {}; }
};

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Sessions& sessions, Caller caller, std::unique_ptr<ClientLine> line);

  // Inputs from the connection. They only queue: the node's next turn acts on them.
  void receive(std::string_view frame);
  void buffers_changed();  // May end the connection.
  void drained();
  void disconnected();

  Restrictions restrictions;
  Duration time_to_call{};       // What the network adds, should the client have to connect again.
  int real_pid = 0;              // Of a client on this machine.
  bool was_aborted = false;      // This machine ended its connection, and not the client.
  std::optional<JobId> own_job;  // The last that it was attached to.
  Uid owner_of_own_job{};
  bool own_job_may_overlap = false;           // Other attempts of it may be running too.
  std::optional<std::uint32_t> ticket_stamp;  // Of a client that came by a ticket.
  InJob in_job = InJob::no;
  bool may_have_passport = false;
  bool has_passport = false;  // From this node.
  // Gives the frame with a ticket for that job and token. Null for a client that may have no ticket.
  std::function<std::string(JobId, std::uint64_t)> job_ticket;
  std::string_view only_request;  // Unless it is empty, all others are dropped. For one that is about to end.

  // The rest is for handlers, which run inside a turn.
  const Caller& caller() const { return caller_; }
  bool is_operator() const {
    return restrictions.is_operator ? restrictions.is_operator() : caller_.uid == root_uid;
  }
  std::size_t backlog() const;
  bool is_remote() const { return line_ && line_->is_remote(); }
  Duration silence() const { return line_ ? line_->silence() : Duration(); }
  Instant last_request() const { return last_request_; }
  bool was_given_up() const { return was_given_up_; }  // It ended because its machine stayed silent.
  bool is_open(client::CallId call) const { return calls_.contains(call); }
  void answer(client::CallId call, std::string frame, bool last);
  void on_abandoned(client::CallId call, std::function<void()> action);
  // A frame that answers no call. Until its first request a client reads only its welcome, so the latest is
  // kept until then.
  void announce(std::string frame);
  void hold_requests(bool held);  // Those that have not been handled yet wait.
  // Tells the client why, and ends the connection.
  void dismiss(const client::Failure& why);

 private:
  friend class Sessions;
  struct OpenCall {
    std::size_t* count;        // Of this session's open calls of the same request.
    std::size_t* users_count;  // Of those of all its user's sessions.
    std::function<void()> on_abandoned;
  };

  void wake();
  void work(const std::function<bool()>& is_over);
  std::size_t footprint() const;
  void cut_off(const client::Failure& why);
  void handle(std::string_view frame);
  void queue(std::string frame);
  void flush();
  void close();

  Sessions& sessions_;
  Caller caller_;
  std::unique_ptr<ClientLine> line_;  // Null once closed.
  Charge charge_;
  std::deque<std::string> inbox_;
  std::vector<std::string> outbox_;
  std::size_t inbox_bytes_ = 0, outbox_bytes_ = 0;
  std::map<client::CallId, OpenCall> calls_;
  std::map<std::string_view, std::size_t> open_by_request_;
  Instant last_request_{};
  bool has_asked_ = false;
  std::string announcement_;
  bool is_held_ = false;
  bool awake_ = false, reading_ = true, disconnected_ = false, dismissed_ = false, was_given_up_ = false;
};

// A handler's hold on one call. Copy it freely: it does nothing once answered, or once the client has gone.
template <class Request>
class ClientCall {
 public:
  ClientCall(std::weak_ptr<Session> session, client::CallId id) : session_(std::move(session)), id_(id) {}

  template <client::Streamed Same = Request>
  void send(const typename Same::Item& item) const {
    answer(Kind::item, item);
  }
  void reply(const typename Request::Reply& reply = {}) const { answer(Kind::reply, reply); }
  void fail(Error error, std::string message = {}) const {
    answer(Kind::failure, client::failure(error, std::move(message)).value());
  }

  // Also ends the connection, so that nothing more that the client has sent is served.
  void fail_and_dismiss(const client::Failure& why) const {
    fail(why.error, why.message);
    if (const auto session = session_.lock()) session->dismiss(why);
  }

  // Until then, it may go on with just one kind of request.
  void serve_only(std::string_view request) const {
    if (const auto session = session_.lock()) session->only_request = request;
  }

  // For requests that are answered alike.
  template <class Other>
  ClientCall<Other> as() const {
    return {session_, id_};
  }

  bool is_open() const {
    const auto session = session_.lock();
    return session && session->is_open(id_);
  }
  // Bytes that the client has yet to read. An endless stream must stop, or drop items, when this is large.
  std::size_t backlog() const {
    const auto session = session_.lock();
    return session ? session->backlog() : 0;
  }
  // `action` runs if the connection ends before the call is answered. It is kept only until then.
  void on_abandoned(std::function<void()> action) const {
    if (const auto session = session_.lock()) session->on_abandoned(id_, std::move(action));
  }

 private:
  using Kind = client::AnswerFrame::Kind;

  template <class Body>
  void answer(Kind kind, const Body& body) const {
    if (is_open()) session_.lock()->answer(id_, client::answer_frame(id_, kind, body), kind != Kind::item);
  }

  std::weak_ptr<Session> session_;
  client::CallId id_;
};

}  // namespace vproc
