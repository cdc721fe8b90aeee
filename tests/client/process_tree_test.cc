#include "cli/process_tree.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vproc::cli {
namespace {

ProcessRow row(std::uint32_t pid, std::uint32_t ppid, std::string command, std::uint16_t node = 1,
               RunState state = RunState::sleeping) {
  return {.pid = {pid},
          .ppid = ppid,
          .job = 10,
          .node = NodeId{node},
          .state = state,
          .command = std::move(command)};
}

TEST(ProcessTree, FoldsCousinsTogetherAndKeepsStatesApart) {
  const std::vector rows{row(10, 1, "shot"),      row(11, 10, "lead"),
                         row(12, 10, "lead", 2),  row(13, 11, "work", 3),
                         row(14, 12, "work", 4),  row(15, 12, "work", 4, RunState::zombie),
                         row(16, 10, "log\n", 2), row(17, 1, "orphan", 5)};
  EXPECT_EQ(draw_tree(rows),
            "10 shot  sleeping, node 1\n"
            "├─ 2 × lead  sleeping, 2 nodes\n"
            "│  ├─ 2 × work  sleeping, 2 nodes\n"
            "│  └─ 15 work  zombie, node 4\n"
            "└─ 16 log?  sleeping, node 2\n"
            "17 orphan  sleeping, node 5\n");
}

TEST(ProcessTree, DrawsADeepChainInLinearSpace) {
  std::vector<ProcessRow> rows;
  for (std::uint32_t pid = 10; pid < 100'010; ++pid) rows.push_back(row(pid, pid - 1, "link"));
  const std::string drawing = draw_tree(rows);
  EXPECT_EQ(std::ranges::count(drawing, '\n'), 100'000);
  EXPECT_LT(drawing.size(), 500 * rows.size());
}

}  // namespace
}  // namespace vproc::cli
