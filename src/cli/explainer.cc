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
      has_terminal_(isatty(STDERR_FILENO) != 0) {
  cluster.while_searching([this] { look_during_search(); });
}

Explainer::~Explainer() {
  cluster_.while_searching([] {});
}

void Explainer::start() {
  if (is_running_ || !has_terminal_) return;
  is_running_ = true;
  said_.clear();
  pause_ = 1s;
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

std::string Explainer::own_reason(bool is_node_silent) const {
  if (std::string reason = hooks_.own_reason(); !reason.empty()) return reason;
  if (cluster_.is_out_of_touch())
    return "the cluster: no node answers this machine. Another Ctrl-C leaves at once";
  if (!is_node_silent) return "";
  return fmt::format("node {}, which vp talks to and which is not answering", number_of(cluster_.node()));
}

// The search for another node blocks the loop, and so the timer.
void Explainer::look_during_search() {
  if (is_running_ && timer_.expiry() <= std::chrono::steady_clock::now()) say(own_reason(true));
}

void Explainer::look() {
  const std::optional<JobId> job = hooks_.job();
  const std::string reason = own_reason(is_asking_ || !job);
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
