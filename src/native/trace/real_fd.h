// A descriptor of the agent's own.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <optional>
#include <utility>

namespace vproc::native {

class RealFd {
 public:
  explicit RealFd(int fd = -1) : fd_(fd) {}
  RealFd(RealFd&& other) noexcept : fd_(other.release()) {}
  RealFd& operator=(RealFd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~RealFd() {
    if (fd_ >= 0) close(fd_);
  }

  static RealFd open(const std::string& path, int flags) {
    return RealFd(::open(path.c_str(), flags | O_CLOEXEC));
  }
  // Another open description of the same pipe, with flags of its own. Either end may be had from the other.
  static RealFd reopen(int fd, int flags) { return open(fmt::format("/proc/self/fd/{}", fd), flags); }
  // The read end and the write end of a new pipe. Neither blocks.
  static std::pair<RealFd, RealFd> pipe() {
    int ends[2] = {-1, -1};
    std::ignore = pipe2(ends, O_CLOEXEC | O_NONBLOCK);
    return {RealFd(ends[0]), RealFd(ends[1])};
  }
  // The same open description as another process's descriptor.
  static RealFd borrow(pid_t pid, int fd) {
    const RealFd process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
    return RealFd(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), fd, 0)));
  }
  // A new, non-blocking description of the pipe or FIFO that another process holds. That process is hostile
  // and may swap the descriptor at any moment, so only our one copy of it is judged and reopened. Invalid,
  // with EACCES, unless that copy gives `access`, or is an end of a nameless pipe that is `owner`'s or ours.
  static RealFd reopen_pipe_of(pid_t pid, int fd, int access, uid_t owner);
  // From a Unix socket, without waiting. Empty if nothing has come, and invalid if we have no room for it.
  static std::optional<RealFd> receive(int socket);

  // Of one that is new, and so was the lowest free: we would have descriptors to spare, even if we came to
  // use `growth` times as many.
  bool leaves_plenty(int growth = 1) const;

  explicit operator bool() const { return fd_ >= 0; }
  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }

 private:
  int fd_;
};

}  // namespace vproc::native
