#include "files/links.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <deque>
#include <filesystem>

namespace vproc::files {
namespace {

namespace fs = std::filesystem;

constexpr int most_links = 40, most_interpreters = 5;  // As in Linux, with the loader.

// What is in a folder that only its owner may write has that owner's consent.
bool may_be_planted(const struct stat& thing, const struct stat& folder) {
  return thing.st_uid != 0 && thing.st_uid != geteuid() && thing.st_uid != folder.st_uid &&
         (folder.st_mode & (S_IWGRP | S_IWOTH)) != 0;
}

// Gives where the path leads, if that is a regular file.
std::string walk(const std::string& root, const local::Vet& vet, local::Reply& found) {
  const fs::path path = vet.path;
  bool has_followed_last = false;
  std::deque<fs::path> ahead(path.begin(), path.end());
  std::erase(ahead, "");
  fs::path reached = "/";
  struct stat thing {};
  for (int links = 0; !ahead.empty();) {
    const fs::path name = ahead.front();
    ahead.pop_front();
    if (name == "/" || name == "..") reached = name == "/" ? name : reached.parent_path();
    if (name.empty() || name == "/" || name == "." || name == "..") continue;
    const std::string next = reached / name;
    struct stat folder {};
    if (next == "/proc" || stat((root + reached.native()).c_str(), &folder) != 0) return {};
    if (lstat((root + next).c_str(), &thing) != 0) {
      if (errno != ENOENT) return {};
      found.paths.push_back(next);
      found.lacks_only_last = ahead.empty();
      found.is_free = ahead.empty() && !has_followed_last;
      return {};
    }
    if (may_be_planted(thing, folder)) found.entries.push_back({.path = next, .uid = thing.st_uid});
    if (!S_ISLNK(thing.st_mode) || (ahead.empty() && !vet.follows_last && path.has_filename())) {
      if (!S_ISDIR(thing.st_mode) && !ahead.empty()) return {};
      reached = next;
      continue;
    }
    std::error_code error;
    const fs::path target = fs::read_symlink(root + next, error);
    if (error || ++links > most_links) return {};
    has_followed_last |= ahead.empty();
    ahead.insert(ahead.begin(), target.begin(), target.end());
  }
  return S_ISREG(thing.st_mode) ? reached : "";
}

// The dynamic loader that a program names, if any.
std::string loader_of(int fd) {
  Elf64_Ehdr header{};
  if (pread(fd, &header, sizeof header, 0) != sizeof header) return {};
  std::vector<Elf64_Phdr> parts(header.e_phnum);
  if (pread(fd, parts.data(), parts.size() * sizeof(Elf64_Phdr), static_cast<off_t>(header.e_phoff)) < 0)
    return {};
  const auto part = std::ranges::find(parts, PT_INTERP, &Elf64_Phdr::p_type);
  std::array<char, PATH_MAX + 1> name{};
  if (part == parts.end() || pread(fd, name.data(), PATH_MAX, static_cast<off_t>(part->p_offset)) < 0)
    return {};
  return name.data();
}

// Empty unless the file names one by its absolute path.
std::string interpreter_of(const std::string& file) {
  const int fd = open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY | O_NOFOLLOW);
  if (fd < 0) return {};
  std::string head(256, '\0');
  head.resize(std::max<ssize_t>(read(fd, head.data(), head.size()), 0));
  const std::string loader = head.starts_with(ELFMAG) ? loader_of(fd) : "";
  close(fd);
  if (loader.starts_with('/')) return loader;
  const std::size_t start = head.find_first_not_of(" \t", 2);
  if (!head.starts_with("#!") || start == head.npos || head[start] != '/') return {};
  return head.substr(start, head.find_first_of(std::string_view(" \t\n\0", 4), start) - start);
}

}  // namespace

local::Reply find_planted(const local::Vet& vet, const std::string& root) {
  local::Reply found;
  std::string file = walk(root, vet, found);
  for (int depth = 0; vet.runs && !file.empty() && depth < most_interpreters; ++depth) {
    const std::string interpreter = interpreter_of(root + file);
    file = interpreter.empty() ? "" : walk(root, {interpreter}, found);
  }
  return found;
}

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
