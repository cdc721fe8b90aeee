#include "files/operations.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <poll.h>
#include <pwd.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <fstream>

#include "base/callbacks.h"
#include "files/acting_as.h"
#include "files/own_umask.h"
#include "files/present_path.h"
#include "files/same_file.h"
#include "mounts/mount.h"
#include "os/fd.h"
#include "ties/places.h"

namespace vproc::files {
namespace {

std::atomic<int> jobs_proc = -1;
thread_local const StartingPoint* starting_point = nullptr;

// The rest of a path that is about processes, after "/proc".
std::optional<std::string> below_proc(std::string_view path) {
  if (path.find("/proc") == path.npos) return std::nullopt;
  const auto skip_dots = [&path] {
    while (path.starts_with('/') || path.starts_with("./") || path == ".") path.remove_prefix(1);
  };
  skip_dots();
  if (path != "proc" && !path.starts_with("proc/")) return std::nullopt;
  path.remove_prefix(std::string_view("proc").size());
  skip_dots();
  if (path.empty() || std::isdigit(static_cast<unsigned char>(path.front())) != 0)
    return fmt::format("./{}", path);
  // It may come back up from one of the kernel's folders. Those of `self` have links that lead anywhere.
  if (path.find("self") != path.npos) return std::nullopt;
  const std::string given = fmt::format("/proc/{}", path), normal = ties::normal_path(given);
  return normal != given ? below_proc(normal) : std::nullopt;
}

// The first two arguments of a call such as openat.
struct At {
  explicit At(const std::string& whole) : path(whole) {
    const auto rest = jobs_proc < 0 ? std::nullopt : below_proc(whole);
    if (rest) {
      folder = jobs_proc;
      path = *rest;
    } else if (starting_point != nullptr && whole.starts_with(starting_point->path)) {
      folder = starting_point->folder;
      path.erase(0, whole.find_first_not_of('/', starting_point->path.size()));
      if (path.empty()) path = ".";
    }
  }
  Route route(Route::Aim aim, bool follows_last = true) const {
    return {.path = path, .aim = aim, .follows_last = follows_last, .folder = folder};
  }
  int folder = AT_FDCWD;
  std::string path;
};

bool holds_lock(int fd) {
  std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd));
  for (std::string line; std::getline(info, line);) {
    if (line.starts_with("lock:")) return true;
  }
  return false;
}

std::uint64_t offset_of_next_write(int fd) {
  struct stat status {};
  if ((fcntl(fd, F_GETFL) & O_APPEND) != 0 && fstat(fd, &status) == 0) return status.st_size;
  return std::max<off_t>(lseek(fd, 0, SEEK_CUR), 0);
}

bool leads_to(const std::string& path, const struct stat& file) {
  struct stat named {};
  return stat(path.c_str(), &named) == 0 && named.st_dev == file.st_dev && named.st_ino == file.st_ino;
}

// A network file system may drop a name that it is unsure of, as when two processes create one file at once.
// The kernel then calls the file deleted, although the name still leads to it.
std::string without_false_mark(std::string path, const struct stat& file) {
  if (!path.ends_with(removed_mark)) return path;
  const std::string name = path.substr(0, path.size() - removed_mark.size());
  return leads_to(name, file) ? name : path;
}

FileStatus status_from(const struct stat& found) {
  return FileStatus{found.st_mode,
                    found.st_uid,
                    found.st_gid,
                    static_cast<std::uint64_t>(found.st_size),
                    found.st_dev,
                    found.st_ino,
                    found.st_mtim.tv_sec * 1'000'000'000 + found.st_mtim.tv_nsec,
                    static_cast<std::uint32_t>(found.st_nlink)};
}

