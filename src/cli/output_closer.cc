#include "cli/output_closer.h"

namespace vproc::cli {
namespace {

constexpr Duration period = 1s, second_look = 200ms;
constexpr Duration rest_per_row = 1ms;  // So that a large job is listed seldom.

}  // namespace

OutputCloser::OutputCloser(client::Client& cluster, StandardDevices& devices, const ClientStreams& streams,
                           JobId job)
    : cluster_(cluster), devices_(devices), streams_(streams), request_{job, leader_of(job)} {
  look_after(period);
}

void OutputCloser::look_after(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (cancelled || is_stopped_) return;
    cluster_.start(request_, std::bind_front(&OutputCloser::on_answer, this), client::IfLost::forget);
  });
}

// A stream that nobody holds cannot be got back. But an exit may be carrying its last bytes past the first
// listing, or they may wait for our reader. So a second must agree, with nothing written between the two.
void OutputCloser::on_answer(const client::Answer<client::FindWriter::Reply>& found) {
  const std::optional<std::int64_t> before = std::exchange(written_when_unheld_, std::nullopt);
  if (!found) return look_after(period);
  if (found->writer) request_.likely = *found->writer;
  if (found->writer || !streams_.is_flushed()) return look_after(period + found->rows * rest_per_row);
  written_when_unheld_ = devices_.written(Channel::output);
  if (written_when_unheld_ != before) return look_after(second_look);
  devices_.close_output();
}

}  // namespace vproc::cli
