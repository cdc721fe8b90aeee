// What a local socket carries besides bytes: the PID of its peer, and descriptors.
#include <sys/socket.h>
#include <sys/stat.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::size_t longest_control = 64 << 10;

bool carries_proxy(const Syscall& call) {
  msghdr message = call.tracee.load<msghdr>(call.arg(1)).value_or(msghdr{});
  std::string control(std::min(message.msg_controllen, longest_control), '\0');
  if (control.empty() || !call.tracee.read(std::bit_cast<Address>(message.msg_control), control))
    return false;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part != nullptr; part = CMSG_NXTHDR(&message, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    const std::size_t start = reinterpret_cast<char*>(part) - control.data();
    const std::size_t end = start + std::min(part->cmsg_len, control.size() - start);
    for (std::size_t at = start + CMSG_LEN(0); at + sizeof(int) <= end; at += sizeof(int)) {
      int fd = 0;
      std::memcpy(&fd, &control[at], sizeof fd);
      if (call.process.services().proxies.behind(call.tracee.tid(), fd) != nullptr) return true;
    }
  }
  return false;
}

// A pair that has moved with its process was made again by the agent.
pid_t known_peer(const Syscall& call, pid_t real) {
  return real == getpid() ? static_cast<pid_t>(call.self.pid().number) : known_pid(call, real);
}

// The peer of a socket pair is the process that made it, which may have ended.
bool leads_to_stranger(const Syscall& call) {
  const RealFd socket = RealFd::borrow(call.process.real_pid(), call.int_arg(0));
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.pid == 0) return false;
  return known_peer(call, peer.pid) == 0 && procfs::status(peer.pid).state != 'X';
}

}  // namespace

Task peer_credentials(Syscall& call) {
  co_await call.run();
  const auto size = call.tracee.load<socklen_t>(call.arg(4));
  const auto real = call.tracee.load<pid_t>(call.arg(3));
  if (call.result() == 0 && real && size >= sizeof(pid_t))
    call.tracee.store(call.arg(3), known_peer(call, *real));
}

// A proxy works only for a program whose reads and writes we trap. Any other would wait on it for ever.
Task send_message(Syscall& call) {
  if (proxy_for(call, S_IFSOCK) != nullptr) co_return co_await use_socket(call);
  if (!carries_proxy(call) || !leads_to_stranger(call)) co_return;
  call.refuse(EOPNOTSUPP, "cannot pass a stream of the cluster to a process outside its job or its node");
}

}  // namespace vproc::native::calls
