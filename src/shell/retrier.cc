#include "shell/retrier.h"

#include <algorithm>
#include <utility>

#include "room/evictions.h"
#include "streams/receipt.h"

namespace vproc::shell {
namespace {

constexpr std::size_t most_refusals = 65'536;  // As many as can have been queued.
constexpr std::size_t most_failed_machines = 8;
constexpr Duration patience_at_end = 1s;  // With a file server, once we have been told to end.
constexpr std::string_view edited = "-";  // In place of the first stamps. No digest equals it.
const Name attempt_name("VP_ATTEMPT");

std::string_view cause_of_retry(Status status) {
  switch (status.kind) {
    case Status::Kind::node_failure: return "node failure";
    case Status::Kind::out_of_memory: return "it was killed for memory";
    case Status::Kind::timed_out: return "it timed out";
    case Status::Kind::evicted: return "it was evicted";
    default: return "it failed";
  }
}

bool asks_to_end(int signal) {
  return signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT;
}

}  // namespace

void Retrier::run() {
  if (wish_.attempts == 0 && (!settle_in() || !is_to_do() || !has_first_stamps())) return;
  follow_parent();
  pass_on_signals();
  if (self_->must_yield()) return;
  if (!answer_evictor()) return;
  if (wish_.attempt != 0 && !collect_attempt()) return;
  const bool is_over = !wish_.is_to_repeat || wish_.is_told_to_end || Kernel::is_interrupted(*self_);
  if (wish_.attempts != 0 && is_over) {
    if (has_noted_last_remains()) self_->exit(wish_.last_status);
    return;
  }
  if (!wish_.is_signalling && has_seen_what_is_left(wish_.last_node) && has_looked_for_edits() &&
      prepare_streams())
    start_attempt();
}

// An attempt that was lost in a move may have processes on a living node, which ends them when it learns of
// the failure. A null signal to the job returns only once all its nodes have.
bool Retrier::collect_attempt() {
  WaitFor attempt{.kind = WaitFor::Kind::child, .number = wish_.attempt, .peek = true};
  const Result<std::optional<Waited>> news = self_->wait(attempt);
  if (news && !*news) return false;
  const bool may_have_remains =
      news && (*news)->status == Status::node_failure() && (*news)->may_have_changed_room;
  if (may_have_remains && wish_.is_signalling) return false;
  attempt.peek = false;
  on_attempt_ended(
      *self_->wait(attempt).value_or(Waited{.status = Status::exited(1), .may_have_changed_room = true}));
  if (may_have_remains && wish_.is_to_repeat) send(vproc::Scope::of(self_->job().id), {});
  return true;
}

bool Retrier::has_first_stamps() {
  if (wish_.files.inputs.empty() || wish_.first_inputs) return true;
  auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
  if (stamps) wish_.first_inputs = stamps->value_or("");
  return stamps.has_value();
}

// An edit can be undone, as by a link that is put back. The checkpoint may then be of the edited scene.
bool Retrier::has_looked_for_edits() {
  if (looked_after_ == wish_.attempts || wish_.first_inputs.or_blank().empty()) return true;
  const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::comparison);
  if (!stamps) return false;
  if (*stamps && **stamps != *wish_.first_inputs) wish_.first_inputs = std::string(edited);
  looked_after_ = wish_.attempts;
  return true;
}

// Only an attempt that has begun has left anything. What changed while one was queued is not the need's own.
bool Retrier::has_seen_what_is_left(NodeId witness) {
  if (!wish_.is_writing) return true;
  if (!checks_.note_remains(as_subject(), *wish_.deed, witness)) return false;
  wish_.is_writing = false;
  return true;
}

// For `vp resume`. Without stamps it has only the time of the job's end, by which a chmod or a slow clock
// makes a checkpoint seem to be another's.
bool Retrier::has_noted_last_remains() {
  const bool is_cut_short = wish_.is_told_to_end || Kernel::is_interrupted(*self_);
  if (!is_cut_short || !wish_.is_writing || !self_->job().is_detached || wish_.deed->digest.empty())
    return true;
  const std::optional<local::Provenance>& known = wish_.deed->provenance;
  if (!known || !known->left.empty()) return true;  // It is not from this attempt's beginning.
  const Instant now = services_.timers.now();
  if (!ends_by_) {
    ends_by_ = now + patience_at_end;
    checks_ = {};
  }
  if (now >= *ends_by_) return true;
  if (checks_.note_remains(as_subject(), *wish_.deed, wish_.last_node, left_with_job)) return true;
  services_.room.wake_soon(*self_);
  return false;
}

void Retrier::on_attempt_ended(const Waited& attempt) {
  const Status status = attempt.status;
  self_->add_usage(attempt.usage);
  wish_.attempt = 0;
  checks_ = {};
  wish_.last_status = status;
  wish_.last_node = attempt.node;
  wish_.must_rewind = true;
  for (StreamMark& mark : wish_.marks) {
    mark.has_attempt_moved = attempt.may_have_changed_room;
    mark.was_attempt_lost = status == Status::node_failure();
  }
  wish_.may_resume =
      status == Status::node_failure() || status == Status::evicted() || status == Status::timed_out();

  const bool is_inner = room::room_of(*self_).has_value();  // It has no room of its own to change.
  const bool is_fault = wish_.terms.retry_on.include(status);
  wish_.follows_sparing_failure = wish_.spares_checkpoint && Terms::Reasons{.fail = true}.include(status);
  if (status == Status::evicted()) {
    wish_.is_to_repeat = !is_inner || !room::fate_of(*self_);
  } else {
    wish_.is_to_repeat =
        (is_fault || status == Status::node_failure()) && wish_.retries_used < *wish_.retries;
    ++wish_.retries_used;
  }
  if (!is_fault || is_inner) return;
  if (status == Status::out_of_memory()) ask_for_more_memory(attempt.usage.outgrown);
  if (std::string machine = services_.room.machine_of(attempt.node); !machine.empty()) {
    std::erase(wish_.failed_on, machine);
    if (wish_.failed_on.size() == most_failed_machines) wish_.failed_on.erase(wish_.failed_on.begin());
    wish_.failed_on.push_back(std::move(machine));
  }
}

