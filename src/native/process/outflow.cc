#include "native/process/outflow.h"

#include <climits>

#include "native/process/process.h"

namespace vproc::native {
namespace {

using Clock = std::chrono::steady_clock;  // Pumps work between the agent's turns too.

constexpr Duration wish_life = 1s;       // The daemon does not answer for a stream that has been given back.
constexpr Duration longest_delay = 1ms;  // Before bytes leave for the daemon.
constexpr std::uint32_t cautious_allowance = 64 << 10;

// Its every wish is a check. Ctrl-C would have to wait for all that a slow terminal had yet to show.
bool is_cautious(const Flow& flow) {
  return flow.is_terminal || (!flow.is_bulk() && flow.streak < Flow::least_streak);
}

}  // namespace

bool Flow::is_busy() const {
  return streak >= least_streak && allowed > 0 && Clock::now() - last_write <= lull;
}

// On exact credit a pump holds one page, so writes that fill that are quicker when they are trapped.
bool Flow::suits_pump() const { return !is_exact || (allowed > 0 && last_size < PIPE_BUF); }

Outflow::Outflow(Services& services)
    : services_(services),
      channel_(services.agent.channel()),
      flush_timer_(services.timers, [this] { channel_.flush(); }) {
  channel_.on_urgent<bridge::Allowance>([this](const bridge::Allowance& allowance) { on(allowance); });
  channel_.on_urgent<bridge::RecallAllowances>(
      [this](bridge::RecallAllowances) { forget_pipes_allowances(); });
  channel_.set_prelude([this] {
    services_.offset_watch.look();
    services_.pumps.sweep();
  });
}

Outflow::~Outflow() { channel_.set_prelude(nullptr); }

// A file may owe its writer ENOSPC.
bool Outflow::may_write_behind(const Description& stream) const {
  const bool is_client =
      stream.kind() == Description::Kind::client && !(stream.is_terminal() && has_job_control_);
  return (is_client || stream.kind() == Description::Kind::pipe) && stream.is_writable();
}

void Outflow::note_job_control() {
  has_job_control_ = true;
  services_.pumps.retire_terminal();
}

std::shared_ptr<Flow> Outflow::flow_of(const Stream& stream) {
  const Instant now = Clock::now();
  std::erase_if(flows_, [&](const auto& entry) {
    const Flow& flow = *entry.second;
    return entry.second.use_count() == 1 && now - flow.last_write > Flow::lull &&
           (!flow.sent_since_wish || now - flow.last_wish > wish_life);
  });
  const bridge::StreamKey key = RemoteStreams::key_of(stream);
  if (const auto known = flows_.find(key); known != flows_.end()) return known->second;
  if (flows_.size() >= bridge::most_flows) return nullptr;
  return flows_[key] = std::make_shared<Flow>(
             Flow{key, stream->kind() == Description::Kind::pipe, stream->is_terminal()});
}

bool Outflow::admit(const Stream& stream, std::uint64_t size) {
  const auto flow = may_write_behind(*stream) && size != 0 ? flow_of(stream) : nullptr;
  if (flow == nullptr) return false;
  const Instant now = Clock::now();
  flow->streak = now - std::exchange(flow->last_write, now) > Flow::lull ? 1 : flow->streak + 1;
  flow->last_size = size;
  if (flow->streak >= Flow::least_streak) {
    if (size <= bridge::largest_write_behind && std::cmp_less_equal(size, flow->allowed)) return true;
    wish(*flow);
  }
  if (flow->is_exact) {  // A write that waits for its answer takes the same room.
    flow->allowed -= static_cast<std::int64_t>(size);
    if (flow->sent_since_wish) *flow->sent_since_wish += static_cast<std::int64_t>(size);
  }
  return false;
}

void Outflow::write_behind(Process& writer, const Stream& stream, std::string_view data) {
  services_.pumps.sweep();
  const bridge::StreamKey key = RemoteStreams::key_of(stream);
  const auto flow = flows_.contains(key) ? flows_.at(key) : std::make_shared<Flow>(Flow{key});
  send(*flow, {writer.self().key(), key, data, writer.holds_kernel_pipe()});
  flush_timer_.set_within(longest_delay);
  wish_if_due(*flow);
}

void Outflow::note_end_of_write(const Stream& stream) {
  const auto flow = flows_.find(RemoteStreams::key_of(stream));
  if (flow != flows_.end()) flow->second->last_write = Clock::now();
}

void Outflow::send(Flow& flow, const bridge::WroteBehind& output) {
  services_.offset_watch.look();
  channel_.send_later(output);
  flow.last_write = Clock::now();
  flow.sent += output.data.size();
  flow.allowed -= std::ssize(output.data);
  if (flow.sent_since_wish) *flow.sent_since_wish += std::ssize(output.data);
}

// Even a trickle asks for more, since only an answer can tell that the pipe has closed.
void Outflow::wish_if_due(Flow& flow) {
  const bool is_low = flow.allowed <= flow.last_allowance - flow.last_allowance / 8;
  if (is_low || Clock::now() - flow.last_wish > Flow::lull) wish(flow);
}

std::uint64_t Outflow::check(Flow& flow, Duration within) {
  if (flow.wanted_check == flow.sent_check) {
    flow.wanted_check = ++last_check_;
    flow.check_due_at = Instant::max();
  }
  flow.check_due_at = std::min(flow.check_due_at, Clock::now() + within);
  check_if_due(flow);
  return flow.wanted_check;
}

void Outflow::check_if_due(Flow& flow) {
  if (flow.wanted_check != flow.sent_check && Clock::now() >= flow.check_due_at) wish(flow);
}

void Outflow::wish(Flow& flow) {
  if (flow.sent_since_wish) return;
  flow.sent_since_wish = 0;
  flow.last_wish = Clock::now();
  if (is_cautious(flow) && flow.wanted_check == flow.sent_check) flow.wanted_check = ++last_check_;
  const bool is_check = std::exchange(flow.sent_check, flow.wanted_check) != flow.wanted_check;
  channel_.send_later(bridge::WantAllowance{flow.stream, is_check ? flow.sent_check : 0});
  channel_.flush();
}

void Outflow::on(const bridge::Allowance& allowance) {
  const auto found = flows_.find(allowance.stream);
  if (found == flows_.end() || !found->second->sent_since_wish) return;
  Flow& flow = *found->second;
  const bool may_have_too_large_pump = allowance.is_exact && !flow.is_exact && flow.last_allowance > 0;
  flow.last_allowance = is_cautious(flow) ? std::min(allowance.bytes, cautious_allowance) : allowance.bytes;
  flow.allowed = flow.last_allowance - *std::exchange(flow.sent_since_wish, std::nullopt);
  flow.is_refused = allowance.bytes == 0;
  flow.is_exact = allowance.is_exact;
  flow.answered_check = flow.sent_check;
  if (!flow.is_refused) flow.passed_check = std::max(flow.passed_check, allowance.check);
  if (flow.is_refused && allowance.check != 0) flow.streak = 0;
  if (may_have_too_large_pump) services_.pumps.shut_pipes();
  check_if_due(flow);
  services_.pumps.on_allowance(flow);
}

void Outflow::forget_pipes_allowances() {
  for (auto& [stream, flow] : flows_) {
    if (flow->is_pipe) flow->allowed = std::min<std::int64_t>(flow->allowed, 0);
  }
  services_.pumps.shut_pipes();
}

}  // namespace vproc::native
