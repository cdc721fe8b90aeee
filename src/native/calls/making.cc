// Calls that make or seek a thing of the machine's own. They run as they were made, and the core is told
// what came of them. They are trapped only on a cluster that may have several machines.
#include <linux/openat2.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>
#include <filesystem>

#include "files/anchor.h"
#include "files/tmpdir.h"
#include "native/calls/calls.h"
#include "native/calls/on_worker.h"
#include "native/process/process.h"
#include "native/trace/filter.h"
#include "native/trace/name_calls.h"

namespace vproc::native::calls {
namespace {

using Kind = Thing::Kind;

constexpr int no_folder_argument = -1;
constexpr Duration usual_open = 50ms;  // One that takes longer may be waiting at a FIFO.

const ties::Places& places_of(const Syscall& call) { return *call.process.services().places; }

// It may have links and ".." in it.
std::string path_argument(const Syscall& call, int folder_index, int path_index) {
  std::string path = string_at(call, call.arg(path_index));
  if (path.empty() || path.starts_with('/')) return path;
  const int folder = folder_index == no_folder_argument ? AT_FDCWD : call.int_arg(folder_index);
  const std::string base =
      procfs::read_link(call.tracee.tid(), folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder));
  return fmt::format("{}/{}", base, path);
}

// For a call that has returned. Has it made again if the process is being moved to the thing.
Task seek(Syscall& call, Sought sought) {
  const long result = call.result();
  Vproc::CallResult reply;
  co_await call.ask([&] { call.self.seek(sought); }, &reply);
  // Programs take ECONNREFUSED and ENXIO to mean that their server is dead, and remove its name.
  call.answer(reply.error == Error::refused ? -EHOSTUNREACH : result);
  if (reply.error == Error::interrupted) co_await await_departure(call);
}

// On another thread, since it may wait for a file server.
template <class T, class Work>
Task off_thread(Syscall& call, const std::string& lane, Work work, T& result) {
  const auto found = std::make_shared<T>();
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(
        std::hash<std::string>{}(lane), [work] { return OrErrno<T>(work()); },
        [found, done](OrErrno<T> value) {
          if (value) *found = std::move(*value);
          done();
        });
  };
  co_await call.await(start);
  result = std::move(*found);
}

// Without waiting for a file server.
bool surely_has_no_link(const std::string& path) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_CACHED};
  const long fd = syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how);
  if (fd < 0) return errno == ENOENT;
  close(static_cast<int>(fd));
  return true;
}

// For a call that makes or changes what its last path leads to.
Task change(Syscall& call) {
  const std::string path = call.reached[1].path.empty() ? call.reached[0].path : call.reached[1].path;
  if (!places_of(call).ties_maker(path)) co_return;
  co_await call.run();
  if (call.result() == 0) call.self.note(Made{Thing::at(path)});
}

Task make_node(Syscall& call, int mode) {
  if (!S_ISFIFO(mode)) co_return co_await change(call);
  const Sought sought{Sought::Aim::listen, {Kind::fifo, call.reached[0].path}};
  if (places_of(call).is_untied(sought.thing.name)) co_return;
  co_await call.run();
  if (call.result() != 0) co_return;
  call.process.self().note_fifo(sought.thing.name, /*is_made=*/true);
  co_await seek(call, sought);
}

// A FIFO that has no reader here may have one on its maker's machine. Supervisors take their orders so.
Task seek_reader(Syscall& call, const std::string& path) {
  const Sought sought{Sought::Aim::connect, {Kind::fifo, path}};
  co_await seek(call, sought);
}

// Lets the kernel make an open. One that waits for a FIFO's other end may have to be made on another machine,
// and a move has it made again.
Task run_open(Syscall& call, std::string path) {
  const Timers& timers = call.process.services().timers;
  call.start();
  for (Instant look_at = timers.now() + usual_open; call.is_running();) {
    if (timers.now() >= look_at) {
      const bool is_at_fifo = procfs::waits_at_fifo(call.tracee.tid());
      if (is_at_fifo && !places_of(call).is_local(path)) call.self.note(OpeningFifo{path});
      look_at = is_at_fifo ? Instant::max() : timers.now() + 10 * usual_open;
    }
    if (look_at != Instant::max()) call.process.wake_within(look_at - timers.now());
    co_await call.changed();
  }
}

void rewrite_flags(Syscall& call, int path_index, int flags) {
  if (call.number() != SYS_openat2) return call.rewritten.set_arg(path_index + 1, flags);
  auto how = call.tracee.load<open_how>(call.arg(2));
  if (!how || call.arg(3) != sizeof *how) return;
  how->flags |= static_cast<std::uint32_t>(flags);
  call.rewritten.set_arg(2, call.stash(*how));
}

