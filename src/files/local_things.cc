// Tend: looking at, copying and removing things of the machine's own.
#include <fcntl.h>
#include <fmt/core.h>
#include <fnmatch.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <set>

#include "base/callbacks.h"
#include "files/acting_as.h"
#include "files/kernel_things.h"
#include "files/links.h"
#include "files/operations.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using local::Arrival;
using local::Entry;
using local::Reply;
using Outcome = OrErrno<Reply>;

constexpr std::size_t most_entries = 50'000, most_bytes_of_paths = 16 << 20;
constexpr std::size_t block_size = 1 << 16;
constexpr int deepest_folder = 256;
constexpr const char* acl_attribute = "system.posix_acl_access";

tl::unexpected<int> failure(int error = errno) { return tl::unexpected(error); }

class Handle {
 public:
  explicit Handle(int fd) : fd_(fd), error_(fd < 0 ? errno : 0) {}
  Handle(int folder, const std::string& name, int flags, mode_t mode = 0)
      : Handle(openat(folder, name.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY, mode)) {}
  Handle(Handle&& other) noexcept : fd_(std::exchange(other.fd_, -1)), error_(other.error_) {}
  Handle& operator=(Handle other) noexcept {
    std::swap(fd_, other.fd_);
    error_ = other.error_;
    return *this;
  }
  ~Handle() {
    if (fd_ >= 0) close(fd_);
  }

  static Handle failed(int error) {
    errno = error;
    return Handle(-1);
  }

  int fd() const { return fd_; }
  int error() const { return error_; }  // Of the open.
  std::string path() const { return fmt::format("/proc/self/fd/{}", fd_); }
  int close_now() { return close(std::exchange(fd_, -1)) == 0 ? 0 : errno; }

 private:
  int fd_, error_;
};

OrErrno<struct statx> status_at(int folder, const std::string& name) {
  struct statx found {};
  if (statx(folder, name.c_str(), AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH,
            STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID, &found) != 0)
    return failure();
  return found;
}

OrErrno<struct statx> status_of(const Handle& file) {
  return file.error() != 0 ? failure(file.error()) : status_at(file.fd(), "");
}

// A name, and the folder that holds it. No link was followed on the way there.
struct Spot {
  Handle folder;
  std::string name;

  OrErrno<struct statx> status() const {
    return folder.error() != 0 ? failure(folder.error()) : status_at(folder.fd(), name);
  }
  Handle open(int flags) const {
    return folder.error() != 0 ? Handle::failed(folder.error()) : Handle(folder.fd(), name, flags);
  }
};

Spot walk_to(const fs::path& path) {
  Handle folder(AT_FDCWD, "/", O_PATH | O_DIRECTORY);
  for (const fs::path& name : path.parent_path().relative_path()) {
    if (folder.error() != 0) break;
    folder = Handle(folder.fd(), name, O_PATH | O_DIRECTORY);
  }
  return {std::move(folder), path.filename()};
}

