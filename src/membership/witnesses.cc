#include "membership/witnesses.h"

#include <set>

namespace vproc::membership {

std::vector<NodeId> choose_witnesses(Context& context, const NodeSet& unfit) {
  std::vector<const Member*> candidates;
  std::set<std::string_view> machines{context.options.machine};
  for (const auto& [node, enrolment] : context.charter.nodes) {
    if (!enrolment.alive || enrolment.cut_off || node == context.here()) continue;
    machines.insert(enrolment.member.machine);
    if (!unfit.test(number_of(node))) candidates.push_back(&enrolment.member);
  }

  const bool by_machine = machines.size() >= 3;
  std::set<std::string_view> used{context.options.machine};
  std::vector<NodeId> witnesses;
  while (!candidates.empty() && witnesses.size() < most_witnesses) {
    std::swap(candidates.back(), candidates[context.random() % candidates.size()]);
    const Member& member = *candidates.back();
    candidates.pop_back();
    if (by_machine && used.contains(member.machine)) continue;
    used.insert(member.machine);
    witnesses.push_back(member.node);
  }
  return witnesses;
}

}  // namespace vproc::membership
