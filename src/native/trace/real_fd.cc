#include "native/trace/real_fd.h"

#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstring>

namespace vproc::native {
namespace {

// One byte, and one descriptor.
struct Message {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

bool may_reopen_pipe(int fd, int access, uid_t owner) {
  const int flags = fcntl(fd, F_GETFL);
  if (flags < 0 || (flags & O_PATH) != 0) return false;
  struct statx found {};
  if (statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_UID, &found) != 0) return false;
  if (!S_ISFIFO(found.stx_mode)) return false;
  if ((flags & O_ACCMODE) == access || (flags & O_ACCMODE) == O_RDWR) return true;
  struct statfs place {};
  const bool is_nameless = fstatfs(fd, &place) == 0 && place.f_type == PIPEFS_MAGIC;
  return is_nameless && (found.stx_uid == owner || found.stx_uid == geteuid());
}

}  // namespace

RealFd RealFd::reopen_pipe_of(pid_t pid, int fd, int access, uid_t owner) {
  const RealFd copy = borrow(pid, fd);
  if (!copy) return RealFd();
  if (may_reopen_pipe(copy.get(), access, owner)) return reopen(copy.get(), access | O_NONBLOCK);
  errno = EACCES;
  return RealFd();
}

bool RealFd::leaves_plenty(int growth) const {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && std::cmp_less(fd_, limit.rlim_cur / 2 / growth);
}

std::optional<RealFd> RealFd::receive(int socket) {
  Message message;
  if (recvmsg(socket, &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) <= 0) return std::nullopt;
  int fd = -1;
  if (message.header.msg_controllen >= CMSG_LEN(sizeof fd))
    std::memcpy(&fd, message.control + CMSG_LEN(0), sizeof fd);
  return RealFd(fd);
}

}  // namespace vproc::native
