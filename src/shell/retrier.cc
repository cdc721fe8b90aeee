#include "shell/retrier.h"

#include <algorithm>
#include <utility>

#include "shell/run/jobs.h"

namespace vproc::shell {
namespace {

constexpr std::size_t most_refusals = 65'536;  // As many as can have been queued.
const Name attempt_name("VP_ATTEMPT");

bool asks_to_end(int signal) {
  return signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT;
}

}  // namespace

void Retrier::run() {
  if (wish_.attempts == 0 && (!settle_in() || !is_to_do())) return;
  follow_parent();
  pass_on_signals();
  if (self_->must_yield()) return;
  if (wish_.attempt != 0) {
    const Result<std::optional<Waited>> news =
        self_->wait({.kind = WaitFor::Kind::child, .number = wish_.attempt});
    if (news && !*news) return;
    wish_.last_status = news ? (*news)->status : Status::exited(1);
    if (news) self_->add_usage((*news)->usage);
    for (StreamMark& mark : wish_.marks) mark.has_attempt_moved = !news || (*news)->may_have_changed_room;
    wish_.attempt = 0;
    wish_.must_rewind = true;
  }
  const bool is_over = wish_.last_status != Status::node_failure() || wish_.attempts > *wish_.retries ||
                       wish_.is_told_to_end || Kernel::is_interrupted(*self_);
  if (wish_.attempts != 0 && is_over) return self_->exit(wish_.last_status);
  if (prepare_streams()) start_attempt();
}

bool Retrier::prepare_streams() {
  if (wish_.must_rewind) {
    const std::optional<bool> is_whole =
        rewind_.put_back(services_.streams, *self_, state_.descriptors, wish_.marks);
    if (!is_whole) return false;
    if (!*is_whole) {
      self_->add_notice(
          {"a need was not tried again after node failure, since its streams cannot be put back as they "
           "were"});
      self_->exit(wish_.last_status);
      return false;
    }
    wish_.must_rewind = false;
  }
  return rewind_.mark(services_.streams, *self_, state_.descriptors, wish_.marks);
}

Pproc::Freeze Retrier::freeze(NodeId to) {
  return rewind_.holds_up() ? Freeze{Freeze::State::not_yet} : Waiter::freeze(to);
}

// The attempt gets by itself what is sent to a job, a session or a group that it is in. But a command that
// makes a group, as `timeout` does, would have stayed in ours had it led that in our place.
std::optional<vproc::Scope> Retrier::heirs_of(const SignalInfo& signal) {
  if (wish_.attempt == 0 || signal.audience == SignalInfo::Audience::wider) return std::nullopt;
  if (signal.audience == SignalInfo::Audience::process) return vproc::Scope::of(Pid{wish_.attempt});
  const bool leads_its_own =
      self_->wait({.kind = WaitFor::Kind::group, .number = wish_.attempt, .peek = true}).has_value();
  if (!leads_its_own || self_->pgid() != group_led_by(self_->pid())) return std::nullopt;
  return vproc::Scope::of(self_->kin_group(wish_.attempt));
}

void Retrier::send(vproc::Scope heirs, const SignalInfo& signal) {
  wish_.is_signalling = true;
  self_->kill(heirs, signal.signal, signal.value);
}

bool Retrier::is_sending() {
  if (!wish_.is_signalling) return false;
  const std::optional<Vproc::CallResult> result = self_->take_result();
  if (!result) return true;
  wish_.is_signalling = false;
  const std::optional<Sent> sent = std::exchange(awaited_, std::nullopt);
  if (sent && result->error == Error::queue_full && refused_.size() < most_refusals)
    refused_.push_back(*sent);
  return false;
}

bool Retrier::take_refusal(std::uint32_t sender, int signal) {
  const auto found = std::ranges::find(refused_, Sent{sender, static_cast<std::uint8_t>(signal)});
  if (found == refused_.end()) return false;
  refused_.erase(found);
  return true;
}

// SIGSTOP cannot be caught, so it is passed on from the stop. Our calls take turns, so no SIGCONT overtakes
// it.
void Retrier::on_woken_while_stopped() {
  follow_parent();
  const std::optional<SignalInfo::Audience> audience = Kernel::sigstop_of(*self_);
  if (is_sending()) return;
  const std::optional<vproc::Scope> heirs = audience ? heirs_of({.audience = *audience}) : std::nullopt;
  if (heirs && heirs != wish_.stopped_heirs) {
    wish_.stopped_heirs = heirs;
    send(*heirs, {.signal = SIGSTOP});
  }
  // The rest wait in the attempt's queue, where no later signal to its group can get ahead of them.
  while (wish_.attempt != 0 && !is_sending() && self_->has_signal()) pass_on(*self_->take_signal());
}

bool Retrier::is_passing_on_signals() const {
  if (wish_.attempt == 0) return false;
  const bool owes_stop = Kernel::sigstop_of(*self_) == SignalInfo::Audience::process &&
                         wish_.stopped_heirs != vproc::Scope::of(Pid{wish_.attempt});
  return wish_.is_signalling || self_->has_signal() || owes_stop;
}

void Retrier::pass_on_signals() {
  for (const int stop : {SIGTSTP, SIGTTIN, SIGTTOU}) {  // It may have been stopped by one.
    if (wish_.attempts != 0 && self_->disposition(stop) != Disposition::caught)
      self_->set_disposition(stop, Disposition::caught);
  }
  while (!is_sending()) {
    const std::uint8_t stop = std::exchange(wish_.told_to_stop_by, 0);
    if (stop != 0 && (self_->pending() & bit_of(SIGCONT)) == 0) {
      self_->set_disposition(stop, Disposition::default_action);
      return self_->raise({.signal = stop, .uid = self_->job().uid});
    }
    const std::optional<SignalInfo> signal = self_->take_signal();
    if (!signal && !wish_.stopped_heirs) return;
    if (!signal) {  // What continued us was sent to the heirs too, but may have come before our SIGSTOP.
      send(*std::exchange(wish_.stopped_heirs, std::nullopt), {.signal = SIGCONT});
      continue;
    }
    pass_on(*signal);
  }
}

void Retrier::pass_on(const SignalInfo& signal) {
  const bool is_heeded = !wish_.ignored.contains(signal.signal);
  wish_.is_told_to_end |= is_heeded && asks_to_end(signal.signal);
  // If we are stopped already, whatever continues us also ends this stop.
  if (is_heeded && default_action(signal.signal) == DefaultAction::stop && !self_->must_yield())
    wish_.told_to_stop_by = signal.signal;
  const std::optional<vproc::Scope> heirs = heirs_of(signal);
  if (!heirs) return;
  if (signal.signal == SIGCONT) wish_.stopped_heirs.reset();
  if (signal.audience == SignalInfo::Audience::process) awaited_ = {signal.sender, signal.signal};
  send(*heirs, signal);
}

void Retrier::start_attempt() {
  State child;
  {
    Process process(state_, *self_, services_);
    child = subshell_state(process, Needs{});
  }
  child.at = state_.at;
  child.variables.put({attempt_name.text, Text::of(wish_.attempts + 1), attempt_name.hash, true, true});
  // A licence that has been counted down since the first attempt is waited for.
  Wish wish{.need = wish_.need,
            .terms = wish_.terms,
            .files = wish_.files,
            .deed = wish_.deed,
            .seniority = wish_.seniority,
            .is_attempt = true,
            .has_asked = wish_.attempts != 0,
            .dependence = wish_.dependence};
  const Result<Vproc*> forked = self_->fork(make_waiter(services_, {std::move(child), std::move(wish)}), {});
  if (!forked && forked.error() == Error::interrupted && !wish_.is_signalling) self_->wake();
  if (!forked && (forked.error() == Error::interrupted || forked.error() == Error::unavailable)) return;
  if (!forked)
    return services_.room.wake_soon(*self_);  // Its job or its user has all the processes that it may.
  Vproc& attempt = **forked;
  Kernel::make_die_with_parent(attempt);
  wish_.attempt = attempt.pid().number;
  for (StreamMark& mark : wish_.marks) mark.attempt = wish_.attempt;
  ++wish_.attempts;
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (signal == SIGKILL || signal == SIGSTOP) continue;
    if (is_ignoring(self_->disposition(signal))) wish_.ignored[signal] = self_->disposition(signal);
    const auto ignored = wish_.ignored.find(signal);
    attempt.set_disposition(signal,
                            ignored != wish_.ignored.end() ? ignored->second : Disposition::default_action);
    // The attempt's status must be kept, even if our parent ignored SIGCHLD.
    self_->set_disposition(signal, signal == SIGCHLD ? Disposition::default_action : Disposition::caught);
  }
  wish_.blocked |= self_->blocked();
  attempt.set_blocked(wish_.blocked);
  self_->set_blocked(0);
}

}  // namespace vproc::shell
