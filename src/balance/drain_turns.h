// The order in which operators' commands to one node count.
//
// Invariant: a command has its turn before it is first given. So a copy of it that was held up, or is
// repeated, never undoes a command that began later.
#pragma once

#include <algorithm>

#include "balance/drain.h"

namespace vproc::balance {

struct DrainTurn {
  ViewNumber since = 0;  // The incarnation that gave it.
  std::uint64_t number = 0;
};

struct DrainAnswer {
  DrainTurn turn;
  DrainProgress progress;
};

class DrainTurns {
 public:
  std::uint64_t next() { return ++last_given_; }
  bool has_given(std::uint64_t turn) const { return turn <= last_given_; }

  // What later commands have left of that wish, if anything.
  std::optional<DrainWish> admit(std::uint64_t turn, DrainWish wish) {
    if (turn < (wish.draining ? last_opening_ : last_closing_)) return std::nullopt;
    std::uint64_t& last_alike = wish.draining ? last_closing_ : last_opening_;
    last_alike = std::max(last_alike, turn);
    if (turn < last_reason_) wish.reason.clear();
    if (!wish.reason.empty()) last_reason_ = turn;
    return wish;
  }

 private:
  std::uint64_t last_given_ = 0, last_opening_ = 0, last_closing_ = 0, last_reason_ = 0;
};

}  // namespace vproc::balance
