#include "keeper/doors.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace vproc::keeper {
namespace {

// By way of /proc, since the folder's own path may be too long for an address.
os::Fd reach_door(int folder, pid_t keeper, int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", folder, keeper);
  os::Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const bool is_done =
      socket && call(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
  return is_done ? std::move(socket) : os::Fd();
}

}  // namespace

os::Fd open_door(int folder) {
  remove_door(folder, getpid());
  os::Fd door = reach_door(folder, getpid(), bind);
  return door && listen(door.get(), SOMAXCONN) == 0 ? std::move(door) : os::Fd();
}

os::Fd accept_daemon(const os::Fd& door) {
  return os::Fd(accept4(door.get(), nullptr, nullptr, SOCK_CLOEXEC));
}

os::Fd knock(int folder, pid_t keeper) { return reach_door(folder, keeper, connect); }

void remove_door(int folder, pid_t keeper) { unlinkat(folder, std::to_string(keeper).c_str(), 0); }

}  // namespace vproc::keeper
