#include "client/uplink.h"

#include <fmt/core.h>
#include <poll.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <cstdlib>

#include "client/node_names.h"
#include "client/node_requests.h"

namespace vproc::client {
namespace {

using boost::asio::posix::stream_descriptor;

constexpr Duration tick_period = 250ms;
constexpr Duration ping_after = 2 * tick_period;
constexpr Duration urgent_period = 125ms;  // Until the ping for a hurried request, and then for its answer.
constexpr Duration dial_timeout = 750ms;   // Dialing blocks, so this bounds how long a signal may wait.
constexpr Duration longest_silence = 30s;
constexpr Duration link_persistence = 5min;  // Longer than the cluster keeps a job for a client.
constexpr std::size_t max_former = 16;
constexpr CallId ping_call = ~CallId{0};

std::optional<ListNodes::Reply> list_nodes(net::Channel& channel, Duration patience) {
  channel.send(request_frame(ping_call, ListNodes{}));
  std::optional<ListNodes::Reply> nodes;
  const auto take = [&](std::string_view frame) {
    const auto answer = decode<AnswerFrame>(frame);
    if (answer && answer->call == ping_call) nodes = decode<ListNodes::Reply>(answer->body);
  };
  for (pollfd input{channel.fd(), POLLIN}; !nodes;) {
    if (poll(&input, 1, patience / 1ms) <= 0 || !channel.receive(take)) return std::nullopt;
  }
  return nodes;
}

}  // namespace

struct Uplink::Line {
  Line(boost::asio::io_context& loop, std::unique_ptr<net::Channel> opened)
      : channel(std::move(opened)), watch(loop, channel->fd()) {}
  ~Line() { watch.release(); }