Duration time_of(const statx_timestamp& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }
Duration now() { return std::chrono::system_clock::now().time_since_epoch(); }
Duration birth_of(const struct statx& status) {
  return (status.stx_mask & STATX_BTIME) != 0 ? time_of(status.stx_btime) : Duration{};
}
bool is_ours(const struct statx& status) { return status.stx_uid == ActingAs::user(); }
bool is_mount_point(const struct statx& status) {
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool is_same_inode(const struct statx& status, const Entry& entry) {
  return status.stx_ino == entry.inode && birth_of(status).count() == entry.born_ns;
}
// Every tmpfs counts its inodes from 1, so two machines can give one number to two things in one tick of the
// clock. This tells them apart. Empty on other mounts.
std::string volume_of(const Handle& thing) {
  struct statfs mount {};
  if (fstatfs(thing.fd(), &mount) != 0 || mount.f_type != TMPFS_MAGIC) return {};
  return {reinterpret_cast<const char*>(&mount.f_fsid), sizeof mount.f_fsid};
}
bool is_the_original(const Handle& thing, const struct statx& status, const Entry& entry) {
  return is_same_inode(status, entry) && (S_ISLNK(entry.mode) || volume_of(thing) == entry.volume);
}
bool has_same_size_and_time(const struct statx& status, const Entry& entry) {
  return status.stx_size == entry.size && time_of(status.stx_mtime).count() == entry.modified_ns;
}

std::string acl_of(const Handle& file, const char* attribute = acl_attribute) {
  std::string acl(std::max<ssize_t>(getxattr(file.path().c_str(), attribute, nullptr, 0), 0), '\0');
  if (!acl.empty()) getxattr(file.path().c_str(), attribute, acl.data(), acl.size());
  return acl;
}

bool exists(const Thing& thing) {
  if (thing.kind > Thing::Kind::socket || !thing.name.starts_with('/')) return exists_in_kernel(thing);
  struct stat found {};
  return lstat(thing.name.c_str(), &found) == 0 || (errno != ENOENT && errno != ENOTDIR);
}

// A network file system also sends all of a file's dirty pages at the close of any descriptor that may write.
// But a watcher would take that for the end of the writing.
int flush(const std::string& path) {
  if (std::error_code ignored; !fs::is_regular_file(path, ignored)) return 0;
  Handle reader(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  if (reader.error() == 0) return fdatasync(reader.fd()) == 0 || errno == EINVAL ? reader.close_now() : errno;
  Handle writer(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  return writer.error() == 0 ? writer.close_now() : 0;
}

Outcome carry_out(const local::Look& look) {
  Reply reply{.now_ns = now().count()};
  for (const Thing& thing : look.things) {
    reply.exist.push_back(exists(thing) ? 1 : 0);
    if (reply.exist.back() != 0 && look.stops_at_first) return reply;
  }
  for (const std::string& path : look.flush) {
    if (const int error = flush(path)) return failure(error);
  }
  return reply;
}

// The kernel grants a write lease only if nobody else has the file open or mapped. Should somebody open it
// in the instant that we hold the lease, we get a signal that is ignored.
bool is_open_elsewhere(const Handle& file) {
  fcntl(file.fd(), F_SETSIG, SIGURG);
  return fcntl(file.fd(), F_SETLEASE, F_WRLCK) != 0 && errno == EAGAIN;
}

OrErrno<std::string> target_of(const Spot& link) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = readlinkat(link.folder.fd(), link.name.c_str(), target.data(), target.size());
  if (size < 0) return failure();
  target.resize(size);
  return target;
}

OrErrno<std::vector<std::string>> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error))
    names.push_back(entry->path().filename());
  if (error) return failure(error.value());
  return names;
}

Entry describe(const std::string& path, std::uint64_t mount, bool may_be_mount_point) {
  const Spot spot = walk_to(path);
  const Handle thing = spot.open(O_PATH);
  const auto status = status_of(thing);
  if (!status) return {.path = path, .error = status.error()};
  const Duration birth = birth_of(*status);
  Entry entry{.path = path,
              .mode = status->stx_mode,
              .modified_ns = time_of(status->stx_mtime).count(),
              .age = now() - (birth != Duration{} ? birth : time_of(status->stx_ctime)),
              .error = is_mount_point(*status) && !may_be_mount_point ? EXDEV : 0,
              .uid = status->stx_uid,
              .gid = status->stx_gid,
              .acl = S_ISLNK(status->stx_mode) ? "" : acl_of(thing),
              .inode = status->stx_ino,
              .device = makedev(status->stx_dev_major, status->stx_dev_minor),
              .has_other_names = S_ISREG(status->stx_mode) && status->stx_nlink > 1,
              .born_ns = birth.count(),
              .unchanged_for = now() - time_of(status->stx_ctime),
              .is_strangers = !is_ours(*status) && !ActingAs::is_root(),
              .is_on_other_mount = status->stx_mnt_id != mount};
  if (S_ISREG(entry.mode) && entry.error == 0) {
    const Handle file = spot.open(O_RDONLY);
    entry.size = status->stx_size;
    entry.error = file.error();
    entry.is_in_use = file.error() == 0 && is_open_elsewhere(file);
  }
  if (S_ISSOCK(entry.mode)) entry.is_in_use = is_bound(path);
  if (S_ISLNK(entry.mode)) entry.target = target_of(spot).value_or("");
  entry.volume = volume_of(thing);
  return entry;
}

