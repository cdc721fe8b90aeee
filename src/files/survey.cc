#include "files/survey.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <climits>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "likeness/sighting.h"
#include "os/fd.h"

namespace vproc::files {
namespace {

constexpr std::size_t most_in_folder = 8192, most_in_tree = 4096;

struct Listing {
  std::string folder;
  std::vector<std::string> names;
};

// Names cost far less than attributes, so a tree that is too large is given up cheaply.
std::optional<std::deque<Listing>> list(const std::string& top, bool is_deep) {
  std::deque<Listing> all{{top}};
  std::size_t room = is_deep ? most_in_tree : most_in_folder;
  for (std::size_t next = 0; next < all.size(); ++next) {
    Listing& listing = all[next];
    const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(listing.folder.c_str()), closedir);
    if (folder == nullptr) return std::nullopt;
    for (errno = 0; const dirent* entry = readdir(folder.get()); errno = 0) {
      const std::string_view name = entry->d_name;
      if (name == "." || name == "..") continue;
      if (room-- == 0 || (is_deep && entry->d_type == DT_UNKNOWN)) return std::nullopt;
      listing.names.emplace_back(name);
      if (!is_deep || entry->d_type != DT_DIR) continue;
      std::string below = listing.folder + '/' + listing.names.back();
      if (likeness::is_machines_own(below)) {
        listing.names.pop_back();
      } else {
        all.push_back({std::move(below)});
      }
    }
    if (errno != 0) return std::nullopt;
  }
  return all;
}

std::optional<std::uint64_t> digest_of_entry(int folder, const std::string& name, std::uint64_t seed) {
  struct statx found {};
  if (statx(folder, name.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
            STATX_BASIC_STATS, &found) != 0)
    return std::nullopt;
  std::array<std::uint64_t, 5> marks{XXH3_64bits(name.data(), name.size()), found.stx_mode};
  if (S_ISREG(found.stx_mode))
    marks = {marks[0], marks[1], found.stx_size, static_cast<std::uint64_t>(found.stx_mtime.tv_sec),
             found.stx_mtime.tv_nsec};
  if (S_ISLNK(found.stx_mode)) {
    std::array<char, PATH_MAX> text;
    const ssize_t size = readlinkat(folder, name.c_str(), text.data(), text.size());
    if (size < 0) return std::nullopt;
    marks[2] = XXH3_64bits(text.data(), size);
  }
  return XXH3_64bits_withSeed(marks.data(), sizeof marks, seed);
}

}  // namespace

std::uint64_t digest_of_folder(const std::string& path, bool is_deep) {
  const auto listings = list(path, is_deep);
  if (!listings) return 0;
  std::uint64_t digest = 1;
  for (const auto& [its_path, names] : *listings) {
    const os::Fd folder(open(its_path.c_str(), O_PATH | O_CLOEXEC));
    const std::uint64_t seed = XXH3_64bits(its_path.data(), its_path.size());
    for (const std::string& name : names) {
      const std::optional<std::uint64_t> entry = digest_of_entry(folder.get(), name, seed);
      if (!entry) return 0;
      digest += *entry;
    }
  }
  return digest;
}

}  // namespace vproc::files