// For a change to a file by a process that has given up root. The bits that it must lose are taken here,
// since a file server goes by the rights with which the file was opened. So the change is safe even if this
// thread cannot give up all of root's.
ActingAs act_as_writer(const Descriptor& file, const std::optional<Maker>& maker) {
  if (!maker || !ActingAs::is_root() || !S_ISREG(file.type())) return ActingAs(std::nullopt);
  struct stat found {};
  fstat(file.fd(), &found);
  const mode_t lost = found.st_mode & (S_ISUID | ((found.st_mode & S_IXGRP) != 0 ? S_ISGID : 0));
  if (lost != 0) fchmod(file.fd(), found.st_mode & ALLPERMS & ~lost);
  return ActingAs(maker);
}

OrErrno<void> write_all_at(int fd, std::string_view data, off_t offset) {
  while (!data.empty()) {
    const ssize_t count = pwrite(fd, data.data(), data.size(), offset);
    if (count < 0) return last_error();
    data.remove_prefix(count);
    offset += count;
  }
  return {};
}

OrErrno<std::size_t> write_pieces(Descriptor& file, std::string_view data,
                                  const std::vector<std::uint32_t>& sizes) {
  std::size_t written = 0;
  for (const std::uint32_t size : sizes) {
    file.pipe_room().note_piece(size);
    const auto count = file.write(data.substr(written, size));
    if (!count && written == 0) return count;
    written += count.value_or(0);
    if (count.value_or(0) < size) break;
  }
  return written;
}

OrErrno<std::string> alter(int fd, const FileCall& call) {
  using namespace alteration;
  const auto what = decode<Alteration>(call.data);
  if (!what) return tl::unexpected(EINVAL);
  // The others need only the open file.
  const bool needs_rights =
      !std::holds_alternative<Appending>(*what) && !std::holds_alternative<Blocks>(*what);
  const ActingAs caller(ActingAs::unless_self(call.maker));
  if (needs_rights && caller.error() != 0) return tl::unexpected(caller.error());
  const Overloaded make{
      [fd](const Mode& to) { return fchmod(fd, to.mode); },
      [fd](const Owner& to) { return fchown(fd, to.uid, to.gid); },
      [fd](const Times& to) {
        const std::array<timespec, 2> times{
            {{to.seconds[0], to.nanoseconds[0]}, {to.seconds[1], to.nanoseconds[1]}}};
        return futimens(fd, times.data());
      },
      [fd](const Blocks& range) { return fallocate(fd, range.how, range.offset, range.size); },
      [fd](const Appending& to) {
        return fcntl(fd, F_SETFL, (fcntl(fd, F_GETFL) & ~O_APPEND) | (to.is_on ? O_APPEND : 0));
      }};
  if (std::visit(make, *what) != 0) return last_error();
  return "";
}

// A relative seek is atomic, so no real program that reads the same opening meanwhile gets these bytes too.
OrErrno<std::string> claim(int fd, std::uint64_t limit) {
  struct stat file {};
  const off_t offset = lseek(fd, 0, SEEK_CUR);
  if (offset < 0 || fstat(fd, &file) != 0) return last_error();
  const std::uint64_t size = std::min<std::uint64_t>(limit, std::max<off_t>(file.st_size - offset, 0));
  const off_t end = lseek(fd, static_cast<off_t>(size), SEEK_CUR);
  if (end < 0) return last_error();
  return encode(Claimed{end - size, size});
}

// For streams::name_by_number, which no script can ask for, since its paths are made absolute. Our own files
// in memory are not to be had.
OrErrno<std::shared_ptr<Descriptor>> open_by_number(const std::string& name, int flags) {
  const std::uint64_t inode = std::strtoull(name.c_str(), nullptr, 10);
  const std::string marked = name.substr(name.find(' ') + 1);
  const std::string former = marked.substr(0, marked.size() - removed_mark.size());
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code ignored;
    const std::string path = std::filesystem::read_symlink(entry->path(), ignored);
    if (path.starts_with("/memfd:") || (path != marked && path != former)) continue;
    const os::Fd held(open(entry->path().c_str(), O_PATH | O_CLOEXEC));
    struct stat file {};
    if (fstat(held.get(), &file) != 0 || !S_ISREG(file.st_mode) || file.st_ino != inode) continue;
    const int fd = open(fmt::format("/proc/self/fd/{}", held.get()).c_str(), flags | O_CLOEXEC | O_NONBLOCK);
    if (fd < 0) return last_error();
    return std::make_shared<Descriptor>(fd, Descriptor::Origin::opened_here);
  }
  return name_in_same_folder(former, inode).and_then([flags](const std::string& path) {
    return Open{path, flags}.perform();
  });
}

