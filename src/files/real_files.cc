#include "files/real_files.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <pwd.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "files/real_file.h"

namespace vproc {

using namespace files;

namespace {

using Opened = std::shared_ptr<Descriptor>;

// The last quarter of our descriptors is kept from jobs, so that none can cut the node off from its peers.
bool is_reserved(int fd) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && static_cast<rlim_t>(fd) >= limit.rlim_cur / 4 * 3;
}

// No magic links: through /proc/self/fd, a path could reach the daemon's own descriptors.
OrErrno<Opened> open_path(const std::string& path, int flags, std::uint32_t mode) {
  flags |= O_CLOEXEC | O_NOCTTY | O_NONBLOCK;
  open_how how{.flags = static_cast<std::uint32_t>(flags),
               .mode = (flags & O_CREAT) != 0 ? mode & 07777 : 0,
               .resolve = RESOLVE_NO_MAGICLINKS};
  const auto fd = static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how));
  if (fd >= 0) {
    const auto opened = std::make_shared<Descriptor>(fd);
    if (is_reserved(fd)) return tl::unexpected(ENFILE);
    return opened;
  }
  const int error = errno;
  std::error_code ignored;
  return tl::unexpected(error == ENXIO && std::filesystem::is_fifo(path, ignored) ? EAGAIN : error);
}

OrErrno<FileStatus> status_of(const std::string& path, bool follow_link) {
  struct stat found {};
  if (fstatat(AT_FDCWD, path.c_str(), &found, follow_link ? 0 : AT_SYMLINK_NOFOLLOW) != 0)
    return last_error();
  return FileStatus{found.st_mode,
                    found.st_uid,
                    found.st_gid,
                    static_cast<std::uint64_t>(found.st_size),
                    found.st_dev,
                    found.st_ino,
                    found.st_mtim.tv_sec * 1'000'000'000 + found.st_mtim.tv_nsec};
}

OrErrno<std::vector<std::string>> names_in(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return tl::unexpected(error.value());
  std::ranges::sort(names);
  return names;
}

OrErrno<std::string> start_of(const std::string& path, std::size_t limit) {
  const auto status = status_of(path, true);
  if (!status) return tl::unexpected(status.error());
  if (path == "/dev/null") return "";
  if (!S_ISREG(status->mode)) return tl::unexpected(S_ISDIR(status->mode) ? EISDIR : EACCES);
  const auto file = open_path(path, O_RDONLY, 0);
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

OrErrno<std::string> home_directory(const std::string& user) {
  std::array<char, 16 << 10> space{};
  passwd entry{};
  passwd* found = nullptr;
  getpwnam_r(user.c_str(), &entry, space.data(), space.size(), &found);
  if (found == nullptr) return tl::unexpected(ENOENT);
  return found->pw_dir;
}

}  // namespace

RealFiles::RealFiles(boost::asio::io_context& loop, Mode mode, Deliver deliver)
    : workers_(std::make_shared<Workers>(loop, mode, std::move(deliver))) {
  umask(0);
  signal(SIGPIPE, SIG_IGN);
  signal(SIGXFSZ, SIG_IGN);
}

RealFiles::~RealFiles() { workers_->stop(); }

std::shared_ptr<File> RealFiles::adopt(const Job& job, int fd) {
  return std::make_shared<RealFile>(workers_, job, std::make_shared<Descriptor>(fd), false);
}

void RealFiles::open(const Job& job, std::string path, int flags, std::uint32_t mode,
                     FileCallback<std::shared_ptr<File>> done) {
  workers_->run<Opened>(
      job, [=] { return open_path(path, flags, mode); },
      [workers = workers_, job, done = std::move(done)](OrErrno<Opened> opened) {
        if (!opened) return done(tl::unexpected(opened.error()));
        done(std::make_shared<RealFile>(workers, job, std::move(*opened), true));
      });
}

void RealFiles::stat(const Job& job, std::string path, bool follow_link, FileCallback<FileStatus> done) {
  workers_->run(
      job, [=] { return status_of(path, follow_link); }, std::move(done));
}

void RealFiles::access(const Job& job, std::string path, int mode, FileCallback<void> done) {
  const auto check = [=]() -> OrErrno<void> {
    if (faccessat(AT_FDCWD, path.c_str(), mode, AT_EACCESS) != 0) return last_error();
    return {};
  };
  workers_->run(job, check, std::move(done));
}

void RealFiles::list(const Job& job, std::string path, FileCallback<std::vector<std::string>> done) {
  workers_->run(
      job, [=] { return names_in(path); }, std::move(done));
}

void RealFiles::resolve(const Job& job, std::string path, FileCallback<std::string> done) {
  const auto real_path = [=]() -> OrErrno<std::string> {
    std::error_code error;
    const auto resolved = std::filesystem::canonical(path, error);
    if (error) return tl::unexpected(error.value());
    return resolved.string();
  };
  workers_->run(job, real_path, std::move(done));
}

void RealFiles::load(const Job& job, std::string path, std::size_t limit, FileCallback<std::string> done) {
  workers_->run(
      job, [=] { return start_of(path, limit); }, std::move(done));
}

void RealFiles::home_of(const Job& job, std::string user, FileCallback<std::string> done) {
  workers_->run(
      job, [=] { return home_directory(user); }, std::move(done));
}

}  // namespace vproc
