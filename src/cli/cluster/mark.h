// vp cluster mark: declares the farm's shared folders. See likeness/shared_folders.h.
#pragma once

#include "cli/cluster/plan.h"
#include "link/folder_settings.h"

namespace vproc::cli {

struct MarkOptions {
  std::vector<std::string> paths;  // With none: all that this machine's node finds undeclared.
  std::string tag;
  bool ignores = false;
  bool counts_changes = false;
  bool lists = false;
};

int cluster_mark(const MarkOptions& options);

// For a plan: marks `scratch`, `history` and this machine's network mounts, as far as it has them.
Outcome<FolderSettings> mark_visible_folders(const PlaceOptions& places, bool is_one_machine);

// For `up`: if the farm has no `scratch` declared yet, declares what this machine has from file servers. Then
// says what keeps its node from work.
bool mark_for_new_farm();  // Whether it has.

}  // namespace vproc::cli