// The fence's SIGSTOP interrupts calls on some file systems.
template <class Call>
auto uninterrupted(Call call) {
  for (;;) {
    auto result = call();
    if (result || result.error() != EINTR) return result;
  }
}

template <class Operations, class... Arguments>
OrErrno<std::string> perform_and_encode(const Operations& operation, Arguments&... arguments) {
  return std::visit(
      [&](const auto& held) -> OrErrno<std::string> {
        const auto result = uninterrupted([&] { return held.perform(arguments...); });
        if (!result) return tl::unexpected(result.error());
        if constexpr (std::is_void_v<typename decltype(result)::value_type>) {
          return "";
        } else {
          return encode(*result);
        }
      },
      operation);
}

}  // namespace

bool is_about_processes(std::string_view path) { return below_proc(path).has_value(); }

bool names_cluster_pid(std::string_view path) {
  const std::string rest = below_proc(path).value_or("./");
  return is_cluster_pid(std::strtoll(&rest[2], nullptr, 10));
}

void use_jobs_proc(int root) { jobs_proc = root; }

StartingPoint::StartingPoint(const std::string& its_path, int descriptor)
    : path(its_path), folder(descriptor) {
  starting_point = this;
}

StartingPoint::~StartingPoint() { starting_point = nullptr; }

// No magic links: through /proc/self/fd, a path could reach this process's own descriptors.
OrErrno<std::shared_ptr<Descriptor>> Open::perform() const {
  if (!path.starts_with('/') && path.ends_with(removed_mark)) return open_by_number(path, flags);
  open_how how{.flags = static_cast<std::uint32_t>(flags | O_CLOEXEC | O_NOCTTY | O_NONBLOCK),
               .mode = (flags & O_CREAT) != 0 ? mode & 07777 : 0,
               .resolve = RESOLVE_NO_MAGICLINKS};
  std::optional<OwnUmask> mask;
  if ((flags & O_CREAT) != 0 && mask.emplace(~mode & 0666).is_in_force()) how.mode |= 0666;
  const At at(path);
  return uninterrupted([&]() -> OrErrno<std::shared_ptr<Descriptor>> {
    const auto fd = static_cast<int>(syscall(SYS_openat2, at.folder, at.path.c_str(), &how, sizeof how));
    if (fd >= 0) return std::make_shared<Descriptor>(fd, Descriptor::Origin::opened_here);
    const int error = errno;
    const bool awaits_reader = error == ENXIO && S_ISFIFO(Stat{path}.perform().value_or(FileStatus{}).mode);
    return tl::unexpected(awaits_reader ? EAGAIN : error);
  });
}

OrErrno<FileStatus> Stat::perform() const {
  struct stat found {};
  const At at(path);
  if (fstatat(at.folder, at.path.c_str(), &found, follow_link ? 0 : AT_SYMLINK_NOFOLLOW) != 0)
    return last_error();
  return status_from(found);
}

OrErrno<void> Access::perform() const {
  const At at(path);
  if (faccessat(at.folder, at.path.c_str(), mode, AT_EACCESS) != 0) return last_error();
  return {};
}

