// On a farm, every trapped call passes here first, and has its paths walked. Whatever may wait for a file
// server is done on a thread, and holds up only that call.
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/only_at_home.h"
#include "files/folder_name.h"
#include "files/walk_memo.h"
#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/light_calls.h"
#include "native/trace/path_calls.h"

namespace vproc::native::calls {
namespace {

using files::Route;
using Aim = Route::Aim;

std::optional<open_how> opening_of(const Syscall& call) {
  return call.number() == SYS_openat2 ? call.tracee.load<open_how>(call.arg(2)) : opening_in(call.entry);
}

// Empty unless it is the name of a UNIX socket in some folder.
std::string path_in_address(const Syscall& call) {
  std::string address(std::min<std::size_t>(call.arg(2) & UINT32_MAX, sizeof(sockaddr_un)), '\0');
  if (address.size() <= sizeof(sa_family_t) || !call.tracee.read(call.arg(1), address) ||
      address[0] != AF_UNIX)
    return {};
  return &address[sizeof(sa_family_t)];
}

// Empty if the call was given no path, and so is about a descriptor or is going to fail.
std::optional<Route> route_of(const Syscall& call, const PathArgument& given,
                              const std::optional<open_how>& how) {
  const bool is_address = call.number() == SYS_bind || call.number() == SYS_connect;
  std::string path = is_address ? path_in_address(call) : string_at(call, call.arg(given.path));
  if (path.empty() && given.aim != Aim::run) return std::nullopt;
  Route route = route_in(call.entry, call.tracee.tid(), given, std::move(path), how);
  route.maker = maker_of(call);
  return route;
}

template <class Work, class Result>
Task on_thread(Syscall& call, std::string_view lane, const Work& work, Result& result) {
  const auto found = std::make_shared<Result>();
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(std::hash<std::string_view>()(lane), work,
                                                [found, done](Result outcome) {
                                                  *found = std::move(outcome);
                                                  done();
                                                });
  };
  co_await call.await(start);
  result = std::move(*found);
}

// Answers the call only if it fails.
Task walk(Syscall& call, Route route, files::Reached& reached) {
  const auto shared = call.process.services().shared_paths();
  OrErrno<files::Reached> found = files::walk_at_once(*shared, route);
  const auto work = [shared, route] { return files::walk(*shared, route); };
  if (!found) co_await on_thread(call, ties::folder_of(route.path), work, found);
  if (!found && found.error() == only_at_home) co_return co_await go_to_local_place(call, route.path);
  if (!found) co_return call.fail(found.error() == out_of_processes ? ENOMEM : found.error());
  reached = std::move(*found);
}

Task walk_paths(Syscall& call, const PathCall& known, std::optional<open_how> how) {
  for (std::size_t i = 0; i < known.paths().size() && !call.is_answered(); ++i) {
    const std::optional<Route> route = route_of(call, known.paths()[i], how);
    if (route) co_await walk(call, *route, call.reached.at(i));
    if (route && !call.is_answered() && !call.reached.at(i).path.empty())
      co_await compare_file(call, *route, i, kind_of_use(call.entry, *route, how));
  }
  if (!how || call.is_answered()) co_return;
  const files::Reached& opened = call.reached[0];
  if (opened.type == S_IFIFO)
    call.process.services().circles.join(call.process, {opened.device, opened.inode, S_IFIFO});
  if ((~how->flags & (O_CREAT | O_EXCL)) == 0 && opened.type == 0)
    call.process.open_files.private_path = opened.path;
  if (!opened.is_cached) co_return;
  call.thread.may_be_opening = true;
  call.process.open_files.note_opening((how->flags & O_ACCMODE) != O_RDONLY);
}

// The walk stops in /proc, so it cannot tell where another process's links lead.
bool may_lead_out_of_proc(std::string_view path) {
  return path.starts_with("/proc/") && path.find_first_of("0123456789") != path.npos;
}

// Proxies, FIFOs and terminals are no files or folders, and the path of a proxy begins with no slash.
bool is_ordinary(const files::Reached& reached, const ties::Places& places) {
  if (reached.type == S_IFCHR)
    return reached.path == "/dev/null" || reached.path == "/dev/zero" || reached.path == "/dev/urandom";
  const bool is_plain =
      reached.type == 0 || reached.type == S_IFREG || reached.type == S_IFDIR || reached.type == S_IFLNK;
  return is_plain && reached.path.starts_with('/') && !may_lead_out_of_proc(reached.path) &&
         !reached.path.starts_with("/dev/") && !places.ties_maker(reached.path);
}

// For a call with no path. It is trapped for the sake of the pipes that stand for files and sockets.
bool is_fstat(const Registers& call) { return call.call() == SYS_newfstatat || call.call() == SYS_statx; }

// Most calls on paths concern no stream and no tie, and so can run as soon as they have been walked.
bool needs_handler(const Syscall& call, const PathCall& known, const std::optional<open_how>& how) {
  constexpr std::array always{SYS_execve,  SYS_execveat,         SYS_bind, SYS_connect, SYS_mknod,
                              SYS_mknodat, SYS_inotify_add_watch};
  if (std::ranges::count(always, call.number()) != 0 || shows_other_devices(call)) return true;
  if (call.reached[0].path.empty() && is_fstat(call.entry))
    return proxy_for(call, S_IFREG) != nullptr || proxy_for(call, S_IFSOCK) != nullptr;
  if (how && (how->flags & O_APPEND) != 0) return true;
  // Another machine may be making a FIFO of that name, at which the open would wait.
  if (how && call.reached[0].type == 0 && call.reached[0].is_cached) return true;
  return !std::ranges::all_of(std::span(call.reached).first(known.paths().size()),
                              [&](const files::Reached& reached) {
                                return is_ordinary(reached, call.process.services().local_places());
                              });
}

// Empty unless the call may take a file's last name.
std::string name_removed_by(const Syscall& call) {
  switch (call.number()) {
    case SYS_unlink:
    case SYS_unlinkat: return call.reached[0].path;
    case SYS_rename:
    case SYS_renameat: return call.reached[1].path;
    case SYS_renameat2: return call.int_arg(4) == 0 ? call.reached[1].path : "";
    default: return {};
  }
}

Task keep_removed_file(Syscall& call) {
  const auto shared = call.process.services().shared_paths();
  const std::string path = name_removed_by(call);
  const auto keep = [shared, path] { return shared->tmpdir().keep(path); };
  OrErrno<files::Tmpdir::Kept> kept;
  co_await on_thread(call, ties::folder_of(path), keep, kept);
  if (!kept) co_return;
  RemovedFiles& removed = call.process.services().removed_files;
  if (path == call.process.open_files.private_path) co_return removed.add_once_closed(std::move(*kept));
  removed.add(std::move(*kept));
}

// False if another machine may have renamed it.
bool has_true_directory(files::SharedPaths& shared, pid_t tid) {
  const auto verdict =
      files::glance(AT_FDCWD, procfs::path(tid, "cwd").c_str()).and_then([&](const struct statx& folder) {
        return shared.mounts().verdict_on(folder, tid);
      });
  return verdict && !verdict->keeps_pages;
}

// A program that is executed may be started again elsewhere, in the folder that has the present one's path.
Task renew_directory(Syscall& call) {
  const auto shared = call.process.services().shared_paths();
  const std::string link = procfs::path(call.tracee.tid(), "cwd");
  if (has_true_directory(*shared, call.tracee.tid())) co_return;
  const auto renew = [shared, link] { return files::renew_name(*shared, RealFd::open(link, O_PATH).get()); };
  OrErrno<void> renewed;
  co_await on_thread(call, link, renew, renewed);
  if (renewed) co_return;
  if (call.number() == SYS_getcwd) co_return call.fail(renewed.error());
  call.self.add_notice(
      {.text = fmt::format("a program's working directory, {}, cannot be found: {}",
                           procfs::read_link(call.tracee.tid(), "cwd"), describe_errno(renewed.error()))});
}

// For an open of a FIFO. From now on the program's use of it must be seen.
Task watch_fifo(Syscall& call) {
  Traits& traits = call.process.traits;
  if (traits.uses_fifo || traits.has_own_filter || !call.is_answered() || call.result() < 0 ||
      !call.process.services().is_fifo_to_neighbour(call.tracee.tid(), static_cast<int>(call.result())))
    co_return;
  traits.uses_fifo = true;
  bool has_failed = false;
  co_await watch(call, every_descriptor(), has_failed);
  if (has_failed) call.self.add_notice({"a program could not be made ready for a FIFO to another node"});
  if (!traits.filters.closes) co_await inject_closes_filter(call);
}

// For an open of a shared file, which itself fetches the attributes that tell whether this is needed.
Task drop_stale_pages(Syscall& call) {
  if (!call.is_answered()) co_await call.run();
  const auto shared = call.process.services().shared_paths();
  const auto fd = static_cast<int>(call.result());
  const std::string link = procfs::path(call.tracee.tid(), fmt::format("fd/{}", fd));
  if (fd < 0 || !shared->may_have_stale_pages(AT_FDCWD, link.c_str())) co_return;
  const auto drop = [shared, link, path = call.reached[0].path] {
    const files::SharedPaths::Wait wait(*shared, path);
    const RealFd file = RealFd::open(link, O_PATH);
    return !file && is_no_answer(errno) ? tl::unexpected(errno) : shared->drop_stale_pages(file.get());
  };
  OrErrno<void> dropped;
  co_await on_thread(call, ties::folder_of(call.reached[0].path), drop, dropped);
  if (!dropped) call.process.open_files.tell_of_failed_refresh(dropped.error());
}

// A file system keeps a removed file for as long as we hold it.
void release_removed_file(const Syscall& call) {
  const files::Reached& removed = call.reached[call.reached[1].path.empty() ? 0 : 1];
  if (removed.type != S_IFREG || name_removed_by(call).empty()) return;
  for (const auto& [vproc, process] : call.process.services().processes)
    process->open_files.note_removal(removed.device, removed.inode);
}

// Whether `screen` would only let the call go on. For a thread that has borrowed a listener.
bool passes_at_once(Regulars& regulars, files::SharedPaths& shared, files::WalkMemo& memo, pid_t tid,
                    const Registers& call) {
  const PathCall* known = find_path_call(call.call());
  if (known == nullptr || known->paths().size() != 1 || !is_light_call(call)) return false;
  const PathArgument& given = known->paths().front();
  const std::optional<open_how> how = opening_in(call);
  std::string path = string_read_by(std::bind_front(read_memory, tid), call.arg(given.path));
  if (path.empty())
    return is_fstat(call) &&
           procfs::inode_behind(tid, call.int_arg(0)).value_or(procfs::Inode{.type = S_IFIFO}).type !=
               S_IFIFO &&
           regulars.passes(tid, [](const Services&, bridge::Key) { return true; });
  const Route route = route_in(call, tid, given, std::move(path), how);
  const OrErrno<files::Reached> reached = memo.walk(shared, route);
  const likeness::FileUse::Kind kind = kind_of_use(call, route, how);
  if (!reached) return false;
  const bool may_remove = !how && kind == likeness::FileUse::Kind::change;
  if (((how || may_remove) && reached->is_cached) || (may_remove && shared.tmpdir().has(reached->path)))
    return false;
  return regulars.passes(tid, [&](const Services& services, bridge::Key process) {
    return is_ordinary(*reached, services.local_places()) &&
           is_known_alike(services, process, route, *reached, kind);
  });
}

// The same for a private mapping. A proxy is no regular file.
bool maps_at_once(files::SharedPaths& shared, pid_t tid, const Registers& call) {
  if (procfs::inode_behind(tid, call.int_arg(4)).value_or(procfs::Inode{}).type != S_IFREG) return false;
  const auto verdict = shared.verdict_behind(tid, call.int_arg(4));
  if (!verdict || verdict->keeps_pages) return false;
  // One that may come to be written must be listed: see map_shared_file.
  return (call.int_arg(3) & MAP_SHARED) == 0 ||
         (procfs::flags_of(tid, call.int_arg(4)) & O_ACCMODE) != O_RDWR;
}

bool locks_at_once(PlainLocks& locks, files::SharedPaths& shared, pid_t tid, const Registers& call) {
  shared.begin_epoch();
  struct flock lock {};
  return call.int_arg(1) == F_SETLK &&
         read_memory(tid, call.arg(2), {reinterpret_cast<char*>(&lock), sizeof lock}) &&
         locks.judge(tid, call.int_arg(0), lock) == PlainLocks::Verdict::goes_on;
}

// For a call that was asked, and needed nothing. Only the loop notices a look in the machine's /proc.
void offer_listener(const Syscall& call) {
  Services& services = call.process.services();
  if (call.process.traits.has_changed_user || call.process.accounts.script || services.agent.proc_root() < 0)
    return;
  services.regulars->admit(call.tracee.tid(), call.self.key());
  lend_listener(call);
}

void note_change_of_ways(const Syscall& call) {
  constexpr std::array of_shape{SYS_rename,    SYS_renameat, SYS_renameat2, SYS_symlink,
                                SYS_symlinkat, SYS_link,     SYS_linkat};
  constexpr std::array of_view{SYS_chroot, SYS_mount, SYS_move_mount, SYS_umount2};
  files::SharedPaths& shared = *call.process.services().shared_paths();
  if (std::ranges::count(of_shape, call.number()) != 0) ++shared.changes_of_shape;
  if (std::ranges::count(of_view, call.number()) != 0) shared.has_other_views = true;
}

}  // namespace

