#include "cli/explainer.h"

#include <fmt/core.h>
#include <unistd.h>

#include "cli/report.h"
#include "cli/table.h"
#include "client/job_requests.h"

namespace vproc::cli {
namespace {

constexpr Duration first_pause = 300ms, longest_pause = 10s;
constexpr Duration answer_patience = 2 * client::ExplainJob::patience;

}  // namespace

Explainer::Explainer(client::Client& cluster, Hooks hooks)
    : cluster_(cluster),
      hooks_(std::move(hooks)),
      timer_(cluster.loop()),
      has_terminal_(isatty(STDERR_FILENO) != 0) {}

void Explainer::start() {
  if (is_running_ || !has_terminal_) return;
  is_running_ = true;
  said_.clear();
  pause_ = 1s;
  // The search for a node would hold the timer up, and the reason is known already.
  look_in(cluster_.is_out_of_touch() ? 0ms : first_pause);
}

void Explainer::stop() {
  is_running_ = false;
  timer_.cancel();
}

void Explainer::look_in(Duration delay) {
  timer_.expires_after(delay);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled && is_running_) look();
  });
}

void Explainer::look() {
  const std::optional<JobId> job = hooks_.job();
  std::string reason = hooks_.own_reason();
  if (reason.empty() && cluster_.is_out_of_touch()) {
    reason = "the cluster: no node answers this machine. Another Ctrl-C leaves at once";
  } else if (reason.empty() && (is_asking_ || !job)) {
    reason = fmt::format("node {}, which vp talks to and which is not answering", number_of(cluster_.node()));
  }
  if (!reason.empty()) {
    say(reason);
    return look_in(1s);
  }
  is_asking_ = true;
  look_in(answer_patience);
  const auto heard = [this](const client::Answer<std::string>& answer) {
    is_asking_ = false;
    if (!is_running_) return;
    if (answer) say(*answer);
    look_in(pause_);
    pause_ = std::min(2 * pause_, longest_pause);
  };
  cluster_.start(client::ExplainJob{*job}, heard);
}

void Explainer::say(const std::string& reason) {
  if (std::exchange(said_, reason) != reason) warn("waiting for " + printable(reason));
}

}  // namespace vproc::cli
