#include "client/client.h"

#include <sys/random.h>

#include <algorithm>

#include "base/invariant.h"
#include "client/node_requests.h"
#include "client/uplink.h"

namespace vproc::client {
namespace {

bool is_freely_repeated(IfLost if_lost) {
  return if_lost == IfLost::repeat || if_lost == IfLost::repeat_early;
}

bool is_repeated(IfLost if_lost) {
  return is_freely_repeated(if_lost) || if_lost == IfLost::repeat_after_verdict;
}

}  // namespace

std::uint64_t random_name() {
  std::uint64_t name = 0;
  INVARIANT(getrandom(&name, sizeof name, 0) == sizeof name, "the kernel has no random numbers");
  return name;
}

Client::Client(const ClientOptions& options)
    : uplink_(std::make_unique<Uplink>(
          options, Uplink::Listener{.on_frame = [this](std::string_view frame) { handle(frame); },
                                    .needs_verdict = [this] { return needs_verdict(); },
                                    .urgent_frames = [this] { return urgent_frames(); },
                                    .on_reconnect = [this] { reconnected(); },
                                    .on_out_of_touch = [this] { on_out_of_touch_(); },
                                    .on_search_failed = std::bind_front(&Client::on_search_failed, this)})) {}

Client::~Client() = default;

Answer<std::unique_ptr<Client>> Client::connect(const ClientOptions& options) {
  std::unique_ptr<Client> client(new Client(options));
  return client->uplink_->connect().map([&] { return std::move(client); });
}

NodeId Client::node() const { return uplink_->node(); }
std::optional<net::Passport> Client::passport() const { return uplink_->passport(); }
boost::asio::io_context& Client::loop() { return uplink_->loop(); }
void Client::wait() { uplink_->loop().run_one(); }
void Client::move_on() { uplink_->move_on(); }
void Client::leave_refusing_node() { uplink_->leave_refusing_node(); }
bool Client::move_to(NodeId node) { return uplink_->move_to(node); }
bool Client::is_out_of_touch() const { return uplink_->is_out_of_touch(); }
void Client::yield_to(int fd) { uplink_->yield_to(fd); }

void Client::while_searching(std::function<void()> listener) {
  uplink_->while_searching(std::move(listener));
}
bool Client::send(std::string_view frame) { return uplink_->send(frame); }
void Client::hurry(std::string_view frame) { uplink_->hurry(frame); }

std::vector<std::string_view> Client::urgent_frames() const {
  std::vector<std::string_view> frames;
  for (const auto& [id, call] : pending_) {
    if (call.if_lost == IfLost::repeat_early) frames.emplace_back(call.frame);
  }
  return frames;
}

// A client that must outlive its node needs the addresses of those that have joined since its ticket was
// saved.
void Client::keep_frame_elsewhere(const std::string& frame) {
  uplink_->keep_elsewhere(frame);
  if (!uplink_->has_saved_ticket()) return;
  const auto learn = [this](const Answer<ListNodes::Reply>& nodes) {
    if (nodes) uplink_->learn_addresses(*nodes);
  };
  start(ListNodes{}, learn, IfLost::forget);
}

void Client::prepare_to_stop() { uplink_->prepare_to_stop(); }

tl::unexpected<Failure> Client::damaged() {
  return failure(Error::outcome_unknown, "the node's answer was damaged");
}

void Client::handle(std::string_view frame) {
  if (std::exchange(is_adrift_, false)) {  // A node that was only silent has spoken.
    for (auto& [id, call] : pending_) call.adrift.reset();
  }
  const auto answer = decode<AnswerFrame>(frame);
  if (!answer) return fail_all(damaged().value());
  if (answer->call == passport_call) return uplink_->take_passport(answer->body);
  if (answer->call == job_ticket_call) return uplink_->take_job_ticket(answer->body);
  if (answer->kind == AnswerFrame::Kind::failure) {
    Failure why = decode<Failure>(answer->body).value_or(damaged().value());
    if (answer->call == no_call) return fail_all(why);
    if (why.error == Error::refused && repeat_with_new_ticket(answer->call)) return;
    return finish(answer->call, tl::unexpected(std::move(why)));
  }
  if (answer->kind == AnswerFrame::Kind::reply) return finish(answer->call, answer->body);

  const auto call = pending_.find(answer->call);
  if (call == pending_.end()) return;
  call->second.has_begun = true;
  if (!call->second.on_item || !call->second.on_item(answer->body)) finish(answer->call, damaged());
}

bool Client::repeat_with_new_ticket(CallId id) {
  const auto call = pending_.find(id);
  return call != pending_.end() && is_freely_repeated(call->second.if_lost) && !needs_verdict() &&
         uplink_->go_home_for_ticket();
}

bool Client::needs_verdict() const {
  return std::ranges::any_of(pending_, [](const auto& entry) {
    const Pending& call = entry.second;
    return (call.if_lost == IfLost::repeat_after_verdict || call.if_lost == IfLost::fail) && !call.has_begun;
  });
}

void Client::reconnected() {
  std::vector<CallId> lost;
  for (const auto& [id, call] : pending_) {
    if (!is_repeated(call.if_lost)) lost.push_back(id);
  }
  const CallId last_before = last_call_;
  if (on_reconnect_) on_reconnect_();
  for (auto& [id, call] : pending_) {
    call.adrift.reset();
    if (is_repeated(call.if_lost) && id <= last_before) call.was_sent |= send(call.frame);
  }
  for (const CallId id : lost)
    finish(id, failure(Error::outcome_unknown, "the node was lost before it answered"));
}

void Client::on_search_failed(Duration spent, Duration persistence, const std::string& why) {
  is_adrift_ = true;
  std::map<CallId, Error> due;
  for (auto& [id, call] : pending_) {
    call.adrift = call.adrift ? *call.adrift + spent : Duration::zero();
    if (*call.adrift < persistence) continue;
    const bool did_nothing = call.if_lost == IfLost::repeat_after_verdict && !call.was_sent;
    due[id] = did_nothing ? Error::unavailable : Error::outcome_unknown;
  }
  for (const auto& [id, error] : due) finish(id, failure(error, why));
}

void Client::finish(CallId id, Answer<std::string_view> answer) {
  if (auto call = pending_.extract(id)) call.mapped().on_answer(std::move(answer));
}

void Client::fail_all(const Failure& why) {
  for (auto& [id, call] : std::exchange(pending_, {})) call.on_answer(tl::unexpected(why));
}

}  // namespace vproc::client
