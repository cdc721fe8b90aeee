#include "vproc/signals/signal_lanes.h"

namespace vproc {
namespace {

// A wave weighs its members on this node, which stand for those on any other, and something for itself.
constexpr std::size_t full_weight = 1 << 16, weight_of_wave = 128;
constexpr std::size_t bytes_per_call = 512, always_may_wait = 1024;

}  // namespace

void SignalLanes::add(RequestId id, const Kill& request, Done done) {
  Kind kind = request.interrupt ? Kind::interrupt : Kind::ordinary;
  if (request.info.signal == SIGKILL) kind = Kind::kill;
  Lane& lane = lanes_[{request.info.uid, kind}];
  if (lane.waiting.empty() && lane.weight < full_weight) return start(lane, id, request, std::move(done));
  const MemoryAccount::Ptr& memory = users_.of(request.info.uid).memory;
  if (lane.waiting.size() >= always_may_wait && memory->is_full()) return done(fail(Error::out_of_memory));
  lane.waiting.push_back({id, request, std::move(done), Charge(memory, bytes_per_call)});
}

void SignalLanes::start(Lane& lane, RequestId id, const Kill& request, Done done) {
  const Presence* here = presences_.find_populated(request.target);
  const std::size_t weight = weight_of_wave + (here != nullptr ? here->members() : 0);
  lane.weight += weight;
  send_(id, request, [this, &lane, weight, done = std::move(done)](Result<> result) {
    lane.weight -= weight;
    done(result);
    advance(lane);
  });
}

void SignalLanes::advance(Lane& lane) {
  if (lane.is_advancing) return;  // A call that ends at once must not deepen the stack.
  lane.is_advancing = true;
  while (!lane.waiting.empty() && lane.weight < full_weight) {
    Waiting next = std::move(lane.waiting.front());
    lane.waiting.pop_front();
    start(lane, next.id, next.request, std::move(next.done));
  }
  lane.is_advancing = false;
}

}  // namespace vproc
