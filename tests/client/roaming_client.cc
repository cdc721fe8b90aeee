#include "roaming_client.h"

#include "base/callbacks.h"

namespace vproc::test {
namespace {

using namespace client;

constexpr ClientToken token{7};
constexpr Duration tick_period = 250ms, ping_after = 500ms, leave_after = 2s;

}  // namespace

struct RoamingClient::Wire {
  NodeId node{};
  std::weak_ptr<Session> session;
  std::deque<std::function<void(Session&)>> to_node;
  std::deque<std::string> to_client;
  std::function<void()> on_readable;
};

struct RoamingClient::Line final : ClientLine {
  Line(const RoamingClient& owner, std::shared_ptr<Wire> to) : client(owner), wire(std::move(to)) {}
  void send(std::vector<std::string> frames) override {
    std::ranges::move(frames, std::back_inserter(wire->to_client));
    wire->on_readable();
  }
  std::size_t unsent() const override { return 0; }
  void set_reading(bool /*reading*/) override {}
  bool is_remote() const override { return client.is_remote; }
  Duration silence() const override {
    return client.cluster_.now() - client.unplugged_at_.value_or(client.cluster_.now());
  }
  const RoamingClient& client;
  std::shared_ptr<Wire> wire;
};

RoamingClient::RoamingClient(sim::Cluster& cluster)
    : cluster_(cluster), streams_(devices, [this](const std::string& bytes) {
        send(request_frame(no_call, StreamFrame{bytes}));
      }) {
  devices.is_input_closed = false;
}

void RoamingClient::run(const std::string& script, NodeId node, PlacePolicy place, Duration grace) {
  start_ = {.client = token, .launch = shell_text(script), .place = place, .grace = grace_ = grace};
  move_on(node);
  tick();
}

void RoamingClient::press_ctrl_c() {
  interrupt_ = {{1, 1}, *job, SIGINT, grace_};
  interrupt_call_ = ask(*interrupt_);
}

void RoamingClient::move_on(NodeId node) {
  if (node == no_node) node = cluster_.any_node();
  cluster_.on(node, [this, node, dialed = cluster_.now()](Node& host) {
    if (!host.kernel().is_ready() || cluster_.now() - dialed > 3 * tick_period) return;
    if (frozen_ || gone_ || unplugged_at_ || status || failure) return;
    const auto wire = std::make_shared<Wire>(Wire{node});
    wire->on_readable = [this] { cluster_.after(cluster_.random().any_scale(1ms, 6), [this] { read(); }); };
    Sessions& sessions = cluster_.layers<Services>(node).clients.sessions();
    wire->session = sessions.open({Uid{1000}}, std::make_unique<Line>(*this, wire));
    adopt(wire);
  });
}

void RoamingClient::adopt(std::shared_ptr<Wire> wire) {
  cluster_.trace("the client goes to n{}", number_of(wire->node));
  wires_.push_back(std::move(wire));
  silent_for_ = {};
  if (interrupt_) interrupt_call_ = ask(*interrupt_);
  if (job) {
    job_call_ = ask(AttachJob{token, *job});
  } else if (job_call_ == no_call) {
    job_call_ = ask(*start_);
  } else {
    failure = Error::outcome_unknown;
  }
}

void RoamingClient::vanish() {
  gone_ = true;
  for (const auto& wire : wires_) carry(wire, &Session::disconnected);
}

void RoamingClient::thaw() {
  frozen_ = false;
  read();
}

void RoamingClient::send(std::string frame) {
  if (wires_.empty() || gone_) return;
  carry(wires_.back(), [frame = std::move(frame)](Session& session) { session.receive(frame); });
}

void RoamingClient::carry(const std::shared_ptr<Wire>& wire, std::function<void(Session&)> input) {
  wire->to_node.push_back(std::move(input));
  if (unplugged_at_) return unsent_.push_back(wire);
  deliver_next(wire);
}

void RoamingClient::plug_in() {
  unplugged_at_.reset();
  for (const auto& wire : std::exchange(unsent_, {})) deliver_next(wire);
  read();
}

void RoamingClient::deliver_next(const std::shared_ptr<Wire>& wire) {
  cluster_.after(round_trip + cluster_.random().any_scale(1ms, 6), [this, wire] {
    cluster_.on(wire->node, [wire](Node&) {
      if (const auto session = wire->session.lock()) wire->to_node.front()(*session);
      wire->to_node.pop_front();
    });
  });
}

void RoamingClient::read() {
  if (unplugged_at_) return;
  for (auto& frames = wires_.back()->to_client; !frames.empty() && !frozen_ && !gone_; frames.pop_front()) {
    silent_for_ = {};
    handle(decode<AnswerFrame>(frames.front()).value());
  }
}

void RoamingClient::handle(const AnswerFrame& answer) {
  // Only the grace is left for another node to take up.
  if (answer.call == interrupt_call_ && interrupt_) interrupt_ = {{2, answer.call}, *job, 0, grace_};
  if (answer.call != job_call_) return;
  if (answer.kind == AnswerFrame::Kind::failure) return on_failure(decode<Failure>(answer.body)->error);
  if (answer.kind == AnswerFrame::Kind::reply) return void(status = decode<Status>(answer.body).value());
  std::visit(Overloaded{[this](const Attached& attached) { job = attached.job; },
                        [this](const StreamFrame& frame) { streams_.receive(frame.bytes); },
                        [this](const Notices& given) { notices = given; },
                        [this](FirstProcessLost) { has_lost_first_process = true; },
                        [this](Draining) { move_on(); }},
             decode<JobEvent>(answer.body).value());
}

void RoamingClient::on_failure(Error error) {
  job_call_ = no_call;
  if (error != Error::unavailable) failure = error;
}

void RoamingClient::tick() {
  if (status || failure || gone_) return;
  cluster_.after(tick_period, [this] { tick(); });
  if (frozen_ || wires_.empty()) return;
  silent_for_ += tick_period;
  if (silent_for_ == ping_after) ask(Ping{});
  if (silent_for_ >= leave_after || job_call_ == no_call || wires_.back()->session.expired()) move_on();
}

bool RoamingClient::await_output(std::string_view text, Duration limit) {
  return cluster_.run_until([&] { return devices.output.find(text) != std::string::npos; }, limit);
}

std::optional<Status> RoamingClient::await_end(Duration limit) {
  cluster_.run_until([this] { return status || failure; }, limit);
  return status;
}

}  // namespace vproc::test
