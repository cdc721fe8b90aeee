// Calls that make or look for a thing of the machine's own. They run as they were made, and the core is told
// what came of them. They are trapped only on a cluster that may have several machines.
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>
#include <filesystem>

#include "files/links.h"
#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/process/surroundings.h"

namespace vproc::native::calls {
namespace {

using Kind = Thing::Kind;
using Use = Bond::Use;

constexpr int no_folder_argument = -1;

const ties::Places& places_of(const Syscall& call) { return *call.process.services().places; }

// In pieces, since the page after the string may be unmapped.
std::string string_at(const Syscall& call, Address at) {
  constexpr std::size_t piece_size = 256;
  std::string text;
  while (text.size() < PATH_MAX) {
    std::string piece(piece_size - (at + text.size()) % piece_size, '\0');
    if (!call.tracee.read(at + text.size(), piece)) return {};
    text += piece;
    if (const std::size_t end = text.find('\0'); end != std::string::npos) return text.substr(0, end);
  }
  return {};
}

std::string absolute(const Syscall& call, int folder, std::string_view path) {
  if (path.empty() || path.starts_with('/')) return ties::normal_path(path);
  const std::string base =
      procfs::read_link(call.tracee.tid(), folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder));
  return ties::normal_path(fmt::format("{}/{}", base, path));
}

std::string path_argument(const Syscall& call, int folder_index, int path_index) {
  const int folder = folder_index == no_folder_argument ? AT_FDCWD : call.int_arg(folder_index);
  return absolute(call, folder, string_at(call, call.arg(path_index)));
}

// Has the call made again if the process is being moved to the thing.
Task seek(Syscall& call, Sought sought) {
  const long result = call.result();
  Vproc::CallResult reply;
  co_await call.ask([&] { call.self.seek(sought); }, &reply);
  call.answer(result);
  if (reply.error == Error::interrupted) co_await await_departure(call);
}

// On another thread, since it may wait for a file server.
void follow_links_later(const Syscall& call, const std::shared_ptr<std::string>& path,
                        const std::function<void()>& done) {
  const auto follow = [given = *path] { return OrErrno<std::string>(files::follow_links(given)); };
  call.process.services().agent.workers().run(std::hash<std::string>{}(*path), follow,
                                              [path, done](OrErrno<std::string> found) {
                                                if (found) *path = std::move(*found);
                                                done();
                                              });
}

// Follows the links on the way to a name. Leaves `path` empty unless that ties.
Task locate(Syscall& call, std::string& path) {
  const ties::Places& places = places_of(call);
  const std::filesystem::path name(path);
  if (!places.is_local(path)) {
    const auto folder = std::make_shared<std::string>(name.parent_path());
    co_await call.await([&](const std::function<void()>& done) { follow_links_later(call, folder, done); });
    path = std::filesystem::path(*folder) / name.filename();
  }
  if (!places.is_inside(path) || places.is_untied(path)) path.clear();
}

Task make_name(Syscall& call, std::string path, Use use, bool whole) {
  co_await call.run();
  if (call.result() != 0) co_return;
  co_await locate(call, path);
  if (!path.empty()) call.self.note(Made{file_at(std::move(path)), use, whole});
}

// A folder that only its owner may enter is taken to be for the maker alone, as those of mkdtemp are. One
// that was there already is no less needed than if it had been made.
Task make_folder(Syscall& call, std::string path, int mode) {
  co_await call.run();
  if (call.result() != 0 && call.result() != -EEXIST) co_return;
  co_await locate(call, path);
  if (path.empty()) co_return;
  const bool is_new = call.result() == 0;
  call.self.note(
      Made{{Kind::file, std::move(path)}, is_new ? Use::made : Use::touched, is_new && (mode & 077) == 0});
}

Task make_node(Syscall& call, std::string path, int mode) {
  if (!S_ISFIFO(mode)) co_return co_await make_name(call, std::move(path), Use::made, false);
  if (places_of(call).is_untied(path)) co_return;
  co_await call.run();
  if (call.result() != 0) co_return;
  std::string local_path = path;
  co_await locate(call, local_path);
  const Sought sought{Sought::Aim::listen, {Kind::fifo, local_path.empty() ? path : local_path}};
  co_await seek(call, sought);
}

// A FIFO that has no reader here may have one on its maker's machine. Supervisors take their orders so.
Task open_without_waiting(Syscall& call, int folder_index, int path_index) {
  co_await call.run();
  if (call.result() != -ENXIO) co_return;
  const Sought sought{Sought::Aim::connect, {Kind::fifo, path_argument(call, folder_index, path_index)}};
  co_await seek(call, sought);
}

Task make_numbered(Syscall& call, Kind kind) {
  co_await call.run();
  if (call.result() >= 0) call.self.note(Made{{kind, std::to_string(call.result())}});
}

Task make_queue(Syscall& call) {
  std::string name = "/" + string_at(call, call.arg(0));
  co_await call.run();
  if (call.result() >= 0) call.self.note(Made{{Kind::queue, std::move(name)}});
}

union SocketAddress {
  sockaddr_storage any;
  sockaddr_un local;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

std::optional<SocketAddress> address_argument(const Syscall& call) {
  SocketAddress address{};
  const auto size = static_cast<socklen_t>(call.arg(2));
  if (size >= sizeof address || !call.tracee.read(call.arg(1), {reinterpret_cast<char*>(&address), size}))
    return std::nullopt;
  return address;
}

// Empty unless the address is a UNIX socket's name.
std::optional<Thing> socket_named_by(const Syscall& call) {
  const auto address = address_argument(call);
  const std::ptrdiff_t size = call.int_arg(2) - static_cast<int>(offsetof(sockaddr_un, sun_path));
  if (!address || address->any.ss_family != AF_UNIX || size <= 0) return std::nullopt;
  std::string name(address->local.sun_path, std::min<std::size_t>(size, sizeof address->local.sun_path));
  if (name.starts_with('\0')) {
    std::ranges::replace(name, '\0', '@');  // As /proc/net/unix shows it.
  } else {
    name = absolute(call, AT_FDCWD, name.substr(0, name.find('\0')));
  }
  // The C library tries its name cache at every look-up of a user or host.
  if (places_of(call).is_untied(name) || name.ends_with("/run/nscd/socket")) return std::nullopt;
  return Thing{Kind::socket, std::move(name)};
}

Thing port_of(const SocketAddress& address) {
  return {Kind::port, std::to_string(ntohs(address.v4.sin_port))};
}

bool is_loopback(const SocketAddress& address) {
  if (address.any.ss_family == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&address.v6.sin6_addr);
  return address.any.ss_family == AF_INET && ntohl(address.v4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
}

Task bind(Syscall& call) {
  const std::optional<Thing> socket = socket_named_by(call);
  if (!socket) co_return;
  co_await call.run();
  const Sought sought{Sought::Aim::listen, *socket};
  if (call.result() == 0) co_await seek(call, sought);
}

Task listen(Syscall& call) {
  co_await call.run();
  SocketAddress address{};
  socklen_t size = sizeof address;
  const int fd = call.int_arg(0);
  if (call.result() != 0 ||
      getsockname(RealFd::borrow(call.process.real_pid(), fd).get(), reinterpret_cast<sockaddr*>(&address),
                  &size) != 0 ||
      (address.any.ss_family != AF_INET && address.any.ss_family != AF_INET6)) {
    co_return;
  }
  const Sought sought{Sought::Aim::listen, port_of(address)};
  co_await seek(call, sought);
}

// On loopback the refusal has come by the time that even a non-blocking call returns.
bool was_refused(const Syscall& call) {
  if (call.result() != -EINPROGRESS) return call.result() == -ECONNREFUSED;
  const RealFd socket = RealFd::borrow(call.process.real_pid(), call.int_arg(0));
  pollfd state{.fd = socket.get()};
  return ::poll(&state, 1, 0) == 1 && (state.revents & POLLERR) != 0;
}

Task connect(Syscall& call) {
  std::optional<Thing> wanted = socket_named_by(call);
  if (const auto address = address_argument(call); address && is_loopback(*address))
    wanted = port_of(*address);
  if (!wanted) co_return;
  call.process.connecting_socket.reset();
  co_await call.run();
  if (call.result() != -ENOENT && !was_refused(call)) co_return;
  if (wanted->kind == Kind::socket) call.process.connecting_socket = call.int_arg(0);
  const Sought sought{Sought::Aim::connect, *wanted};
  co_await seek(call, sought);
  if (!is_restart(call.result())) call.process.connecting_socket.reset();
}

}  // namespace

// The name is read back from the descriptor, so that a link into a local place is seen through.
Task create(Syscall& call, int folder_index, int path_index, int flags) {
  if (!call.process.services().places) co_return;
  if ((flags & (O_CREAT | O_ACCMODE | O_NONBLOCK)) == (O_WRONLY | O_NONBLOCK))
    co_return co_await open_without_waiting(call, folder_index, path_index);
  if ((flags & O_CREAT) == 0) co_return;
  const ties::Places& places = places_of(call);
  co_await call.run();
  if (call.result() == -ENOENT) {
    std::string path = path_argument(call, folder_index, path_index);
    co_await locate(call, path);
    const Sought sought{Sought::Aim::create, {Kind::file, path}};
    if (!path.empty()) co_await seek(call, sought);
    co_return;
  }
  if (call.result() < 0) co_return;
  const std::string link = fmt::format("fd/{}", call.result());
  std::string path = procfs::read_link(call.tracee.tid(), link);
  struct statx file {};
  if (!places.ties(path) ||
      statx(AT_FDCWD, procfs::path(call.tracee.tid(), link).c_str(), AT_STATX_DONT_SYNC,
            STATX_TYPE | STATX_SIZE, &file) != 0 ||
      !S_ISREG(file.stx_mode)) {
    co_return;
  }
  const bool replaces = (flags & (O_TRUNC | O_EXCL)) == O_TRUNC;
  const Use use = replaces ? Use::replaced : file.stx_size == 0 ? Use::made : Use::touched;
  call.self.note(Made{file_at(std::move(path)), use});
}

// A lock shows that the memory is for talking to others. Caches and outputs are mapped without one.
Task map_shared_file(Syscall& call) {
  Services& services = call.process.services();
  const pid_t tid = call.tracee.tid();
  const int fd = call.int_arg(4);
  const auto file = services.places ? procfs::inode_behind(tid, fd) : std::nullopt;
  if (!file) co_return;
  const bool is_locked = services.unlisted_locks.has(*file, call.process.real_pid()) ||
                         procfs::read(tid, fmt::format("fdinfo/{}", fd)).find(" POSIX ") != std::string::npos;
  const Sought sought{Sought::Aim::share, {Kind::file, procfs::read_link(tid, fmt::format("fd/{}", fd))}};
  if (!is_locked || services.places->is_local(sought.thing.name) || sought.thing.name.ends_with(" (deleted)"))
    co_return;
  co_await call.run();
  if (call.result() >= 0) co_await seek(call, sought);
}

Task make(Syscall& call) {
  constexpr int none = no_folder_argument;
  switch (call.number()) {
    case SYS_creat: return create(call, none, 0, O_CREAT | O_TRUNC);
    case SYS_openat2: return create(call, 0, 1, call.tracee.load<int>(call.arg(2)).value_or(0));
    case SYS_mkdir: return make_folder(call, path_argument(call, none, 0), call.int_arg(1));
    case SYS_mkdirat: return make_folder(call, path_argument(call, 0, 1), call.int_arg(2));
    case SYS_mknod: return make_node(call, path_argument(call, none, 0), call.int_arg(1));
    case SYS_mknodat: return make_node(call, path_argument(call, 0, 1), call.int_arg(2));
    case SYS_link:
    case SYS_symlink: return make_name(call, path_argument(call, none, 1), Use::made, false);
    case SYS_symlinkat: return make_name(call, path_argument(call, 1, 2), Use::made, false);
    case SYS_linkat: return make_name(call, path_argument(call, 2, 3), Use::made, false);
    case SYS_rename: return make_name(call, path_argument(call, none, 1), Use::replaced, true);
    case SYS_renameat:
    case SYS_renameat2: return make_name(call, path_argument(call, 2, 3), Use::replaced, true);
    case SYS_shmget: return make_numbered(call, Kind::sysv_memory);
    case SYS_semget: return make_numbered(call, Kind::sysv_semaphores);
    case SYS_msgget: return make_numbered(call, Kind::sysv_queue);
    case SYS_mq_open: return make_queue(call);
    case SYS_bind: return bind(call);
    case SYS_listen: return listen(call);
    default: return connect(call);
  }
}

}  // namespace vproc::native::calls
