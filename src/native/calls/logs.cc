// Appends from two machines overwrite each other, so a job's are made at the log's keeper
// (streams/home/logs.h). A program that opens a log there keeps the real descriptor. Anywhere else it gets a
// proxy in its place. One that needs the real descriptor for a record lock has each append sent to the
// keeper.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "files/anchor.h"
#include "native/calls/calls.h"
#include "native/calls/on_worker.h"
#include "native/process/process.h"
#include "native/trace/filter.h"

namespace vproc::native::calls {
namespace {

constexpr Duration signal_patience = 200ms;

// A message with no bytes and one descriptor.
struct Parcel {
  msghdr message{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};

  cmsghdr& part() { return *reinterpret_cast<cmsghdr*>(control.data()); }
  int& descriptor() { return *reinterpret_cast<int*>(CMSG_DATA(&part())); }
};

bool send_descriptor(const RealFd& socket, const RealFd& sent) {
  Parcel parcel;
  parcel.message = {.msg_control = parcel.control.data(), .msg_controllen = parcel.control.size()};
  parcel.part() = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  parcel.descriptor() = sent.get();
  return sendmsg(socket.get(), &parcel.message, MSG_DONTWAIT) == 0;
}

// The program's other descriptors of `proxy` become copies of `fd`.
Task replace_copies(Syscall& call, procfs::Inode proxy, int fd) {
  const pid_t tid = call.tracee.tid();
  for (const int other : procfs::numbers_in(tid, "fd")) {
    if (procfs::inode_behind(tid, other) != proxy) continue;
    const std::string info = procfs::read(tid, fmt::format("fdinfo/{}", other));
    auto put = RemoteCall::to(SYS_dup3, fd, other, procfs::field(info, "flags:", 8) & O_CLOEXEC);
    co_await call.inject(put);
  }
}

// Unless the program has that filter already.
Task trap_use_of_logs(Syscall& call, bool DistantKinds::*kind, bool& has_failed) {
  if (call.process.traits.filters.logs.*kind) co_return;
  Traps traps{.level = TrapLevel::streams, .is_added = true};
  traps.distant.*kind = true;
  co_await inject_long_filter(call, traps, call.process.traits.filters.logs.*kind);
  has_failed |= !(call.process.traits.filters.logs.*kind);
}

// The program's own filter might kill it for the calls that this takes.
Task put_proxy_in_place(Syscall& call, int fd, int flags, bool& is_done) {
  bool has_failed = call.process.traits.has_own_filter;
  if (!has_failed) co_await trap_use_of_logs(call, &DistantKinds::writable_file, has_failed);
  if (!has_failed && (flags & O_ACCMODE) == O_RDWR)
    co_await trap_use_of_logs(call, &DistantKinds::readable_file, has_failed);
  RealFd file = RealFd::borrow(call.process.real_pid(), fd);
  if (has_failed || !file) co_return;
  Services& services = call.process.services();
  const Stream log = services.streams.adopt(std::move(file), S_IFREG, flags & (O_ACCMODE | O_APPEND));
  RealFd proxy = log != nullptr ? services.proxies.open(log, Direction::out, flags & O_NONBLOCK) : RealFd();
  if (proxy) co_await replace_descriptor(call, fd, std::move(proxy), is_done);
}

// For a program that is left a real descriptor away from the keeper.
Task watch_appends(Syscall& call, procfs::Inode log, bool& is_done) {
  bool has_failed = call.process.traits.has_own_filter;
  if (!has_failed) co_await trap_use_of_logs(call, &DistantKinds::writable_file, has_failed);
  if (!has_failed) co_await watch(call, every_descriptor(), has_failed);
  if (has_failed) co_return;
  call.process.services().near_logs.erase(log);
  call.process.services().far_logs.insert(log);
  is_done = true;
}

void tell_of_risk(Syscall& call, int fd) {
  call.self.add_notice({fmt::format(
      "appends to {} from two machines may overwrite each other, since a program's could not be sent to the "
      "machine that makes the others",
      procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd)))});
}