OrErrno<std::vector<std::string>> List::perform() const {
  std::vector<std::string> names;
  std::error_code error;
  const At at(path);
  const std::string whole =
      at.folder == AT_FDCWD ? path : fmt::format("/proc/self/fd/{}/{}", at.folder, at.path);
  for (std::filesystem::directory_iterator entry(whole, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return tl::unexpected(error.value());
  std::ranges::sort(names);
  return names;
}

OrErrno<std::string> Resolve::perform() const {
  std::error_code error;
  const At at(path);
  const os::Fd found(at.folder == AT_FDCWD ? -1 : openat(at.folder, at.path.c_str(), O_PATH | O_CLOEXEC));
  if (at.folder != AT_FDCWD && !found) return last_error();
  if (found) return present_path_of(found.get(), path);
  const auto resolved = std::filesystem::canonical(path, error);
  if (error) return tl::unexpected(error.value());
  return resolved.string();
}

OrErrno<WorkingFolder> Identify::perform() const {
  const At at(path);
  return identify_folder(at.folder, at.path.c_str());
}

OrErrno<std::string> Load::perform() const {
  const auto status = Stat{path}.perform();
  if (!status) return tl::unexpected(status.error());
  if (path == "/dev/null") return "";
  if (!S_ISREG(status->mode)) return tl::unexpected(S_ISDIR(status->mode) ? EISDIR : EACCES);
  const auto file = Open{path, O_RDONLY}.perform();
  if (!file) return tl::unexpected(file.error());
  std::string text;
  while (text.size() < limit) {
    const auto piece = (*file)->read(std::min<std::size_t>(limit - text.size(), 64 << 10));
    if (!piece) return piece;
    if (piece->empty()) break;
    text += *piece;
  }
  return text;
}

OrErrno<std::string> HomeOf::perform() const {
  std::array<char, 16 << 10> space{};
  passwd entry{};
  passwd* found = nullptr;
  const int error = getpwnam_r(user.c_str(), &entry, space.data(), space.size(), &found);
  if (found == nullptr) return tl::unexpected(is_no_answer(error) ? error : ENOENT);
  return found->pw_dir;
}

OrErrno<std::string> Read::perform(Descriptor& file) const { return file.read(limit, until); }

OrErrno<std::size_t> Write::perform(Descriptor& file) const {
  if (!pieces.empty()) return write_pieces(file, data, pieces);
  std::string whole = file.asides().take(rest.id);
  if (whole.size() != rest.size) return tl::unexpected(rest_is_missing);
  std::string_view allowed = whole.empty() ? data : whole.insert(0, data);
  if (terms.size_limit && S_ISREG(file.type()) && !data.empty()) {
    const std::uint64_t start = offset_of_next_write(file.fd());
    if (start >= *terms.size_limit) return tl::unexpected(EFBIG);
    allowed = allowed.substr(0, *terms.size_limit - start);
  }
  const ActingAs writer = act_as_writer(file, terms.maker);
  const auto count = file.write(allowed);
  if (!count || !file.may_be_remote()) return count;
  return uninterrupted([&] { return file.flush(); }).map([&] { return *count; });
}

OrErrno<std::uint64_t> Seek::perform(Descriptor& file) const {
  const off_t position = lseek(file.fd(), offset, whence);
  if (position < 0) return last_error();
  return position;
}

OrErrno<void> Lock::perform(Descriptor& file) const {
  if (flock(file.fd(), how | LOCK_NB) != 0) return last_error();
  return {};
}

OrErrno<std::string> Apply::perform(Descriptor& file) const {
  const int fd = file.fd();
  const auto offset = static_cast<off_t>(call.offset);
  const ActingAs writer = act_as_writer(file, call.kind == FileCall::Kind::alter ? std::nullopt : call.maker);
  switch (call.kind) {
    case FileCall::Kind::describe: {
      struct stat found {};
      if (fstat(fd, &found) != 0) return last_error();
      std::error_code ignored;
      return encode(OpenFileStatus{
          status_from(found), fcntl(fd, F_GETFL),
          std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), ignored), file.identity()});
    }
    case FileCall::Kind::read: {
      std::string bytes(call.size, '\0');
      const ssize_t count = pread(fd, bytes.data(), bytes.size(), offset);
      if (count < 0) return last_error();
      bytes.resize(count);
      return bytes;
    }
    case FileCall::Kind::write: {
      auto written = write_all_at(fd, call.data, offset);
      if (written && file.may_be_remote()) written = uninterrupted([&] { return file.flush(); });
      return written.map([] { return std::string(); });
    }
    case FileCall::Kind::truncate:
      if (ftruncate(fd, static_cast<off_t>(call.size)) != 0) return last_error();
      return "";
    case FileCall::Kind::take_back: {
      struct stat found {};
      if (fstat(fd, &found) != 0) return last_error();
      const auto end = static_cast<off_t>(call.size);
      if ((fcntl(fd, F_GETFL) & O_APPEND) != 0) return "";
      const off_t position = lseek(fd, 0, SEEK_CUR);
      if (found.st_size == offset && position == offset) return "";
      if (position >= end && found.st_size > position) return std::string(FileCall::is_longer);
      if (position > end) return std::string(FileCall::has_more_in_it);
      if (found.st_size != end || position != end) return tl::unexpected(ESPIPE);
      if (ftruncate(fd, offset) != 0 || lseek(fd, offset, SEEK_SET) < 0) return last_error();
      return "";
    }
    case FileCall::Kind::set_aside:
      file.asides().add(call.size, call.offset, call.data, steady_now());
      return "";
    case FileCall::Kind::alter: return alter(fd, call);
    case FileCall::Kind::claim: return claim(fd, call.size);
    case FileCall::Kind::blocking:
      return encode(file.exchange_mode(decode<std::optional<bool>>(call.data).value_or(std::nullopt)));
    case FileCall::Kind::pipe_capacity: {
      const int capacity = call.size != 0 ? fcntl(fd, F_SETPIPE_SZ, call.size) : fcntl(fd, F_GETPIPE_SZ);
      if (capacity < 0) return last_error();
      return encode(static_cast<std::uint32_t>(file.pipe_room().is_widened() ? capacity / 2 : capacity));
    }
    case FileCall::Kind::pipe_room: return encode(static_cast<std::uint32_t>(sure_room_in(fd)));
    case FileCall::Kind::open_anew: break;
    case FileCall::Kind::may_close_unseen:
    case FileCall::Kind::take_appends: return "";
    case FileCall::Kind::sync:
      if (fsync(fd) != 0) return last_error();
      return "";
  }
  return tl::unexpected(EINVAL);
}

