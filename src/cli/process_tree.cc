#include "cli/process_tree.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "cli/table.h"
#include "link/roster.h"

namespace vproc::cli {
namespace {

constexpr std::size_t max_indent = 400;  // Bytes. A chain of 100,000 must not take gigabytes to draw.

using Rows = std::vector<const ProcessRow*>;

// In order of each kind's first member. Jobs are kept apart.
std::vector<Rows> fold(const Rows& siblings) {
  std::vector<Rows> kinds;
  std::map<std::tuple<std::uint32_t, RunState, std::string_view>, std::size_t> places;
  for (const ProcessRow* row : siblings) {
    const auto [place, fresh] = places.try_emplace({row->job, row->state, row->command}, kinds.size());
    if (fresh) kinds.emplace_back();
    kinds[place->second].push_back(row);
  }
  return kinds;
}

std::string describe(const Rows& alike) {
  NodeSet nodes;
  for (const ProcessRow* row : alike) nodes.set(is_valid(row->node) ? number_of(row->node) : 0);
  const ProcessRow& first = *alike.front();
  return fmt::format("{} {}  {}, {}",
                     alike.size() == 1 ? std::to_string(first.pid.number) : fmt::format("{} ×", alike.size()),
                     printable(first.command), name_of(first.state),
                     nodes.count() == 1 ? fmt::format("node {}", number_of(first.node))
                                        : fmt::format("{} nodes", nodes.count()));
}

}  // namespace

std::string draw_tree(std::span<const ProcessRow> rows) {
  Rows roots;
  std::vector<Rows> children(rows.size());
  for (const ProcessRow& row : rows) {
    const auto parent = std::ranges::lower_bound(rows, row.ppid, {}, [](auto& r) { return r.pid.number; });
    const bool listed = parent != rows.end() && parent->pid.number == row.ppid && parent->job == row.job;
    (listed ? children[parent - rows.begin()] : roots).push_back(&row);
  }

  struct Branch {
    Rows alike;
    std::string stem, indent;  // Before its own line, and before its children's.
  };
  std::vector<Branch> undrawn;  // The next is last. Chains may be too deep for recursion.
  for (auto kinds = fold(roots); Rows & alike : std::views::reverse(kinds))
    undrawn.push_back({std::move(alike)});

  std::string drawing;
  while (!undrawn.empty()) {
    const Branch branch = std::move(undrawn.back());
    undrawn.pop_back();
    drawing += branch.stem + describe(branch.alike) + '\n';

    Rows below;
    for (const ProcessRow* row : branch.alike)
      std::ranges::copy(children[row - rows.data()], back_inserter(below));
    bool last = true;
    for (auto kinds = fold(below); Rows & alike : std::views::reverse(kinds)) {
      const char* step = branch.indent.size() > max_indent ? "" : last ? "   " : "│  ";
      undrawn.push_back({std::move(alike), branch.indent + (last ? "└─ " : "├─ "), branch.indent + step});
      last = false;
    }
  }
  return drawing;
}

std::string_view name_of(RunState state) {
  switch (state) {
    case RunState::running: return "running";
    case RunState::sleeping: return "sleeping";
    case RunState::stopped: return "stopped";
    case RunState::queued: return "queued";
    case RunState::held: return "held";
    case RunState::zombie: break;
  }
  return "zombie";
}

}  // namespace vproc::cli