Outcome carry_out(const local::Survey& survey) {
  const ActingAs maker(survey.maker);
  if (maker.error() != 0) return failure(maker.error());
  const auto place = status_at(AT_FDCWD, survey.place + "/");
  if (!place) return failure(place.error());
  Reply reply{.entries = {describe(survey.path, place->stx_mnt_id, !survey.whole)}};
  for (std::size_t next = 0, bytes = 0; survey.whole && next < reply.entries.size(); ++next) {
    const Entry folder = reply.entries[next];
    if (!S_ISDIR(folder.mode) || folder.error != 0 || folder.is_strangers) continue;
    const Handle opened = walk_to(folder.path).open(O_PATH | O_DIRECTORY);
    const auto names = opened.error() != 0 ? failure(opened.error()) : names_in(opened.path());
    if (!names) {
      reply.entries[next].error = names.error();
      continue;
    }
    for (const std::string& name : *names) {
      reply.entries.push_back(describe(fmt::format("{}/{}", folder.path, name), place->stx_mnt_id, false));
      const Entry& entry = reply.entries.back();
      bytes += entry.path.size() + entry.target.size() + entry.acl.size();
      if (reply.entries.size() > most_entries || bytes > most_bytes_of_paths) return failure(E2BIG);
    }
  }
  std::erase_if(reply.entries, [](const Entry& entry) { return entry.error == ENOENT; });
  return reply;
}

Outcome carry_out(const local::Match& match) {
  std::vector<std::string> paths{match.path};
  if (!match.pattern.empty()) {
    paths.clear();
    for (const std::string& name : names_in(match.path).value_or(std::vector<std::string>{})) {
      if (fnmatch(match.pattern.c_str(), name.c_str(), FNM_PERIOD) == 0)
        paths.push_back(match.path + "/" + name);
    }
  }
  for (const std::string& path : paths) {
    const auto status = status_at(AT_FDCWD, path);
    if (status && (match.of_any_user || is_ours(*status))) {
      const Duration changed = time_of(status->stx_ctime), present = now();
      const Duration birth = birth_of(*status) != Duration{} ? birth_of(*status) : changed;
      const Handle thing(AT_FDCWD, path, O_PATH);
      return Reply{.entries = {{.path = path,
                                .mode = status->stx_mode,
                                .size = status->stx_size,
                                .modified_ns = time_of(status->stx_mtime).count(),
                                .age = present - birth,
                                .uid = status->stx_uid,
                                .gid = status->stx_gid,
                                .acl = acl_of(thing),
                                .default_acl = acl_of(thing, "system.posix_acl_default"),
                                .inode = status->stx_ino,
                                .born_ns = birth.count(),
                                .unchanged_for = present - changed}}};
    }
  }
  return {};
}

OrErrno<std::string> read_at(const Handle& file, std::uint64_t offset, std::size_t limit) {
  if (file.error() != 0) return failure(file.error());
  std::string bytes(limit, '\0');
  const ssize_t size = pread(file.fd(), bytes.data(), limit, static_cast<off_t>(offset));
  if (size < 0) return failure();
  bytes.resize(size);
  return bytes;
}

Outcome carry_out(const local::Read& read) {
  const ActingAs maker(read.entry.maker);
  if (maker.error() != 0) return failure(maker.error());
  const Handle file = walk_to(read.entry.path).open(O_RDONLY);
  auto bytes = read_at(file, read.offset, read.limit);
  if (!bytes) return failure(bytes.error());
  const auto status = status_of(file);
  if (!status || !is_same_inode(*status, read.entry) || !has_same_size_and_time(*status, read.entry))
    return failure(ESTALE);
  return Reply{.bytes = std::move(*bytes)};
}

bool have_same_bytes(const Handle& one, const Handle& other) {
  for (std::uint64_t offset = 0;; offset += block_size) {
    const auto block = read_at(one, offset, block_size);
    if (!block || block != read_at(other, offset, block_size)) return false;
    if (block->empty()) return true;
  }
}

int write_piece(const Handle& draft, const local::Put& put) {
  const auto end = static_cast<off_t>(put.offset + put.bytes.size());
  if (put.bytes.find_first_not_of('\0') == std::string::npos)
    return ftruncate(draft.fd(), end) == 0 ? 0 : errno;
  for (std::string_view rest = put.bytes; !rest.empty();) {
    const ssize_t written = pwrite(draft.fd(), rest.data(), rest.size(), end - std::ssize(rest));
    if (written < 0) return errno;
    rest.remove_prefix(written);
  }
  return 0;
}

