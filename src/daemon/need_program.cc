#include "daemon/need_program.h"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

namespace vproc {
namespace {

namespace fs = std::filesystem;

// Other daemons of this machine may be doing the same.
bool link_to(const fs::path& vsh, const fs::path& folder) {
  std::error_code ignored;
  const fs::path link = folder / "need";
  if (fs::is_symlink(link, ignored) && !fs::exists(link, ignored)) fs::remove(link, ignored);
  fs::create_symlink(folder == vsh.parent_path() ? vsh.filename() : vsh, link, ignored);
  return fs::canonical(link, ignored).filename() == "vsh";
}

}  // namespace

std::string provide_need(const fs::path& cluster_folder) {
  std::error_code ignored;
  const fs::path vsh = fs::read_symlink("/proc/self/exe", ignored).replace_filename("vsh");
  if (fs::exists(vsh, ignored)) {
    if (link_to(vsh, vsh.parent_path())) return vsh.parent_path();
    const fs::path own = fs::weakly_canonical(fs::absolute(cluster_folder, ignored), ignored) / "bin";
    if (fs::create_directories(own, ignored)) fs::permissions(own, fs::perms{0755}, ignored);
    if (link_to(vsh, own)) return own;
  }
  spdlog::warn("only vsh scripts can use 'need' here, since no link to {} can be made", vsh.native());
  return {};
}

std::vector<std::string> own_programs(const std::string& folder_of_need) {
  std::error_code ignored;
  const fs::path folder = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  std::vector<std::string> paths{folder / "vp", folder / "vsh"};
  if (!folder_of_need.empty()) paths.push_back(folder_of_need + "/need");
  for (std::string& path : paths)
    path = absl::StrReplaceAll(path, {{"\\", "\\\\"}, {"*", "\\*"}, {"?", "\\?"}, {"[", "\\["}});
  return paths;
}

bool add_to_path(std::vector<std::string>& environment, const std::string& folder) {
  constexpr std::string_view prefix = "PATH=";
  bool has_added = false;
  for (std::string& entry : environment) {
    if (folder.empty() || !entry.starts_with(prefix)) continue;
    const std::string between_colons = ":" + entry.substr(prefix.size()) + ":";
    if (between_colons.find(":" + folder + ":") != std::string::npos) continue;
    entry += ":" + folder;
    has_added = true;
  }
  return has_added;
}

}  // namespace vproc
