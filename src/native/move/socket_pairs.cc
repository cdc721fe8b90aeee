#include "native/move/socket_pairs.h"

#include <absl/cleanup/cleanup.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/unix_diag.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cstring>

#include "native/trace/procfs.h"
#include "native/trace/task.h"

namespace vproc::native {
namespace {

constexpr std::uint8_t shut_for_reading = 1, shut_for_writing = 2;

bool is_unnamed(const sockaddr_storage& name, socklen_t size) {
  return name.ss_family == AF_UNIX && size == sizeof name.ss_family;
}

int number_option(const RealFd& socket, int option) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket.get(), SOL_SOCKET, option, &value, &size);
  return value;
}

void set_number_option(const RealFd& socket, int option, int value) {
  setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof value);
}

int count(const RealFd& socket, unsigned long request) {
  int bytes = 0;
  ioctl(socket.get(), request, &bytes);
  return bytes;
}

bool shows(const RealFd& socket, short event) {
  pollfd state{.fd = socket.get(), .events = event};
  return poll(&state, 1, 0) == 1 && (state.revents & event) != 0;
}

// What only the kernel's sock_diag tells of a socket.
struct Diagnosis {
  std::uint32_t peer = 0;
  std::uint8_t shut = 0;
};

Diagnosis diagnose(const RealFd& end) {
  struct stat status {};
  fstat(end.get(), &status);
  struct Question {
    nlmsghdr head;
    unix_diag_req body;
  };
  const Question question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
                          {.sdiag_family = AF_UNIX,
                           .udiag_ino = static_cast<std::uint32_t>(status.st_ino),
                           .udiag_show = UDIAG_SHOW_PEER,
                           .udiag_cookie = {~0U, ~0U}}};
  const RealFd kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  std::array<char, 256> answer{};
  nlmsghdr head{};
  if (send(kernel.get(), &question, sizeof question, 0) > 0 &&
      recv(kernel.get(), answer.data(), answer.size(), 0) > 0)
    std::memcpy(&head, answer.data(), sizeof head);
  if (head.nlmsg_type != SOCK_DIAG_BY_FAMILY || head.nlmsg_len > answer.size())
    throw Refusal("it holds a socket pair, which this kernel cannot describe (it needs unix_diag)");

  Diagnosis found;
  nlattr part{};
  for (std::size_t at = sizeof head + sizeof(unix_diag_msg); at + sizeof part < head.nlmsg_len;
       at += std::max<std::size_t>(NLA_ALIGN(part.nla_len), sizeof part)) {
    std::memcpy(&part, &answer.at(at), sizeof part);
    const char* value = &answer.at(at + sizeof part);
    if (part.nla_type == UNIX_DIAG_PEER) std::memcpy(&found.peer, value, sizeof found.peer);
    if (part.nla_type == UNIX_DIAG_SHUTDOWN) std::memcpy(&found.shut, value, sizeof found.shut);
  }
  return found;
}

// A read that found nothing would take the socket's pending error. So only a datagram socket, whose bytes are
// not counted, is read to its end.
std::vector<std::string> peek_all(const RealFd& socket, int type) {
  const int own_offset = number_option(socket, SO_PEEK_OFF);
  const absl::Cleanup put_back = [&] { set_number_option(socket, SO_PEEK_OFF, own_offset); };
  const auto peek = [&](int offset, std::string& into) {
    set_number_option(socket, SO_PEEK_OFF, offset);
    return recv(socket.get(), into.data(), into.size(), MSG_PEEK | MSG_DONTWAIT | MSG_TRUNC);
  };
  const int total = count(socket, SIOCINQ);
  std::vector<std::string> messages;
  for (int offset = 0; type == SOCK_DGRAM || offset < total;) {
    std::string message;
    const ssize_t size = type == SOCK_STREAM ? total - offset : peek(offset, message);
    if (size < 0) break;
    message.resize(size);
    if (size > 0) message.resize(std::max<ssize_t>(peek(offset, message), 0));
    if (size > 0 && message.empty()) throw Refusal("cannot copy the contents of a socket pair");
    offset += static_cast<int>(message.size());
    messages.push_back(std::move(message));
  }
  return messages;
}

SocketPair::End read_end(const RealFd& socket, int type) {
  if (procfs::field(procfs::read(procfs::self, fmt::format("fdinfo/{}", socket.get())), "scm_fds:") != 0)
    throw Refusal("it holds a socket with descriptors on their way through it");
  if (shows(socket, POLLPRI) || (type != SOCK_STREAM && shows(socket, POLLERR)))
    throw Refusal("it holds a socket with urgent data or an error waiting");
  return {peek_all(socket, type), options_of(socket), diagnose(socket).shut};
}