// Drafts stay open between their pieces, since most have no name.
class OpenDrafts {
 public:
  std::optional<Handle> take(const std::string& name) {
    const std::scoped_lock guard(mutex_);
    auto entry = drafts_.extract(name);
    return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
  }
  void keep(const std::string& name, Handle draft) {
    const std::scoped_lock guard(mutex_);
    drafts_.emplace(name, std::move(draft));
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Handle> drafts_;
};
OpenDrafts open_drafts;

bool give_name(const Handle& draft, int folder, const std::string& name) {
  return linkat(AT_FDCWD, draft.path().c_str(), folder, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

// Gives something new its owner, group and mode. A group that cannot be given is no loss if it counts for
// nothing. As on one machine, a folder with the setgid bit has its own group prevail over the user's usual
// one.
int give_rights(const Spot& spot, const Handle& thing, const Entry& entry) {
  const auto folder = status_of(spot.folder);
  const bool inherits_group = folder && (folder->stx_mode & S_ISGID) != 0 && entry.gid == ActingAs::group();
  const auto unchanged = static_cast<uid_t>(-1);
  if (fchownat(thing.fd(), "", ActingAs::is_root() ? entry.uid : unchanged,
               inherits_group ? unchanged : entry.gid, AT_EMPTY_PATH) != 0 &&
      (ActingAs::is_root() || (entry.mode >> 3 & S_IRWXO) != (entry.mode & S_IRWXO))) {
    return errno;
  }
  if (S_ISLNK(entry.mode)) return 0;
  const std::string path = thing.path();
  if (!entry.acl.empty() && setxattr(path.c_str(), acl_attribute, entry.acl.data(), entry.acl.size(), 0) != 0)
    return errno;
  if (S_ISDIR(entry.mode) && local::is_kept_closed(entry.mode))
    return chmod(path.c_str(), local::kept_closed) == 0 ? 0 : errno;
  const mode_t of_folder = (entry.mode & (S_ISGID | S_ISVTX)) | S_IRWXU | (inherits_group ? S_ISGID : 0);
  return chmod(path.c_str(), (entry.mode & ACCESSPERMS) | (S_ISDIR(entry.mode) ? of_folder : 0)) == 0 ? 0
                                                                                                      : errno;
}

int set_time(const Handle& file, const Entry& entry) {
  const timespec modified{entry.modified_ns / 1'000'000'000, entry.modified_ns % 1'000'000'000};
  const std::array times{modified, modified};
  return futimens(file.fd(), times.data()) == 0 ? 0 : errno;
}

// What is written into a file shows under all its names.
bool has_names_left_out(const struct statx& older, const local::Put& put) {
  if (older.stx_nlink == 1 || put.was_renamed) return false;
  const auto is_older = [&](const std::string& name) {
    const auto found = walk_to(name).status();
    return found && found->stx_ino == older.stx_ino && found->stx_mnt_id == older.stx_mnt_id;
  };
  return 1 + std::ranges::count_if(put.other_names, is_older) != older.stx_nlink;
}

// To take one name from a file changes it under its other names too. This knows the changes that were ours.
class OwnChanges {
 public:
  Duration last_other_change(const struct statx& file) {
    const std::scoped_lock guard(mutex_);
    const auto known = before_.find({file.stx_ino, time_of(file.stx_ctime)});
    return known != before_.end() ? known->second : time_of(file.stx_ctime);
  }
  void note_name_taken(const Handle& file, const struct statx& before) {
    constexpr std::size_t most_known = 4096;
    const auto after = status_of(file);
    if (!after || after->stx_nlink == 0) return;
    const Duration earlier = last_other_change(before);
    const std::scoped_lock guard(mutex_);
    if (before_.size() == most_known) before_.clear();
    before_[{after->stx_ino, time_of(after->stx_ctime)}] = earlier;
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, Duration>, Duration> before_;  // By inode and time of our change.
};
OwnChanges own_changes;

// A file that is written again keeps its group, and is open to nobody new.
int replace(const Spot& spot, const Handle& draft, const Handle& other, const struct statx& older,
            const local::Put& put) {
  if (!put.replaces || own_changes.last_other_change(older).count() >= put.made_after_ns ||
      has_names_left_out(older, put) || acl_of(other) != acl_of(draft) || is_open_elsewhere(other))
    return EEXIST;
  if (!ActingAs::is_root() && (older.stx_mode & S_IWUSR) == 0) return EACCES;
  const mode_t mode = put.entry.mode & ACCESSPERMS & (older.stx_mode | S_IXUSR | S_IXGRP | S_IXOTH);
  const bool keeps_own_rights = put.was_renamed && put.entry.has_other_names;  // Which those names share.
  if (!keeps_own_rights && (fchown(draft.fd(), older.stx_uid, older.stx_gid) != 0 ||
                            fchmod(draft.fd(), mode | (older.stx_mode & 0111)) != 0))
    return errno;
  const int folder = spot.folder.fd();
  if (!give_name(draft, folder, put.draft) && errno != EEXIST) return errno;
  if (renameat(folder, put.draft.c_str(), folder, spot.name.c_str()) != 0) return errno;
  own_changes.note_name_taken(other, older);
  return 0;
}

// Gives a finished draft its name.
OrErrno<Arrival> publish(const Spot& spot, const Handle& draft, const local::Put& put) {
  const Entry& entry = put.entry;
  if (put.link_to.empty()) {
    if (const int error = give_rights(spot, draft, entry)) return failure(error);
    if (const int error = set_time(draft, entry)) return failure(error);
  }
  if (give_name(draft, spot.folder.fd(), spot.name)) return Arrival::made;
  if (errno != EEXIST) return failure();

  if (const auto found = spot.status(); !found || !S_ISREG(found->stx_mode)) return failure(EEXIST);
  const Handle other = spot.open(O_RDONLY);
  const auto older = status_of(other);
  if (!older || !S_ISREG(older->stx_mode) || older->stx_uid != entry.uid) return failure(EEXIST);
  const bool has_same_bytes = older->stx_size == entry.size && have_same_bytes(draft, other);
  if (is_the_original(other, *older, entry) && (has_same_bytes || entry.born_ns != 0)) return Arrival::same;
  if (has_same_bytes && has_same_size_and_time(*older, entry)) return Arrival::merged;  // An earlier copy.
  // An empty file keeps its inode, which somebody may be about to lock.
  int error = has_same_bytes && entry.size == 0 ? EEXIST : replace(spot, draft, other, *older, put);
  if (error == EEXIST && has_same_bytes && (put.replaces || entry.size == 0))
    error = time_of(older->stx_mtime).count() < put.made_after_ns ? set_time(other, entry) : 0;
  if (error != 0) return failure(error);
  return Arrival::merged;
}

Handle open_draft(const Spot& spot, const local::Put& put) {
  if (put.offset != 0) {
    std::optional<Handle> kept = open_drafts.take(put.draft);
    return kept ? std::move(*kept) : Handle::failed(ESTALE);
  }
  Handle nameless(spot.folder.fd(), ".", O_RDWR | O_TMPFILE, 0600);
  if (nameless.error() != EOPNOTSUPP) return nameless;
  return {spot.folder.fd(), put.draft, O_RDWR | O_CREAT | O_EXCL, 0600};
}

OrErrno<Arrival> put_link(const Spot& spot, const local::Put& put) {
  const Handle copy = walk_to(put.link_to).open(O_RDONLY);
  const auto status = status_of(copy), folder = status_of(spot.folder);
  if (!status || !folder || !S_ISREG(status->stx_mode) || status->stx_uid != put.entry.uid ||
      !has_same_size_and_time(*status, put.entry) || status->stx_mnt_id != folder->stx_mnt_id)
    return failure(ESTALE);
  const OrErrno<Arrival> arrival = publish(spot, copy, put);
  unlinkat(spot.folder.fd(), put.draft.c_str(), 0);
  return arrival;
}

OrErrno<Arrival> put_file(const Spot& spot, const local::Put& put) {
  if (!put.link_to.empty()) return put_link(spot, put);
  Handle draft = open_draft(spot, put);
  if (draft.error() != 0) return failure(draft.error());
  const int error = write_piece(draft, put);
  if (error == 0 && !put.is_last()) {
    open_drafts.keep(put.draft, std::move(draft));
    return Arrival::made;
  }
  const OrErrno<Arrival> arrival = error == 0 ? publish(spot, draft, put) : failure(error);
  unlinkat(spot.folder.fd(), put.draft.c_str(), 0);
  return arrival;
}

// What is put in the older folder must be open to nobody who could not enter the original.
bool is_as_private(const struct statx& older, const Entry& entry) {
  if ((entry.mode & S_IXOTH) != 0 || local::is_kept_closed(entry.mode)) return true;
  if (local::is_kept_closed(older.stx_mode)) return false;
  const bool lets_group_in = (entry.mode & S_IXGRP) != 0 && older.stx_gid == entry.gid;
  return (older.stx_uid == entry.uid || is_ours(older)) && (older.stx_mode & S_IXOTH) == 0 &&
         (lets_group_in || (older.stx_mode & S_IXGRP) == 0);
}

// A folder, link or FIFO that is there already will do, if it is like the entry.
OrErrno<Arrival> merge(const Spot& spot, const local::Put& put) {
  const Entry& entry = put.entry;
  const Handle thing = spot.open(O_PATH);
  const auto older = status_of(thing);
  if (!older || (older->stx_mode & S_IFMT) != (entry.mode & S_IFMT)) return failure(EEXIST);
  if (S_ISLNK(entry.mode) && target_of(spot) != entry.target) return failure(EEXIST);
  if (S_ISDIR(entry.mode) ? !is_as_private(*older, entry) : older->stx_uid != entry.uid)
    return failure(EEXIST);
  if (is_the_original(thing, *older, entry)) return Arrival::same;
  if (S_ISDIR(entry.mode) && put.replaces && birth_of(*older).count() < put.made_after_ns &&
      names_in(thing.path()) != std::vector<std::string>{})
    return failure(EEXIST);
  return Arrival::merged;
}

OrErrno<Arrival> put_other(const Spot& spot, const local::Put& put) {
  const Entry& entry = put.entry;
  const int folder = spot.folder.fd();
  const char* name = spot.name.c_str();
  int result = 0;
  if (S_ISDIR(entry.mode)) {
    result = mkdirat(folder, name, S_IRWXU);
  } else if (S_ISLNK(entry.mode)) {
    result = symlinkat(entry.target.c_str(), folder, name);
  } else if (S_ISFIFO(entry.mode)) {
    result = mkfifoat(folder, name, 0);
  } else {
    return failure(EOPNOTSUPP);
  }
  if (result != 0) return errno == EEXIST ? merge(spot, put) : failure();
  // The folder's owner may have put something else there already.
  const Handle thing = spot.open(O_PATH);
  const auto made = status_of(thing);
  if (!made || !is_ours(*made) || (made->stx_mode & S_IFMT) != (entry.mode & S_IFMT)) return failure(EEXIST);
  if (const int error = give_rights(spot, thing, entry)) return failure(error);
  return Arrival::made;
}

Outcome carry_out(const local::Put& put) {
  const ActingAs maker(put.entry.maker);
  if (maker.error() != 0) return failure(maker.error());
  const Spot spot = walk_to(put.entry.path);
  if (spot.folder.error() != 0) return failure(spot.folder.error());
  const OrErrno<Arrival> arrival = S_ISREG(put.entry.mode) ? put_file(spot, put) : put_other(spot, put);
  return arrival.map([](Arrival how) { return Reply{.arrival = how}; });
}

Outcome carry_out(const local::Seal& seal) {
  const ActingAs maker(seal.entry.maker);
  if (maker.error() != 0) return failure(maker.error());
  const Handle folder = walk_to(seal.entry.path).open(O_PATH | O_DIRECTORY);
  const auto status = status_of(folder);
  if (!status) return failure(status.error());
  if (chmod(folder.path().c_str(), status->stx_mode & (seal.entry.mode | ~S_IRWXU) & ALLPERMS) != 0)
    return failure();
  return {};
}

Outcome carry_out(const local::Discard& draft) {
  const Spot spot = walk_to(draft.path);
  open_drafts.take(spot.name);
  unlinkat(spot.folder.fd(), spot.name.c_str(), 0);
  return {};
}

Outcome carry_out(const local::Follow& follow) {
  Reply reply;
  std::ranges::transform(follow.paths, std::back_inserter(reply.paths), follow_links);
  for (const std::string& path : std::vector(reply.paths)) {
    if (std::error_code ignored; !path.starts_with("/proc/") && fs::is_fifo(path, ignored))
      reply.paths.push_back(path);
  }
  return reply;
}

Outcome carry_out(const local::Vet& vet) { return find_planted(vet); }

// Of this machine's processes, as far as the user may see them.
std::set<std::string> working_folders() {
  std::set<std::string> folders;
  for (const std::string& name : names_in("/proc").value_or(std::vector<std::string>{})) {
    std::error_code ignored;
    folders.insert(fs::read_symlink(fmt::format("/proc/{}/cwd", name), ignored));
  }
  return folders;
}

// Only a lease shows that nobody has a file open, so one that cannot be had keeps the file.
void take_away(const Entry& entry) {
  const Spot spot = walk_to(entry.path);
  const bool is_file = S_ISREG(entry.mode);
  const Handle thing = spot.open(is_file ? O_RDONLY : O_PATH);
  if (is_file && (fcntl(thing.fd(), F_SETSIG, SIGURG) != 0 || fcntl(thing.fd(), F_SETLEASE, F_WRLCK) != 0))
    return;
  const auto status = status_of(thing);
  if (!status || !is_same_inode(*status, entry) || (is_file && !has_same_size_and_time(*status, entry)))
    return;
  unlinkat(spot.folder.fd(), spot.name.c_str(), S_ISDIR(entry.mode) ? AT_REMOVEDIR : 0);
  if (is_file) own_changes.note_name_taken(thing, *status);
}

void change_mode_of_closed_folder(const Entry& entry, mode_t mode) {
  if (!S_ISDIR(entry.mode) || (entry.mode & S_IRWXU) == S_IRWXU) return;
  const ActingAs maker(entry.maker);
  const Handle folder = walk_to(entry.path).open(O_PATH | O_DIRECTORY);
  if (const auto status = status_of(folder); maker.error() == 0 && status && is_same_inode(*status, entry))
    chmod(folder.path().c_str(), mode & ALLPERMS);
}

Outcome carry_out(const local::Take& take) {
  const bool has_folder =
      std::ranges::any_of(take.entries, [](const Entry& entry) { return S_ISDIR(entry.mode); });
  const std::set<std::string> in_use = has_folder ? working_folders() : std::set<std::string>{};
  for (const Entry& entry : take.entries) change_mode_of_closed_folder(entry, entry.mode | S_IRWXU);
  for (auto entry = take.entries.rbegin(); entry != take.entries.rend(); ++entry) {
    change_mode_of_closed_folder(*entry, entry->mode);
    const ActingAs maker(entry->maker);
    if (maker.error() == 0 && !in_use.contains(entry->path)) take_away(*entry);
  }
  return {};
}

// True if it cannot be told.
bool kernel_lists_record_lock_on(const Handle& file) {
  const auto status = status_of(file);
  std::ifstream list("/proc/locks");
  if (!status || !list) return true;
  const std::string name =
      fmt::format(" {:02x}:{:02x}:{} ", status->stx_dev_major, status->stx_dev_minor, status->stx_ino);
  for (std::string line; std::getline(list, line);) {
    if (line.find(name) != line.npos && line.find(" FLOCK ") == line.npos) return true;
  }
  return list.bad();
}

// Whether what is in the way of that lock is kept by a file server, and not by this kernel. The kernel names
// the holder of one of its own alike to both kinds of test. For a server's, it gives -1 only to the open
// file's kind. Locks may change between the tests, and the list may miss one, so both signs are needed.
bool is_kept_by_server(const Handle& file, const struct flock& wanted) {
  for (const int command : {F_GETLK, F_OFD_GETLK, F_GETLK}) {
    struct flock found = wanted;
    if (fcntl(file.fd(), command, &found) != 0 || found.l_type == F_UNLCK ||
        (found.l_pid == -1) != (command == F_OFD_GETLK))
      return false;
  }
  return !kernel_lists_record_lock_on(file);
}

// /proc/locks leaves out a lock whose taker has ended. EWOULDBLOCK is for a lease, which only an unused file
// has.
Outcome carry_out(const local::TestLock& test) {
  Handle file(AT_FDCWD, test.path, O_RDONLY);
  if (file.error() == EACCES) file = Handle(AT_FDCWD, test.path, O_WRONLY);
  if (std::ranges::count(std::array{ENOENT, ENOTDIR, ELOOP, EACCES, EWOULDBLOCK}, file.error()) != 0)
    return {};
  struct flock lock {};
  lock.l_type = test.only_for_writing ? F_RDLCK : F_WRLCK;
  lock.l_start = static_cast<off_t>(test.range.start);
  lock.l_len = test.range.length_for_fcntl();
  if (file.error() != 0) return failure(file.error());
  const struct flock wanted = lock;
  if (fcntl(file.fd(), F_OFD_GETLK, &lock) != 0) return failure();
  if (test.passes_over_servers && lock.l_type != F_UNLCK && is_kept_by_server(file, wanted)) return {};
  const bool is_held =
      lock.l_type != F_UNLCK ||
      (!test.only_of_records && flock(file.fd(), (test.only_for_writing ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0);
  if (!test.only_of_records) flock(file.fd(), LOCK_UN);
  return Reply{.exist = {static_cast<std::uint8_t>(is_held)}};
}

// Nobody else can have moved a link of the user's with this text to a marker's name. Anybody can read it
// before the folder is made, so it must not name that.
std::string marker_text(const std::string& marker) {
  return fmt::format("marker {}", fs::path(marker).filename().native());
}

// It is a small file where there can be no links.
int make_marker(const std::string& path, const std::string& text) {
  if (symlink(text.c_str(), path.c_str()) == 0) return 0;
  if (errno != EPERM && errno != EOPNOTSUPP && errno != ENOSYS) return errno;
  Handle file(AT_FDCWD, path, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (file.error() != 0) return file.error();
  const int error = write(file.fd(), text.data(), text.size()) < 0 ? errno : file.close_now();
  if (error != 0) unlink(path.c_str());
  return error;
}

bool is_marked(const local::Remove& removal) {
  const auto marker = status_at(AT_FDCWD, removal.marker);
  if (!marker || !is_ours(*marker)) return false;
  const std::string text = marker_text(removal.marker);
  if (S_ISREG(marker->stx_mode))
    return read_at(Handle(AT_FDCWD, removal.marker, O_RDONLY), 0, text.size() + 1) == text;
  std::error_code ignored;
  return fs::read_symlink(removal.marker, ignored) == text;
}

Outcome carry_out(const local::MakeFolder& folder) {
  if (const int error = make_marker(folder.marker, marker_text(folder.marker))) return failure(error);
  if (mkdir(folder.path.c_str(), S_IRWXU) != 0) {
    const int error = errno;
    unlink(folder.marker.c_str());
    return failure(error);
  }
  return status_at(AT_FDCWD, folder.path).map([](const struct statx& made) {
    return Reply{.inode = made.stx_ino};
  });
}

// Builds leave folders that even their owner may not change.
void remove_contents(const Handle& folder, int depth) {
  const auto status = status_of(folder);
  if (!status || is_mount_point(*status) || depth == deepest_folder) return;
  chmod(folder.path().c_str(), S_IRWXU);
  for (const std::string& name : names_in(folder.path()).value_or(std::vector<std::string>{})) {
    if (unlinkat(folder.fd(), name.c_str(), 0) == 0) continue;
    remove_contents(Handle(folder.fd(), name, O_PATH | O_DIRECTORY), depth + 1);
    unlinkat(folder.fd(), name.c_str(), AT_REMOVEDIR);
  }
}

int empty_out(const local::Remove& removal) {
  const Handle folder(AT_FDCWD, removal.path, O_PATH | O_DIRECTORY);
  const auto status = status_of(folder);
  if (!status) return status.error();
  const bool is_private = (status->stx_mode & (S_IWGRP | S_IWOTH)) == 0;
  const bool is_as_made = removal.inode == status->stx_ino;
  // A file server may give root's folder to nobody.
  if (!(is_ours(*status) && (is_private || is_as_made)) && !(is_private && is_as_made)) return EPERM;
  remove_contents(folder, 0);
  return 0;
}

// The marker goes before the folder's name is free, and after its contents, so a crash costs an empty folder
// at most.
Outcome carry_out(const local::Remove& removal) {
  if (!removal.inode && !is_marked(removal)) return {};
  const int error = empty_out(removal);
  unlink(removal.marker.c_str());
  if (error != 0) return error == ENOENT ? Outcome() : failure(error);
  if (rmdir(removal.path.c_str()) != 0 && errno != ENOENT) return failure();
  return {};
}

}  // namespace

Tend Tend::of(local::Request request) {
  const auto of_look = [](const local::Look& look) {
    return !look.flush.empty() ? look.flush.front() : !look.things.empty() ? look.things.front().name : "";
  };
  const auto of_take = [](const local::Take& take) {
    return take.entries.empty() ? "" : take.entries.front().path;
  };
  const auto of_follow = [](const local::Follow& follow) {
    return follow.paths.empty() ? "" : follow.paths.front();
  };
  const auto of_other = [](const auto& other) {
    if constexpr (requires { other.entry; }) {
      return other.entry.path;
    } else {
      return other.path;
    }
  };
  std::string path = std::visit(Overloaded{of_look, of_take, of_follow, of_other}, request);
  return {std::move(path), std::move(request)};
}

OrErrno<local::Reply> Tend::perform() const {
  return std::visit([](const auto& one) { return carry_out(one); }, request);
}

}  // namespace vproc::files
