#include "membership/loop_aid.h"

#include <utility>

namespace vproc {
namespace {

constexpr Duration between_looks = 250ms;
constexpr Duration longest_loan = 250ms;
constexpr int rest_for_use = 3;
constexpr Duration overdue = 1s;  // An idle loop has a round for each heartbeat.

}  // namespace

void LoopAid::advance(Instant now, std::uint64_t rounds, int nodes_per_core) {
  if (std::exchange(rounds_, rounds) != rounds) {
    round_seen_at_ = now;
    effort_.is_runnable = false;
  }
  if (now < loan_ends_.value_or(looked_at_ + between_looks)) return;
  const LoopWatch::Effort before = std::exchange(effort_, look_());
  const Duration gap = now - std::exchange(looked_at_, now);
  const Duration ran = effort_.processor_time - before.processor_time;
  if (std::exchange(loan_ends_, std::nullopt)) {
    next_loan_ = now + ran * ((rest_for_use + 1) * nodes_per_core - 1);
    return;
  }
  if (!before.is_runnable || !effort_.is_runnable || ran > gap / 4) return;
  starved_at_ = now;
  // No priority can mend nodes that starve one another.
  if (now >= next_loan_ && nodes_per_core <= LoopWatch::most_nodes_per_core)
    loan_ends_ = now + longest_loan / nodes_per_core;
}

std::optional<Instant> LoopAid::next_look() const {
  if (loan_ends_ || looked_at_ - starved_at_ >= overdue) return loan_ends_;
  return looked_at_ + between_looks;
}

bool LoopAid::keeps_up(Instant now) const {
  return now - round_seen_at_ < overdue && now - starved_at_ >= overdue;
}

}  // namespace vproc