// These two are for a cluster of one machine, where no call is screened.
Task open_plainly(Syscall& call, int path_index, int flags, bool must_see_result) {
  const bool may_be_input =
      call.process.traits.shows_fifos && (flags & (O_PATH | O_DIRECTORY | O_ACCMODE)) == O_RDONLY;
  if (!must_see_result && !may_be_input) co_return;
  co_await call.run();
  if (must_see_result) co_await undo_open_of_far_file(call, path_index);
  if (!may_be_input || !call.is_answered() || call.result() < 0) co_return;
  const auto fd = static_cast<int>(call.result());
  if (procfs::inode_behind(call.tracee.tid(), fd).value_or(procfs::Inode{}).type != S_IFIFO) co_return;
  const std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));
  if (path.starts_with('/')) call.process.self().note_fifo(path, /*is_made=*/false);
}

Task make_node_plainly(Syscall& call, int folder, int path_index) {
  if (!call.process.traits.shows_fifos || !S_ISFIFO(call.int_arg(path_index + 1))) co_return;
  std::string path = string_at(call, call.arg(path_index));
  if (!path.starts_with('/'))
    path.insert(
        0, procfs::read_link(call.tracee.tid(), folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder)) +
               '/');
  co_await call.run();
  if (!call.is_answered() || call.result() != 0) co_return;
  std::error_code error;
  path = std::filesystem::canonical(path, error);
  if (!error) call.process.self().note_fifo(path, /*is_made=*/true);
}

void note_opened(const Syscall& call, int flags) {
  const auto fd = static_cast<int>(call.result());
  std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));
  if (!places_of(call).ties_maker(path)) return;
  const auto file = procfs::inode_behind(call.tracee.tid(), fd);
  if (file && places_of(call).ties_opener(path, flags, file->type))
    call.self.note(Made{Thing::at(std::move(path))});
}

// See process/shared_watches.h. Toolkits watch hidden folders of settings on a thread of their own, and do
// without if they cannot. Such a watch must not fail a job that spreads later.
Task add_watch(Syscall& call) {
  const std::string path = call.reached[0].path;
  const auto look = [path] { return std::optional(files::is_on_file_server(path)); };
  std::optional<bool> is_shared;
  co_await on_worker(call, path, look, is_shared);
  if (!is_shared) co_return call.fail(ENOMEM);
  if (!*is_shared || call.reached[0].type == 0) co_return;
  SharedWatches& watches = call.process.services().shared_watches;
  const bool is_toolkits = call.process.threads().size() > 1 && path.find("/.") != path.npos &&
                           call.self.job().place != PlacePolicy::here;
  if (watches.has_spread() || is_toolkits) {
    call.process.complain(
        "may not watch a file server's folder or file by inotify, which would miss other machines' changes: "
        "have it poll, or keep the job on one node with `vp run --place here`");
    co_return call.fail(ENOSPC);  // As at Linux's own limit, where programs poll instead.
  }
  co_await call.run();
  if (call.result() >= 0) watches.add(call.reached[0].inode, path);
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
    name = call.reached[0].path;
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

// Leaves `file` empty unless it is a socket on a shared path.
Task number_socket(Syscall& call, Thing socket, std::optional<FileNumber>& file) {
  if (socket.kind != Kind::socket || !socket.name.starts_with('/') || places_of(call).is_local(socket.name))
    co_return;
  const auto look = [path = socket.name]() -> std::optional<FileNumber> {
    struct stat found {};
    if (stat(path.c_str(), &found) != 0 || !S_ISSOCK(found.st_mode)) return std::nullopt;
    return files::number_file(path, found.st_ino);
  };
  co_await on_worker(call, socket.name, look, file);
}

// Servers bind a socket under one name, and publish it under another by a rename or a link.
Task bind(Syscall& call) {
  const std::optional<Thing> socket = socket_named_by(call);
  if (!socket) co_return;
  co_await call.run();
  if (call.result() != 0) co_return;
  Sought sought{Sought::Aim::listen, *socket};
  co_await number_socket(call, *socket, sought.file);
  const auto bound = sought.file ? procfs::inode_behind(call.tracee.tid(), call.int_arg(0)) : std::nullopt;
  if (bound) call.self.note(Made{Thing::bound_socket(sought.file->name(), bound->number)});
  co_await seek(call, sought);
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
  const bool may_be_elsewhere = call.result() == -ENOENT && places_of(call).is_local(wanted->name);
  if (!may_be_elsewhere && !was_refused(call)) co_return;
  if (wanted->kind == Kind::socket) call.process.connecting_socket = call.int_arg(0);
  Sought sought{Sought::Aim::connect, *wanted};
  co_await number_socket(call, *wanted, sought.file);
  co_await seek(call, sought);
  if (!is_restart(call.result())) call.process.connecting_socket.reset();
}

}  // namespace

