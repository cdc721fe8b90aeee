// Each machine makes some of its files for itself: the locale archive, and the caches of nscd, sssd and
// fontconfig. The destination's would differ, and the program has pointers into the one that it has mapped.
//
// So on a farm, a move takes along any small file of the machine's own system that the program has mapped
// only to read, as it takes a library that has been removed. A larger one must have the same bytes there.
#pragma once

#include <set>

#include "native/move/pages.h"

namespace vproc::native {

class Process;

// By their names and rights alone. Programs and libraries are no data: they are compared, and never copied.
bool may_be_machines_data(const procfs::Mapping& mapping, const Mappings& all);

class MachinesData {
 public:
  MachinesData() = default;
  explicit MachinesData(const Process& process);  // It must be frozen.

  bool takes_along(const std::string& path, std::uint64_t inode) const {
    return taken_.contains({path, inode});
  }
  // Has their mappings look like private ones of removed files, which NamelessCapture copies.
  void detach(Mappings& mappings) const;

 private:
  std::set<std::pair<std::string, std::uint64_t>> taken_;
};

bool is_in_systems_folder(std::string_view path);

}  // namespace vproc::native
