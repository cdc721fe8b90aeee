#include "sim/model/moves.h"

#include <algorithm>

namespace vproc::sim {

bool was_on(const Process& process, NodeId node, Stamp from) {
  return process.home.node == node || (process.bound && process.bound->node == node) ||
         std::ranges::any_of(process.left,
                             [&](auto stay) { return stay.first == node && stay.second > from; });
}

const MoveCall& Moves::begin(Uid caller, Pid target, NodeId to) {
  const MoveCall& call = calls_.emplace_back(MoveCall{calls_.size(), caller, target, to, world_.tick()});
  unanswered_[target.number].push_back(&call);
  return call;
}

void Moves::end(const MoveCall& call, std::optional<Error> error) {
  std::erase(unanswered_[call.target.number], &call);
  if (error) return fail(call, *error);
  succeed(call);
}

void Moves::succeed(const MoveCall& call) {
  const auto moved = [&](const Process* process) {
    return (call.caller == root_uid || call.caller == process->uid) && was_on(*process, call.to, call.start);
  };
  const std::vector<Process*> targets = world_.possible_members(Scope::of(call.target), call.start);
  for (Process* process : targets) {
    if (process->bound && process->bound->node == call.to) process->revocable_since = 0;
  }
  PROMISE(world_, std::ranges::any_of(targets, moved),
          "One place: the move of {} to node {} succeeded, but it did not go there", name_of(call.target),
          number_of(call.to));
}

void Moves::fail(const MoveCall& call, Error error) {
  const bool may_be_down = !world_.is_calm() || number_of(call.to) > world_.cluster().options().nodes;
  bool has_cause = error == Error::no_such_process || (is_retryable(error) && !world_.is_calm()) ||
                   (error == Error::no_such_node && may_be_down) ||
                   (error == Error::refused && drained_.test(number_of(call.to)));
  for (Process* process : world_.possible_members(Scope::of(call.target), call.start)) {
    has_cause |= error == Error::refused && process->refused > call.start;
    has_cause |= error == Error::not_permitted && call.caller != process->uid;
    if (error == Error::no_such_process) {
      if (process->born < call.start) world_.expect_dead(*process, "One place: a move found it gone");
    } else if (process->bound && process->bound->node == call.to && process->revocable_since > call.start &&
               !is_wanted(*process, call.to)) {
      process->bound.reset();  // From now on it is wrong for it to show there, or to die with that node.
    }
  }
  PROMISE(world_, has_cause, "the move of {} failed without cause: {}", name_of(call.target),
          describe(error));
}

void Moves::save(Process& process, Incarnation to) {
  PROMISE(world_, is_wanted(process, to.node), "One place: nobody asked to move {} to node {}",
          name_of(process.pid), number_of(to.node));
  process.bound = to;
  process.revocable_since = process.placeable ? 0 : world_.tick();
}

bool Moves::is_wanted(const Process& process, NodeId to) const {
  const auto was_drained = [&](auto stay) { return drained_.test(number_of(stay.first)); };
  if (process.placeable || drained_.test(number_of(process.home.node))) return true;
  if (std::ranges::any_of(process.left, was_drained)) return true;  // A drain's request follows its process.
  const auto calls = unanswered_.find(process.pid.number);
  return calls != unanswered_.end() && std::ranges::any_of(calls->second, [&](const MoveCall* call) {
           return call->to == to && call->target.matches(process.pid);
         });
}

}  // namespace vproc::sim
