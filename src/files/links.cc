#include "files/links.h"

#include <filesystem>

#include "likeness/link_walk.h"

namespace vproc::files {

std::string text_of_link(const std::string& path) {
  std::error_code no_link;
  return std::filesystem::read_symlink(path, no_link);
}

std::string follow_links(const std::string& path) {
  return likeness::walk_links(path, /*follows_last=*/true, text_of_link);
}

}  // namespace vproc::files
