#include "native/remote/output.h"

#include "native/remote/streams.h"

namespace vproc::native {
namespace {

// A program that writes only now and then would gain nothing, and so its writes wait.
constexpr Duration lull = 10ms;
constexpr std::uint64_t least_streak = 16;
constexpr Duration longest_delay = 1ms;  // Before bytes leave for the daemon.

// A terminal may owe its writer SIGTTOU.
bool may_be_written_behind(const Description& stream) {
  return stream.kind() == Description::Kind::client && !stream.is_terminal() && stream.is_writable();
}

}  // namespace

Output::Output(agent::Channel& channel, Timers& timers)
    : channel_(channel), timers_(timers), flush_timer_(timers, [this] { channel_.flush(); }) {
  channel.on_urgent<bridge::Allowance>([this](const bridge::Allowance& allowance) { on(allowance); });
}

bool Output::admit(const Stream& stream, std::uint64_t size) {
  if (!may_be_written_behind(*stream) || size == 0) return false;
  if (timers_.now() - last_write_ > lull) {
    streak_ = allowed_ = 0;
    is_asking_ = false;
  }
  last_write_ = timers_.now();
  ++streak_;
  if (streak_ < least_streak) return false;
  const bool fits = size <= allowed_;
  if (fits) allowed_ -= size;
  const bool is_low = !fits || allowed_ < (bridge::allowances_held - 1) * last_allowance_;
  // Even a trickle asks, for only an answer can tell that the client's pipe has closed.
  if (!is_asking_ && (is_low || last_write_ - last_wish_ > lull)) {
    is_asking_ = true;
    last_wish_ = last_write_;
    channel_.send(bridge::WantAllowance{});
  }
  return fits;
}

void Output::write_behind(bridge::Key writer, bool is_shared, const Stream& stream, std::string_view data) {
  channel_.send_later(bridge::WroteBehind{writer, RemoteStreams::key_of(stream), data, is_shared});
  flush_timer_.set_within(longest_delay);
}

void Output::note_end_of_write(const Stream& stream) {
  if (may_be_written_behind(*stream)) last_write_ = timers_.now();
}

void Output::on(const bridge::Allowance& allowance) {
  is_asking_ = false;
  last_allowance_ = allowance.bytes;
  allowed_ = std::min(allowed_ + allowance.bytes, bridge::allowances_held * allowance.bytes);
}

}  // namespace vproc::native