bool is_for_appending(long flags) {
  return (flags & (O_APPEND | O_PATH)) == O_APPEND && (flags & O_ACCMODE) != O_RDONLY;
}

// Gives `work` the opening behind the call's descriptor, on another thread. Nothing is done unless that
// appends, since the program may have put one there that it can only read.
Task with_own_log(Syscall& call, std::function<void(const RealFd& own, int flags)> work) {
  const auto use = [work, pid = call.process.real_pid(), fd = call.int_arg(0),
                    added = asks_to_append(call) ? O_APPEND : 0] {
    const RealFd own = RealFd::borrow(pid, fd);
    if (const int flags = fcntl(own.get(), F_GETFL); own && is_for_appending(flags | added)) work(own, flags);
    return OrErrno<bool>(true);
  };
  const std::string lane = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", call.int_arg(0)));
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(std::hash<std::string>{}(lane), use,
                                                [done](const OrErrno<bool>&) { done(); });
  };
  co_await call.await(start);
}

// The answer may wait for a silent node's verdict, and a signal must not. A proxy is right at the keeper too.
// A program that can have none has its call made again, if `may_put_off`.
Task seek_keeper(Syscall& call, LogName log, bool& is_here, bool may_put_off = false) {
  const bool can_have_proxy = !call.process.traits.has_own_filter;
  Services& services = call.process.services();
  const auto answer = std::make_shared<std::optional<bool>>();
  services.streams.seek_keeper(log, [weak = std::weak_ptr(answer), &waiter = call.self](bool given) {
    const auto still_wanted = weak.lock();
    if (still_wanted == nullptr) return;
    *still_wanted = given;
    waiter.wake();
  });
  for (const Instant since = services.timers.now(); !*answer; co_await call.changed()) {
    call.process.wake_within(signal_patience);
    if (services.timers.now() - since < signal_patience || !(can_have_proxy || may_put_off)) continue;
    const procfs::ThreadStatus status = procfs::status(call.tracee.tid());
    const SignalMask pending = status.pending_for_thread | status.pending_for_process | call.self.pending();
    if ((pending & ~status.blocked & status.caught) == 0) continue;
    if (!can_have_proxy) call.restart();
    co_return;
  }
  is_here = **answer;
}

Task find_name(Syscall& call, int fd, std::string path, std::uint64_t inode, LogName& name) {
  const auto look = [path, inode, link = procfs::path(call.tracee.tid(), fmt::format("fd/{}", fd))] {
    return files::name_log(path, inode, files::identity_of_file(RealFd::open(link, O_PATH).get()));
  };
  co_await on_worker(call, path, look, name);
}

// It may have been opened before an earlier keeper's last append.
Task learn_size(Syscall& call, int fd, const std::string& lane) {
  const auto look = [link = procfs::path(call.tracee.tid(), fmt::format("fd/{}", fd))] {
    struct statx file {};
    return OrErrno<int>(statx(AT_FDCWD, link.c_str(), AT_STATX_FORCE_SYNC, STATX_SIZE, &file));
  };
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(std::hash<std::string>{}(lane), look,
                                                [done](const OrErrno<int>&) { done(); });
  };
  co_await call.await(start);
}

// To close any descriptor of that file would end the lock.
bool has_record_lock(const Syscall& call, const procfs::Inode& file) {
  const pid_t tid = call.tracee.tid();
  if (call.process.services().unlisted_locks.has(file, call.process.real_pid())) return true;
  return std::ranges::any_of(procfs::numbers_in(tid, "fd"), [&](int fd) {
    return procfs::read(tid, fmt::format("fdinfo/{}", fd)).find(" POSIX ") != std::string::npos &&
           procfs::inode_behind(tid, fd) == file;
  });
}

