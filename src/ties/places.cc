#include "ties/places.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <climits>
#include <set>

namespace vproc::ties {
namespace {

constexpr std::string_view separators = " \t\n'\"`;:,|&<>()=@";

bool is_at_or_below(std::string_view path, std::string_view folder) {
  return !folder.empty() && path.starts_with(folder) &&
         (path.size() == folder.size() || path[folder.size()] == '/');
}

// "-I/tmp/include" names "/tmp/include", and "file:///tmp/a" is split before its slashes.
std::string_view without_option(std::string_view word) {
  const bool has_option =
      word.size() > 2 && word[0] == '-' && std::isalpha(static_cast<unsigned char>(word[1])) != 0;
  return has_option ? word.substr(2) : word;
}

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

std::optional<std::string> objection_to_local_place(std::string_view path) {
  if (path.starts_with('/') && path != "/") return std::nullopt;
  return "must be the absolute path of a folder below /";
}

// Python's multiprocessing needs 32 of the 107 bytes in a socket's path, and a job's own folder takes 20.
std::optional<std::string> objection_to_scratch(std::string_view path) {
  constexpr std::size_t longest = 55;
  if (!path.starts_with('/') || path == "/")
    return "must be the absolute path of a folder that all machines share";
  if (path.size() <= longest) return std::nullopt;
  return "may have " + std::to_string(longest) + " bytes at most, since sockets are made below it";
}

bool is_systems(std::string_view path) {
  return is_at_or_below(path, "/run") || is_at_or_below(path, "/var/run");
}

bool is_installed(std::string_view path) {
  constexpr std::array<std::string_view, 9> systems{"/usr/", "/bin/",  "/sbin/", "/lib/", "/lib64/",
                                                    "/etc/", "/proc/", "/sys/",  "/dev/"};
  return std::ranges::any_of(systems, [&](std::string_view folder) { return path.starts_with(folder); });
}

Places Places::usual() {
  std::string pulse_folder = "pulse-";  // In TMPDIR.
  for (int i = 0; i < 12; ++i) pulse_folder += "[[:alnum:]]";
  return {.local = {"/tmp", "/var/tmp", "/dev/shm", "/run", "/var/run", "/var/lock"},
          .untied = {"hsperfdata_*", "GMfifo*", "/run/pulse", "/var/run/pulse", "/run/user/*/pulse",
                     "/dev/shm/pulse-shm-*", pulse_folder}};
}

bool Places::is_local(std::string_view path) const {
  return !is_at_or_below(path, scratch) &&
         std::ranges::any_of(local, [&](const std::string& place) { return is_at_or_below(path, place); });
}

std::string_view Places::place_of(std::string_view path) const {
  std::string_view innermost;
  for (const std::string& place : local) {
    if (is_at_or_below(path, place) && place.size() > innermost.size()) innermost = place;
  }
  return innermost;
}

bool Places::is_inside(std::string_view path) const {
  return is_local(path) && std::ranges::count(local, path) == 0;
}

// Most paths lack a pattern's first letters, which is much quicker to see than a match of each of their
// names.
bool Places::is_untied(std::string_view path) const {
  return std::ranges::any_of(untied, [&](const std::string& pattern) {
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

std::vector<std::string> Places::named_in(std::span<const std::string> arguments) const {
  std::vector<std::string> paths;
  const auto consider = [&](std::string_view word) {
    if (!word.starts_with('/') || word.size() >= PATH_MAX) return;
    std::string path = normal_path(word);
    if (ties(path)) paths.push_back(std::move(path));
  };
  std::size_t bytes = 0;
  for (const std::string_view argument : arguments) {
    bytes += argument.size();
    if (bytes > most_bytes_of_arguments) break;
    // The name itself may hold a separator.
    if (argument.find_first_of(separators) != std::string_view::npos) consider(argument);
    for (std::size_t start = 0; start < argument.size();) {
      const std::size_t end = std::min(argument.find_first_of(separators, start), argument.size());
      consider(without_option(argument.substr(start, end - start)));
      start = end + 1;
    }
  }
  return paths;
}

std::vector<std::string> Places::seeming_shared_in(std::span<const std::string> arguments,
                                                   std::string_view directory) const {
  constexpr std::size_t few = 8, most = 16, longest = 512;
  std::vector<std::string> paths;
  std::set<std::string_view> folders;
  const std::string start = std::string(directory) + (directory.ends_with('/') ? "" : "/");
  const auto consider = [&](std::string_view word) {
    const bool is_number = word.find_first_not_of("0123456789") == std::string_view::npos;
    if (is_number || word.starts_with('-') || word.size() > longest || paths.size() == most) return;
    if (is_local(normal_path(word))) return;
    const bool is_new_folder = folders.insert(word.substr(0, word.rfind('/') + 1)).second;
    if (is_new_folder || paths.size() < few)
      paths.push_back(word.starts_with('/') ? std::string(word) : start + std::string(word));
  };
  for (const std::string_view argument : arguments) {
    const std::string_view value = argument.substr(argument.find('=') + 1);  // All of it, if there is no '='.
    consider(value.find('/') != std::string_view::npos ? without_option(value) : value);
  }
  return paths;
}

}  // namespace vproc::ties
