#include "cli/output_closer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "cli/report.h"
#include "os/fd.h"

namespace vproc::cli {
namespace {

constexpr Duration period = 1s, second_look = 200ms;
constexpr Duration rest_per_row = 1ms;  // So that a large job is listed seldom.

// Where a shell would say that its command had been killed. It is not kept open, since a reader may be
// waiting for its end too.
void tell_caller(pid_t caller, std::string_view text) {
  const std::string path = fmt::format("/proc/{}/fd/{}", caller, STDERR_FILENO);
  const os::Fd errors(open(path.c_str(), O_WRONLY | O_APPEND | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  if (errors && getppid() == caller) std::ignore = write(errors.get(), text.data(), text.size());
}

}  // namespace

OutputCloser::OutputCloser(client::Client& cluster, StandardDevices& devices, const ClientStreams& streams,
                           const WarningQueue& warnings, JobId job, bool may_have_retries)
    : cluster_(cluster),
      devices_(devices),
      streams_(streams),
      warnings_(warnings),
      request_{job, leader_of(job), devices.lead_to_one_place(Channel::output, Channel::error)},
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
  written_when_unheld_ =
      devices_.written(Channel::output) + (request_.with_errors ? devices_.written(Channel::error) : 0);
  if (written_when_unheld_ != before) return look_after(second_look);
  if (request_.with_errors && !warnings_.is_empty()) return look_after(second_look);
  devices_.close_output(Channel::output);
  if (!request_.with_errors) return;
  devices_.close_output(Channel::error);
  divert_warnings(std::bind_front(tell_caller, caller_));
}

}  // namespace vproc::cli
