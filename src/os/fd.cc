#include "os/fd.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

namespace vproc::os {
namespace {

struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE(most_in_a_parcel * sizeof(int))> bytes{};
};

ssize_t receive(int socket, msghdr& message, int flags) {
  for (;;) {
    const ssize_t size = recvmsg(socket, &message, flags);
    if (size >= 0 || errno != EINTR) return size;
  }
}

}  // namespace

Fd::~Fd() {
  if (fd_ >= 0) ::close(fd_);
}

void blank(int fd) {
  Fd null(open("/dev/null", O_RDWR));
  if (null.get() == fd) {
    null.release();
  } else if (dup2(null.get(), fd) < 0) {
    close(fd);
  }
}

void close_all_but(std::vector<int> kept) {
  std::ranges::sort(kept);
  int from = STDERR_FILENO + 1;
  for (const int fd : kept) {
    if (from < fd) close_range(from, fd - 1, 0);
    from = std::max(from, fd + 1);
  }
  close_range(from, ~0U, 0);
}

std::pair<Fd, Fd> socket_pair(int type) {
  std::array ends{-1, -1};
  socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data());
  return {Fd(ends[0]), Fd(ends[1])};
}

bool refuse_descriptors(int socket) {
  constexpr int so_passrights = 83;
  const int no = 0;
  return setsockopt(socket, SOL_SOCKET, so_passrights, &no, sizeof no) == 0;
}

bool send_parcel(int socket, const Parcel& parcel) {
  std::vector<int> descriptors;
  descriptors.reserve(parcel.descriptors.size());
  for (const Fd& descriptor : parcel.descriptors) descriptors.push_back(descriptor.get());
  return send_parcel(socket, parcel.bytes, descriptors);
}

bool send_parcel(int socket, std::string_view bytes, std::span<const int> descriptors) {
  iovec span{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &span, .msg_iovlen = 1};
  Control control;
  if (const std::size_t count = std::min(descriptors.size(), most_in_a_parcel); count > 0) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(count * sizeof(int));
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {.cmsg_len = CMSG_LEN(count * sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), count * sizeof(int));
  }
  return sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

namespace {

Parcel read_parcel(int socket, int flags) {
  msghdr measure{};
  const ssize_t size = receive(socket, measure, MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return {};
  Parcel parcel{std::string(size, '\0'), {}};
  iovec span{parcel.bytes.data(), parcel.bytes.size()};
  Control control;
  msghdr message{.msg_iov = &span,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = control.bytes.size()};
  if (receive(socket, message, MSG_CMSG_CLOEXEC | flags) != size) return {};
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  const std::size_t count = header == nullptr ? 0 : (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
  for (std::size_t i = 0; i < count; ++i) {
    int fd = -1;
    std::memcpy(&fd, CMSG_DATA(header) + i * sizeof fd, sizeof fd);
    parcel.descriptors.emplace_back(fd);
  }
  return parcel;
}

}  // namespace

Parcel receive_parcel(int socket) { return read_parcel(socket, 0); }

Parcel peek_at_parcel(int socket) { return read_parcel(socket, MSG_PEEK); }

}  // namespace vproc::os