std::optional<Maker> maker_of(const Syscall& call) {
  if (!call.process.traits.has_changed_user || geteuid() != 0) return std::nullopt;
  const std::string status = procfs::read(call.tracee.tid(), "status");
  const auto for_files = [&](std::string_view key) {
    const std::size_t end = status.find('\n', status.find(key));
    const std::size_t last = end != std::string::npos ? status.rfind('\t', end) : std::string::npos;
    return last != std::string::npos ? static_cast<std::uint32_t>(std::strtoul(&status[last], nullptr, 10))
                                     : ~0U;
  };
  const Maker maker{for_files("Uid:"), for_files("Gid:")};
  const bool has_our_capabilities = procfs::field(status, "CapEff:", 16) ==
                                    procfs::field(procfs::read(procfs::self, "status"), "CapEff:", 16);
  return maker.uid == 0 && has_our_capabilities ? std::nullopt : std::optional(maker);
}

std::string string_at(const Tracee& tracee, Address at) {
  return string_read_by([&](Address from, std::span<char> into) { return tracee.read(from, into); }, at);
}

// In pieces, since the page after the string may be unmapped.
std::string string_read_by(const std::function<bool(Address, std::span<char>)>& read, Address at) {
  constexpr std::size_t piece_size = 256;
  std::string text;
  while (text.size() < PATH_MAX) {
    std::string piece(std::min(piece_size, page_size - (at + text.size()) % page_size), '\0');
    if (!read(at + text.size(), piece)) return {};
    text += piece;
    if (const std::size_t end = text.find('\0'); end != std::string::npos) return text.substr(0, end);
  }
  return {};
}

bool may_lead_through_link(const Syscall& call, int folder_index, int path_index) {
  const std::string path = path_argument(call, folder_index, path_index);
  return !path.empty() && !surely_has_no_link(path);
}

Task create(Syscall& call, int path_index, int flags) {
  bool is_far_file = false;
  co_await open_far_file(call, path_index, flags, is_far_file);
  if (call.is_answered()) co_return;
  const bool must_see_result =
      !is_far_file && (flags & (O_NOFOLLOW | O_DIRECTORY)) == 0 && may_meet_far_file(call);
  if (!call.process.services().places)
    co_return co_await open_plainly(call, path_index, flags, must_see_result);
  const std::string& path = call.reached[0].path;
  if (const int needed = files::flags_to_open(call.reached[0], flags); needed != flags)
    rewrite_flags(call, path_index, needed);
  if (!answer_put_off_open(call, flags)) co_await run_open(call, path);
  if (must_see_result) co_await undo_open_of_far_file(call, path_index);
  if (call.result() >= 0) co_await gather_opened_log(call, flags);
  if (call.result() >= 0 && ties::may_change_file(flags)) note_opened(call, flags);
  if (call.result() == -ENXIO && (flags & O_NONBLOCK) != 0) co_await seek_reader(call, path);
}

bool is_look(const Syscall& call) {
  if (call.number() == SYS_utimensat) return call.arg(1) != 0;
  if (call.number() == SYS_newfstatat) return (call.int_arg(3) & AT_EMPTY_PATH) == 0;
  if (call.number() == SYS_statx) return (call.int_arg(2) & AT_EMPTY_PATH) == 0;
  return std::ranges::count(looking_calls, call.number()) != 0 ||
         std::ranges::count(altering_calls, call.number()) != 0 ||
         std::ranges::count(consulting_calls, call.number()) != 0;
}

Task look(Syscall& call) {
  if (!call.process.services().places) co_return;
  if (call.number() == SYS_inotify_add_watch) co_await add_watch(call);
  if (std::ranges::count(altering_calls, call.number()) != 0) co_await change(call);
}

Task make(Syscall& call) {
  if (!call.process.services().places && call.number() == SYS_mknod)
    return make_node_plainly(call, AT_FDCWD, 0);
  if (!call.process.services().places && call.number() == SYS_mknodat)
    return make_node_plainly(call, call.int_arg(0), 1);
  if (!call.process.services().places && call.number() != SYS_creat && call.number() != SYS_openat2)
    return look(call);
  switch (call.number()) {
    case SYS_creat: return create(call, 0, O_WRONLY | O_CREAT | O_TRUNC);
    case SYS_openat2: return create(call, 1, call.tracee.load<int>(call.arg(2)).value_or(0));
    case SYS_mknod: return make_node(call, call.int_arg(1));
    case SYS_mknodat: return make_node(call, call.int_arg(2));
    case SYS_shmget: return make_numbered(call, Kind::sysv_memory);
    case SYS_semget: return make_numbered(call, Kind::sysv_semaphores);
    case SYS_msgget: return make_numbered(call, Kind::sysv_queue);
    case SYS_mq_open: return make_queue(call);
    case SYS_bind: return bind(call);
    case SYS_listen: return listen(call);
    case SYS_connect: return connect(call);
    default: return change(call);
  }
}

}  // namespace vproc::native::calls
