#include "shell/retrier.h"

#include <algorithm>
#include <utility>

#include "base/callbacks.h"
#include "room/evictions.h"
#include "room/vigils.h"

namespace vproc::shell {
namespace {

constexpr std::size_t most_refusals = 65'536;  // As many as can have been queued.
constexpr std::size_t most_failed_machines = 8;
constexpr std::string_view edited = "-";  // In place of the first stamps. No digest equals it.
const Name attempt_name("VP_ATTEMPT");

}  // namespace

void Retrier::run() {
  using namespace frames;
  if (attempts().begun() == 0 && attempts().is<Ready>() &&
      (!settle_in() || !own_input_.open(services_.streams, *self_, state_.descriptors, wish_.input) ||
       !is_to_do() || !has_cleared_checkpoint() || !is_wanted() || !has_first_stamps() ||
       !has_seen_to_earlier_frame()))
    return;
  follow_parent();
  pass_on_signals();
  if (self_->must_yield()) return;
  if (!answer_evictor()) return;
  if (attempts().is<Running>()) collect_attempt();
  if (attempts().is<Running>()) return;
  if (Kernel::is_interrupted(*self_)) raise(ToldToEnd{});
  if (!attempts().is<Over>() && wish_.is_signalling) return;
  if (attempts().is<Awaiting>()) await_frame();
  if (!attempts().is<Awaiting>() && !has_removed_note()) return;
  if (attempts().is<Sweeping>() && !wish_.is_signalling) raise(Swept{});
  if (attempts().is<Rewinding>() && has_looked_for_edits()) rewind();
  if (attempts().is<Held>()) hold();
  if (attempts().is<Clearing>()) clear();
  if (attempts().is<Skipping>()) skip();
  if (attempts().is<Ready>() && rewind_.mark(services_.streams, *self_, state_.descriptors, wish_.marks) &&
      result_.mark(services_.streams, *self_, state_.descriptors, wish_.result))
    start_attempt();
  if (attempts().is<Over>()) conclude();
}

std::optional<std::string> Retrier::waits_for() const {
  if (wish_.awaits_survivor && !is_held()) return Waiter::waits_for();
  if (!is_held()) return awaited_machine();
  const Status last = attempts().last_status();
  const std::string reason = last.kind == Status::Kind::exited ? "" : ", " + last.reason();
  return fmt::format("{} gave {}{}", command_words(), last.shell_code(), reason);
}

bool Retrier::take_order(const NeedOrder& order) {
  using namespace frames;
  const bool is_skip = order.kind == NeedOrder::Kind::skip;
  if (is_skip ? attempts().is<Over>() : !attempts().may_be_requeued()) return false;
  if (wish_.terms.keeping.or_blank().left) return false;  // It is just going on with its frame.
  if (!is_skip && attempts().begun() == 0) {
    start_afresh();
    return true;
  }
  if (attempts().is<Ready>()) checks_ = {};
  if (is_skip && !wish_.skipped_as) wish_.skipped_as = order.names;
  raise(is_skip ? Event(Skipped{}) : Requeued{});
  self_->wake();
  return true;
}

// It has nobody to pass a signal on to, so it takes them as it did before its first attempt.
void Retrier::hold() {
  if (self_->has_signal()) return self_->wake();
  give_dispositions_to(*self_);
}

void Retrier::clear() {
  wish_.is_afresh = true;
  if (!wish_.deed || checks_.remove_checkpoint(as_subject(), *wish_.deed)) raise(frames::Cleared{});
}

// Only a requeue or a skip answers for a loss that is held.
bool Retrier::finish() {
  const bool is_lost = is_held() && attempts().last_status().is_loss() && !Kernel::is_interrupted(*self_);
  // What is left of a job's lost attempt is killed so, and a heir may then have its frame.
  const Status death = Kernel::death_of(*self_);
  if (wish_.terms.keeping && death != Status::killed(SIGKILL) && death != Status::node_failure())
    services_.room.vigils().forsake(self_->pid(), "");
  if (is_lost && !std::exchange(has_told_of_loss_, true)) self_->add_notice({std::string(work_lost)});
  return Waiter::finish();
}

void Retrier::give_dispositions_to(Vproc& process) const {
  for (int signal = 1; signal <= max_signal; ++signal) {
    const auto ignored = wish_.ignored.find(signal);
    process.set_disposition(signal,
                            ignored != wish_.ignored.end() ? ignored->second : Disposition::default_action);
  }
  process.set_blocked(wish_.blocked);
}

void Retrier::raise(const frames::Event& event) {
  const Overloaded carry_out{// A null signal to the job returns only once all its nodes know of the failure.
                             [this](frames::Sweep) { send(vproc::Scope::of(self_->job().id), {}); },
                             [this](frames::AvoidMachine machine) { avoid(machine.node); },
                             [this](frames::AskForMoreMemory more) { ask_for_more_memory(more.outgrown); },
                             [this](const Notice& notice) { self_->add_notice(notice); }};
  for (const frames::Effect& effect : wish_.attempts->on(event)) std::visit(carry_out, effect);
}

void Retrier::collect_attempt() {
  WaitFor child{.kind = WaitFor::Kind::child, .number = attempt(), .peek = true};
  const Result<std::optional<Waited>> news = self_->wait(child);
  if (news && !*news) return;
  // A sweep is a kill too, and one is made at a time.
  if (wish_.is_signalling && news && (*news)->status == Status::node_failure()) return;
  child.peek = false;
  const Waited ended =
      *self_->wait(child).value_or(Waited{.status = Status::exited(1), .may_have_changed_room = true});
  Usage usage = ended.usage;
  usage.was_unmet = false;
  self_->add_usage(usage);
  log_.reset();
  checks_ = {};
  for (frames::StreamMark& mark : wish_.marks) {
    mark.has_attempt_moved = ended.may_have_changed_room;
    mark.was_attempt_lost = ended.status == Status::node_failure();
  }
  if (auto unfit = services_.room.vigils().take_unfit(self_->pid()))
    wish_.passed_over.push_back({std::move(unfit->machine), std::move(unfit->why)});
  const bool is_inner = room::room_of(*self_).has_value();
  raise(frames::Ended{.status = ended.status,
                      .node = ended.node,
                      .may_have_moved = ended.may_have_changed_room,
                      .outgrown = ended.usage.outgrown,
                      .was_unmet = ended.usage.was_unmet,
                      .is_inner = is_inner,
                      .is_outer_ending = is_inner && room::fate_of(*self_),
                      .is_kept = may_have_frame_after(ended.status)});
}

bool Retrier::has_first_stamps() {
  if (wish_.deed) return checks_.stamp_outputs(as_subject(), *wish_.deed, local::Stamp::Purpose::comparison);
  if (wish_.files.inputs.empty() || wish_.first_inputs) return true;
  auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
  if (stamps) wish_.first_inputs = stamps->value_or("");
  return stamps.has_value();
}

// An edit can be undone, as by a link that is put back. The checkpoint may then be of the edited scene.
bool Retrier::has_looked_for_edits() {
  if (looked_after_ == attempts().begun() || wish_.first_inputs.or_blank().empty()) return true;
  const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::comparison);
  if (!stamps) return false;
  if (*stamps && **stamps != *wish_.first_inputs) wish_.first_inputs = std::string(edited);
  looked_after_ = attempts().begun();
  return true;
}

