// Tend: looking at things of the machine's own, and making and removing temporary folders.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/callbacks.h"
#include "files/checkpoints.h"
#include "files/folders.h"
#include "files/kernel_things.h"
#include "files/links.h"
#include "files/log_files.h"
#include "files/operations.h"
#include "files/run_marks.h"
#include "files/tmpdir.h"
#include "os/empty_folder.h"
#include "os/own_folder.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using local::Reply;
using Outcome = OrErrno<Reply>;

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

bool is_ours(const struct statx& status) { return status.stx_uid == geteuid(); }
bool exists(const Thing& thing, OpenSockets& sockets) {
  if (thing.is_numbered_socket()) return sockets.has(thing);
  if (thing.kind > Thing::Kind::socket || !thing.name.starts_with('/')) return exists_in_kernel(thing);
  if (thing.kind == Thing::Kind::socket && !may_be_bound_here(thing.name)) return false;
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
  Reply reply;
  OpenSockets sockets;
  for (const Thing& thing : look.things) {
    reply.exist.push_back(exists(thing, sockets) ? 1 : 0);
    if (reply.exist.back() != 0 && look.stops_at_first) return reply;
  }
  for (const std::string& path : look.flush) {
    if (const int error = flush(path)) return failure(error);
  }
  return reply;
}

OrErrno<std::vector<std::string>> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error))
    names.push_back(entry->path().filename());
  if (error) return failure(error.value());
  return names;
}

OrErrno<std::string> read_at(const Handle& file, std::uint64_t offset, std::size_t limit) {
  if (file.error() != 0) return failure(file.error());
  std::string bytes(limit, '\0');
  const ssize_t size = pread(file.fd(), bytes.data(), limit, static_cast<off_t>(offset));
  if (size < 0) return failure();
  bytes.resize(size);
  return bytes;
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

// /proc/locks leaves out a lock whose taker has ended. EWOULDBLOCK is for a lease, which only an unused file
// has.
Outcome carry_out(const local::TestLock& test) {
  Handle file(AT_FDCWD, test.path, O_RDONLY);
  if (file.error() == EACCES) file = Handle(AT_FDCWD, test.path, O_WRONLY);
  if (std::ranges::count(std::array{ENOENT, ENOTDIR, ELOOP, EACCES, EWOULDBLOCK}, file.error()) != 0)
    return {};
  if (file.error() != 0) return failure(file.error());
  if (test.inode != 0) {
    const auto found = status_of(file);
    if (!found || found->stx_ino != test.inode) return {};
  }
  struct flock record {};
  record.l_type = test.only_for_writing ? F_RDLCK : F_WRLCK;
  if (test.is_of_records && fcntl(file.fd(), F_OFD_GETLK, &record) != 0) return failure();
  const bool is_held = test.is_of_records
                           ? record.l_type != F_UNLCK
                           : flock(file.fd(), (test.only_for_writing ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0;
  if (!test.is_of_records) flock(file.fd(), LOCK_UN);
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
  if (const OrErrno<void> made = provide_own_folder(folder.path); !made) {
    unlink(folder.marker.c_str());
    return failure(made.error());
  }
  return status_at(AT_FDCWD, folder.path).map([](const struct statx& made) {
    return Reply{.inode = made.stx_ino};
  });
}

// Theirs is the one folder that is made with no marker, and whose inode nobody notes.
bool is_of_receipts(const local::Remove& removal) { return removal.inode == 0 && removal.marker.empty(); }

// Each is named by digests, and only one with a prefix, as in "script-DIGEST", has any contents.
bool is_receipt(const Handle& folder, const std::string& name) {
  constexpr std::size_t digest_length = 32;
  const std::size_t prefix_length = name.find_last_not_of("0123456789abcdef") + 1;
  if (name.size() - prefix_length < digest_length) return false;
  if (prefix_length != 0) return name[prefix_length - 1] == '-';
  const auto status = status_at(folder.fd(), name);
  return status && S_ISREG(status->stx_mode) && status->stx_size == 0;
}

// In a directory that a team shares, anybody may have given another of the user's folders this name.
void remove_receipts(const Handle& folder) {
  for (const std::string& name : names_in(folder.path()).value_or(std::vector<std::string>{})) {
    if (is_receipt(folder, name)) os::remove_tree(folder.fd(), name);
  }
}

int empty_out(const local::Remove& removal) {
  // A file server may give root's folder to nobody.
  const auto may_be_emptied = [&](const struct stat& found) {
    const bool is_private = (found.st_mode & (S_IWGRP | S_IWOTH)) == 0;
    const bool is_as_made = removal.inode == found.st_ino;
    return found.st_uid == geteuid() ? is_private || is_as_made : is_private && is_as_made;
  };
  OrErrno<os::Fd> opened = os::open_folder_if(may_be_emptied, removal.path);
  if (!opened) return opened.error() == EEXIST ? EPERM : opened.error();
  const Handle folder(opened->release());
  if (is_of_receipts(removal)) {
    remove_receipts(folder);
  } else {
    os::empty_folder(folder.fd());
  }
  return 0;
}

// The marker goes before the folder's name is free, and after its contents, so a crash costs an empty folder
// at most.
Outcome carry_out(const local::Remove& removal) {
  if (!removal.inode && !is_marked(removal)) return {};
  for (const std::string& kept : Tmpdir::folders_of_kept(removal.path)) {
    if (!is_of_receipts(removal) && empty_out({.path = kept}) == 0) rmdir(kept.c_str());
  }
  const int error = empty_out(removal);
  unlink(removal.marker.c_str());
  if (error != 0) return error == ENOENT ? Outcome() : failure(error);
  if (rmdir(removal.path.c_str()) != 0 && errno != ENOENT) return failure();
  return {};
}

Outcome carry_out(const local::Stamp& stamp) { return take_stamps(stamp, nullptr); }
Outcome carry_out(const local::MakeReceipt& receipt) { return make_receipt(receipt); }
Outcome carry_out(const local::Unlink& file) { return unlink_file(file, nullptr); }
Outcome carry_out(const local::ProvideFolder& folder) { return provide_folder(folder, nullptr); }
Outcome carry_out(const local::AppendToLog& request) { return append_to_log(request); }
Outcome carry_out(const local::ReadLog& request) { return read_log(request, nullptr); }
Outcome carry_out(const local::MarkRun& run) { return mark_run(run, nullptr); }
Outcome carry_out(const local::Claim& claim) { return make_claim(claim); }
Outcome carry_out(const local::Checkpoint& folder) { return tend_checkpoint(folder, nullptr); }

}  // namespace

Tend Tend::of(local::Request request) {
  const auto of_look = [](const local::Look& look) {
    return !look.flush.empty() ? look.flush.front() : !look.things.empty() ? look.things.front().name : "";
  };
  const auto of_follow = [](const local::Follow& follow) {
    return follow.paths.empty() ? "" : follow.paths.front();
  };
  const auto of_other = [](const auto& other) { return other.path; };
  std::string path = std::visit(Overloaded{of_look, of_follow, of_other}, request);
  return {std::move(path), std::move(request)};
}

OrErrno<local::Reply> Tend::perform() const {
  return std::visit([](const auto& one) { return carry_out(one); }, request);
}

}  // namespace vproc::files
