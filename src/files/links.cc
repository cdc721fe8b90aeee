#include "files/links.h"

#include <deque>
#include <filesystem>

namespace vproc::files {
namespace {

namespace fs = std::filesystem;

constexpr int most_links = 40;  // As in Linux.

}  // namespace

std::string follow_links(const std::string& path) {
  const fs::path whole(path);
  std::deque<fs::path> ahead(whole.begin(), whole.end());
  fs::path reached = "/";
  for (int links = 0; !ahead.empty();) {
    const fs::path name = ahead.front();
    ahead.pop_front();
    if (name == "..") reached = reached.parent_path();
    if (name.empty() || name == "." || name == "..") continue;
    std::error_code no_link;
    const bool may_follow = links < most_links && !(reached.native() + "/").starts_with("/proc/");
    const fs::path target = may_follow ? fs::read_symlink(reached / name, no_link) : "";
    if (target.empty()) {
      reached /= name;
    } else {
      ++links;
      ahead.insert(ahead.begin(), target.begin(), target.end());
    }
  }
  return reached;
}

}  // namespace vproc::files