// Whether a descriptor of `holder`, but for the program's `fd` itself, has the same opening.
bool is_also_held_by(const Syscall& call, int fd, pid_t holder, const auto& descriptors) {
  return std::ranges::any_of(descriptors, [&](int other) {
    return (holder != call.process.real_pid() || other != fd) &&
           syscall(SYS_kcmp, call.tracee.tid(), holder, KCMP_FILE, fd, other) == 0;
  });
}

bool shares_opening(const Syscall& call, int fd, const Process& other) {
  return &other != &call.process && other.is_running() &&
         is_also_held_by(call, fd, other.real_pid(), procfs::numbers_in(other.real_pid(), "fd"));
}

bool has_other_holder(const Syscall& call, int fd) {
  Services& services = call.process.services();
  if (call.process.lineage.shares_state || is_also_held_by(call, fd, getpid(), services.streams.homes()))
    return true;
  return std::ranges::any_of(services.processes,
                             [&](const auto& entry) { return shares_opening(call, fd, *entry.second); });
}

// Leaves `file` empty unless `stream` is a shared log, and its path leads to it here.
Task open_log_here(Syscall& call, Stream stream, RealFd& file, std::string missed = "") {
  Services& services = call.process.services();
  std::optional<OpenFileStatus> found;
  if (services.places && !call.process.traits.has_own_filter) co_await describe(call, stream, found);
  if (!found || (found->flags & O_APPEND) == 0 || services.places->is_local(found->path) ||
      found->path == missed)
    co_return;
  const auto opened = std::make_shared<RealFd>();
  const auto open = [opened, log = *found] {
    RealFd anew = RealFd::open(log.path, log.flags & (O_ACCMODE | O_APPEND | O_SYNC));
    struct stat status {};
    // The caller may have given up our rights, and have led the path to another file system.
    if (fstat(anew.get(), &status) == 0 && status.st_ino == log.file.inode && status.st_uid == log.file.uid)
      *opened = std::move(anew);
    return OrErrno<bool>(true);
  };
  const auto start = [&](const std::function<void()>& done) {
    services.agent.workers().run(std::hash<std::string>{}(found->path), open,
                                 [done](const OrErrno<bool>&) { done(); });
  };
  co_await call.await(start);
  file = std::move(*opened);
  if (!file) co_await open_log_here(call, stream, file, found->path);  // It may have been renamed just now.
}

// The one behind the stream, if its home is here. `other` is an opening of the same file.
RealFd very_opening(const Syscall& call, const Stream& log, const RealFd& other) {
  RemoteStreams& streams = call.process.services().streams;
  const auto file = procfs::inode_behind(getpid(), other.get());
  for (const int home : streams.homes()) {
    if (procfs::inode_behind(getpid(), home) == file && streams.find_file(home, fcntl(home, F_GETFL)) == log)
      return RealFd(fcntl(home, F_DUPFD_CLOEXEC, 0));
  }
  return RealFd();
}

// What the program's opening of a log may be exchanged for, away from the keeper.
enum class Opening : std::uint8_t {
  own,     // A proxy.
  kept,    // Nothing, since it has a lock or several descriptors. But its appends can be trapped.
  shared,  // Nothing: another process's writes would go over what the keeper has appended.
};

Opening opening_behind(const Syscall& call, int fd) {
  if (has_other_holder(call, fd)) return Opening::shared;
  const pid_t tid = call.tracee.tid();
  const bool is_kept = fd <= STDERR_FILENO ||
                       procfs::read(tid, fmt::format("fdinfo/{}", fd)).find("lock:") != std::string::npos ||
                       is_also_held_by(call, fd, call.process.real_pid(), procfs::numbers_in(tid, "fd"));
  return is_kept ? Opening::kept : Opening::own;
}

Task refuse_to_append(Syscall& call, std::string path) {
  const auto undo = [](const RealFd& own, int flags) { fcntl(own.get(), F_SETFL, flags & ~O_APPEND); };
  co_await with_own_log(call, undo);
  call.self.add_notice(
      {fmt::format("a program could not begin to append to {}, since it shares that opening with others, and "
                   "another machine appends to the file: open it with >> instead",
                   path)});
  call.fail(EPERM);
}

