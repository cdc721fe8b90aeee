// Tend: looking at, copying and removing things of the machine's own.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <filesystem>
#include <map>
#include <mutex>

#include "base/callbacks.h"
#include "files/kernel_things.h"
#include "files/links.h"
#include "files/operations.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using local::Entry;
using local::Reply;
using Outcome = OrErrno<Reply>;

constexpr std::size_t most_entries = 50'000;
constexpr std::size_t block_size = 1 << 16;
constexpr int deepest_folder = 256;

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
  int close_now() { return close(std::exchange(fd_, -1)) == 0 ? 0 : errno; }

 private:
  int fd_, error_;
};

// A name, and the folder that holds it. No link was followed on the way there.
struct Spot {
  Handle folder;
  std::string name;

  OrErrno<struct statx> status() const {
    struct statx found {};
    if (folder.error() != 0) return failure(folder.error());
    if (statx(folder.fd(), name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &found) != 0)
      return failure();
    return found;
  }
  Handle open(int flags) const {
    return folder.error() != 0 ? Handle::failed(folder.error()) : Handle(folder.fd(), name, flags);
  }
};

Spot walk_to(const fs::path& path, bool makes_folders = false) {
  Handle folder(AT_FDCWD, "/", O_PATH | O_DIRECTORY);
  for (const fs::path& name : path.parent_path().relative_path()) {
    if (folder.error() != 0) break;
    if (makes_folders) mkdirat(folder.fd(), name.c_str(), 0755);
    folder = Handle(folder.fd(), name, O_PATH | O_DIRECTORY);
  }
  return {std::move(folder), path.filename()};
}

Duration time_of(const statx_timestamp& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }
Duration age_of(const statx_timestamp& time) {
  return std::chrono::system_clock::now().time_since_epoch() - time_of(time);
}
bool is_ours(const struct statx& status) { return status.stx_uid == geteuid(); }

bool exists(const Thing& thing) {
  if (thing.kind > Thing::Kind::socket || !thing.name.starts_with('/')) return exists_in_kernel(thing);
  struct stat found {};
  return lstat(thing.name.c_str(), &found) == 0 || (errno != ENOENT && errno != ENOTDIR);
}

