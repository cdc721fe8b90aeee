#include "membership/invitations.h"

#include <algorithm>

namespace vproc::membership {
namespace {

constexpr Duration shortest_probation = 2s;
constexpr Duration longest_probation = 16s;

}  // namespace

void Invitations::on(const Invitation& invitation, NodeId from) {
  if (!context_.is_timely(Instant(invitation.sent))) return;
  Streak& streak = streaks_[from];
  if (is_broken(streak)) streak.first = context_.now();
  streak.last = context_.now();
}

bool Invitations::is_broken(const Streak& streak) const {
  return streak.last < context_.now() - 4 * context_.timing().heartbeat;
}

std::vector<NodeId> Invitations::inviters() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, streak] : streaks_) {
    if (context_.charter.is_coordinator(node) && !is_broken(streak) &&
        streak.last - streak.first >= probation_)
      nodes.push_back(node);
  }
  return nodes;
}

void Invitations::start_again(bool has_served) {
  streaks_.clear();
  if (has_served) {
    probation_ = 0s;
  } else if (has_failed_) {
    probation_ = std::clamp(2 * probation_, shortest_probation, longest_probation);
  }
  has_failed_ = !has_served;
}

}  // namespace vproc::membership
