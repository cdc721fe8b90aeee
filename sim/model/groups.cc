#include "sim/model/groups.h"

#include <algorithm>

namespace vproc::sim {
namespace {

Scope group_numbered(std::uint32_t number) { return Scope::of(Pgid{number, 0}); }

}  // namespace

Stamp Groups::begin_setpgid(Process& caller, std::uint32_t pid, std::uint32_t pgid) {
  const Stamp call = world_.tick();
  Process* target = pid == 0 ? &caller : world_.latest_owner(pid);
  if (target != &caller && (target == nullptr || target->parent != &caller || target->gone != never)) {
    regroupings_[call] = {};
    return call;
  }
  const std::uint32_t group = pgid == 0 ? target->pid.number : pgid;
  regroupings_[call] = {target, group, target != &caller && target->has_execed};
  target->group.propose(call, group);
  target->was_regrouped_by_parent |= target != &caller;
  world_.enrol(*target, group);
  return call;
}

void Groups::end_setpgid(Process& caller, Stamp call, std::optional<Error> error) {
  const Regrouping change = regroupings_.extract(call).mapped();
  if (change.target == nullptr) {
    PROMISE(world_, error.has_value(), "{} changed the group of a stranger", name_of(caller.pid));
    return;
  }
  Process& target = *change.target;
  if (!error) {
    PROMISE(world_, maybe_allowed(caller, change, call), "{} was let into group {}", name_of(target.pid),
            name_of(Pid{change.group}));
    const Process* leader = change.group == target.pid.number ? &target : world_.latest_owner(change.group);
    if (leader != nullptr) target.group.accept(call, leader->pid, world_.tick());
    return check_one_session({change.group});
  }
  // A child that has left no record may have changed first, if the answer was lost with a node.
  const bool may_be_lost = world_.is_at_risk(target) || (!world_.is_calm() && !world_.surely_exists(target));
  // So may one whose zombie the repeated call cannot let in.
  const bool is_lost = target.reported == Status::node_failure();
  if (!is_lost && (*error != Error::no_such_process || !may_be_lost)) target.group.reject(call);
  PROMISE(world_, !surely_allowed(caller, change, call), "{} was kept out of group {}: {}",
          name_of(target.pid), name_of(Pid{change.group}), describe(*error));
}

// Zombies count, but one that was lost with its node while it changed group may be in either.
Stamp Groups::surely_in_since(const Process& process, const Scope& group) const {
  if (!world_.surely_exists(process)) return never;
  const Stamp in_doubt_until = world_.is_at_risk(process) ? process.group.last_answer() : 0;
  return std::max(world_.member_since(process, group), in_doubt_until);
}

bool Groups::surely_allowed(const Process& caller, const Regrouping& change, Stamp call) const {
  const Process& target = *change.target;
  const Pid session = caller.session.latest();
  if (!world_.surely_exists(target) || world_.is_at_risk(target)) return false;
  if (&target != &caller && target.has_execed) return false;
  if (session == target.pid || target.session.sure_since(session) > call) return false;
  if (change.group == target.pid.number) return true;
  const Scope group = group_numbered(change.group);
  return std::ranges::any_of(world_.candidates(group), [&](const Process* member) {
    return member->born < call && surely_in_since(*member, group) < call &&
           member->session.sure_since(session) < call;
  });
}

bool Groups::maybe_allowed(const Process& caller, const Regrouping& change, Stamp call) const {
  const Process& target = *change.target;
  const Pid session = caller.session.latest();
  // Only its own node may have known of a lost child's exec, or its new session.
  const bool may_be_lost = &target != &caller && (world_.is_at_risk(target) || target.adopted_at != never) &&
                           !world_.surely_lives(target) && !world_.is_calm();
  if (!may_be_lost && (change.had_execed || session == target.pid || !target.session.maybe_in(session, call)))
    return false;
  if (change.group == target.pid.number) return true;
  return std::ranges::any_of(
      world_.possible_members(group_numbered(change.group), call), [&](const Process* member) {
        const bool was_in =
            member != &target || target.group.maybe_in({change.group, 0}, may_be_lost ? 0 : call, call - 1);
        return was_in && world_.maybe_member(*member, Scope::of(session_led_by(session)), call);
      });
}

Stamp Groups::begin_setsid(Process& caller) {
  const Stamp call = world_.tick();
  caller.group.propose(call, caller.pid.number);
  caller.session.propose(call, caller.pid.number);
  return call;
}

void Groups::end_setsid(Process& caller, Stamp call, std::optional<Error> error) {
  const Scope group = Scope::of(group_led_by(caller.pid));
  if (error) {
    caller.group.reject(call);
    caller.session.reject(call);
    PROMISE(world_, *error == Error::not_permitted && !world_.possible_members(group, call).empty(),
            "{} was refused a session: {}", name_of(caller.pid), describe(*error));
    return;
  }
  for (const Process* member : world_.candidates(group)) {
    PROMISE(world_, surely_in_since(*member, group) >= call,
            "{} started a session while its group had {} in it", name_of(caller.pid), name_of(member->pid));
  }
  caller.group.accept(call, caller.pid, world_.tick());
  caller.session.accept(call, caller.pid, world_.tick());
  check_one_session(caller.pid);
}

void Groups::check_one_session(Pid leader) const {
  const Scope group = Scope::of(group_led_by(leader));
  const Process* first = nullptr;
  for (const Process* member : world_.candidates(group)) {
    if (surely_in_since(*member, group) == never) continue;
    if (first == nullptr) first = member;
    PROMISE(world_, member->session.maybe_shared(first->session, never),
            "{} and {} share a group, but no session", name_of(first->pid), name_of(member->pid));
  }
}

void Groups::end_inspect(std::uint32_t pid, Stamp call, const Vproc::CallResult& answer) {
  const Scope scope = Scope::of(Pid{pid, 0});
  if (answer.error) {
    PROMISE(world_, *answer.error == Error::no_such_process, "getpgid failed: {}", describe(*answer.error));
    return world_.expect_empty(scope, call, "No wrong answers: getpgid found no such process");
  }
  const auto fits = [&](const Process* process) {
    return world_.maybe_member(*process, group_numbered(answer.pgid), call) &&
           world_.maybe_member(*process, Scope::of(Sid{answer.sid, 0}), call);
  };
  PROMISE(world_, std::ranges::any_of(world_.possible_members(scope, call), fits),
          "No wrong answers: {} is not in group {} and session {}", name_of(scope.id),
          name_of(Pid{answer.pgid}), name_of(Pid{answer.sid}));
}

}  // namespace vproc::sim
