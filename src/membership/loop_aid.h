// Decides when a loop that is kept from its processor is lent real-time priority.
//
// A starved node is not declared dead, so all wait for it whenever every member must answer, as after a
// crash. The loans bound that wait. They come to a quarter of a core at most, and of the machine.
#pragma once

#include "membership/loop_watch.h"

namespace vproc {

class LoopAid {
 public:
  explicit LoopAid(std::function<LoopWatch::Effort()> look) : look_(std::move(look)) {}

  // `rounds` rises whenever the loop is between turns. So many nodes share each core, rounded up.
  void advance(Instant now, std::uint64_t rounds, int nodes_per_core);
  const std::optional<Instant>& loan_ends() const { return loan_ends_; }
  std::optional<Instant> next_look() const;  // If `advance` should not wait for the next heartbeat.
  // False if it has lately been starved, or its turn is overdue for any reason.
  bool keeps_up(Instant now) const;

 private:
  std::function<LoopWatch::Effort()> look_;
  std::uint64_t rounds_ = 0;
  Instant round_seen_at_{}, looked_at_{};
  LoopWatch::Effort effort_;  // At that look. It is runnable only if it has had no round since.
  Instant starved_at_{}, next_loan_{};
  std::optional<Instant> loan_ends_;
};

}  // namespace vproc