void lend_listener(const Syscall& call) {
  Services& services = call.process.services();
  services.tracer().listeners().offer_to_lend(
      call.tracee.last_stop().question,
      [regulars = services.regulars, shared = services.shared_paths(), locks = services.plain_locks,
       memo = files::WalkMemo()](pid_t tid, const Registers& asked) mutable {
        if (std::ranges::count(stream_questions, asked.call()) != 0)
          return regulars->has_plain_file(tid, asked.int_arg(0));
        if (shared == nullptr) return false;
        switch (asked.call()) {
          case SYS_mmap: return maps_at_once(*shared, tid, asked);
          case SYS_fcntl: return locks_at_once(*locks, *shared, tid, asked);
          case SYS_getcwd: return has_true_directory(*shared, tid);
          default: return passes_at_once(*regulars, *shared, memo, tid, asked);
        }
      });
}

Task screen(Syscall& call, Task (*handler)(Syscall&)) {
  note_change_of_ways(call);
  bool opens_shared_file = false;
  // To execute a file is to look at it, though other handlers need that call.
  const bool is_unseen = call.number() == SYS_execve && call.process.traits.looks == LookState::unseen;
  if (const PathCall* known = is_unseen ? nullptr : find_path_call(call.number())) {
    const std::optional<open_how> how = opening_of(call);
    co_await walk_paths(call, *known, how);
    if (call.is_answered()) co_return;
    opens_shared_file =
        how && (how->flags & O_PATH) == 0 && call.reached[0].is_cached && call.reached[0].type == S_IFREG;
    if (how && (how->flags & (O_PATH | O_ACCMODE)) == O_RDONLY && call.reached[0].type == S_IFIFO &&
        call.reached[0].path.starts_with('/') && !call.reached[0].path.starts_with("/proc/"))
      call.process.self().note_fifo(call.reached[0].path, /*is_made=*/false);
    const bool is_handled = needs_handler(call, *known, how);
    if (call.was_asked() && (is_handled || opens_shared_file)) co_return call.restart_trapped();
    const files::Tmpdir& tmpdir = call.process.services().shared_paths()->tmpdir();
    if (tmpdir.has(name_removed_by(call)) && !call.reached[0].ends_on_own_disk)
      co_await keep_removed_file(call);
    release_removed_file(call);
    if (!is_handled) {
      if (call.was_asked()) offer_listener(call);
      if (opens_shared_file) co_await drop_stale_pages(call);
      co_return;
    }
  }
  if (call.number() == SYS_mmap && call.was_asked() && call.process.services().proxies.has_files() &&
      proxy_for(call, S_IFREG, 4) != nullptr)
    co_return call.restart_trapped();
  if (call.number() == SYS_mmap && (call.int_arg(3) & (MAP_ANONYMOUS | MAP_DENYWRITE)) == 0)
    call.process.open_files.note_mapping(call.tracee.tid(), call.int_arg(4), call.int_arg(3));
  const bool executes =
      (call.number() == SYS_execve || call.number() == SYS_execveat) && call.reached[0].type == S_IFREG;
  if (executes || call.number() == SYS_getcwd) co_await renew_directory(call);
  if (call.is_answered() || call.number() == SYS_getcwd) co_return;
  co_await with_sweeps(call, handler);
  if (opens_shared_file) co_await drop_stale_pages(call);
  if (call.reached[0].type == S_IFIFO && opening_of(call)) co_await watch_fifo(call);
}

