#include "daemon/session.h"

#include <fmt/core.h>

#include "daemon/sessions.h"

namespace vproc {
namespace {

using client::AnswerFrame;
using client::Failure;

constexpr std::size_t requests_per_turn = 256;
constexpr std::size_t frame_overhead = 64;  // So that a flood of empty frames counts too.

std::string failure_frame(client::CallId call, const Failure& why) {
  return client::answer_frame(call, AnswerFrame::Kind::failure, why);
}

}  // namespace

Session::Session(Sessions& sessions, Caller caller, std::unique_ptr<ClientLine> line)
    : sessions_(sessions),
      caller_(std::move(caller)),
      line_(std::move(line)),
      charge_(&sessions.node().kernel().memory_of(caller_.uid)) {}

void Session::receive(std::string_view frame) {
  if (!line_ || dismissed_) return;
  inbox_.emplace_back(frame);
  inbox_bytes_ += frame.size() + frame_overhead;
  if (inbox_bytes_ > sessions_.limits_.backlog && std::exchange(reading_, false)) line_->set_reading(false);
  wake();
}

void Session::buffers_changed() { sessions_.recharge(*this); }

std::size_t Session::footprint() const {
  constexpr std::size_t bytes_per_session = 2048, bytes_per_call = 512;
  return bytes_per_session + caller_.groups.size() * sizeof(std::uint32_t) + line_->unfinished() +
         inbox_bytes_ + backlog() + calls_.size() * bytes_per_call;
}

// Frees the buffers now. The client learns why only if it has read all that came before.
void Session::cut_off(const Failure& why) {
  if (line_ && line_->unsent() == 0) line_->send({failure_frame(client::no_call, why)});
  line_.reset();
  charge_ = {};
  inbox_.clear();
  outbox_.clear();
  inbox_bytes_ = outbox_bytes_ = 0;
  dismissed_ = true;
  disconnected();
}

void Session::drained() {
  if (!inbox_.empty()) wake();
}

void Session::disconnected() {
  disconnected_ = true;
  wake();
}

std::size_t Session::backlog() const { return outbox_bytes_ + (line_ ? line_->unsent() : 0); }

void Session::answer(client::CallId call, std::string frame, bool last) {
  const auto open = calls_.find(call);
  if (open == calls_.end()) return;
  queue(std::move(frame));
  if (!last) return;
  --*open->second.count;
  --*open->second.users_count;
  calls_.extract(open);  // Its action is destroyed only once the map is whole again.
}

void Session::on_abandoned(client::CallId call, std::function<void()> action) {
  const auto open = calls_.find(call);
  if (open != calls_.end()) open->second.on_abandoned = std::move(action);
}

void Session::hold_requests(bool held) {
  is_held_ = held;
  if (!held) wake();
}

void Session::dismiss(const Failure& why) {
  if (!std::exchange(dismissed_, true)) queue(failure_frame(client::no_call, why));
}

void Session::wake() {
  if (awake_) return;
  awake_ = true;
  sessions_.wake(*this);
}

void Session::work(const std::function<bool()>& is_over) {
  awake_ = false;
  const auto can_go_on = [this] {
    return !inbox_.empty() && !dismissed_ && !is_held_ && backlog() <= sessions_.limits_.backlog;
  };
  for (std::size_t left = requests_per_turn; left > 0 && can_go_on(); --left) {
    const std::string frame = std::move(inbox_.front());
    inbox_.pop_front();
    inbox_bytes_ -= frame.size() + frame_overhead;
    try {
      handle(frame);
    } catch (const std::exception& error) {  // No error in one client's request may end the daemon.
      dismiss({Error::unavailable, fmt::format("the node could not serve a request: {}", error.what())});
    }
    if (is_over()) break;
  }
  buffers_changed();
  if (can_go_on()) return wake();
  if (disconnected_) return close();
  if (inbox_.empty() && !std::exchange(reading_, true)) line_->set_reading(true);
}

void Session::announce(std::string frame) {
  if (has_asked_) return queue(std::move(frame));
  announcement_ = std::move(frame);
}

void Session::handle(std::string_view frame) {
  last_request_ = sessions_.node().timers().now();
  has_asked_ = true;
  if (!announcement_.empty()) queue(std::exchange(announcement_, {}));
  const auto version = Reader(frame).varint();
  const auto request = decode<client::RequestFrame>(frame);
  const auto route = request ? sessions_.routes_.find(request->name) : sessions_.routes_.end();
  const auto oldest =
      route == sessions_.routes_.end() ? client::protocol_version : route->second.oldest_version;
  if (version < oldest || version > client::protocol_version) {
    return dismiss(
        {Error::invalid, fmt::format("the client speaks protocol {} and this node speaks {}: use the "
                                     "vp that came with the cluster",
                                     version, client::protocol_version)});
  }
  if (!request || is_open(request->call)) return dismiss({Error::invalid, "the node got a damaged request"});
  if (!only_request.empty() && request->name != only_request) return;

  const auto refuse = [&](std::string why) { queue(failure_frame(request->call, {Error::invalid, why})); };
  if (route == sessions_.routes_.end()) return refuse("this node does not know that request: upgrade it");
  const auto& [name, handler] = *route;
  // Notices are not counted, so only a request that starts nothing lasting may come as one.
  if (request->call == client::no_call && handler.at_once != Sessions::notices_only) {
    return dismiss({Error::invalid, fmt::format("'{}' needs a call number", name)});
  }
  if (request->call != client::no_call) {
    std::size_t& count = open_by_request_[name];
    if (count >= handler.at_once) return refuse(fmt::format("at most {} '{}' calls at once", count, name));
    std::size_t& users_count = sessions_.by_user_[caller_.uid].open_by_request[name];
    if (users_count >= handler.per_user) {
      const std::string why =
          fmt::format("one user may have {} '{}' calls open on a node", users_count, name);
      return queue(failure_frame(request->call, {Error::unavailable, why}));
    }
    ++count;
    ++users_count;
    calls_[request->call] = {.count = &count, .users_count = &users_count};
  }
  sessions_.node().post().recorder().count(Recorder::Kind::request, name);
  if (!handler.serve(*this, request->call, request->body)) {
    dismiss({Error::invalid, fmt::format("the node got a damaged '{}' request, or one with over {} items",
                                         name, client::most_items_in_request)});
  }
}

void Session::queue(std::string frame) {
  if (outbox_.empty()) sessions_.to_flush_.push_back(weak_from_this());
  outbox_bytes_ += frame.size();
  outbox_.push_back(std::move(frame));
}

void Session::flush() {
  if (line_ && !disconnected_) line_->send(std::move(outbox_));
  outbox_.clear();
  outbox_bytes_ = 0;
  if (dismissed_) return disconnected();
  drained();
}

void Session::close() {
  line_.reset();
  inbox_.clear();
  for (auto& [id, call] : std::exchange(calls_, {})) {
    --*call.users_count;
    if (call.on_abandoned) call.on_abandoned();
  }
  sessions_.forget(*this);
}

}  // namespace vproc