// After a Ctrl-C nobody waits for the script's offset.
void Retrier::conclude() {
  if (!Kernel::is_interrupted(*self_)) {
    const auto is_sound = own_input_.hand_back(services_.streams, *self_, state_.descriptors, wish_.input);
    if (!is_sound) return;
    if (!*is_sound) {
      self_->add_notice(
          {"a 'need --retry' and another process have both read one stdin file, which cannot be "
           "put back as it was: give the need its item as an argument, and </dev/null"});
    }
  }
  self_->exit(attempts().last_status());
}

void Retrier::avoid(NodeId node) {
  std::string machine = services_.room.machine_of(node);
  if (machine.empty()) return;
  std::erase(wish_.failed_on, machine);
  if (wish_.failed_on.size() == most_failed_machines) wish_.failed_on.erase(wish_.failed_on.begin());
  wish_.failed_on.push_back(std::move(machine));
}

void Retrier::ask_for_more_memory(std::uint64_t outgrown) {
  const std::uint64_t most = services_.room.most_memory_for(wish_.need);
  wish_.need.least_memory = std::max({wish_.need.least_memory, outgrown, std::min(2 * outgrown, most)});
  wish_.need.memory = std::max(wish_.need.memory, wish_.need.least_memory);
}

// A parked program knows which files are its own, so it is enough that none has changed.
bool Retrier::answer_if_may_go_on() {
  const ParkedStamps& parked = wish_.parked.or_blank();
  if (!are_parked_inputs_same_) {
    const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
    if (!stamps) return false;
    are_parked_inputs_same_ = *stamps == parked.inputs;
  }
  bool may_go_on = are_parked_inputs_same_;
  if (may_go_on) {
    const auto stamps = checks_.look_at_outputs(as_subject(), local::Stamp::Purpose::comparison);
    if (!stamps) return false;
    may_go_on = *stamps == parked.outputs && std::ranges::none_of(*stamps, local::Stamp::error_in);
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
  if (attempt() == 0) return true;
  // Stamps for a question that has lapsed must not answer the next.
  if (std::exchange(answering_, purpose) != purpose || rewind_.is_checking()) {
    checks_ = {};
    are_parked_inputs_same_ = false;
  }
  const bool asks_about_streams = purpose == eviction || purpose == requeue || purpose == parking;
  if (!rewind_.is_checking()) {
    if (!purpose) return true;
    if (purpose == going_on) return answer_if_may_go_on();
    if (purpose == opening_log && !has_opened_log()) return true;
    if (purpose == taking_input) raise(frames::InputTaken{});
    if (purpose == frozen) {
      auto stamps = checks_.look_at_outputs(as_subject(), local::Stamp::Purpose::inputs);
      if (!stamps) return false;
      wish_.parked.ensure().outputs = std::move(*stamps);
    }
    if (!asks_about_streams) {
      evictions.answer(self_->pid(), true);
      return true;
    }
    if (purpose == parking) {
      const auto stamps = checks_.look_at_inputs(as_subject(), local::Stamp::Purpose::inputs);
      if (!stamps) return false;
      wish_.parked = ParkedStamps{.inputs = stamps->value_or("")};
    }
  }
  const std::optional<bool> could =
      rewind_.could_put_back(services_.streams, *self_, state_.descriptors, wish_.marks);
  if (could && asks_about_streams)
    evictions.answer(self_->pid(), *could && attempts().running().could_be_repeated());
  return could.has_value();
}

bool Retrier::holds_socket() {
  return std::ranges::count(inherited(), frames::Role::socket, &frames::Inherited::role) != 0;
}

void Retrier::rewind() {
  if (!result_.check(services_.streams, *self_, state_.descriptors, wish_.result)) return;
  std::optional<bool> is_whole = rewind_.put_back(services_.streams, *self_, state_.descriptors, wish_.marks);
  if (is_whole == true)
    is_whole = own_input_.rewind(services_.streams, *self_, state_.descriptors, wish_.input);
  if (!is_whole) return;
  if (!*is_whole) return raise(frames::CannotRewind{});
  raise(frames::Rewound{});
  if (attempts().follows_cut() && wish_.first_inputs && wish_.first_inputs->empty()) {
    self_->add_notice({.text = "a need began afresh, since a file of its -i could not be looked at",
                       .forbids_success = false});
  }
}

Pproc::Freeze Retrier::freeze(NodeId to) {
  if (awaited_machine()) return {Freeze::State::refused, "it awaits a kept frame"};
  return rewind_.holds_up() || own_input_.holds_up() ? Freeze{Freeze::State::not_yet} : Waiter::freeze(to);
}

// The attempt gets by itself what is sent to a job, a session or a group that it is in. But a command that
// makes a group, as `timeout` does, would have stayed in ours had it led that in our place.
std::optional<vproc::Scope> Retrier::heirs_of(const SignalInfo& signal) {
  if (attempt() == 0 || signal.audience == SignalInfo::Audience::wider) return std::nullopt;
  if (signal.audience == SignalInfo::Audience::process) return vproc::Scope::of(Pid{attempt()});
  const bool leads_its_own =
      self_->wait({.kind = WaitFor::Kind::group, .number = attempt(), .peek = true}).has_value();
  if (!leads_its_own || self_->pgid() != group_led_by(self_->pid())) return std::nullopt;
  return vproc::Scope::of(self_->kin_group(attempt()));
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
  if (const auto signal = std::exchange(on_its_way_, std::nullopt);
      signal && result->error == Error::no_such_process)
    keep_for_frame(*signal);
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
  if (wish_.skipped_as) {
    if (attempts().is<frames::Running>()) collect_attempt();
    if (attempts().is<frames::Clearing>()) clear();
    if (attempts().is<frames::Skipping>()) return skip();
  }
  const std::optional<vproc::Scope> heirs = audience ? heirs_of({.audience = *audience}) : std::nullopt;
  if (heirs && heirs != wish_.stopped_heirs) {
    wish_.stopped_heirs = heirs;
    send(*heirs, {.signal = SIGSTOP});
  }
  // The rest wait in the attempt's queue, where no later signal to its group can get ahead of them.
  while (attempt() != 0 && !is_sending() && self_->has_signal()) pass_on(*self_->take_signal());
}

bool Retrier::is_passing_on_signals() const {
  if (attempt() == 0) return false;
  const bool owes_stop = Kernel::sigstop_of(*self_) == SignalInfo::Audience::process &&
                         wish_.stopped_heirs != vproc::Scope::of(Pid{attempt()});
  return wish_.is_signalling || self_->has_signal() || owes_stop;
}

void Retrier::pass_on_signals() {
  for (const int stop : {SIGTSTP, SIGTTIN, SIGTTOU}) {  // It may have been stopped by one.
    if (attempts().begun() != 0 && !is_held() && self_->disposition(stop) != Disposition::caught)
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
  // The node that we are on when the attempt ends may never have heard of a Ctrl-C.
  if (signal.is_interrupt || (is_heeded && asks_to_end(signal.signal)))
    raise(frames::ToldToEnd{signal.signal});
  // If we are stopped already, whatever continues us also ends this stop.
  if (is_heeded && default_action(signal.signal) == DefaultAction::stop && !self_->must_yield())
    wish_.told_to_stop_by = signal.signal;
  if (attempt() == 0) keep_for_frame(signal);
  const std::optional<vproc::Scope> heirs = heirs_of(signal);
  if (!heirs) return;
  if (wish_.terms.keeping) on_its_way_ = signal;
  if (signal.signal == SIGCONT) wish_.stopped_heirs.reset();
  if (signal.audience == SignalInfo::Audience::process) awaited_ = {signal.sender, signal.signal};
  send(*heirs, signal);
}

void Retrier::start_attempt() {
  State child = copy_of_state();
  child.variables.put({attempt_name.text, Text::of(attempts().begun() + 1), attempt_name.hash, true, true});
  // A licence that has been counted down since the first attempt is waited for.
  Wish wish{.need = wish_.need,
            .terms = wish_.terms,
            .files = wish_.files,
            .labels = wish_.labels,
            .number = attempts().begun() + 1,
            // So a need has the same place in the history, before its first attempt and after.
            .queued = attempts().begun() == 0 ? wish_.queued : services_.room.wall_time(),
            .deed = wish_.deed,
            .seniority = wish_.seniority,
            .is_attempt = true,
            .has_own_input = wish_.input.scripts != nullptr,
            .has_asked = attempts().begun() != 0,
            .may_resume = !wish_.deed && attempts().follows_cut(),
            .first_inputs = wish_.first_inputs,
            .dependence = wish_.dependence,
            .origin = wish_.origin,
            .redone = wish_.redone,
            .is_afresh = wish_.is_afresh,
            .failed_on = wish_.failed_on};
  if (wish.terms.keeping) wish.passed_over = wish_.passed_over;
  hand_over_frame(wish);
  const Result<Vproc*> forked = self_->fork(make_waiter(services_, {std::move(child), std::move(wish)}), {});
  if (!forked && forked.error() == Error::interrupted && !wish_.is_signalling) self_->wake();
  if (!forked && (forked.error() == Error::interrupted || forked.error() == Error::unavailable)) return;
  if (!forked)
    return services_.room.wake_soon(*self_);  // Its job or its user has all the processes that it may.
  Vproc& started = **forked;
  const bool goes_on = wish_.terms.keeping.or_blank().left.has_value();
  if (wish_.terms.keeping) wish_.terms.keeping = Keeping{wish_.terms.keeping->patience};
  wish_.has_note = may_have_note();
  has_been_here_ = true;
  wish_.is_afresh = false;
  Kernel::make_die_with_parent(started);
  raise(frames::Started{started.pid().number});
  if (holds_socket()) {
    raise(frames::InputTaken{});
    self_->add_notice(
        {.text = "a need will not be tried again or evicted, since it was given a socket that it may "
                 "read: close that for it, as with 3>&-",
         .forbids_success = false});
  }
  for (frames::StreamMark& mark : wish_.marks) mark.attempt = attempt();
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (signal == SIGKILL || signal == SIGSTOP) continue;
    if (is_ignoring(self_->disposition(signal))) wish_.ignored[signal] = self_->disposition(signal);
    // The attempt's status must be kept, even if our parent ignored SIGCHLD.
    self_->set_disposition(signal, signal == SIGCHLD ? Disposition::default_action : Disposition::caught);
  }
  wish_.blocked |= self_->blocked();
  give_dispositions_to(started);
  hand_over_signals(started, goes_on);
  self_->set_blocked(0);
}

}  // namespace vproc::shell