// An open that has passed the screen waits at a FIFO only as a trapped call, but an unseen one may.
bool was_only_screened(const Process& process, const Tracee& tracee, const Registers& call) {
  const auto& shared = process.services().shared_paths();
  if (shared == nullptr || call.result() != restart_if_asked || !is_light_call(call)) return false;
  if (process.traits.looks == LookState::seen || (call.call() != SYS_open && call.call() != SYS_openat))
    return true;
  const bool has_folder = call.call() == SYS_openat;
  if (ties::may_change_file(call.int_arg(has_folder ? 2 : 1))) return true;
  if (process.traits.traps < TrapLevel::terminal) return false;
  const Route route{.path = string_at(tracee, call.arg(has_folder ? 1 : 0)),
                    .thread = tracee.tid(),
                    .folder = has_folder ? call.int_arg(0) : AT_FDCWD};
  const OrErrno<files::Reached> reached = files::walk_at_once(*shared, route);
  return !reached || reached->type != S_IFIFO;
}

bool must_be_caught(const Process& process, const Registers& call) {
  return process.traits.looks == LookState::wanted &&
         (is_light_call(call) || may_begin_to_see_looks(process, call));
}

bool may_begin_to_see_looks(const Process& process, const Registers& call) {
  return process.traits.looks == LookState::wanted && may_add_filter_before(process, call);
}

Task begin_to_see_looks(Syscall& call) {
  co_await skip(call);
  bool is_added = false;
  const Traps traps{.is_for_looks = true};
  co_await inject_long_filter(call, traps, is_added);
  if (!is_added) {
    call.self.add_notice({.text = "a program was ended, since it could not be given another seccomp filter"});
    co_return call.process.kill_by(SIGKILL);
  }
  call.process.traits.looks = LookState::seen;
  call.restart();
}

}  // namespace vproc::native::calls
