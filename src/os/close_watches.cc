#include "os/close_watches.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <vector>

namespace vproc::os {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> numbered_entries(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    if (std::isdigit(entry->path().filename().native().front()) != 0) entries.push_back(entry->path());
  }
  return entries;
}

std::uint64_t number_after(const std::string& line, std::string_view key) {
  const std::size_t at = line.find(key);
  return at == line.npos ? 0 : std::strtoull(&line[at + key.size()], nullptr, 16);
}

// "inotify wd:1 ino:9e7e sdev:800013 mask:8 ignored_mask:0". fanotify's lines and its bit are alike.
void add_watches(const fs::path& info, std::set<std::uint64_t>& watched) {
  std::ifstream lines(info);
  for (std::string line; std::getline(lines, line);) {
    if ((number_after(line, " mask:") & IN_CLOSE_WRITE) != 0) watched.insert(number_after(line, " ino:"));
  }
}

}  // namespace

// Our own processes watch nothing, and a daemon has thousands of descriptors.
std::set<std::uint64_t> find_close_watches() {
  if (geteuid() != 0) return {any_inode};
  std::set<std::uint64_t> watched;
  for (const fs::path& process : numbered_entries("/proc")) {
    if (std::string name; !(std::ifstream(process / "comm") >> name) || name.starts_with("vpd")) continue;
    for (const fs::path& descriptor : numbered_entries(process / "fd")) {
      std::error_code closed;
      const fs::path name = fs::read_symlink(descriptor, closed);
      if (name == "anon_inode:inotify" || name == "anon_inode:[fanotify]")
        add_watches(process / "fdinfo" / descriptor.filename(), watched);
    }
  }
  return watched;
}

}  // namespace vproc::os
