#include "link/detours.h"

#include <algorithm>

#include "link/gateways.h"

namespace vproc {
namespace {

constexpr std::size_t most_at_once = 8;  // Besides one on the machine of each end.
constexpr std::size_t stride = 4099;     // A prime above max_node, so every member has its turn.
static_assert(stride > max_node);

// Adds to `ways` up to `count` relays that it lacks.
void add_relays(std::vector<Way>& ways, const Roster& roster, NodeId to, std::size_t attempt,
                std::size_t count, const auto& will_do) {
  const auto& members = roster.view().members;
  const std::size_t start =
      static_cast<std::size_t>(roster.find(to) - members.data()) + attempt * most_at_once;
  for (std::size_t i = 0; i < members.size() && count > 0; ++i) {
    const Member& member = members[(start + i) * stride % members.size()];
    if (member.node == roster.here() || member.node == to || !will_do(member)) continue;
    if (std::ranges::count(ways, Way{member.node}) != 0) continue;
    ways.push_back({member.node});
    --count;
  }
}

Way first_relay(const Roster& roster, NodeId to, std::size_t attempt, const auto& will_do) {
  std::vector<Way> ways;
  add_relays(ways, roster, to, attempt, 1,
             [&](const Member& member) { return !roster.is_suspect(member.node) && will_do(member); });
  return ways.empty() ? Way{} : ways.front();
}

}  // namespace

// What breaks is usually the way between two machines, so it is through a third.
Way cheap_detour(const Roster& roster, const Grid& grid, NodeId to, std::size_t attempt) {
  if (grid.is_used(roster)) return grid.zigzag(roster, to, attempt);
  const Way third = first_relay(roster, to, attempt, [&](const Member& member) {
    return member.machine != roster.machine() && member.machine != roster.find(to)->machine;
  });
  if (third.is_direct()) return {};
  const NodeId ours = gateway_for(roster, roster.here());
  return Way::through(ours == roster.here() ? no_node : ours, gateway_for(roster, third.first));
}

Way any_detour(const Roster& roster, NodeId to, std::size_t attempt) {
  return first_relay(roster, to, attempt, [](const Member&) { return true; });
}

std::vector<Way> search_for_detours(const Roster& roster, NodeId to, std::size_t attempt) {
  std::vector<Way> ways;
  add_relays(ways, roster, to, attempt, most_at_once, [](const Member&) { return true; });
  if (roster.is_on_this_machine(to)) return ways;
  for (const NodeId end : {roster.here(), to}) {
    add_relays(ways, roster, to, attempt, 1,
               [&](const Member& member) { return member.machine == roster.find(end)->machine; });
  }
  return ways;
}

}  // namespace vproc
