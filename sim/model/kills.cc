#include "sim/model/kills.h"

#include <algorithm>

namespace vproc::sim {
namespace {

bool contains(const KillCalls& calls, const KillCall& call) {
  return std::ranges::find(calls, &call) != calls.end();
}

bool is_permitted(const KillCall& call, const Process& target) {
  return call.request.info.uid == root_uid || call.request.info.uid == target.uid;
}

void remember(KillCalls& heard, KillCall& call) {
  std::erase_if(heard, [](const KillCall* earlier) { return earlier->end != never; });
  if (call.end == never && !contains(heard, call)) heard.push_back(&call);
}

std::string name_of(const KillCall& call) {
  return fmt::format("kill #{} ({} to {})", call.value, signal_name(call.request.info.signal),
                     sim::name_of(call.request.target));
}

}  // namespace

KillCall& Kills::begin(const Process* sender, Kill request) {
  request.info.value = calls_.size();
  return calls_.emplace_back(KillCall{.value = calls_.size(),
                                      .request = request,
                                      .start = world_.tick(),
                                      .news = sender != nullptr ? sender->heard : KillCalls{}});
}

// Whether the process has been a living target throughout the call, and still lacks the signal.
bool Kills::is_due(const KillCall& call, const Process& process) const {
  return call.request.info.signal != 0 && world_.member_since(process, call.request.target) < call.start &&
         !process.is_dying() && is_permitted(call, process) && !call.receivers.contains(&process) &&
         !contains(process.excused, call);
}

bool Kills::may_be_full(const Process& process) const {
  return process.inbox.arrivals() >= world_.cluster().options().node.kernel.signal_queue;
}

void Kills::end(KillCall& call, const Result<>& answer) {
  call.end = world_.tick();
  call.failed = !answer;
  if (answer) return succeed(call);

  const Scope& target = call.request.target;
  if (answer.error() == Error::queue_full) {
    call.failed = false;  // Those that have room get it all the same.
    PROMISE(world_,
            std::ranges::any_of(world_.possible_members(target, call.start),
                                [&](auto* member) { return may_be_full(*member); }),
            "Signals: {} found a queue full that is not", name_of(call));
    return;
  }
  if (answer.error() == Error::no_such_process) {
    world_.expect_empty(target, call.start, "No wrong answers: kill found no such process");
  } else {
    const auto members = world_.possible_members(target, call.start);
    const bool forbidden =
        std::ranges::any_of(members, [&](auto* member) { return !is_permitted(call, *member); });
    PROMISE(world_, answer.error() == Error::not_permitted && forbidden, "Signals: {} failed: {}",
            name_of(call), describe(answer.error()));
  }
  // The answer of a target that got the signal can be lost only with a node.
  PROMISE(world_, call.receivers.empty() || !world_.is_calm() || call.retried,
          "Signals: {} failed, yet was delivered", name_of(call));
}

void Kills::succeed(KillCall& call) {
  bool has_target = false;
  for (Process* process : world_.possible_members(call.request.target, call.start)) {
    has_target |= is_permitted(call, *process);
    if (is_due(call, *process)) process->owed.push_back(&call);
    if (process->stop_or_continue != &call) continue;
    const bool stops = call.request.info.signal == SIGSTOP;
    // A fatal signal that came during the call may have come first, and a process that is dying does not
    // stop.
    if (stops && process->is_dying()) continue;
    Stamp& since = stops ? process->stopped_since : process->continued_since;
    since = std::min(since, call.end);
  }
  PROMISE(world_, has_target, "No wrong answers: {} succeeded, with nobody to signal", name_of(call));
}

void Kills::arrive(Process& process, const SignalInfo& info) {
  if (info.value) {
    arrive_from_kill(process, info);
  } else {
    arrive_from_core(process, info);
  }
  if (process.exit || process.finished != never) return;
  if (info.signal == SIGSTOP && process.inbox.stopped() == Inbox::Stopped::no) process.stop_unreported = true;
  const bool continues = info.signal == SIGCONT || (info.value && at(*info.value).request.interrupt);
  if (continues || default_action(info.signal) == DefaultAction::stop) {
    const bool is_certain = info.value && (info.signal == SIGSTOP || info.signal == SIGCONT);
    process.stop_or_continue = is_certain ? &at(*info.value) : nullptr;
    (continues ? process.stopped_since : process.continued_since) = never;
  }
  if (continues) {
    process.stop_unreported = false;
    process.inbox.arrive({.signal = SIGCONT});
  }
  process.inbox.arrive(info);
}

void Kills::arrive_from_kill(Process& process, const SignalInfo& info) {
  KillCall& call = at(*info.value);
  const Kill& request = call.request;
  const auto may_not = [&](bool happened, const char* how) {
    PROMISE(world_, !happened, "Signals: {} reached {} {}", name_of(call), sim::name_of(process.pid), how);
  };
  const bool converted = request.interrupt &&
                         process.inbox.disposition(request.info.signal) == Disposition::ignored_in_background;
  may_not(info.signal != (converted ? SIGTERM : request.info.signal) || info.uid != request.info.uid,
          "changed");
  may_not(request.target.kind == Scope::Kind::process && !call.receivers.empty() &&
              !call.receivers.contains(&process),
          "as well as another owner of its number");
  may_not(!call.receivers.insert(&process).second, "twice");
  may_not(call.failed, "after it had failed");
  may_not(!is_permitted(call, process), "without permission");
  may_not(!world_.maybe_member(process, request.target, call.start, call.end), "which was not a target");
  may_not(contains(process.excused, call), "whose parent had it before the fork");
  std::erase(process.owed, &call);
  if (process.is_dying()) return;
  may_not(
      std::ranges::any_of(process.owed, [&](const KillCall* earlier) { return earlier->end < call.start; }),
      "ahead of an earlier one");

  hear(process, call.news);
  if (request.target.kind != Scope::Kind::process) remember(process.heard, call);
}

void Kills::arrive_from_core(Process& process, const SignalInfo& info) {
  if (info.signal != SIGCHLD) return;  // See Orphanings.
  Process* child = world_.latest_owner(info.sender);
  if (child == nullptr || child->parent != &process || child->sigchld_sent || !info.child) {
    return world_.violate("Exits: {} got a stray SIGCHLD from {}", sim::name_of(process.pid),
                          sim::name_of(Pid{info.sender}));
  }
  if (!info.child->is_final()) return;
  child->sigchld_sent = true;
  lives_.report(*child, *info.child);
  if (*info.child != Status::node_failure()) witness(process, *child);
}

void Kills::hear(Process& observer, const KillCalls& news) {
  if (observer.is_dying()) return;
  for (KillCall* call : KillCalls(news)) {
    if (call->end != never) continue;
    PROMISE(world_, !is_due(*call, observer) || may_be_full(observer),
            "Signals: {} saw an effect of {} before the signal itself", sim::name_of(observer.pid),
            name_of(*call));
    remember(observer.heard, *call);
  }
}

void Kills::take(Process& process, const SignalInfo& info) {
  PROMISE(world_, process.inbox.take(info), "Signals: {} took {} out of turn", sim::name_of(process.pid),
          signal_name(info.signal));
}

void Kills::fork(const Process& parent, Process& child) {
  for (KillCall* call : parent.heard) {
    if (call->end != never) continue;
    child.heard.push_back(call);
    const bool had_it = call->receivers.contains(&parent) || contains(parent.excused, *call);
    if (had_it && world_.member_since(child, call->request.target) < child.born)
      child.excused.push_back(call);
  }
}

void Kills::check_nothing_owed(const Process& process) {
  PROMISE(world_, process.owed.empty(), "Signals: {} succeeded, but never reached {}",
          name_of(*process.owed.front()), sim::name_of(process.pid));
}

void Kills::check_abandoned() {
  for (const KillCall& call : calls_) {
    if (call.end != never) continue;
    const auto& candidates = world_.candidates(call.request.target);
    const bool begun = std::ranges::any_of(candidates, [&](const Process* process) {
      return call.receivers.contains(process) && !world_.is_at_risk(*process);
    });
    for (const Process* process : candidates) {
      PROMISE(world_, !begun || !is_due(call, *process) || may_be_full(*process),
              "Signals: {} lost its sender, and missed {}", name_of(call), sim::name_of(process->pid));
    }
  }
}

}  // namespace vproc::sim