OrErrno<bool> Probe::perform(Descriptor& file) const { return file.probe(direction); }

OrErrno<std::uint64_t> CountInput::perform(Descriptor& file) const {
  int unread = 0;
  if (ioctl(file.fd(), FIONREAD, &unread) != 0) return last_error();
  return std::max(unread, 0);
}

// A writer that has come and gone shows as POLLHUP. One that is silent shows only to a read, which fails
// with EAGAIN rather than finding the end; tee asks that question without taking any data.
OrErrno<void> AwaitWriter::perform(Descriptor& file) const {
  if (!S_ISFIFO(file.type()) || (fcntl(file.fd(), F_GETFL) & O_ACCMODE) != O_RDONLY) return {};
  pollfd news{file.fd(), POLLIN, 0};
  if (poll(&news, 1, 0) != 0) return {};
  std::array<int, 2> scratch{};
  if (pipe2(scratch.data(), O_CLOEXEC) != 0) return last_error();
  const Descriptor read_end(scratch[0]), write_end(scratch[1]);
  if (tee(file.fd(), write_end.fd(), 1, SPLICE_F_NONBLOCK) == 0) return tl::unexpected(EAGAIN);
  return {};
}

// Real programs may be writing meanwhile. In this order, all that is measured gets flushed, and an offset at
// the end of the file is never less than its size.
OrErrno<FilePlace> Locate::perform(Descriptor& file) const {
  const int fd = file.fd();
  const int flags = fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND | O_SYNC);
  if (const auto fresh = (flags & O_APPEND) != 0 ? refresh(file) : OrErrno<void>(); !fresh)
    return tl::unexpected(fresh.error());
  struct stat status {};
  if (fstat(fd, &status) != 0) return last_error();
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return tl::unexpected(ESPIPE);
  const auto offset = static_cast<std::uint64_t>(lseek(fd, 0, SEEK_CUR));
  if ((flags & O_ACCMODE) != O_RDONLY && file.may_be_remote()) {
    const auto flushed = uninterrupted([&] { return file.flush(); });
    if (!flushed) return tl::unexpected(flushed.error());
  }
  if (holds_lock(fd)) return tl::unexpected(EBUSY);
  std::error_code error;
  std::string path =
      without_false_mark(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), error), status);
  if (error || status.st_nlink == 0) return tl::unexpected(ENOENT);
  const bool is_marked = path.ends_with(removed_mark);
  if (is_marked ? !leads_to(path, status) : mounts::is_removed(path)) {
    // Another machine may have renamed a log, which must still find its keeper.
    if (!is_marked || (flags & O_APPEND) == 0 || !file.may_be_remote()) return tl::unexpected(ENOENT);
    const OrErrno<std::string> renamed = name_in_same_folder(path, status.st_ino);
    if (!renamed) return tl::unexpected(ENOENT);
    path = *renamed;
  }
  return FilePlace{path,
                   flags,
                   status.st_ino,
                   offset,
                   static_cast<std::uint64_t>(status.st_size),
                   status.st_uid,
                   (flags & O_APPEND) != 0 ? file.log_name(path, status.st_ino) : LogName{}};
}

