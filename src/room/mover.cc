#include "room/mover.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "room/queue.h"

namespace vproc::room {
namespace {

constexpr std::size_t most_newcomers = 256;  // Tenants that are forked here while the others leave.
constexpr Duration retreat_period = 20ms, retreat_patience = 10s;

MoveResult refusal(std::string reason, Error error = Error::refused) {
  return tl::unexpected(MoveError{error, std::move(reason)});
}

MoveResult refusal_for_devices(const Hold& hold) {
  const auto& [kind, names] = *hold.devices.begin();
  return refusal(fmt::format("its need holds its node's {} {}", kind, fmt::join(names, ",")));
}

}  // namespace

Mover::Mover(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Liaison& liaison, Holds& holds)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      liaison_(liaison),
      holds_(holds),
      step_timer_(timers, [this] {
        for (const HoldId id : std::exchange(due_, {})) step(id);
      }) {
  post.on<NoRoom>([this](Incarnation, NoRoom answer) {
    const auto move = moves_.find(answer.hold);
    if (move == moves_.end() || move->second.to != Incarnation{}) return;
    if (!answer.is_final || is_worth_waiting(answer.hold)) return ask(answer.hold);
    const NodeId to = move->second.reach.node;
    Need wanted = holds_.find(answer.hold)->demand.need;
    wanted.tags.insert(move->second.reach.tags.begin(), move->second.reach.tags.end());
    const std::string need = wanted.describe();
    finish(answer.hold, refusal(to == no_node ? "no node has room for its need of " + need
                                              : fmt::format("node {} has no room for its need of {}",
                                                            number_of(to), need)));
  });
  add_listener(liaison.called, [this] {
    for (const auto& [id, move] : moves_) {
      if (move.to == Incarnation{}) ask(id);
    }
  });
}

bool Mover::is_tied(const Hold& hold) const {
  return std::ranges::any_of(hold.tenants, [&](Pid tenant) {
    const Ties* ties = Kernel::ties_of(*kernel_.find(tenant));
    return ties != nullptr && !ties->certain_reason().empty();
  });
}

NodeId Mover::node_of_the_rest(const Hold& hold) const {
  for (const Incarnation peer : hold.peers()) {
    if (roster_.is_alive(peer)) return peer.node;
  }
  return no_node;
}

bool Mover::is_parked(const Hold& hold) const {
  return std::ranges::any_of(
      hold.tenants, [this](Pid tenant) { return Kernel::parked_as(*kernel_.find(tenant)) != nullptr; });
}

void Mover::stop_seeking(HoldId id) {
  if (is_moving(id) && !has_destination(id))
    finish(id, refusal("its need is being parked", Error::unavailable));
}

std::set<std::string> Mover::inner_tags(const Hold& hold) const {
  std::set<std::string> all;
  for (const Pid tenant : hold.tenants) {
    const std::set<std::string>& tags = Kernel::tenancy_of(*kernel_.find(tenant))->tags;
    all.insert(tags.begin(), tags.end());
  }
  return all;
}

// A move gives each program its own copy of the pages that it has shared with others since a fork.
bool Mover::would_outgrow(const Hold& hold) const {
  std::uint64_t sum = 0, largest = 0;
  for (const Pid tenant : hold.tenants) {
    const std::uint64_t bytes = kernel_.pproc_of(*kernel_.find(tenant)).anonymous_memory();
    sum += bytes;
    largest = std::max(largest, bytes);
  }
  return hold.amount != Amount() && sum > largest && sum > hold.amount.memory;
}

void Mover::move(HoldId id, NodeId to, bool force, Done done, Pid named, bool is_to_thing) {
  const Hold* hold = holds_.find(id);
  if (hold == nullptr || !hold->awaited.empty() || is_parked(*hold)) return done(std::nullopt);
  if (!hold->devices.empty()) return done(refusal_for_devices(*hold));
  Move move{.reach = {.node = to, .tags = inner_tags(*hold), .is_to_thing = is_to_thing},
            .force = force,
            .done = std::move(done),
            .named = named};
  if (to == no_node && (hold->demand.reach.machine || is_tied(*hold))) move.reach.machine = roster_.machine();
  if (to == no_node) move.reach.avoided = hold->demand.reach.avoided;
  if (to == no_node) move.reach.node = node_of_the_rest(*hold);
  begin(id, std::move(move));
  ask(id);
}

void Mover::move_within(HoldId id, Reach reach, Pid waiter, Done done) {
  const Hold* hold = holds_.find(id);
  if (hold == nullptr || !hold->awaited.empty() || is_parked(*hold)) return done(std::nullopt);
  if (!hold->devices.empty()) return done(refusal_for_devices(*hold));
  reach.tags = inner_tags(*hold);
  begin(id, {.reach = std::move(reach), .done = std::move(done), .named = waiter, .waits = true});
  ask(id);
}

bool Mover::is_worth_waiting(HoldId id) const {
  const Move& move = moves_.at(id);
  if (!move.waits || kernel_.find(move.named) == nullptr || is_tied(*holds_.find(id))) return false;
  return std::ranges::any_of(roster_.view().members, [&](const Member& node) {
    return move.reach.is_admitted_by(node) && move.reach.includes(node) &&
           holds_.find(id)->demand.need.suits(node.capacity);
  });
}

void Mover::send_back(HoldId id, NodeId to) {
  if (holds_.find(id) == nullptr || is_moving(id)) return;
  RARE("part of a need is sent back");
  begin(id, {.reach = {.node = to}, .force = true, .is_return = true});
  ask(id);
}

void Mover::on_departed(HoldId id) {
  if (const auto move = moves_.find(id); move != moves_.end() && move->second.to != Incarnation{})
    holds_.note_elders_at(id, move->second.to);
}

void Mover::on_entered(Pid tenant) {
  for (Retreat& retreat : retreats_) retreat.is_back |= retreat.move.named == tenant;
}

void Mover::begin(HoldId id, Move move) {
  holds_.pin(id);
  moves_.emplace(id, std::move(move));
}

void Mover::ask(HoldId id) { liaison_.tell(MoveWanted{id, moves_.at(id).reach}); }

void Mover::on(Incarnation from, const Grant& grant) {
  const Hold* hold = holds_.find(grant.hold);
  if (hold != nullptr && hold->awaited.empty() &&
      kernel_.find(*hold->tenants.begin())->job().place != PlacePolicy::here &&
      Reach{.tags = inner_tags(*hold)}.includes(*roster_.find(from.node)))
    begin(grant.hold, {});
  const auto found = moves_.find(grant.hold);
  if (found == moves_.end() || found->second.to != Incarnation{} || from == roster_.self() ||
      !found->second.reach.includes(*roster_.find(from.node))) {
    return post_.send(from, Settle{.hold = grant.hold, .is_vacated = hold == nullptr});
  }
  Move& move = found->second;
  move.to = from;
  // The two parts that a failed move leaves end together, which they could not if one went to a third node.
  if (const NodeId rest = node_of_the_rest(*hold);
      rest != no_node && (rest != from.node || hold->awaited.contains(from)))
    return finish(grant.hold, refusal(fmt::format("part of its need is on node {}", number_of(rest))));
  move.tenants_at_start = hold->tenants.size();
  if (hold->tenants.size() > 1 && !move.is_return)
    move.untried.assign(hold->tenants.begin(), hold->tenants.end());
  step(grant.hold);
}

void Mover::step(HoldId id) {
  Move& move = moves_.at(id);
  const auto& tenants = holds_.find(id)->tenants;
  if (tenants.empty()) return finish(id, {});
  if (!roster_.is_alive(move.to))
    return finish(
        id, refusal(fmt::format("node {} is not answering", number_of(move.to.node)), Error::unavailable));
  if (move.moved > move.tenants_at_start + most_newcomers)
    return finish(id, refusal("its need starts processes faster than they can be moved"));

  const auto is_doomed = [this](Pid tenant) {
    const std::vector<Lease>& leases = Kernel::tenancy_of(*kernel_.find(tenant))->leases;
    return !leases.empty() && leases.front().fate;
  };
  if (std::ranges::any_of(tenants, is_doomed)) return finish(id, refusal("its need has been told to end"));
  if (is_parked(*holds_.find(id))) return finish(id, refusal("its need is being parked", Error::unavailable));
  const auto has_local_tmp = [this](Pid tenant) {
    return Kernel::tenancy_of(*kernel_.find(tenant))->has_local_tmp;
  };
  if (!move.force && std::ranges::any_of(tenants, has_local_tmp))
    return finish(id, refusal(std::string(tie_of_local_tmp)));
  if (move.moved == 0 && !move.is_return && would_outgrow(*holds_.find(id)))
    return finish(id,
                  refusal("its need's programs share memory, and would outgrow the need with a copy each"));

  // The oldest goes first, as it is the likeliest to fork more. So a parent is never behind its child, which
  // Room::on_child_lost relies on.
  const auto seniority = [this](Pid tenant) { return seniority_of(*kernel_.find(tenant)); };
  const bool is_trial = !move.untried.empty();
  const Pid pid = is_trial ? move.untried.back() : std::ranges::min(tenants, {}, seniority);
  if (is_trial) move.untried.pop_back();
  const auto answered = [this, id, pid, is_trial](const MoveResult& result) {
    Move& going = moves_.at(id);
    if (!result && result.error().error != Error::no_such_process) {
      const MoveError& why = result.error();
      if (going.tenants_at_start == 1) return finish(id, result);
      return finish(id,
                    refusal(fmt::format("process {} of its need: {}", pid.number, why.reason), why.error));
    }
    if (result && !is_trial) ++going.moved;
    going.has_named_left |= result && !is_trial && pid == going.named;
    due_.push_back(id);
    step_timer_.set_within(result ? 0ms : 1ms);  // A tenant that is ending may take a moment to go.
  };
  kernel_.migrate(pid, move.to, is_trial ? MovePurpose::trial : MovePurpose::to_room, move.force, answered,
                  move.reach.is_to_thing);
}

void Mover::finish(HoldId id, const MoveResult& result) {
  const Move move = std::move(moves_.extract(id).mapped());
  if (move.to != Incarnation{})
    post_.send(move.to, Settle{id, !result && move.moved > 0 && !move.is_return, result.has_value()});
  holds_.settle(id, roster_.self());
  if (result || !move.has_named_left) return move.done(result);
  retreats_.push_back({move, result, timers_.now() + retreat_patience});
  review_retreats();
}

// A tenant that does not come back has moved, and shares the fate of its destination.
void Mover::review_retreats() {
  for (Retreat& retreat : std::exchange(retreats_, {})) {
    if (retreat.is_back || kernel_.find(retreat.move.named) != nullptr) {
      retreat.move.done(retreat.failure);
    } else if (!roster_.is_alive(retreat.move.to) || timers_.now() >= retreat.until) {
      retreat.move.done(MoveResult());
    } else {
      retreats_.push_back(std::move(retreat));
      retreat_timer_.set_within(retreat_period);
    }
  }
}

}  // namespace vproc::room
