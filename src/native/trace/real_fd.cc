#include "native/trace/real_fd.h"

#include <sys/resource.h>
#include <sys/socket.h>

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

}  // namespace

bool RealFd::leaves_plenty(int growth) const {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && std::cmp_less(fd_, limit.rlim_cur / 2 / growth);
}

bool RealFd::send_over(int socket) const {
  Message message;
  const cmsghdr rights{CMSG_LEN(sizeof fd_), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(message.control, &rights, sizeof rights);
  std::memcpy(message.control + CMSG_LEN(0), &fd_, sizeof fd_);
  return sendmsg(socket, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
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
