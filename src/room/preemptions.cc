#include "room/preemptions.h"

#include "base/callbacks.h"
#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration pace = 100ms;
constexpr int most_asks = 50;                // By then a silent node has had its verdict.
constexpr Duration no_deadline = 24h * 365;  // The need has all the grace that it asked for.

}  // namespace

Preemptions::Preemptions(Timers& timers, Post& post, Liaison& liaison, const Holds& holds,
                         Evictions& evictions)
    : timers_(timers), liaison_(liaison), holds_(holds), evictions_(evictions), timer_(timers, [this] {
        press();
      }) {
  post.on<Evict>([this](Incarnation, const Evict& order) {
    if (!liaison_.follows(order.tenure)) return;
    asks_left_.try_emplace(order.hold, most_asks);
    timer_.set_within(0s);
  });
  evictions.on_refused = [this](HoldId id) { spare(id); };
  add_listener(liaison.called, [this] {
    for (const auto& [id, asks] : asks_left_) liaison_.tell(EvictionNews{id, true});
  });
}

void Preemptions::press() {
  std::erase_if(asks_left_, [this](const auto& entry) { return holds_.find(entry.first) == nullptr; });
  for (const auto& [id, asks] : std::map(asks_left_)) {
    if (evictions_.is_leaving(id)) continue;
    if (asks == 0) {
      spare(id);
      continue;
    }
    --asks_left_.at(id);
    evictions_.evict(id, timers_.now() + no_deadline);
  }
  if (!asks_left_.empty()) timer_.set(pace);
}

void Preemptions::spare(HoldId id) {
  if (evictions_.is_leaving(id) || asks_left_.erase(id) == 0) return;
  RARE("a need that was to make way stays");
  liaison_.tell(EvictionNews{id, false});
}

}  // namespace vproc::room