void Retrier::ask_for_more_memory(std::uint64_t outgrown) {
  const std::uint64_t most = services_.room.most_memory_for(wish_.need);
  wish_.need.least_memory = std::max({wish_.need.least_memory, outgrown, std::min(2 * outgrown, most)});
  wish_.need.memory = std::max(wish_.need.memory, wish_.need.least_memory);
}

bool Retrier::answer_if_may_go_on() {
  if (!are_parked_inputs_same_) {
    const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
    if (!stamps) return false;
    are_parked_inputs_same_ = *stamps == wish_.parked_inputs.or_blank();
  }
  bool may_go_on = are_parked_inputs_same_;
  if (may_go_on && wish_.deed) {
    const auto finding = checks_.take_step(as_subject(), *wish_.deed, local::StampRun::Step::go_on);
    if (!finding) return false;
    may_go_on = finding->may_resume;
    wish_.is_writing = may_go_on;
  }
  are_parked_inputs_same_ = false;
  services_.room.evictions().answer(self_->pid(), may_go_on);
  return true;
}

// False while the files or the streams are being looked at.
bool Retrier::answer_evictor() {
  using enum room::Evictions::Purpose;
  room::Evictions& evictions = services_.room.evictions();
  const auto purpose = evictions.question_for(self_->pid());
  if (wish_.attempt == 0) return true;
  // Stamps for a question that has lapsed must not answer the next.
  if (std::exchange(answering_, purpose) != purpose || rewind_.is_checking()) {
    checks_ = {};
    are_parked_inputs_same_ = false;
  }
  const bool asks_about_streams = purpose == eviction || purpose == requeue || purpose == parking;
  if (!rewind_.is_checking()) {
    if (!purpose) return true;
    wish_.is_writing = wish_.deed && purpose != going_on;
    if (purpose == going_on) return answer_if_may_go_on();
    // Whether a parked attempt may go on is judged by what this machine sees.
    if (purpose == frozen && !has_seen_what_is_left(no_node)) return false;
    if (purpose == ended && !has_seen_what_is_left(evictions.asker_of(self_->pid()))) return false;
    if (purpose == beginning && wish_.deed)
      wish_.deed->provenance = decode<local::Provenance>(evictions.news_for(self_->pid()));
    if (!asks_about_streams) {
      evictions.answer(self_->pid(), true);
      return true;
    }
    if (purpose == parking) {
      const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
      if (!stamps) return false;
      wish_.parked_inputs = stamps->value_or("");
    }
  }
  const std::optional<bool> could =
      rewind_.could_put_back(services_.streams, *self_, state_.descriptors, wish_.marks);
  if (could && asks_about_streams) evictions.answer(self_->pid(), *could && !wish_.is_told_to_end);
  return could.has_value();
}

bool Retrier::prepare_streams() {
  if (wish_.must_rewind) {
    const std::optional<bool> is_whole =
        rewind_.put_back(services_.streams, *self_, state_.descriptors, wish_.marks);
    if (!is_whole) return false;
    const std::string_view cause = cause_of_retry(wish_.last_status);
    if (!*is_whole) {
      self_->add_notice({fmt::format(
          "a need was not tried again after {}, since its streams cannot be put back as they were", cause)});
      self_->exit(wish_.last_status);
      return false;
    }
    Notice notice{.text = fmt::format("a need was tried again after {}", cause), .forbids_success = false};
    if (wish_.last_node != no_node) notice.nodes = {wish_.last_node};
    self_->add_notice(notice);
    if (wish_.may_resume && wish_.first_inputs && wish_.first_inputs->empty()) {
      self_->add_notice({.text = "a need began afresh, since a file of its -i could not be looked at",
                         .forbids_success = false});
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
  answer_evictor();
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
  State child = copy_of_state();
  child.variables.put({attempt_name.text, Text::of(wish_.attempts + 1), attempt_name.hash, true, true});
  child.variables.put({resume_name.text, Text::of(0), resume_name.hash, true, true});
  wish_.spares_checkpoint =
      wish_.terms.retry_on.fail && !wish_.follows_sparing_failure && wish_.retries_used + 1 < *wish_.retries;
  // A licence that has been counted down since the first attempt is waited for.
  Wish wish{.need = wish_.need,
            .terms = wish_.terms,
            .files = wish_.files,
            .labels = wish_.labels,
            .number = wish_.attempts + 1,
            .queued = services_.room.wall_time(),
            .deed = wish_.deed,
            .seniority = wish_.seniority,
            .is_attempt = true,
            .has_asked = wish_.attempts != 0,
            .may_resume = wish_.may_resume,
            .spares_checkpoint = wish_.spares_checkpoint,
            .follows_sparing_failure = wish_.follows_sparing_failure,
            .first_inputs = wish_.first_inputs,
            .dependence = wish_.dependence,
            .failed_on = wish_.failed_on};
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