  std::unique_ptr<net::Channel> channel;
  stream_descriptor watch;
  bool flush_due = false;
};

Uplink::Uplink(const ClientOptions& options, Listener listener)
    : options_(options), listener_(std::move(listener)) {
  if (options.passport) dialer_.take_passport(*options.passport);
}

Uplink::~Uplink() = default;

Answer<void> Uplink::connect() {
  net::DialOptions wanted;
  // The node through which a job was submitted may be on another machine, or gone.
  const bool heeds_name = options_.heeds_vp_node && !net::farm_that_passed_on("VP_NODE");
  const char* named = heeds_name ? std::getenv("VP_NODE") : nullptr;
  if (named != nullptr && is_machine_name(named)) {
    const Answer<NodeId> node = find_node_on(named);
    if (!node) return tl::unexpected(node.error());
    wanted.node = *node;
  } else if (named != nullptr && *named != '\0') {
    wanted.node = net::parse_node(named);
    if (!wanted.node) {
      return failure(Error::invalid,
                     fmt::format("VP_NODE is '{}', not a number from 1 to {}", named, max_node));
    }
  }
  const Instant deadline = net::now() + wanted.timeout;
  auto dialed = dialer_.connect(wanted);
  if (!dialed && dialed.error().retryable && wanted.node) {
    const Answer<bool> is_new = look_up_address(*wanted.node, std::max(deadline - net::now(), dial_timeout));
    if (!is_new) return tl::unexpected(is_new.error());
    if (*is_new) dialed = dialer_.connect(wanted);
  }
  if (!dialed) {
    return failure(dialed.error().retryable ? Error::unavailable : Error::refused, dialed.error().reason);
  }
  adopt(std::move(*dialed));
  await_tick(tick_period);
  return {};
}

// A saved ticket has only the addresses of the nodes that were up when it was fetched. True if that node has
// one that we lacked. It fails if the others refuse the ticket.
Answer<bool> Uplink::look_up_address(NodeId node, Duration patience) {
  if (!has_saved_ticket()) return false;
  const auto witness = dialer_.connect({.avoid = {node}, .timeout = patience});
  if (!witness && !witness.error().retryable) return failure(Error::refused, witness.error().reason);
  const auto nodes = witness ? list_nodes(*witness->channel, patience) : std::nullopt;
  if (!nodes) return false;
  const auto row = std::ranges::find(*nodes, node, &NodeRow::node);
  return row != nodes->end() && is_in_view(*row) && dialer_.learn_address(node, row->address);
}

void Uplink::learn_addresses(const std::vector<NodeRow>& nodes) {
  bool has_learned = false;
  for (const NodeRow& row : nodes) {
    if (is_in_view(row)) has_learned |= dialer_.learn_address(row.node, row.address);
  }
  // The standby knows only what the dialer knew when it was forked.
  if (has_learned && standby_) keep_elsewhere(kept_elsewhere_);
}

Answer<NodeId> Uplink::find_node_on(std::string_view machine) {
  const auto witness = dialer_.connect({});
  if (!witness)
    return failure(witness.error().retryable ? Error::unavailable : Error::refused, witness.error().reason);
  const auto all = list_nodes(*witness->channel, longest_silence);
  if (!all) return failure(Error::unavailable, "the list of nodes is not to be had");
  const auto there = nodes_on(machine, *all);
  if (!there) return failure(Error::invalid, "VP_NODE: " + there.error().message);
  return there->front().node;
}

void Uplink::adopt(net::Dialed dialed) {
  if (dialer_.passport()) ticket_of_line_ = dialer_.passport()->ticket.key;
  if (line_) former_.push_back({node_, std::move(line_->channel)});
  if (former_.size() > max_former) {
    const auto closed =
        std::ranges::find(former_, nullptr, [](const auto& left) { return left.channel.get(); });
    former_.erase(closed != former_.end() ? closed : former_.begin());
  }
  node_ = dialed.node;
  // Were our kernel to give the line up, it would later reset it, and the node take that for our exit. Its
  // probes also tell the node that this machine lives, while we are stopped.
  net::make_patient(dialed.channel->fd());
  line_ = std::make_shared<Line>(loop_, std::move(dialed.channel));
  note_sign_of_life();
  await_input();
}

std::optional<net::Passport> Uplink::passport() const {
  return dialer_.has_passport_from_node() ? dialer_.passport() : std::nullopt;
}

void Uplink::take_passport(std::string_view bytes) {
  auto passport = decode<net::Passport>(bytes);
  if (!passport) return;
  const bool is_first = !dialer_.passport();
  dialer_.take_passport(std::move(*passport));
  if (is_first && !kept_elsewhere_.empty()) keep_elsewhere(kept_elsewhere_);
}

void Uplink::take_job_ticket(std::string_view bytes) {
  if (auto ticket = decode<net::JobTicket>(bytes)) dialer_.take_job_ticket(std::move(*ticket));
}

// Another node of this machine could look for us here, so then there is no need, until we stop: a stopped
// client is awaited for a day, unless a standby shows that its whole machine has fallen silent.
void Uplink::keep_elsewhere(const std::string& frame) {
  kept_elsewhere_ = frame;
  standby_.reset();
  const std::vector<NodeId> local = dialer_.directory().nodes();
  const bool has_neighbour = local.size() > 1 && std::ranges::count(local, node_) != 0;
  if (dialer_.passport() && (!has_neighbour || has_stopped_)) standby_.emplace(dialer_, node_, frame);
}

void Uplink::prepare_to_stop() {
  has_stopped_ = true;
  if (!standby_ && !kept_elsewhere_.empty()) keep_elsewhere(kept_elsewhere_);
}

void Uplink::note_sign_of_life() {
  silent_for_ = {};
  is_out_of_touch_ = found_nobody_ = false;
  doubt_ = Doubt::none;
  side_line_.reset();
}

void Uplink::await_input() {
  line_->watch.async_wait(stream_descriptor::wait_read, [this, line = std::weak_ptr(line_)](auto) {
    if (line.expired()) return;
    note_sign_of_life();
    // A frame may make us leave this line. Its calls are then made again, so their answers here are stale.
    const bool is_open = line_->channel->receive([&](std::string_view frame) {
      if (!line.expired()) listener_.on_frame(frame);
    });
    if (line.expired()) return;
    if (!is_open) {
      line_.reset();
      return await_tick({});
    }
    await_input();
  });
}

// All that one handler sends leaves in one write.
bool Uplink::send(std::string_view frame) {
  if (!line_) return false;
  line_->channel->queue(frame);
  if (std::exchange(line_->flush_due, true)) return true;
  boost::asio::post(loop_, [this, line = std::weak_ptr(line_)] {
    if (!line.expired()) flush();
  });
  return true;
}

void Uplink::flush() {
  line_->channel->flush();  // If it is broken, reading will say so.
  line_->flush_due = line_->channel->wants_write();
  if (!line_->flush_due) return;
  line_->watch.async_wait(stream_descriptor::wait_write, [this, line = std::weak_ptr(line_)](auto) {
    if (!line.expired()) flush();
  });
}

void Uplink::await_tick(Duration delay) {
  ticker_.expires_after(delay);
  ticker_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) tick();
  });
}

void Uplink::tick() {
  silent_for_ += tick_period;
  if (silent_for_ == ping_after) send(request_frame(ping_call, Ping{}));
  await_tick(tick_period);
  if (line_ && silent_for_ < ping_after + options_.silence) return;
  const bool was_silent = line_ != nullptr;
  if (was_silent && listener_.needs_verdict() && (silent_for_ % 1s != 0s || !is_said_to_be_down())) return;

  // It may be our own request that keeps each node busy, and it must get its answer in the end.
  if (move_on() && was_silent && !options_.outwait_stalls) {
    options_.silence = std::min(2 * options_.silence, longest_silence);
  }
}

void Uplink::hurry(std::string_view frame) {
  if (side_line_) side_line_->channel->send(frame);
  await_urgent_check();
}

void Uplink::await_urgent_check() {
  if (std::exchange(is_check_due_, true)) return;
  urgent_timer_.expires_after(urgent_period * (1 << std::clamp(side_lines_ - 1, 0, 6)) +
                              dialer_.round_trip());
  urgent_timer_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) check_urgently();
  });
}

