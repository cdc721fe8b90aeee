#include "cli/output_closer.h"

namespace vproc::cli {
namespace {

constexpr Duration period = 1s, second_look = 200ms;
constexpr Duration rest_per_row = 1ms;  // So that a large job is listed seldom.

}  // namespace

OutputCloser::OutputCloser(client::Client& cluster, StandardDevices& devices, const ClientStreams& streams,
                           JobId job, bool may_have_retries)
    : cluster_(cluster),
      devices_(devices),
      streams_(streams),
      request_{job, leader_of(job)},
      may_have_retries_(may_have_retries) {
  look_after(period);
}

// A later attempt would need the stream.
void OutputCloser::ask_for_retries() {
  const auto on_listed = [this](const client::Answer<client::ListJobs::Reply>& listed) {
    if (!listed || listed->rows.empty()) return look_after(period);
    may_have_retries_ = listed->rows.front().record.retries != 0;
    if (!may_have_retries_) look_after(0s);
  };
  cluster_.start(client::ListJobs{.job = request_.job}, on_listed, client::IfLost::forget);
}

void OutputCloser::look_after(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (cancelled || is_stopped_) return;
    if (may_have_retries_) return ask_for_retries();
    cluster_.start(request_, std::bind_front(&OutputCloser::on_answer, this), client::IfLost::forget);
  });
}

// A stream that nobody holds cannot be got back. But an exit may be carrying its last bytes past the first
// listing, or they may wait for our reader. So a second must agree, with nothing written between the two.
void OutputCloser::on_answer(const client::Answer<client::FindWriter::Reply>& found) {
  const std::optional<std::int64_t> before = std::exchange(written_when_unheld_, std::nullopt);
  if (is_stopped_) return;
  if (!found) return look_after(period);
  if (found->writer) request_.likely = *found->writer;
  if (found->writer || !streams_.is_flushed()) return look_after(period + found->rows * rest_per_row);
  written_when_unheld_ = devices_.written(Channel::output);
  if (written_when_unheld_ != before) return look_after(second_look);
  devices_.close_output();
}

}  // namespace vproc::cli
