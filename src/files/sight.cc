#include "files/sight.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "files/digests.h"
#include "files/links.h"
#include "files/mount_table.h"
#include "files/own_mounts.h"
#include "likeness/link_walk.h"
#include "likeness/marks.h"
#include "os/mountinfo.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using likeness::FileUse;
using likeness::Sighting;

constexpr unsigned wanted = STATX_BASIC_STATS | STATX_MNT_ID | STATX_BTIME;

std::uint64_t digest_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }
std::int64_t nanoseconds(const statx_timestamp& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

// Calls `visit` with each entry's path for as long as it gives true. A folder that may not be read has none.
template <class Visit>
OrErrno<void> visit_entries(const std::string& folder, Visit visit) {
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    if (!visit(entry->path())) break;
  }
  if (is_no_answer(error.value())) return tl::unexpected(error.value());
  return {};
}

// A listing would read a thousand names to give the first. A folder that may not be read is not known to be.
OrErrno<bool> is_empty_folder(const std::string& path) {
  const os::Fd folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  alignas(dirent64) std::array<char, sizeof(dirent64)> entries{};
  ssize_t size = -1;
  while (folder && (size = getdents64(folder.get(), entries.data(), entries.size())) > 0) {
    for (ssize_t at = 0; at < size;) {
      const auto& entry = reinterpret_cast<const dirent64&>(entries.at(at));
      if (const std::string_view name = entry.d_name; name != "." && name != "..") return false;
      at += entry.d_reclen;
    }
  }
  if (size < 0 && is_no_answer(errno)) return tl::unexpected(errno);
  return size == 0;
}

class Sight {
 public:
  Sight(const likeness::Question& question, const os::Mounts& mounts)
      : question_(question), path_(question.file.path), mounts_(mounts) {}

  OrErrno<Sighting> run() {
    std::vector<std::size_t> ends{1};  // Of the root, and of each name.
    for (std::size_t at = 1; at < path_.size(); ++at) {
      if (path_[at] != '/' && (at + 1 == path_.size() || path_[at + 1] == '/')) ends.push_back(at + 1);
    }
    for (const std::size_t end : ends) {
      const OrErrno<bool> is_found = step(end, end == ends.back());
      if (!is_found) return tl::unexpected(is_found.error());
      if (!*is_found || seen_.last.is_served) break;
    }
    if (mount_ == nullptr) return Sighting{};
    seen_.names_left = ends.size() - seen_.inodes.size();
    if (question_.wants_links) note_links();
    return describe_last().map([this] { return std::move(seen_); });
  }

 private:
  OrErrno<bool> step(std::size_t end, bool is_last) {
    const std::string way = path_.substr(0, end);
    const bool follows = !is_last || question_.file.follows_last;
    const int flags = (is_last ? AT_NO_AUTOMOUNT : 0) | (follows ? 0 : AT_SYMLINK_NOFOLLOW);
    struct statx found {};
    if (statx(AT_FDCWD, way.c_str(), flags | AT_STATX_DONT_SYNC, wanted, &found) != 0)
      return is_no_answer(errno) ? OrErrno<bool>(tl::unexpected(errno)) : false;
    const auto mount = std::ranges::find(mounts_, found.stx_mnt_id, &mounts::Mount::id);
    if (mount == mounts_.end()) return tl::unexpected(EAGAIN);  // It has just been mounted.
    // Until its first use, the top of a FUSE mount has no times, and the inode 1 in place of its server's.
    if (mount->is_served() && found.stx_ctime.tv_sec == 0 &&
        statx(AT_FDCWD, way.c_str(), flags, wanted, &found) != 0 && is_no_answer(errno))
      return tl::unexpected(errno);
    // The asker's empty folder may be the very one that is served.
    const bool is_askers_bare = question_.bare_folder != 0 && question_.bare_folder == seen_.inodes.size();
    if (struct statx fresh{}; mount->is_served() && is_askers_bare &&
                              statx(AT_FDCWD, way.c_str(), flags | AT_STATX_FORCE_SYNC, wanted, &fresh) == 0)
      seen_.last.modified_ns = nanoseconds(fresh.stx_ctime);
    mount_ = &*mount;
    thing_ = found;
    seen_.last.is_served = mount->is_served() && !question_.enters_server;
    seen_.length = end;
    seen_.inodes.push_back(found.stx_ino);
    if (!is_askers_bare || mount->is_served()) return true;
    return visit_entries(way, std::bind_front(&Sight::seek_old_entry, this)).map([] { return true; });
  }

  void note_links() {
    const bool follows_last = seen_.length < path_.size() || question_.file.follows_last;
    likeness::walk_links(path_.substr(0, seen_.length), follows_last, [this](const std::string& name) {
      std::string text = text_of_link(name);
      if (!text.empty()) seen_.links[name] = text;
      return text;
    });
  }