// The keeper must find them. The file server may give their error only once, and so not to the program.
Task send_earlier_writes(Syscall& call, int fd, std::string path) {
  const auto flush = [pid = call.process.real_pid(), fd] { return std::optional(flush_file(pid, fd)); };
  std::optional<OrErrno<void>> flushed;
  co_await on_worker(call, path, flush, flushed);
  if (!flushed || !*flushed)
    call.process.services().agent.channel().send(files::BytesRefused{flushed ? flushed->error() : ENOMEM});
}

// One thread adds the filter for all, so only one is disturbed.
void have_descriptors_watched(Process& holder) {
  for (const auto& thread : holder.threads()) {
    thread->may_hold_unwatched_proxy = true;
    if (!thread->is_in_hand()) return thread->hold();
  }
}

// fcntl cannot add O_DSYNC, so each append is trapped and given RWF_DSYNC: see files::flags_to_open.
Task keep_appends_out_of_cache(Syscall& call, int fd, procfs::Inode log, std::string path) {
  const auto verdict = call.process.services().shared_paths()->verdict_behind(call.tracee.tid(), fd);
  if (verdict && verdict->coherence != mounts::Coherence::refreshable) co_return;
  Services& services = call.process.services();
  services.near_logs.insert(log);
  services.regulars->dismiss_all();
  call.thread.may_hold_unwatched_proxy = true;
  for (const auto& [self, other] : services.processes) {
    if (shares_opening(call, fd, *other)) have_descriptors_watched(*other);
  }
  co_await send_earlier_writes(call, fd, path);
}

// `flags` are those of `fd`.
bool is_shared_log(const Syscall& call, int fd, int flags) {
  const auto& places = call.process.services().places;
  if (!places || !is_for_appending(flags)) return false;
  const auto file = procfs::inode_behind(call.tracee.tid(), fd);
  const std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));
  const bool is_nameless = (flags & O_TMPFILE) == O_TMPFILE || path.starts_with("/memfd:");
  return file && file->type == S_IFREG && !is_nameless && !is_kernels_file(path) && !places->is_local(path);
}

Task gather(Syscall& call, int fd, int flags, bool is_new, bool may_put_off = false) {
  const auto file =
      is_shared_log(call, fd, flags) ? procfs::inode_behind(call.tracee.tid(), fd) : std::nullopt;
  if (!file) co_return;
  const std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));

  bool is_here = false;
  LogName name;
  co_await find_name(call, fd, path, file->number, name);
  co_await seek_keeper(call, name, is_here, may_put_off);
  if (may_put_off && is_restart(call.result())) co_return;
  if (is_here && !is_new && (flags & O_DSYNC) == 0) co_await keep_appends_out_of_cache(call, fd, *file, path);
  if (is_here) co_return co_await learn_size(call, fd, path);
  const Opening opening = is_new ? Opening::own : opening_behind(call, fd);
  if (opening == Opening::shared) co_return co_await refuse_to_append(call, path);
  co_await send_earlier_writes(call, fd, path);
  bool is_done = false;
  if (opening == Opening::kept || has_record_lock(call, *file)) {
    co_await watch_appends(call, *file, is_done);
  } else {
    co_await put_proxy_in_place(call, fd, flags, is_done);
  }
  if (!is_done) tell_of_risk(call, fd);
}

}  // namespace

