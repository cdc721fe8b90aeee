#include "vproc/calls/signal_lanes.h"

namespace vproc {
namespace {

// A wave weighs its members on the fullest node, and something for itself. Until that is known, all but the
// first to one target are taken to be heavy.
constexpr std::size_t full_weight = 1 << 16, weight_of_wave = 128, weight_of_unknown = full_weight / 4;
constexpr std::size_t visits_of_unknown = 250'000;  // As many as a node may have.
constexpr std::size_t bytes_per_call = 512, always_may_wait = 1024;
constexpr Duration least_patience = 100ms;  // Healthy nodes end some wave of a full lane far sooner.
constexpr Duration patience_per_visit = 200ns;

}  // namespace

SignalLanes::Lane::Lane(SignalLanes& lanes)
    : stuck(lanes.timers_, [this, &lanes] {
        weight = 0;
        ++epoch;
        lanes.advance(*this);
      }) {}

Duration SignalLanes::Lane::patience() const {
  return std::max(least_patience, static_cast<Duration::rep>(visits) * patience_per_visit);
}

void SignalLanes::add(RequestId id, const Kill& request, Done done) {
  Kind kind = request.interrupt ? Kind::interrupt : Kind::ordinary;
  if (request.info.signal == SIGKILL) kind = Kind::kill;
  Lane& lane = lanes_.try_emplace({request.info.uid, kind}, *this).first->second;
  if (lane.waiting.empty() && lane.weight < full_weight) return start(lane, id, request, std::move(done));
  const MemoryAccount::Ptr& memory = users_.of(request.info.uid).memory;
  if (lane.calls_waiting >= always_may_wait && memory->is_full()) return done(fail(Error::out_of_memory));
  std::list<Waiting>& for_target = lane.waiting[request.target];
  if (for_target.empty()) lane.targets.push_back(request.target);
  for_target.push_back({id, request, std::move(done), Charge(memory, bytes_per_call)});
  ++lane.calls_waiting;
  lane.stuck.set_within(lane.patience());
}

void SignalLanes::start(Lane& lane, RequestId id, const Kill& request, Done done) {
  const Presence* here = presences_.find_populated(request.target);
  Target& target = lane.busy[request.target];
  const std::size_t members = std::max<std::size_t>(here != nullptr ? here->members() : 0, target.members);
  const bool is_unknown = target.members == 0 && target.waves != 0 && request.info.signal != 0;
  const std::size_t weight = weight_of_wave + std::max(members, is_unknown ? weight_of_unknown : 0);
  ++target.waves;
  lane.weight += weight;
  // This stays until it is written off, so the lane sends one wave in each such while.
  if (timers_.now() < users_.of(request.info.uid).waves_are_slowed_until) lane.weight += full_weight;
  const auto visits = std::make_shared<std::size_t>(is_unknown ? visits_of_unknown : members);
  lane.visits += *visits;
  // A guess would slow the lane for as long as the wave waits for a silent node.
  const auto measured = [&lane, &target, visits](std::size_t found) {
    target.members = found;
    lane.visits += found - std::exchange(*visits, found);
  };
  send_(id, request, measured,
        [this, &lane, &target, scope = request.target, weight, visits, epoch = lane.epoch,
         done = std::move(done)](Result<> result) {
          if (epoch == lane.epoch) lane.weight -= weight;
          lane.visits -= *visits;
          if (--target.waves == 0 && !lane.waiting.contains(scope)) lane.busy.erase(scope);
          done(result);
          advance(lane);
        });
}

SignalLanes::Waiting SignalLanes::Lane::take_next() {
  const auto for_target = waiting.find(targets.front());
  targets.pop_front();
  Waiting next = std::move(for_target->second.front());
  for_target->second.pop_front();
  --calls_waiting;
  if (for_target->second.empty()) {
    waiting.erase(for_target);
  } else {
    targets.push_back(for_target->first);
  }
  return next;
}

void SignalLanes::advance(Lane& lane) {
  if (lane.is_advancing) return;  // A call that ends at once must not deepen the stack.
  lane.is_advancing = true;
  while (!lane.waiting.empty() && lane.weight < full_weight) {
    Waiting next = lane.take_next();
    start(lane, next.id, next.request, std::move(next.done));
  }
  lane.is_advancing = false;
  if (lane.waiting.empty()) {
    lane.stuck.cancel();
  } else {
    lane.stuck.set(lane.patience());
  }
}

}  // namespace vproc
