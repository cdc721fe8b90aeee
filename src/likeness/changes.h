// The paths on a machine's own disks that one job has changed there, and so must go on seeing as they are.
#pragma once

#include <set>
#include <string>

#include "ties/places.h"

namespace vproc::likeness {

class Changes {
 public:
  void add(std::string path) {
    if (paths_.size() < most) paths_.insert(std::move(path));
  }

  // A folder may have been renamed into place. After too many changes, any path may have had one.
  bool may_include(std::string_view path) const {
    for (; path.size() > 1 && path.starts_with('/'); path = ties::folder_of(path)) {
      if (paths_.contains(path)) return true;
    }
    return paths_.size() == most;
  }

 private:
  static constexpr std::size_t most = 4096;
  std::set<std::string, std::less<>> paths_;
};

}  // namespace vproc::likeness
