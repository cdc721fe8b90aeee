// A connection to the cluster rather than to a node: when its node dies or falls silent, it moves to
// another and repeats the calls that were unanswered. It is for one thread.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/timers.h"
#include "client/protocol.h"
#include "net/greeting.h"

namespace boost::asio {
class io_context;
}

namespace vproc::client {

struct ClientOptions {
  // How long a node may leave a ping unanswered before we leave it.
  Duration silence = 1500ms;
  // How long each call waits for another node to be found. It then fails with `outcome_unknown`.
  Duration persistence = 12s;
  // Stay for as long as it takes with a node that is silent but still connected, if no other answers.
  // Its own link may then be down for minutes, too.
  // So a stall does not make the client give its job up. It is off because the wait has no limit. Turn it on
  // for a command that follows a job, or whose call cannot be repeated. The gain was not measured
  // (journal/client.md, "Retrying without a wrong answer").
  bool outwait_stalls = false;
  bool heeds_vp_node = true;              // Otherwise any node will do, as after the loss of the first.
  std::optional<net::Passport> passport;  // What a node gave an earlier connection.
};

class Uplink;

// What becomes of a call whose node is lost. For `repeat_after_verdict` and `fail`, a node that is merely
// silent may yet do the work, so until the call has had an item we leave it only once another node says that
// it is down.
enum class IfLost : std::uint8_t {
  repeat,                // It is sent again, so its items start again: see Client::on_reconnect.
  repeat_early,          // Likewise, and a second node gets it too as soon as ours is slow to answer a ping.
  repeat_after_verdict,  // If no node is found, and none ever had it, it fails with `unavailable`.
  fail,                  // With `outcome_unknown`.
  forget,                // It fails likewise, but means nothing beyond its connection.
};

class Client {
 public:
  // To the node that VP_NODE names, or to any live one, in the cluster that VP_CLUSTER names.
  static Answer<std::unique_ptr<Client>> connect(const ClientOptions& options = {});
  ~Client();

  NodeId node() const;
  // For a later connection, which may find no node on this machine. Empty if no node has given one.
  std::optional<net::Passport> passport() const;
  // For the caller's own timers, signals and descriptors.
  boost::asio::io_context& loop();

  template <class Request>
  using OnAnswer = std::function<void(Answer<typename Request::Reply>)>;
  template <class Request>
  using OnItem = std::function<void(typename Request::Item)>;

  template <class Request>
  CallId start(const Request& request, OnAnswer<Request> on_answer, IfLost if_lost = IfLost::repeat) {
    return begin(request, {.if_lost = if_lost, .on_answer = decoding<Request>(std::move(on_answer))});
  }
  template <Streamed Request>
  CallId start(const Request& request, OnItem<Request> on_item, OnAnswer<Request> on_answer,
               IfLost if_lost = IfLost::repeat) {
    const auto on_bytes = [on_item = std::move(on_item)](std::string_view body) {
      auto item = decode<typename Request::Item>(body);
      if (item) on_item(std::move(*item));
      return item.has_value();
    };
    return begin(request, {if_lost, on_bytes, decoding<Request>(std::move(on_answer))});
  }
  // If the call has to be repeated from now on, it is repeated as this request, which is answered alike.
  template <class Request>
  void repeat_as(CallId id, const Request& request) {
    const auto call = pending_.find(id);
    if (call == pending_.end()) return;
    call->second.if_lost = IfLost::repeat;
    call->second.frame = request_frame(id, request);
  }
  // Keeps this request open on a second node, in place of any earlier one, even while we are stopped.
  template <class Request>
  void keep_elsewhere(const Request& request) {
    keep_frame_elsewhere(request_frame(1, request));
  }
  void prepare_to_stop();  // Call it before this process stops itself.
  // Has no answer, and is lost with the connection.
  template <class Request>
  void notify(const Request& request) {
    send(request_frame(no_call, request));
  }

  // Starts a call and waits for its answer. `on_item` is given for a streamed request.
  template <class Request, class... ItemHandler>
  Answer<typename Request::Reply> call(const Request& request, ItemHandler... on_item) {
    std::optional<Answer<typename Request::Reply>> answer;
    start(request, std::move(on_item)..., [&](auto given) { answer = std::move(given); });
    while (!answer) wait();
    return std::move(*answer);
  }

  // Sleeps until the loop has something to do, and does it. Running the loop in any other way is as good.
  void wait();
  // Goes to another node, as if this one were lost. Not from inside a call's callback.
  void move_on();
  void leave_refusing_node();  // Likewise, once this one has turned the client's job away.
  bool move_to(NodeId node);   // Likewise. False if that one does not answer.
  // Whether its node has gone or is silent, and the last search found no other.
  bool is_out_of_touch() const;
  // Called after each such search.
  void on_out_of_touch(std::function<void()> listener) { on_out_of_touch_ = std::move(listener); }
  // A search for a node blocks the loop, and gives way as soon as this descriptor can be read.
  void yield_to(int fd);
  // Called every 100 ms of such a search. The listener must make no call.
  void while_searching(std::function<void()> listener);
  // Called on reaching another node, before the unanswered calls are repeated there.
  void on_reconnect(std::function<void()> listener) { on_reconnect_ = std::move(listener); }

 private:
  struct Pending {
    IfLost if_lost = IfLost::repeat;
    std::function<bool(std::string_view)> on_item;  // False if the item is damaged.
    std::function<void(Answer<std::string_view>)> on_answer;
    std::string frame;
    bool was_sent = false;
    bool has_begun = false;          // It has had an item.
    std::optional<Duration> adrift;  // How long it has waited since a search for a node first failed.
  };

  explicit Client(const ClientOptions& options);

  template <class Request>
  static auto decoding(OnAnswer<Request> on_answer) {
    return [on_answer = std::move(on_answer)](Answer<std::string_view> body) {
      if (!body) return on_answer(tl::unexpected(std::move(body.error())));
      auto reply = decode<typename Request::Reply>(*body);
      if (!reply) return on_answer(damaged());
      on_answer(std::move(*reply));
    };
  }
  template <class Request>
  CallId begin(const Request& request, Pending pending) {
    const CallId id = ++last_call_;
    pending.frame = request_frame(id, request);
    pending.was_sent = send(pending.frame);
    if (pending.if_lost == IfLost::repeat_early) hurry(pending.frame);
    pending_.emplace(id, std::move(pending));
    return id;
  }
  static tl::unexpected<Failure> damaged();

  bool send(std::string_view frame);
  void keep_frame_elsewhere(const std::string& frame);
  void hurry(std::string_view frame);
  std::vector<std::string_view> urgent_frames() const;
  void handle(std::string_view frame);
  bool repeat_with_new_ticket(CallId id);  // False if the call's refusal stands.
  bool needs_verdict() const;
  void reconnected();
  void on_search_failed(Duration spent, Duration persistence, const std::string& why);
  void finish(CallId id, Answer<std::string_view> answer);
  void fail_all(const Failure& why);

  std::unique_ptr<Uplink> uplink_;
  std::map<CallId, Pending> pending_;
  CallId last_call_ = no_call;
  bool is_adrift_ = false;  // Some call may be.
  std::function<void()> on_reconnect_;
  std::function<void()> on_out_of_touch_ = [] {};
};

// For request IDs and tokens, which no other client may share.
std::uint64_t random_name();

// Connects, and makes one call.
template <class Request>
Answer<typename Request::Reply> ask(const Request& request, const ClientOptions& options = {}) {
  return Client::connect(options).and_then([&](const auto& client) { return client->call(request); });
}

}  // namespace vproc::client