  bool seek_old_entry(const fs::path& entry) {
    struct statx found {};
    if (statx(AT_FDCWD, entry.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, wanted,
              &found) != 0)
      return true;
    const statx_timestamp made = (found.stx_mask & STATX_BTIME) != 0 ? found.stx_btime : found.stx_ctime;
    seen_.has_filled_folder =
        nanoseconds(made) < question_.job_began_ns && !likeness::may_be_lacking(entry.native());
    return !seen_.has_filled_folder;
  }

  OrErrno<void> describe_last() {
    const std::string way = path_.substr(0, seen_.length);
    likeness::Stamp& last = seen_.last;
    seen_.type = thing_.stx_mode & S_IFMT;
    const os::Fd held(open(way.c_str(), O_PATH | O_CLOEXEC | (seen_.type == S_IFLNK ? O_NOFOLLOW : 0)));
    if (!held && is_no_answer(errno)) return tl::unexpected(errno);
    std::error_code gone;
    last.path = fs::read_symlink(in_proc(this_process, fmt::format("fd/{}", held.get())), gone);
    last.is_own = mount_->type == "autofs" && seen_.names_left == 0;  // Nobody has entered it yet.
    if (last.is_served || !last.path.starts_with('/') || mounts::is_kernels(last.path)) return {};
    last.is_recent = may_be_jobs_change(last.path, thing_, question_.job_began_ns);
    const std::string inside = last.path.substr(std::min(mount_->path.size(), last.path.size()));
    seen_.place = digest_of(fmt::format(
        "{} {} {}", boot_id(), mount_->device,
        ties::normal_path(fmt::format("{}/{}/{}", mount_->root, inside, path_.substr(seen_.length)))));
    if (seen_.type == S_IFDIR) return describe_folder(way);
    last.size = thing_.stx_size;
    last.modified_ns = nanoseconds(thing_.stx_mtime);
    if (seen_.type == S_IFLNK) last.digest = digest_of(fs::read_symlink(way, gone).native());
    if (seen_.type != S_IFREG) return {};
    seen_.is_runnable = (thing_.stx_mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    if (question_.file.kind == FileUse::Kind::change) return {};
    if (last.size > likeness::largest_digested && !question_.reads_large_files && !question_.file.is_opened)
      return {};
    return digest_of_file(way).map([&](std::uint64_t digest) { last.digest = digest; });
  }

  OrErrno<void> describe_folder(const std::string& way) {
    const bool is_listed = question_.file.kind == FileUse::Kind::list && seen_.names_left == 0;
    seen_.last.modified_ns = nanoseconds(thing_.stx_ctime);
    seen_.is_mount_top = (thing_.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
    const OrErrno<bool> is_bare = seen_.is_mount_top ? false : is_empty_folder(way);
    if (!is_bare) return tl::unexpected(is_bare.error());
    seen_.is_bare = *is_bare;
    if (!is_listed) return {};
    return visit_entries(way, [&](const fs::path& entry) {
      if (likeness::may_be_lacking(entry.native())) return true;
      seen_.last.digest += digest_of(entry.filename().native());
      ++seen_.entries;
      return true;
    });
  }

  const likeness::Question& question_;
  const std::string& path_;
  const os::Mounts& mounts_;
  Sighting seen_;
  // Of the last name that was found.
  const mounts::Mount* mount_ = nullptr;
  struct statx thing_ {};
};

}  // namespace

// It may also have put another user's file there, by a link or a rename.
bool may_be_jobs_change(const std::string& path, const struct statx& thing, std::int64_t job_began_ns) {
  if (nanoseconds(thing.stx_ctime) < job_began_ns) return false;
  if (!S_ISREG(thing.stx_mode) || thing.stx_uid == geteuid()) return true;
  const auto may_write = [](const fs::path& place) {
    return faccessat(AT_FDCWD, place.c_str(), W_OK, AT_EACCESS) == 0 || errno != EACCES;
  };
  return may_write(path) || may_write(fs::path(path).parent_path());
}

const std::string& boot_id() {
  static const std::string id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text;
  }();
  return id;
}

OrErrno<Sighting> sight(const likeness::Question& question) {
  const auto attempt = [&] {
    return own_mounts().and_then([&](const auto& all) { return Sight(question, *all).run(); });
  };
  // Each attempt may make an automounter mount one more.
  constexpr int most_attempts = 8;
  OrErrno<Sighting> seen = attempt();
  for (int made = 1; made < most_attempts && !seen && seen.error() == EAGAIN; ++made) seen = attempt();
  return seen;
}

}  // namespace vproc::files
