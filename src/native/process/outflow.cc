#include "native/process/outflow.h"

#include "base/invariant.h"
#include "native/process/process.h"

namespace vproc::native {
namespace {

// A program that writes only now and then would gain nothing, and so its writes wait.
constexpr Duration lull = 10ms;
constexpr Duration wish_life = 1s;  // The daemon does not answer for a stream that has been given back.
constexpr std::uint64_t least_streak = 16;
constexpr Duration longest_delay = 1ms;  // Before bytes leave for the daemon.
constexpr std::int64_t capacity = bridge::largest_write_behind;
static_assert(capacity == Conduit::smallest);

// A terminal may owe its writer SIGTTOU, and a file ENOSPC.
bool may_be_written_behind(const Description& stream) {
  const bool is_client = stream.kind() == Description::Kind::client && !stream.is_terminal();
  return (is_client || stream.kind() == Description::Kind::pipe) && stream.is_writable();
}

}  // namespace

Outflow::Outflow(Services& services)
    : services_(services),
      channel_(services.agent.channel()),
      flush_timer_(services.timers, [this] { channel_.flush(); }) {
  channel_.on_urgent<bridge::Allowance>([this](const bridge::Allowance& allowance) { on(allowance); });
  channel_.set_prelude([this] {
    services_.offset_watch.look();
    sweep();
  });
}

Outflow::~Outflow() { channel_.set_prelude(nullptr); }

// Null if too many others are busy.
Outflow::Flow* Outflow::flow_for_write(bridge::StreamKey stream) {
  const Instant now = services_.timers.now();
  std::erase_if(flows_, [&](const auto& entry) {
    const bool has_conduit = conduit_ && entry.first == swept_.stream;
    return now - entry.second.last_write > (entry.second.sent_since_wish ? wish_life : lull) && !has_conduit;
  });
  if (flows_.size() >= bridge::most_flows && !flows_.contains(stream)) return nullptr;
  Flow& flow = flows_[stream];
  if (now - flow.last_write > lull) flow.streak = 0;
  flow.last_write = now;
  return &flow;
}

bool Outflow::admit(const Stream& stream, std::uint64_t size) {
  if (!may_be_written_behind(*stream) || size == 0) return false;
  const bridge::StreamKey key = RemoteStreams::key_of(stream);
  Flow* flow = flow_for_write(key);
  if (flow == nullptr) return false;
  flow->is_pipe = stream->kind() == Description::Kind::pipe;
  ++flow->streak;
  if (flow->streak < least_streak) return false;
  const bool fits = std::cmp_less_equal(size, std::min(flow->allowed, capacity));
  if (!fits) spend(key, *flow, 0);
  return fits;
}

void Outflow::write_behind(Process& writer, const Stream& stream, std::string_view data) {
  const bridge::StreamKey key = RemoteStreams::key_of(stream);
  services_.offset_watch.look();
  sweep();
  channel_.send_later(bridge::WroteBehind{writer.self().key(), key, data, writer.holds_kernel_pipe()});
  flush_timer_.set_within(longest_delay);
  if (const auto flow = flows_.find(key); flow != flows_.end()) spend(key, flow->second, data.size());
}

void Outflow::note_end_of_write(const Stream& stream) {
  const auto flow = flows_.find(RemoteStreams::key_of(stream));
  if (flow != flows_.end()) flow->second.last_write = services_.timers.now();
}

// Even a trickle asks for more, since only an answer can tell that the pipe has closed.
void Outflow::spend(bridge::StreamKey stream, Flow& flow, std::size_t size) {
  flow.allowed -= static_cast<std::int64_t>(size);
  if (flow.sent_since_wish) {
    *flow.sent_since_wish += static_cast<std::int64_t>(size);
    return;
  }
  const Instant now = services_.timers.now();
  const bool is_low = size == 0 || flow.allowed < flow.last_allowance - flow.last_allowance / 8;
  if (!is_low && now - flow.last_wish <= lull) return;
  flow.sent_since_wish = 0;
  flow.last_wish = now;
  channel_.send_later(bridge::WantAllowance{stream});
  channel_.flush();
}

void Outflow::on(const bridge::Allowance& allowance) {
  const auto found = flows_.find(allowance.stream);
  if (found == flows_.end() || !found->second.sent_since_wish) return;
  Flow& flow = found->second;
  flow.last_allowance = allowance.bytes;
  flow.allowed = flow.last_allowance - *std::exchange(flow.sent_since_wish, std::nullopt);
  // Only a trapped write can wait for room, or learn that the pipe has closed.
  if (allowance.bytes == 0 && allowance.stream == swept_.stream) must_close_ = true;
}

bool Outflow::is_busy(const Stream& stream) const {
  const auto flow = flows_.find(RemoteStreams::key_of(stream));
  return flow != flows_.end() && flow->second.streak >= least_streak && flow->second.allowed > 0 &&
         services_.timers.now() - flow->second.last_write <= lull;
}

void Outflow::try_conduit(const std::shared_ptr<Proxy>& proxy) {
  if (conduit_ || proxy->direction() != Direction::out) return;
  if (services_.circles.is_due(proxy->inode(), Sweep::flush)) return;  // Each write must wait for that.
  auto sluice = RealFd::pipe();
  if (fcntl(sluice.first.get(), F_SETPIPE_SZ, page_size) != page_size || !Conduit::enlarge(*proxy, capacity))
    return;
  std::vector<Process*> writers;
  for (const auto& [self, process] : services_.processes) {
    if (process->has_shortcut(Direction::out)) writers.push_back(process);
  }
  swept_ = {.stream = RemoteStreams::key_of(proxy->stream())};
  if (writers.size() == 1) {
    swept_.writer = writers.front()->self().key();
    swept_.is_shared = writers.front()->holds_kernel_pipe();
  }
  must_close_ = false;
  sluice_ = std::move(sluice);
  const auto on_closed = [this] {
    sweep();
    channel_.flush();
    conduit_.reset();
    sluice_ = {RealFd(), RealFd()};
  };
  INVARIANT(!conduit_, "a second conduit is opened for writing");
  conduit_.emplace(
      services_, proxy,
      Conduit::Hooks{.pump = [this] { return pump(); }, .empty = [this] { sweep(); }, .closed = on_closed});
}

void Outflow::forget_sole_writer() {
  sweep();
  swept_ = {.stream = swept_.stream};
}

void Outflow::forget_pipes_allowances() {
  if (conduit_ && flows_.at(swept_.stream).is_pipe) conduit_->close();
  for (auto& [stream, flow] : flows_) {
    if (flow.is_pipe) flow.allowed = std::min<std::int64_t>(flow.allowed, 0);
  }
}

// The kernel parts no write of up to PIPE_BUF bytes between two of a pipe's pages, and a pipe of one page
// takes them over one at a time. So each message has whole writes, and can be kept whole on its way.
std::size_t Outflow::sweep() {
  if (!conduit_) return 0;
  std::array<char, page_size> page;
  std::size_t count = 0;
  for (std::size_t taken = 0; taken < capacity / page_size; ++taken) {
    const ssize_t size = splice(conduit_->proxy().our_end(), nullptr, sluice_.second.get(), nullptr,
                                page.size(), SPLICE_F_NONBLOCK);
    must_close_ |= size == 0;  // Its last holder has closed it.
    if (size <= 0 || read(sluice_.first.get(), page.data(), page.size()) != size) break;
    swept_.data = {page.data(), static_cast<std::size_t>(size)};
    services_.offset_watch.look();
    channel_.send_later(swept_);
    count += size;
  }
  if (count == 0) return 0;
  Flow& flow = flows_.at(swept_.stream);
  flow.last_write = services_.timers.now();
  spend(swept_.stream, flow, count);
  must_close_ |= flow.allowed < -capacity;  // Or sweeps would let the writers by for ever.
  return count;
}

std::size_t Outflow::pump() {
  Flow& flow = flows_.at(swept_.stream);
  std::size_t count = 0;
  if (flow.allowed > 0) {
    count = sweep();
  } else if (!must_close_) {
    spend(swept_.stream, flow, 0);
  }
  if (must_close_) conduit_->close();
  channel_.flush();
  return count;
}

}  // namespace vproc::native