OrErrno<LocatedWrite> WriteAndLocate::perform(Descriptor& file) const {
  const auto fresh = (fcntl(file.fd(), F_GETFL) & O_APPEND) != 0 ? refresh(file) : OrErrno<void>();
  return fresh.and_then([&] { return write.perform(file); }).map([&](std::size_t count) {
    return LocatedWrite::from(count, Locate{}.perform(file));
  });
}

OrErrno<OpenFileStatus> describe(Descriptor& file) {
  return Apply{}.perform(file).map(
      [](const std::string& bytes) { return decode<OpenFileStatus>(bytes).value_or(OpenFileStatus{}); });
}

std::string_view path_of(const PathOperation& operation) {
  return std::visit(
      [](const auto& held) -> std::string_view {
        if constexpr (requires { held.path; }) return held.path;
        return {};
      },
      operation);
}

std::optional<Route> route_of(const PathOperation& operation) {
  const std::string path(path_of(operation));
  if (path.empty() || is_about_processes(path) || std::holds_alternative<Tend>(operation))
    return std::nullopt;
  const auto* footing = std::get_if<FindFooting>(&operation);
  if (footing != nullptr && footing->question.is_about_file()) return std::nullopt;  // It enters no server.
  if (std::holds_alternative<Load>(operation)) return At(path).route(Route::Aim::load);
  const auto* status = std::get_if<Stat>(&operation);
  const bool enters = std::holds_alternative<List>(operation) || std::holds_alternative<Identify>(operation);
  return At(path).route(enters ? Route::Aim::open : Route::Aim::look,
                        status == nullptr || status->follow_link);
}

std::optional<Route> route_of(const Open& open) {
  if (!open.path.starts_with('/') || is_about_processes(open.path)) return std::nullopt;
  return At(open.path).route(Route::Aim::open);
}

OrErrno<std::string> perform(const PathOperation& operation) { return perform_and_encode(operation); }

OrErrno<std::string> perform(const FileOperation& operation, Descriptor& file) {
  return perform_and_encode(operation, file);
}

}  // namespace vproc::files