Task give_descriptor(Syscall& call, RealFd given, int& received) {
  using Pair = std::array<int, 2>;
  const Address pair_at = call.stash(Pair{});
  auto make = RemoteCall::to(SYS_socketpair, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, pair_at);
  co_await call.inject(make);
  if (make.result != 0) co_return;
  const Pair pair = call.tracee.load<Pair>(pair_at).value_or(Pair{-1, -1});
  const bool is_sent = send_descriptor(RealFd::borrow(call.process.real_pid(), pair[0]), given);
  auto close_sender = RemoteCall::to(SYS_close, pair[0]), close_receiver = RemoteCall::to(SYS_close, pair[1]);
  co_await call.inject(close_sender);

  Parcel parcel;
  const Address at = call.stash(parcel);
  parcel.message = {.msg_control = std::bit_cast<void*>(at + offsetof(Parcel, control)),
                    .msg_controllen = parcel.control.size()};
  call.tracee.store(at, parcel);
  auto receive = RemoteCall::to(SYS_recvmsg, pair[1], at, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (is_sent) co_await call.inject(receive);
  parcel = call.tracee.load<Parcel>(at).value_or(Parcel{});
  co_await call.inject(close_receiver);
  if (parcel.part().cmsg_type == SCM_RIGHTS) received = parcel.descriptor();
}

// Puts `given` in the place of the program's descriptor `fd`.
Task replace_descriptor(Syscall& call, int fd, RealFd given, bool& is_done) {
  const std::string info = procfs::read(call.tracee.tid(), fmt::format("fdinfo/{}", fd));
  int copy = -1;
  co_await give_descriptor(call, std::move(given), copy);
  if (copy < 0) co_return;
  auto put = RemoteCall::to(SYS_dup3, copy, fd, procfs::field(info, "flags:", 8) & O_CLOEXEC);
  auto close_copy = RemoteCall::to(SYS_close, copy);
  co_await call.inject(put);
  co_await call.inject(close_copy);
  bool has_failed = put.result != fd;
  if (!has_failed) co_await watch_if_proxy(call, fd, has_failed);
  is_done = !has_failed;
}

// It is too long to go below the stack.
Task inject_long_filter(Syscall& call, Traps traps, bool& is_added) {
  const std::vector<sock_filter>& filter = filter_for(traps);
  const std::string_view bytes(reinterpret_cast<const char*>(filter.data()), std::span(filter).size_bytes());
  auto map =
      RemoteCall::to(SYS_mmap, 0, bytes.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  co_await call.inject(map);
  if (map.result < 0) co_return;
  call.tracee.write(map.result, bytes);
  const sock_fprog program{static_cast<unsigned short>(filter.size()),
                           std::bit_cast<sock_filter*>(map.result)};
  auto add = RemoteCall::to(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                            SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, call.stash(program));
  auto unmap = RemoteCall::to(SYS_munmap, map.result, bytes.size());
  if (!is_added) {  // Another thread may have been quicker.
    co_await call.inject(add);
    is_added |= add.result == 0;
    call.process.traits.filters.count += add.result == 0 ? 1 : 0;
  }
  co_await call.inject(unmap);
}

Task skip(Syscall& call) {
  call.rewrite(RemoteCall::to(SYS_getuid));
  co_await call.run();
}

Task gather_log(Syscall& call, int fd, int flags) { return gather(call, fd, flags, /*is_new=*/true); }

// The program's own filter might kill it for closing the descriptor, so that is kept for the repetition.
Task gather_opened_log(Syscall& call, int flags) {
  const auto fd = static_cast<int>(call.result());
  co_await gather(call, fd, flags, /*is_new=*/true, /*may_put_off=*/true);
  if (!is_restart(call.result())) co_return;
  const std::uint64_t inode = procfs::inode_behind(call.tracee.tid(), fd).value_or(procfs::Inode{}).number;
  call.thread.put_off_logs.push_back({call.entry.rsp, call.reached[0].path, flags, fd, inode});
}

bool answer_put_off_open(Syscall& call, int flags) {
  auto& logs = call.thread.put_off_logs;
  const auto log = std::ranges::find_if(logs, [&](const Thread::PutOffLog& each) {
    return each.stack == call.entry.rsp && each.flags == flags && each.path == call.reached[0].path;
  });
  if (log == logs.end()) return false;
  const auto file = procfs::inode_behind(call.tracee.tid(), log->fd);
  const bool is_still_open = file && file->number == log->inode;
  if (is_still_open) call.answer(log->fd);
  logs.erase(log);
  return is_still_open;
}

bool asks_to_append(const Syscall& call) {
  return call.number() == SYS_pwritev2 && (call.int_arg(5) & RWF_APPEND) != 0;
}

bool appends_to_far_log(const Syscall& call) {
  if (asks_to_append(call))
    return is_shared_log(call, call.int_arg(0),
                         procfs::flags_of(call.tracee.tid(), call.int_arg(0)) | O_APPEND);
  const Services& services = call.process.services();
  if (services.far_logs.empty() || !call.process.traits.filters.logs.writable_file) return false;
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!file || !services.far_logs.contains(*file) || services.near_logs.contains(*file)) return false;
  const std::string info = procfs::read(call.tracee.tid(), fmt::format("fdinfo/{}", call.int_arg(0)));
  return is_for_appending(static_cast<long>(procfs::field(info, "flags:", 8)));
}

// The program's own opening may have a lock, and so cannot leave. And the keeper asks the server for the size
// before a new opening is written, as a client does for one who has just taken a lock.
Task open_at_keeper(Syscall& call, Stream& log) {
  const auto anew = std::make_shared<RealFd>();
  const auto reopen = [anew](const RealFd& own, int flags) {
    *anew = RealFd::reopen(own.get(), O_WRONLY | O_NONBLOCK | O_APPEND | (flags & O_SYNC));
  };
  co_await with_own_log(call, reopen);
  if (*anew) log = call.process.services().streams.adopt(std::move(*anew), S_IFREG, O_WRONLY | O_APPEND);
  if (log == nullptr) tell_of_risk(call, call.int_arg(0));
}

Task catch_up_with_keeper(Syscall& call, bool moves_offset) {
  const auto refresh = [moves_offset](const RealFd& own, int) {
    struct statx file {};
    statx(own.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &file);
    if (moves_offset) ::lseek(own.get(), 0, SEEK_END);
  };
  co_await with_own_log(call, refresh);
}

// As fdopen does for "a", and make for its output.
Task begin_to_append(Syscall& call) {
  if (call.int_arg(1) != F_SETFL || (call.int_arg(2) & O_APPEND) == 0 || !call.process.services().places)
    co_return;
  const std::string info = procfs::read(call.tracee.tid(), fmt::format("fdinfo/{}", call.int_arg(0)));
  const auto flags = static_cast<int>(procfs::field(info, "flags:", 8));
  if ((flags & O_APPEND) != 0) co_return;
  const bool is_lent =
      call.process.services().lent_outputs.stream_behind(call.tracee.tid(), call.int_arg(0)) != nullptr;
  if (is_lent && returns_outputs_first(call)) co_return;
  co_await call.run();
  if (call.result() == 0) co_await gather(call, call.int_arg(0), flags | O_APPEND, /*is_new=*/false);
}

// The lock is the process's own, and so may be taken through another opening.
Task take_log_back(Syscall& call, Stream log) {
  RealFd file;
  co_await open_log_here(call, log, file);
  if (!file) co_return;
  const auto proxy = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (proxy && call.process.services().once_locked.contains(*proxy)) {
    file = very_opening(call, log, file);  // No other has its flock.
    if (!file) co_return;
  } else {
    IoResult offset;
    co_await call.perform(Io::seek(log, 0, SEEK_CUR), false, offset);
    if (offset.error == EINTR || call.is_running() || call.was_interrupted()) co_return call.restart();
    if (offset.error != 0 || ::lseek(file.get(), static_cast<off_t>(offset.count), SEEK_SET) < 0) co_return;
  }
  const auto inode = procfs::inode_behind(getpid(), file.get());
  co_await skip(call);
  bool is_watched = false, is_done = false;
  if (inode) co_await watch_appends(call, *inode, is_watched);
  if (is_watched) co_await replace_descriptor(call, call.int_arg(0), std::move(file), is_done);
  if (is_done && proxy) co_await replace_copies(call, *proxy, call.int_arg(0));
  if (is_done) co_return call.restart();
  call.fail(ENOLCK);
}

Task exchange_proxies(Syscall& call, Stream file, int home, bool is_far_log, bool& is_done) {
  Services& services = call.process.services();
  const pid_t tid = call.tracee.tid();
  RealFd real(fcntl(services.streams.lend(home), F_DUPFD_CLOEXEC, 0));
  const std::vector<int> descriptors = procfs::numbers_in(tid, "fd");
  const auto first = std::ranges::find_if(descriptors, [&](int fd) {
    const auto proxy = services.proxies.behind(tid, fd);
    return proxy != nullptr && proxy->stream() == file;
  });
  if (!real || first == descriptors.end()) co_return;
  const auto proxy = procfs::inode_behind(tid, *first);
  const auto inode = procfs::inode_behind(getpid(), real.get());
  if (!proxy || !inode) co_return;
  co_await skip(call);
  bool is_safe = !is_far_log;
  if (is_far_log) co_await watch_appends(call, *inode, is_safe);
  if (is_safe) co_await replace_descriptor(call, *first, std::move(real), is_done);
  if (is_done) co_await replace_copies(call, *proxy, *first);
}

bool must_return_outputs(const Process& process, const Registers& call) {
  return process.traits.outputs >= OutputState::recalled && may_add_filter_before(process, call);
}

// One thread does it, and the others wait, since they might change the descriptors meanwhile.
Task return_outputs(Syscall& call) {
  Services& services = call.process.services();
  OutputState& state = call.process.traits.outputs;
  if (std::exchange(state, OutputState::returning) == OutputState::returning)
    co_return co_await await_departure(call);
  const absl::Cleanup if_cut_short = [&state] {
    if (state == OutputState::returning) state = OutputState::recalled;
  };
  co_await skip(call);
  for (const int fd : procfs::numbers_in(call.tracee.tid(), "fd")) {
    const Stream stream = services.lent_outputs.stream_behind(call.tracee.tid(), fd);
    if (stream == nullptr) continue;
    bool has_failed = false, is_done = false;
    co_await trap_use_of_logs(call, &DistantKinds::writable_file, has_failed);
    RealFd proxy = has_failed ? RealFd() : services.proxies.open(stream, Direction::out, 0);
    if (proxy) co_await replace_descriptor(call, fd, std::move(proxy), is_done);
    if (!is_done)
      call.self.add_notice({"a program could not be kept from writing to the file that vp run was given"});
  }
  if (state == OutputState::returning) state = OutputState::none;
  call.restart();
}

bool returns_outputs_first(Syscall& call) {
  if (call.process.traits.outputs == OutputState::none) return false;
  LentOutputs::recall_from(call.process);
  call.restart();
  return true;
}

Task use_log_here(Syscall& call, Stream log, int index) {
  RealFd file;
  co_await open_log_here(call, log, file);
  if (!file) co_return;
  const auto inode = procfs::inode_behind(getpid(), file.get());
  if (!inode || has_record_lock(call, *inode)) {
    if (index == 0) co_await take_log_back(call, log);
    co_return;
  }
  co_await run_on_opening(call, std::move(file), index);
}

Task run_on_opening(Syscall& call, RealFd file, int index) {
  co_await skip(call);
  int fd = -1;
  co_await give_descriptor(call, std::move(file), fd);
  if (fd < 0) co_return call.fail(EMFILE);
  auto use = RemoteCall::to(call.number(), call.arg(0), call.arg(1), call.arg(2), call.arg(3), call.arg(4),
                            call.arg(5));
  use.arguments.at(index) = fd;
  auto close_it = RemoteCall::to(SYS_close, fd);
  co_await call.inject(use);
  co_await call.inject(close_it);
  call.answer(use.result);
}

}  // namespace vproc::native::calls
