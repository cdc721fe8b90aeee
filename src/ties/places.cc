#include "ties/places.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "mounts/mount.h"

namespace vproc::ties {
namespace {

using mounts::is_at_or_below;

// Scripts choose these paths, and std::filesystem::path allocates memory for each name in one.
std::string_view take_name(std::string_view& path) {
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(std::min(name.size() + 1, path.size()));
  return name;
}

}  // namespace

std::string normal_path(std::string_view path) {
  if (!path.starts_with('/')) return std::string(path);
  std::string normal;
  while (!path.empty()) {
    const std::string_view name = take_name(path);
    if (name == ".." && !normal.empty()) normal.resize(normal.rfind('/'));
    if (name.empty() || name == "." || name == "..") continue;
    normal += '/';
    normal += name;
  }
  return normal.empty() ? "/" : normal;
}

std::optional<std::string> objection_to_local_place(std::string_view path, std::string_view scratch) {
  if (!path.starts_with('/') || path == "/") return "must be the absolute path of a folder below /";
  const std::array everywhere{scratch, jobs_disk, replaced_places[0], replaced_places[1], replaced_places[2]};
  const auto* held =
      std::ranges::find_if(everywhere, [&](std::string_view needed) { return is_at_or_below(needed, path); });
  if (held == everywhere.end()) return std::nullopt;
  return "would hide " + std::string(*held) + " from jobs on other machines: list the folders beside that";
}

// Python's multiprocessing needs 32 of the 107 bytes in a socket's path, and a job's own folder takes 20.
std::optional<std::string> objection_to_scratch(std::string_view path) {
  constexpr std::size_t longest = 55;
  if (!path.starts_with('/') || path == "/")
    return "must be the absolute path of a folder that all machines share";
  if (path.size() <= longest) return std::nullopt;
  return "may have " + std::to_string(longest) + " bytes at most, since sockets are made below it";
}

bool may_change_file(int open_flags) { return (open_flags & (O_CREAT | O_TRUNC | O_ACCMODE)) != 0; }

bool is_in_any(std::string_view path, const std::vector<std::string>& folders) {
  return std::ranges::any_of(folders,
                             [&](const std::string& folder) { return is_at_or_below(path, folder); });
}

bool is_replaced(std::string_view path) {
  return std::ranges::any_of(replaced_places, [&](auto place) { return is_at_or_below(path, place); });
}

Places Places::usual() {
  std::string pulse_folder = "pulse-";  // In TMPDIR.
  for (int i = 0; i < 12; ++i) pulse_folder += "[[:alnum:]]";
  return {.local = {"/tmp", "/var/tmp", "/dev/shm", "/run", "/var/run", "/var/lock"},
          .untied = {"hsperfdata_*", "GMfifo*", "mesa_shader_cache*", "/run/pulse", "/var/run/pulse",
                     "/run/user/*/pulse", "/dev/shm/pulse-shm-*", pulse_folder}};
}

Places Places::of_farm() {
  Places places = usual();
  std::erase_if(places.local, [](const auto& place) { return is_replaced(place) && place != shared_memory; });
  places.has_farms_tmp = true;
  return places;
}

bool Places::is_local(std::string_view path) const {
  return !is_at_or_below(path, scratch) && is_in_any(path, local);
}

std::string Places::outside_jobs(std::string_view path) const {
  if (!has_farms_tmp || !is_replaced(path)) return std::string(path);
  for (const auto& [place, name] : farms_places) {
    const std::string folder = std::string(place) + '/';
    if (!scratch.empty() && path.starts_with(folder))
      return (scratch + '/' + name + '/').append(path.substr(folder.size()));
  }
  return {};
}

bool Places::ties_maker(std::string_view path) const { return ties(path) && !is_at_or_below(path, "/run"); }

bool Places::ties_opener(std::string_view path, int flags, std::uint32_t type) const {
  return type == S_IFREG && may_change_file(flags) && ties_maker(path);
}

// Most paths lack a pattern's first letters, which is much quicker to see than a match of each of their
// names.
bool matches_any(std::string_view path, const std::vector<std::string>& patterns) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    const std::string_view start = std::string_view(pattern).substr(0, pattern.find_first_of("*?[\\"));
    if (pattern.starts_with('/')) {
      return path.starts_with(start) &&
             fnmatch(pattern.c_str(), std::string(path).c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0;
    }
    for (std::string_view rest = path.find(start) != path.npos ? path : ""; !rest.empty();) {
      const std::string_view name = take_name(rest);
      if (name.starts_with(start) && fnmatch(pattern.c_str(), std::string(name).c_str(), 0) == 0) return true;
    }
    return false;
  });
}

}  // namespace vproc::ties
