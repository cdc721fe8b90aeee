// The calls that an agent makes for a process. They act on that process alone and with its rights, so an
// agent that lies can do no more than one of its programs could.
#include <sys/resource.h>

#include "base/callbacks.h"
#include "likeness/likeness.h"
#include "native/host/stand_in.h"

namespace vproc::stand_in {
namespace {

constexpr int most_commands_beside_needs = 16;

// A process names any group but its own by number, and never a session or the cluster. A pidfd names a
// process by its whole ID.
Scope as_named_by(const Vproc& self, Scope target) {
  if (target.kind == Scope::Kind::job) return Scope::of(self.job().id);
  if (target == Scope::of(self.pgid())) return target;
  if (target.kind == Scope::Kind::group) return {Scope::Kind::group, {target.id.number}};
  return {Scope::Kind::process, target.id};
}

// News of a child is its parent's alone, so a fork that passes it escapes nothing.
SignalMask signals_that_stop_fork(const Vproc& self) {
  const std::optional<NextSignal> next = Kernel::next_signal(self);
  return next && next->info.child ? next->others : self.pending();
}

// What a program can see of a signal. An agent's word is good for no more.
SignalInfo as_seen(const SignalInfo& info) {
  return {.signal = info.signal,
          .sender = info.sender,
          .uid = info.uid,
          .child = info.child,
          .value = info.value,
          .form = info.form,
          .user_ticks = info.user_ticks,
          .system_ticks = info.system_ticks};
}

// The same on every node.
std::string name_for_locks(const Stream& stream) {
  const std::optional<Channel> channel = Streams::channel_of(stream);
  if (!channel) return fmt::format("pipe {}", Streams::pipe_number(stream));
  return stream->is_terminal() ? "terminal" : fmt::format("channel {}", static_cast<int>(*channel));
}

}  // namespace

void StandIn::act(bridge::Executed executed) {
  command_ = executed.command.substr(0, bridge::longest_command);
  last_refusal_.clear();
  self_->note_exec();
  if (likeness::Likeness* likeness = services_->hooks.likeness;
      likeness != nullptr && executed.path.starts_with('/'))
    likeness->comparer().keep_for_later_attempts(
        self_->job(), likeness::Question::about({executed.path, likeness::FileUse::Kind::run}));
}

void StandIn::act(const bridge::SetHandling& change) {
  for (int signal = 1; signal <= max_signal; ++signal) {
    const Disposition wanted = change.handling.of(signal);
    if (wanted != self_->disposition(signal)) self_->set_disposition(signal, wanted);
  }
  self_->set_blocked(change.handling.blocked);
}

void StandIn::act(const bridge::SetChildFlags& flags) {
  self_->set_child_flags(flags.no_stop_signals, flags.no_zombies);
}

void StandIn::act(const bridge::SetParentDeathSignal& change) {
  self_->set_parent_death_signal(is_signal(change.signal) ? change.signal : 0);
}

// If the core has discarded that signal meanwhile, it is as if the process had taken it first.
void StandIn::act(const bridge::TookSignal& taken) {
  ++state_.signals_taken;
  if (is_signal(taken.signal)) self_->take_signal_in(bit_of(taken.signal));
  told_.pending = self_->pending();
}

bridge::TakeSignal::Answer StandIn::act(const bridge::TakeSignal& question) {
  owes_state_ = true;
  return self_->take_signal_in(question.wanted);
}

bridge::Raise::Answer StandIn::act(const bridge::Raise& raise) {
  owes_state_ = true;
  if (!is_signal(raise.signal)) return {};
  // A SIGCONT that is still queued was sent after the stop signal that the process has taken, and undoes it.
  if (default_action(raise.signal) == DefaultAction::stop && (self_->pending() & bit_of(SIGCONT)) != 0)
    return {};
  take_on_debt();
  self_->raise({.signal = raise.signal, .uid = self_->job().uid});
  return {};
}

bridge::Identify::Answer StandIn::act(const bridge::Identify& /*question*/) {
  return {self_->ppid(), self_->is_sure_of_ppid(), self_->pgid(), self_->sid()};
}

// A signal that the agent had not heard of interrupts the fork, so that no fork escapes a group's signal.
bridge::Fork::Answer StandIn::act(const bridge::Fork& fork) {
  if (fork.child % 2 == 0 || agent_->find(fork.child) != nullptr) {
    agent_->reject("a key that is not its to choose");
    return {};
  }
  std::unique_ptr<StandIn> made(new StandIn(*this, fork.child));
  StandIn& child = *made;
  const Result<Vproc*> forked =
      self_->fork(std::move(made),
                  {.as_sibling = fork.as_sibling,
                   .exit_signal = fork.as_sibling ? std::uint8_t{SIGCHLD} : fork.exit_signal,
                   .thread = fork.as_sibling ? 0 : fork.thread},
                  (signals_that_stop_fork(*self_) & ~fork.deferred) == 0);
  if (!forked) return {forked.error()};
  for (const SignalInfo& info : fork.shared) (*forked)->raise(as_seen(info));
  child.join(agent_, fork.child);
  child.send_state();
  return {std::nullopt, (*forked)->pid(), place(self_->pid(), is_valid(fork.seat) ? fork.seat : no_node)};
}

NodeId StandIn::place(Pid parent, NodeId seat) const {
  const auto& choose = services_->node.kernel().hooks().place;
  if (!choose || Kernel::tenancy_of(*self_) != nullptr || objection_to_leaving()) return self_->node();
  // Under --retry, a command between needs is run again only if it is lost with its script. A crowd still
  // spreads.
  const auto is_such_a_command = [this](const auto& entry) {
    const Vproc& other = *entry.first;
    return other.job().id == self_->job().id && Kernel::tenancy_of(other) == nullptr &&
           !Kernel::has_living_children(other);
  };
  if (self_->job().attempt != 0 && self_->job().place == PlacePolicy::automatic &&
      services_->node.roster().accepts_work(self_->node()) &&
      Kernel::waits_for_need(services_->node.kernel().eldest_ancestor_here(*self_)) &&
      std::ranges::count_if(services_->started, is_such_a_command) <= most_commands_beside_needs)
    return self_->node();
  return choose(*self_, {.parent = parent, .is_program = true, .seat = seat});
}

// The programs that one user starts here, each as a job, are placed as if they were siblings.
bool StandIn::awaits_placement() {
  const auto is_sibling = [this](const auto& entry) {
    const Job& job = entry.first->job();
    return job.uid == self_->job().uid && entry.first->pid() == leader_of(job.id) &&
           entry.second->may_act() && !Kernel::is_interrupted(*entry.first);
  };
  if (self_->job().place == PlacePolicy::automatic && Kernel::is_fresh_leader(*self_) &&
      std::ranges::any_of(services_->started, is_sibling)) {
    const NodeId to = place(init_pid, no_node);
    is_being_placed_ = to != self_->node();
    if (is_being_placed_) self_->migrate(0, to);
  }
  if (is_being_placed_) is_being_placed_ = !self_->take_result();
  return is_being_placed_;
}

bridge::Wait::Answer StandIn::act(const bridge::Wait& wait) {
  if (wait.what.kind > WaitFor::Kind::group) return {Error::invalid};
  const auto found = self_->wait(wait.what);
  awaits_child_ |= !found && found.error() == Error::unavailable;
  if (!found) return {found.error()};
  awaits_child_ |= !*found;
  if (!*found) return {};
  services_->streams.owe_inflows(self_->job().id);
  const auto next = self_->wait({.peek = true});
  return {std::nullopt, *found, !next && next.error() == Error::no_children};
}

bridge::WhichEnded::Answer StandIn::act(const bridge::WhichEnded& question) {
  bridge::WhichEnded::Answer answer;
  if (question.children.size() > bridge::most_descriptors) return answer;
  for (const Pid child : question.children) {
    const auto found = self_->wait({.kind = WaitFor::Kind::child, .number = child.number, .peek = true});
    if (!found) {
      answer.strangers.push_back(child);
    } else if (*found) {
      answer.ended.push_back(child);
    } else {
      awaits_child_ = true;
    }
  }
  return answer;
}

bridge::VisitHome::Answer StandIn::act(const bridge::VisitHome& visit) {
  if (visit_ != nullptr && visit_->is_under_way) return {};
  const Stream stream = agent_->stream(visit.stream);
  const bool is_pipe = stream != nullptr && stream->kind() == Description::Kind::pipe;
  const NodeId home = is_pipe ? Streams::home_of_pipe(stream) : Streams::home_of_file(stream);
  if (visit_ != nullptr && visit_->to != home)
    visit_ = nullptr;  // A sealed node refuses once the file has left.
  if (is_pipe && visit_ != nullptr && visit_->refusal) refusal_of_pipes_ = visit_->refusal;
  if (visit_ != nullptr && visit_->refusal) return {std::exchange(visit_, nullptr)->refusal};
  if (is_pipe && refusal_of_pipes_) return {refusal_of_pipes_};
  if (stream != nullptr && stream->kind() == Description::Kind::client) return {"only vp has it open"};
  if (home == no_node) return {"that node has failed"};
  if (home == self_->node()) {
    if (visit.takes_descriptor && !services_->streams.may_take_input(*self_, stream)) return {};
    std::optional<LateLoan> loan = LateLoan{};
    if (visit.takes_descriptor) loan = services_->streams.lend_late(self_->job().id, stream);
    if (!loan) return {};
    if (visit.takes_descriptor && stream->is_counted_everywhere())
      note_use_of(stream);  // We will see no more of it.
    return {"the descriptor came here only after it had started", loan->descriptor, loan->is_far_log, true};
  }
  visit_ = std::make_shared<Visit>(Visit{.is_under_way = true, .to = home});
  services_->node.kernel().send_to_thing(self_->pid(), home, [trip = visit_](const MoveResult& result) {
    trip->is_under_way = false;
    if (!result && !is_retryable(result.error().error)) trip->refusal = result.error().reason;
  });
  return {};
}

bridge::FetchFile::Answer StandIn::act(const bridge::FetchFile& fetch) {
  const Stream file = agent_->stream(fetch.stream);
  if (Streams::home_of_file(file) != self_->node() || file->is_counted()) return {};
  const LateLoan loan = services_->streams.lend_late(self_->job().id, file).value_or(LateLoan{});
  return {loan.is_far_log ? -1 : loan.descriptor};
}

void StandIn::act(const bridge::Call& call) {
  queued_call_ = call;
  bool follows_output = std::holds_alternative<bridge::call::Kill>(call.what);
  if (auto* sought = std::get_if<Sought>(&queued_call_->what); sought != nullptr && sought->stream != 0) {
    sought->thing = Thing::at(name_for_locks(agent_->stream(sought->stream)));
    follows_output = sought->aim == Sought::Aim::stream_unlock && !sought->only_asks;
  }
  debt_of_call_ = follows_output ? debt() : 0;
  self_->wake();
}

void StandIn::start_call(const bridge::Call& call) {
  namespace calls = bridge::call;
  Vproc& self = *self_;
  std::visit(Overloaded{[&](const calls::Kill& kill) {
                          self.kill(as_named_by(self, kill.target), kill.signal, kill.value, kill.form);
                        },
                        [&](const calls::SetGroup& change) { self.setpgid(change.pid, change.pgid); },
                        [&](const calls::SetSession&) { self.setsid(); },
                        [&](const calls::Migrate& move) {
                          is_being_placed_ = true;
                          self.migrate(0, is_valid(move.to) ? move.to : self.node());
                        },
                        [&](const calls::Inspect& query) { self.inspect(query.pid); },
                        [&](const calls::InspectGroup& query) { self.inspect_group(query.pgid); },
                        [&](const calls::SetSubreaper& change) { self.set_subreaper(change.is_subreaper); },
                        [&](const calls::AskForPpid&) { self.ask_for_ppid(); },
                        [&](const calls::AskIfOrphaned&) { self.ask_if_orphaned(); },
                        [&](const calls::ReportExec&) { self.report_exec(); },
                        [&](const Sought& sought) { self.seek(sought); }},
             call.what);
}

void StandIn::act(bridge::BecomeShell shell) {
  if (std::max(shell.streams.size(), shell.pending.size()) > bridge::most_descriptors || awaits_result_)
    return agent_->reject("an impossible shell");
  std::vector<Stream> streams;
  streams.reserve(shell.streams.size());
  for (const bridge::StreamKey key : shell.streams) {
    streams.push_back(key >= bridge::first_null_key
                          ? services_->streams.null(static_cast<int>(key - bridge::first_null_key))
                          : agent_->stream(key));
  }
  std::erase_if(shell.program.limits, [](const ResourceLimit& limit) {
    return limit.resource < 0 || limit.resource >= RLIM_NLIMITS;
  });
  auto program = std::move(shell.program).into_program(streams);
  if (!program) return agent_->reject("a shell with descriptors that it was not given");

  is_gone_ = true;
  take_on_debt();
  end_stopping();  // The agent will never say that it has halted.
  services_->streams.note_becoming_shell(*self_);
  self_->exec(services_->start_shell(std::move(*program)));
  for (int signal = 1; signal <= max_signal; ++signal) {
    // The exec has reset those that were caught. To set a default again would discard a queued SIGWINCH.
    const bool is_ignored = (shell.ignored & bit_of(signal)) != 0;
    if (is_ignored != is_ignoring(self_->disposition(signal)))
      self_->set_disposition(signal, is_ignored ? Disposition::ignored : Disposition::default_action);
  }
  self_->set_blocked(shell.blocked);
  if (shell.alarm) {
    shell.alarm->due = std::clamp(shell.alarm->due, Duration::zero(), Alarm::never);
    shell.alarm->interval = std::clamp(shell.alarm->interval, Duration::zero(), Alarm::never);
    shell.alarm->shift(services_->node.timers().now().time_since_epoch());
    Kernel::exchange_alarm(*self_, shell.alarm);
  }
  self_->wake();
  std::ranges::reverse(shell.pending);
  for (const SignalInfo& info : shell.pending) {
    if (is_signal(info.signal)) Kernel::put_back_signal(*self_, as_seen(info));
  }
}

}  // namespace vproc::stand_in