// A network file system sends all of a file's dirty pages at the close of any descriptor that may write.
int flush(const std::string& path) {
  if (std::error_code ignored; !fs::is_regular_file(path, ignored)) return 0;
  Handle writer(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  if (writer.error() == 0) return writer.close_now();
  const Handle reader(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  return reader.error() != 0 || fdatasync(reader.fd()) == 0 || errno == EINVAL ? 0 : errno;
}

Outcome carry_out(const local::Look& look) {
  Reply reply;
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

Entry describe(const std::string& path) {
  const Spot spot = walk_to(path);
  const auto status = spot.status();
  if (!status) return {.path = path, .error = status.error()};
  const bool knows_birth = (status->stx_mask & STATX_BTIME) != 0 && status->stx_btime.tv_sec != 0;
  Entry entry{.path = path,
              .mode = status->stx_mode,
              .modified_ns = time_of(status->stx_mtime).count(),
              .age = age_of(knows_birth ? status->stx_btime : status->stx_ctime)};
  if (S_ISREG(entry.mode)) {
    const Handle file = spot.open(O_RDONLY);
    entry.size = status->stx_size;
    entry.error = file.error();
    entry.is_in_use = file.error() == 0 && is_open_elsewhere(file);
  }
  if (S_ISSOCK(entry.mode)) entry.is_in_use = is_bound(path);
  if (S_ISLNK(entry.mode)) entry.target = target_of(spot).value_or("");
  return entry;
}

Outcome carry_out(const local::Survey& survey) {
  Reply reply{.entries = {describe(survey.path)}};
  for (std::size_t next = 0; survey.whole && next < reply.entries.size(); ++next) {
    if (!S_ISDIR(reply.entries[next].mode)) continue;
    const std::string folder = reply.entries[next].path;
    const auto names = names_in(folder);
    if (!names) {
      reply.entries[next].error = names.error();
      continue;
    }
    if (reply.entries.size() + names->size() > most_entries) return failure(E2BIG);
    for (const std::string& name : *names)
      reply.entries.push_back(describe(fmt::format("{}/{}", folder, name)));
  }
  std::erase_if(reply.entries, [](const Entry& entry) { return entry.error == ENOENT; });
  return reply;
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
  return read_at(walk_to(read.path).open(O_RDONLY), read.offset, read.limit).map([](std::string bytes) {
    return Reply{.bytes = std::move(bytes)};
  });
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
  return linkat(AT_FDCWD, fmt::format("/proc/self/fd/{}", draft.fd()).c_str(), folder, name.c_str(),
                AT_SYMLINK_FOLLOW) == 0;
}

// Gives a finished draft its name.
int publish(const Spot& spot, const Handle& draft, const local::Put& put) {
  const int folder = spot.folder.fd();
  const timespec modified{put.entry.modified_ns / 1'000'000'000, put.entry.modified_ns % 1'000'000'000};
  const std::array times{modified, modified};
  if (fchmod(draft.fd(), put.entry.mode & 0777) != 0) return errno;
  futimens(draft.fd(), times.data());
  if (give_name(draft, folder, spot.name)) return 0;
  if (errno != EEXIST) return errno;

  const auto older = spot.status();
  if (!older || !S_ISREG(older->stx_mode) || !is_ours(*older)) return EEXIST;
  const Handle other = spot.open(O_RDONLY);
  const bool is_same = older->stx_size == put.entry.size && have_same_bytes(draft, other);
  if (is_same && (put.may_replace || put.entry.size == 0)) return 0;
  if (!put.may_replace || age_of(older->stx_ctime) <= put.entry.age || is_open_elsewhere(other))
    return EEXIST;
  if (!give_name(draft, folder, put.draft) && errno != EEXIST) return errno;
  return renameat(folder, put.draft.c_str(), folder, spot.name.c_str()) == 0 ? 0 : errno;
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

int put_file(const Spot& spot, const local::Put& put) {
  Handle draft = open_draft(spot, put);
  if (draft.error() != 0) return draft.error();
  int error = write_piece(draft, put);
  if (error == 0 && put.is_last()) error = publish(spot, draft, put);
  if (error != 0 || put.is_last()) {
    unlinkat(spot.folder.fd(), put.draft.c_str(), 0);
  } else {
    open_drafts.keep(put.draft, std::move(draft));
  }
  return error;
}

// A folder, link or FIFO that is there already will do, if it is like the entry.
int put_other(const Spot& spot, const Entry& entry) {
  const int folder = spot.folder.fd();
  const char* name = spot.name.c_str();
  int result = 0;
  if (S_ISDIR(entry.mode)) {
    result = mkdirat(folder, name, (entry.mode & 01777) | S_IRWXU);
  } else if (S_ISLNK(entry.mode)) {
    result = symlinkat(entry.target.c_str(), folder, name);
  } else if (S_ISFIFO(entry.mode)) {
    result = mkfifoat(folder, name, entry.mode & 0777);
  } else {
    return EOPNOTSUPP;
  }
  if (result == 0) return 0;
  if (errno != EEXIST) return errno;
  const auto older = spot.status();
  if (!older || (older->stx_mode & S_IFMT) != (entry.mode & S_IFMT)) return EEXIST;
  if (S_ISLNK(entry.mode)) return target_of(spot) == entry.target ? 0 : EEXIST;
  const bool is_public_folder = S_ISDIR(entry.mode) && (entry.mode & S_IRWXO) != 0;
  return is_public_folder || is_ours(*older) ? 0 : EEXIST;
}

Outcome carry_out(const local::Put& put) {
  const Spot spot = walk_to(put.entry.path, true);
  int error = spot.folder.error();
  if (error == 0) error = S_ISREG(put.entry.mode) ? put_file(spot, put) : put_other(spot, put.entry);
  if (error != 0) return failure(error);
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
  return reply;
}

Outcome carry_out(const local::Take& take) {
  for (auto entry = take.entries.rbegin(); entry != take.entries.rend(); ++entry) {
    const Entry now = describe(entry->path);
    const bool is_folder = S_ISDIR(now.mode);
    const bool is_unchanged = now.size == entry->size && now.modified_ns == entry->modified_ns;
    if (now.mode != entry->mode || now.is_in_use || !(is_folder || is_unchanged)) continue;
    const Spot spot = walk_to(entry->path);
    unlinkat(spot.folder.fd(), spot.name.c_str(), is_folder ? AT_REMOVEDIR : 0);
  }
  return {};
}

Outcome carry_out(const local::MakeFolder& folder) {
  if (mkdir(folder.path.c_str(), S_IRWXU) != 0) return failure();
  return {};
}

// Builds leave folders that even their owner may not change.
int remove_tree(int parent, const std::string& name, int depth) {
  if (unlinkat(parent, name.c_str(), 0) == 0 || errno == ENOENT) return 0;
  const Handle folder(parent, name, O_PATH | O_DIRECTORY);
  if (folder.error() != 0) return folder.error();
  if (depth == deepest_folder) return ELOOP;
  const std::string itself = fmt::format("/proc/self/fd/{}", folder.fd());
  chmod(itself.c_str(), S_IRWXU);
  for (const std::string& inner : names_in(itself).value_or(std::vector<std::string>{}))
    remove_tree(folder.fd(), inner, depth + 1);
  return unlinkat(parent, name.c_str(), AT_REMOVEDIR) == 0 || errno == ENOENT ? 0 : errno;
}

Outcome carry_out(const local::Remove& removal) {
  if (const int error = remove_tree(AT_FDCWD, removal.path, 0)) return failure(error);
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
  const auto of_put = [](const local::Put& put) { return put.entry.path; };
  const auto of_follow = [](const local::Follow& follow) {
    return follow.paths.empty() ? "" : follow.paths.front();
  };
  std::string path = std::visit(
      Overloaded{of_look, of_take, of_put, of_follow, [](const auto& other) { return other.path; }}, request);
  return {std::move(path), std::move(request)};
}

OrErrno<local::Reply> Tend::perform() const {
  return std::visit([](const auto& one) { return carry_out(one); }, request);
}

}  // namespace vproc::files
