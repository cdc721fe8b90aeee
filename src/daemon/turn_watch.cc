#include "daemon/turn_watch.h"

#include <fmt/format.h>

namespace vproc {

void TurnWatch::watch(Node& node, std::function<Instant()> clock) {
  unanswered_ = {};
  silent_until_ = {};
  node.on_flush([this] { has_answered_ = true; });
  KernelHooks& hooks = node.kernel().hooks();
  hooks.clock = std::move(clock);
  hooks.stalled = [this](const Job& job, Duration time) {
    has_blamed_ = true;
    log_(fmt::format("stall: job {} of user {} held this node for {} ms", job.id.number,
                     static_cast<std::uint32_t>(job.uid), time / 1ms));
  };
}

void TurnWatch::begin_turn(Instant now) {
  turn_began_ = last_progress_ = now;
  has_answered_ = false;
}

void TurnWatch::note_progress(Instant now) {
  const Duration gap = now - last_progress_;
  if (gap > KernelHooks::stall && !has_blamed_) {
    log_(fmt::format("stall: work for no one job, or a wait for a processor, held this node for {} ms",
                     gap / 1ms));
  }
  last_progress_ = now;
  has_blamed_ = false;
}

void TurnWatch::end_turn(Instant now) {
  note_progress(now);
  // A pause of the whole machine may fall inside a turn, and must count for little.
  constexpr Duration most_for_one_turn = 1s;
  unanswered_ = has_answered_ ? 0s : unanswered_ + std::min(now - turn_began_, most_for_one_turn);
  if (unanswered_ < deafness || must_be_silent(now)) return;
  log_(fmt::format("this node has answered nobody for {} s, so it stops its heartbeats to be declared dead",
                   deafness / 1s));
  silent_until_ = now + silence;
}

}  // namespace vproc
