#include "membership/brake.h"

namespace vproc::membership {
namespace {

// In quarters of a plain verdict's silence, and so in seconds with the default lease.
constexpr int in_doubt = 7;   // With the commit and the news of it, that is within the 10 s.
constexpr int deaf = 6;       // It has taken 2 s to find that it is.
constexpr int too_late = 20;  // Its own queues are the likeliest cause, and they take seconds to drain.
constexpr int beyond_budget = 30;
constexpr int heard_in_unrest = 120;

}  // namespace

void Brake::count(const Signs& signs, bool is_suspect) {
  const bool is_late = signs.late_at > now_ - timing_.verdict;
  ++members_;
  suspects_ += is_suspect ? 1 : 0;
  late_ += is_late ? 1 : 0;
  late_suspects_ += is_late && is_suspect ? 1 : 0;
  // Those that fell silent together are counted before the first of them is due.
  unheard_ += now_ - signs.heard_at >= timing_.verdict * (in_doubt - 1) / 4 ? 1 : 0;
}

bool Brake::is_few(std::size_t late) const {
  return !is_behind_ && late <= std::max<std::size_t>(members_ / 16, 1);
}

// An eighth of the farm, or one machine unless that is much of it.
bool Brake::is_within_budget(std::size_t nodes) const {
  return nodes <= std::max((members_ + 7) / 8, std::min(largest_machine_, members_ / 3));
}

bool Brake::holds_back(const Signs& signs, Duration silence) const {
  const Duration quarter = timing_.verdict / 4;
  const Duration unheard = now_ - signs.heard_at;
  const bool was_late = signs.late_at > signs.heard_at - timing_.verdict;
  if (signs.stands_still || (is_calm() && !was_late)) return false;
  if (unheard >= in_doubt * quarter) {
    // Others' lateness says nothing of a node that was prompt to the last, unless most who are heard share
    // it.
    const bool may_be_load = was_late ? !is_calm() : is_behind_ || late_ * 2 > members_ - unheard_;
    return may_be_load && !is_within_budget(unheard_) && std::min(silence, unheard) < beyond_budget * quarter;
  }
  // A node that is heard has not crashed. It has frozen, which sheds its load, and goes only if that is no
  // cure.
  if (!signs.is_deaf || suspects_ * 2 > members_) return true;
  if (!is_few(late_ - late_suspects_)) return silence < heard_in_unrest * quarter;
  if (!is_within_budget(late_suspects_)) return silence < beyond_budget * quarter;
  return silence < (signs.hears_late ? too_late : deaf) * quarter;
}

}  // namespace vproc::membership
