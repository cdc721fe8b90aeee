// Processes drawn under their parents, with like siblings folded into one line.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "vproc/types.h"

namespace vproc::cli {

// Siblings are alike if they have the same command and state, and their children are then folded together:
//
//   4194305 shot.sh  sleeping, node 1
//   └─ 300 × shot.sh  sleeping, 212 nodes
//      ├─ 17000 × sleep 86400  sleeping, 700 nodes
//
// `rows` are in order of PID. One whose parent is not among them is a root.
std::string draw_tree(std::span<const ProcessRow> rows);

std::string_view name_of(RunState state);

}  // namespace vproc::cli
