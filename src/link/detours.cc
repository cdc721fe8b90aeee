#include "link/detours.h"

#include <algorithm>

#include "link/gateways.h"

namespace vproc {
namespace {

constexpr std::size_t most_at_once = 8;  // Besides one on the machine of each end.
constexpr std::size_t stride = 4099;     // A prime above max_node, so every member has its turn.
static_assert(stride > max_node);

}  // namespace

// What breaks is usually the way between two machines, so the first attempts are through a third.
std::vector<Way> choose_detours(const Roster& roster, NodeId to, std::size_t attempt) {
  const auto& members = roster.view().members;
  const Member* source = roster.find(roster.here());
  const Member* target = roster.find(to);
  const std::size_t start = static_cast<std::size_t>(target - members.data()) + attempt * most_at_once;
  std::vector<Way> ways;
  const auto add = [&](std::size_t count, auto will_do) {
    for (std::size_t i = 0; i < members.size() && count > 0; ++i) {
      const Member& member = members[(start + i) * stride % members.size()];
      if (&member == source || &member == target || !will_do(member)) continue;
      if (std::ranges::count(ways, Way{member.node}) != 0) continue;
      ways.push_back({member.node});
      --count;
    }
  };

  if (attempt <= single_detours) {
    const auto is_heard = [&](const Member& member) { return !roster.is_suspect(member.node); };
    add(1, [&](const Member& member) {
      return is_heard(member) && member.machine != source->machine && member.machine != target->machine;
    });
    if (!ways.empty()) {  // By the connection that our machine has to that one.
      const NodeId ours = gateway_for(roster, source->node);
      return {Way::through(ours == source->node ? no_node : ours, gateway_for(roster, ways.front().first))};
    }
    add(1, is_heard);
    if (!ways.empty()) return ways;
  }
  add(most_at_once, [](const Member&) { return true; });
  if (source->machine != target->machine) {
    add(1, [&](const Member& member) { return member.machine == source->machine; });
    add(1, [&](const Member& member) { return member.machine == target->machine; });
  }
  return ways;
}

}  // namespace vproc
