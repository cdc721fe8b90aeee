#include "client/node_names.h"

#include <fmt/core.h>

#include <algorithm>

namespace vproc::client {

bool is_machine_name(std::string_view word) {
  return word.find_first_not_of("+-0123456789") != std::string_view::npos;
}

// A whole name wins over those that differ in their domains.
Answer<std::vector<NodeRow>> nodes_on(std::string_view name, std::vector<NodeRow> all) {
  const bool is_exact = std::ranges::count(all, name, &NodeRow::machine) != 0;
  std::erase_if(all, [&](const NodeRow& row) {
    return is_exact ? row.machine != name : !is_name_of(row.machine, name);
  });
  if (all.empty())
    return failure(Error::no_such_node, fmt::format("no machine is called '{}'; see 'vp nodes'", name));
  const auto other =
      std::ranges::find_if(all, [&](const NodeRow& row) { return row.machine != all.front().machine; });
  if (other != all.end())
    return failure(Error::no_such_node,
                   fmt::format("'{}' may mean {} or {}", name, all.front().machine, other->machine));
  std::ranges::stable_sort(all, {}, [](const NodeRow& row) {
    return std::tuple(!is_in_view(row), row.state != NodeState::up, !row.takes_work, row.load.busy);
  });
  return all;
}

}  // namespace vproc::client