void Uplink::check_urgently() {
  is_check_due_ = false;
  if (listener_.urgent_frames().empty()) {
    side_lines_ = 0;
    return;
  }
  if (doubt_ == Doubt::none) {
    doubt_ = Doubt::pinged;
    send(request_frame(ping_call, Ping{}));
  } else if (doubt_ == Doubt::pinged && line_ && !has_input() && !is_out_of_touch_) {
    doubt_ = Doubt::went_aside;
    open_side_line();
  }
  await_urgent_check();
}

void Uplink::open_side_line() {
  auto dialed = dialer_.connect({.avoid = nodes_tried(), .timeout = dial_timeout, .yield_to = yield_to_});
  if (!dialed || dialed->node == node_) return;
  ++side_lines_;
  side_line_ = std::make_shared<Line>(loop_, std::move(dialed->channel));
  for (const std::string_view frame : listener_.urgent_frames()) side_line_->channel->send(frame);
  await_side_input();
}

// A failure there may be that node's own, so the call then goes on waiting for ours.
void Uplink::await_side_input() {
  side_line_->watch.async_wait(stream_descriptor::wait_read, [this, line = std::weak_ptr(side_line_)](auto) {
    const std::shared_ptr<Line> side = line.lock();
    if (!side) return;
    const bool is_open = side->channel->receive([this](std::string_view frame) {
      const auto answer = decode<AnswerFrame>(frame);
      if (answer && answer->kind == AnswerFrame::Kind::reply) listener_.on_frame(frame);
    });
    if (side != side_line_) return;
    if (!is_open) return side_line_.reset();
    await_side_input();
  });
}

bool Uplink::is_said_to_be_down() {
  const auto witness = dialer_.connect({.avoid = {node_}, .timeout = dial_timeout});
  if (!witness || witness->node == node_) return false;
  const auto nodes = list_nodes(*witness->channel, dial_timeout + dialer_.round_trip());
  if (!nodes) return false;
  const auto row = std::ranges::find(*nodes, node_, &NodeRow::node);
  return row == nodes->end() || !is_in_view(*row);
}

bool Uplink::has_input() const {
  pollfd input{line_->channel->fd(), POLLIN};
  return poll(&input, 1, 0) > 0;
}

bool Uplink::move_to(NodeId node) {
  if (line_ && node == node_) return true;
  auto dialed = dialer_.connect({.node = node, .timeout = dial_timeout});
  if (!dialed) return false;
  adopt(std::move(*dialed));
  listener_.on_reconnect();
  return true;
}

// Dialing reads the ticket's file again.
bool Uplink::redial_with_saved_ticket() {
  auto dialed = dialer_.connect({.node = node_, .yield_to = yield_to_});
  if (!dialed || dialer_.passport()->ticket.key == ticket_of_line_) return false;
  adopt(std::move(*dialed));
  listener_.on_reconnect();
  return true;
}

bool Uplink::go_home_for_ticket() {
  if (!dialer_.passport() || dialer_.directory().find(node_)) return false;
  if (has_saved_ticket()) return redial_with_saved_ticket();
  const bool is_ticket_good = dialer_.connect({.node = node_, .timeout = dial_timeout}).has_value();
  if (is_ticket_good) return false;
  return std::ranges::any_of(dialer_.directory().nodes(), [this](NodeId own) { return move_to(own); });
}

std::vector<NodeId> Uplink::nodes_tried() const {
  std::vector<NodeId> nodes{node_};
  for (const net::Dialed& left : former_) nodes.push_back(left.node);
  return nodes;
}

void Uplink::leave_refusing_node() {
  const bool has_line = line_ != nullptr;
  if (move_on() && has_line) former_.back().channel.reset();
}

bool Uplink::move_on() {
  const net::DialOptions wanted{.avoid = nodes_tried(), .timeout = dial_timeout, .yield_to = yield_to_};
  const Instant began = net::now();
  auto dialed = dialer_.connect(wanted);
  // Nobody answered until now, so the whole cluster may have stalled, and our own node be about to answer
  // too.
  if (dialed && line_ && options_.outwait_stalls && (std::exchange(found_nobody_, false) || has_input())) {
    silent_for_ = ping_after;
    return false;
  }
  if (dialed) {
    adopt(std::move(*dialed));
    listener_.on_reconnect();
    return true;
  }
  // A search that gave way early has shown nothing.
  if (!line_ || (silent_for_ >= ping_after && net::now() - began >= dial_timeout)) {
    is_out_of_touch_ = found_nobody_ = true;
    listener_.on_out_of_touch();
  }
  if (line_ && options_.outwait_stalls) return false;
  // The time is bounded, so that none that we spent stopped is held against the cluster.
  const Instant ended = net::now();
  const Duration spent =
      std::min(ended - std::exchange(last_search_ended_, ended), tick_period + dial_timeout);
  const bool has_link = dialer_.passport().has_value();
  const Duration persistence = options_.outwait_stalls && has_link ? link_persistence : options_.persistence;
  listener_.on_search_failed(
      spent, dialed.error().retryable ? persistence : Duration::zero(),
      fmt::format("lost node {}, and found no other: {}", number_of(node_), dialed.error().reason));
  return false;
}

}  // namespace vproc::client
