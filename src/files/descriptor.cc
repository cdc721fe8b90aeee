#include "files/descriptor.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <climits>

#include "files/anchor.h"

namespace vproc::files {
namespace {

constexpr std::size_t likely_line = 512;

// Waits on `waitable`, which it returns as the owner of the wait.
template <class Waitable, class... How>
std::shared_ptr<void> await(std::shared_ptr<Waitable> waitable, std::function<void()> ready, How... how) {
  waitable->async_wait(how..., [weak = std::weak_ptr(waitable), ready = std::move(ready)](const auto&) {
    if (!weak.expired()) ready();
  });
  return waitable;
}

}  // namespace

Descriptor::Descriptor(int fd, Origin origin) : fd_(fd), nonblocking_is_ours_(origin == Origin::opened_here) {
  struct stat status {};
  if (fstat(fd, &status) == 0) type_ = status.st_mode & S_IFMT;
}

int Descriptor::close() {
  twin_ = os::Fd();
  return fd_ >= 0 && ::close(std::exchange(fd_, -1)) != 0 && errno != EINTR ? errno : 0;
}

int Descriptor::lend() {
  if (nonblocking_is_ours_) fcntl(fd_, F_SETFL, fcntl(fd_, F_GETFL) & ~O_NONBLOCK);
  nonblocking_is_ours_ = false;
  return fd_;
}

bool Descriptor::exchange_mode(std::optional<bool> makes_nonblocking) {
  if (makes_nonblocking) {
    const int is_on = *makes_nonblocking ? 1 : 0;
    ioctl(lend(), FIONBIO, &is_on);
  }
  return !nonblocking_is_ours_ && (fcntl(fd_, F_GETFL) & O_NONBLOCK) != 0;
}

// Anything else, an eventfd for one, may wait for another process.
bool Descriptor::is_storage() const { return S_ISREG(type_) || S_ISDIR(type_) || S_ISBLK(type_); }

bool Descriptor::may_be_remote() {
  constexpr std::array<long, 5> local_kinds{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC,
                                            OVERLAYFS_SUPER_MAGIC};
  if (!S_ISREG(type_)) return false;
  if (!may_be_remote_) {
    struct statfs found {};
    may_be_remote_ = fstatfs(fd_, &found) != 0 || std::ranges::count(local_kinds, found.f_type) == 0;
  }
  return *may_be_remote_;
}

// A network file system sends its cached writes to the server at each close, and a local one does nothing.
OrErrno<void> Descriptor::flush() const {
  const int copy = fcntl(fd_, F_DUPFD_CLOEXEC, 0);
  const int result = copy >= 0 ? ::close(copy) : fdatasync(fd_);
  if (result != 0) return last_error();
  return {};
}

// Or -1. Whoever shares a pipe's description may make it block at any time.
int Descriptor::nonblocking_fd() {
  if (is_storage() || nonblocking_is_ours_) return fd_;
  if (twin_) return twin_.get();
  const int flags = fcntl(fd_, F_GETFL);
  if (S_ISFIFO(type_))
    twin_ = os::Fd(
        open(("/proc/self/fd/" + std::to_string(fd_)).c_str(), (flags & O_ACCMODE) | O_NONBLOCK | O_CLOEXEC));
  if (twin_) return twin_.get();
  return (flags & O_NONBLOCK) != 0 ? fd_ : -1;
}

ssize_t Descriptor::transfer(Direction direction, char* bytes, std::size_t size) {
  const bool in = direction == Direction::in;
  if (!is_storage() && has_nowait_) {
    const iovec span{bytes, size};
    const ssize_t count = (in ? preadv2 : pwritev2)(fd_, &span, 1, -1, RWF_NOWAIT);
    if (count >= 0 || errno != EOPNOTSUPP) return count;
    has_nowait_ = false;
  }
  int fd = nonblocking_fd();
  if (fd < 0) {
    fd = fd_;
    if (!probe(direction)) {
      errno = EAGAIN;
      return -1;
    }
    if (!in) size = std::min<std::size_t>(size, PIPE_BUF);  // All the room that POLLOUT promises.
  }
  const ssize_t count = in ? ::read(fd, bytes, size) : ::write(fd, bytes, size);
  if (count < 0 && errno == EINTR) errno = EAGAIN;
  return count;
}

OrErrno<std::string> Descriptor::read(std::size_t limit, Until until) {
  if (until == Until::newline && !is_storage()) return read_line_by_bytes(limit);
  std::string data(until == Until::any ? limit : std::min(limit, likely_line), '\0');
  const ssize_t count = transfer(Direction::in, data.data(), data.size());
  if (count < 0) return last_error();
  data.resize(count);
  if (const auto end = data.find('\n'); until == Until::newline && end < data.size() - 1) {
    if (lseek(fd_, static_cast<off_t>(end + 1) - count, SEEK_CUR) < 0) return last_error();
    data.resize(end + 1);
  }
  return data;
}

// What is read from a pipe cannot be put back.
OrErrno<std::string> Descriptor::read_line_by_bytes(std::size_t limit) {
  std::string line;
  while (line.size() < std::min(limit, likely_line) && !line.ends_with('\n')) {
    char byte = 0;
    const ssize_t count = transfer(Direction::in, &byte, 1);
    if (count < 0 && line.empty()) return last_error();
    if (count <= 0) break;
    line.push_back(byte);
  }
  return line;
}

OrErrno<std::size_t> Descriptor::write(std::string_view data) {
  pipe_room_.narrow(fd_);
  const OrErrno<std::size_t> count = write_admitted(data);
  if (count || count.error() != EAGAIN || !pipe_room_.widen_for(fd_, data.size())) return count;
  return write_admitted(data);
}

OrErrno<std::size_t> Descriptor::write_admitted(std::string_view data) {
  const std::size_t size = pipe_room_.admit(fd_, data.size());
  if (size == 0 && !data.empty()) return tl::unexpected(EAGAIN);
  const ssize_t count = transfer(Direction::out, const_cast<char*>(data.data()), size);
  if (count < 0) return last_error();
  return count;
}

const WorkingFolder::Identity& Descriptor::identity() {
  if (!identity_) identity_ = identity_of_file(fd_);
  return *identity_;
}

const LogName& Descriptor::log_name(std::string_view path, std::uint64_t inode) {
  if (!log_name_) log_name_ = name_log(path, inode, identity());
  return *log_name_;
}

OrErrno<bool> Descriptor::probe(Direction direction) {
  if (direction == Direction::out) pipe_room_.narrow(fd_);
  if (direction == Direction::out && pipe_room_.admit(fd_, PIPE_BUF) == 0) return tl::unexpected(EAGAIN);
  pollfd wanted{fd_, static_cast<short>(direction == Direction::in ? POLLIN : POLLOUT), 0};
  if (poll(&wanted, 1, 0) <= 0) {
    if (direction == Direction::out && pipe_room_.widen_for(fd_, PIPE_BUF)) return false;
    return tl::unexpected(EAGAIN);
  }
  return (wanted.revents & POLLERR) != 0 || (wanted.revents & wanted.events) == 0;
}

OrErrno<void> refresh(Descriptor& file) {
  if (!file.may_be_remote()) return {};
  for (struct statx fresh{};
       statx(file.fd(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &fresh) != 0;) {
    if (errno == ESTALE || errno == ENOENT || errno == EACCES) return {};  // The next call on it finds that.
    if (errno != EINTR) return last_error();
  }
  return {};
}

// Asio sets O_NONBLOCK on whatever it waits for, so it is given an epoll set that holds the descriptor.
std::shared_ptr<void> watch(boost::asio::io_context& loop, int fd, Direction direction,
                            std::function<void()> ready) {
  using boost::asio::posix::stream_descriptor;
  epoll_event wanted{.events = direction == Direction::in ? EPOLLIN : EPOLLOUT};
  if (const int set = epoll_create1(EPOLL_CLOEXEC); set >= 0) {
    auto waitable = std::make_shared<stream_descriptor>(loop, set);
    if (epoll_ctl(set, EPOLL_CTL_ADD, fd, &wanted) == 0) {
      return await(std::move(waitable), std::move(ready), stream_descriptor::wait_read);
    }
  }
  // Out of descriptors, or a device that cannot be polled.
  return await(std::make_shared<boost::asio::steady_timer>(loop, std::chrono::milliseconds(10)),
               std::move(ready));
}

std::shared_ptr<void> watch(boost::asio::io_context& loop, Descriptor& file, Direction direction,
                            std::function<void()> ready) {
  if (direction == Direction::out && file.pipe_room().is_widened())
    return await(std::make_shared<boost::asio::steady_timer>(loop, file.pipe_room().next_look()),
                 std::move(ready));
  return watch(loop, file.fd(), direction, std::move(ready));
}

}  // namespace vproc::files
