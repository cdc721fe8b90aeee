#include "likeness/link_walk.h"

#include <deque>
#include <filesystem>

namespace vproc::likeness {

std::string walk_links(const std::string& path, bool follows_last,
                       const std::function<std::string(const std::string&)>& text_of) {
  namespace fs = std::filesystem;
  constexpr int most_links = 40;  // As in Linux.
  const fs::path whole(path);
  std::deque<fs::path> ahead(whole.begin(), whole.end());
  fs::path reached = "/";
  for (int links = 0; !ahead.empty();) {
    const fs::path name = ahead.front();
    ahead.pop_front();
    if (name == "..") reached = reached.parent_path();
    if (name.empty() || name == "." || name == "..") continue;
    const bool may_follow = links < most_links && (follows_last || !ahead.empty()) &&
                            !(reached.native() + "/").starts_with("/proc/");
    const fs::path target = may_follow ? text_of(reached / name) : "";
    if (target.empty()) {
      reached /= name;
    } else {
      ++links;
      ahead.insert(ahead.begin(), target.begin(), target.end());
    }
  }
  return reached;
}

}  // namespace vproc::likeness