void send_all(const RealFd& sender, const std::vector<std::string>& messages) {
  if (!messages.empty()) set_number_option(sender, SO_SNDBUF, std::numeric_limits<int>::max() / 2);
  for (const std::string& message : messages) {
    if (send(sender.get(), message.data(), message.size(), MSG_NOSIGNAL) != std::ssize(message))
      throw Refusal("a socket pair of its own holds more than one may there");
  }
}

void finish_end(const RealFd& socket, const SocketPair::End& image) {
  set_options(socket, image.options);
  if ((image.shut & shut_for_reading) != 0) shutdown(socket.get(), SHUT_RD);
  if ((image.shut & shut_for_writing) != 0) shutdown(socket.get(), SHUT_WR);
}

// Linux shows an empty message to only one peek. A sender is charged for each message, so a trial copy tells
// whether any was missed.
void check_messages(const SocketPair& image, const RealFd& first, const RealFd& second) {
  const std::array<RealFd, 2> trial = make_socket_pair(image);
  if (count(trial[0], SIOCOUTQ) != count(first, SIOCOUTQ) ||
      count(trial[1], SIOCOUTQ) != count(second, SIOCOUTQ))
    throw Refusal("it holds a socket with messages that cannot be copied");
}

}  // namespace

int type_if_unnamed(const RealFd& socket) {
  sockaddr_storage name{};
  socklen_t size = sizeof name;
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&name), &size) != 0) return 0;
  return is_unnamed(name, size) ? number_option(socket, SO_TYPE) : 0;
}

Peer peer_of(const RealFd& socket) {
  sockaddr_storage name{};
  socklen_t size = sizeof name;
  if (getpeername(socket.get(), reinterpret_cast<sockaddr*>(&name), &size) != 0) return Peer::none;
  return is_unnamed(name, size) ? Peer::unnamed : Peer::named;
}

bool is_end_of_pair(const RealFd& socket) {
  return type_if_unnamed(socket) != 0 && peer_of(socket) == Peer::unnamed;
}

std::uint64_t inode_of_peer(const RealFd& socket) { return diagnose(socket).peer; }

SocketOptions options_of(const RealFd& socket) {
  SocketOptions options;
  for (const int option :
       {SO_RCVTIMEO, SO_SNDTIMEO, SO_PASSCRED, SO_RCVLOWAT, SO_PEEK_OFF, SO_SNDBUF, SO_RCVBUF}) {
    std::array<char, sizeof(timeval)> value{};
    socklen_t size = value.size();
    if (getsockopt(socket.get(), SOL_SOCKET, option, value.data(), &size) == 0)
      options[option].assign(value.data(), size);
  }
  return options;
}

void set_options(const RealFd& socket, const SocketOptions& options) {
  for (const auto& [option, value] : options) {
    if (option == SO_SNDBUF || option == SO_RCVBUF) {
      int doubled = 0;  // The kernel doubles what it is given.
      value.copy(reinterpret_cast<char*>(&doubled), sizeof doubled);
      set_number_option(socket, option, doubled / 2);
    } else {
      setsockopt(socket.get(), SOL_SOCKET, option, value.data(), value.size());
    }
  }
}

SocketPair read_socket_pair(const RealFd& first, const RealFd& second) {
  SocketPair image{.type = type_if_unnamed(first), .is_reset = shows(first, POLLERR)};
  image.first = read_end(first, image.type);
  if (!second) return image;
  image.second = read_end(second, image.type);
  if (image.type != SOCK_STREAM) check_messages(image, first, second);
  return image;
}

std::array<RealFd, 2> make_socket_pair(const SocketPair& image) {
  std::array<int, 2> made{};
  if (socketpair(AF_UNIX, image.type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, made.data()) != 0)
    throw Refusal(fmt::format("cannot make a socket pair: {}", std::strerror(errno)));
  RealFd first(made[0]), second(made[1]);
  send_all(second, image.first.unread);
  if (image.second) {
    send_all(first, image.second->unread);
    finish_end(second, *image.second);
  } else {
    if (image.is_reset) send_all(first, {"unread"});
    second = RealFd();
  }
  finish_end(first, image.first);
  return {std::move(first), std::move(second)};
}

}  // namespace vproc::native
