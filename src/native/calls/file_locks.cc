// flock and record locks. The file server keeps them, but a move must not lose one, and the home of a shared
// file must know of one. ties/locks.h has the two kinds that no server keeps.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "files/anchor.h"
#include "native/calls/calls.h"
#include "native/calls/on_worker.h"
#include "native/process/process.h"
#include "native/trace/filter.h"
#include "streams/marks.h"

namespace vproc::native::calls {
namespace {

using Aim = Sought::Aim;

constexpr Duration release_patience = 2s, database_patience = 20s;
constexpr std::size_t most_refused_databases = 16;
constexpr int most_trips_to_map = 3;
constexpr std::size_t own_files_between_flushes = 256;
constexpr std::string_view sqlite_memory_suffix = "-shm";

std::shared_ptr<Proxy> file_proxy_in(const Syscall& call) {
  auto proxy = proxy_for(call, S_IFREG);
  return proxy != nullptr ? proxy : proxy_for(call, S_IFDIR);
}

// The stream whose home is the very description that the call names, if there is one.
Stream file_at_home_in(const Syscall& call) {
  RemoteStreams& streams = call.process.services().streams;
  const auto inode = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!inode || (inode->type != S_IFREG && inode->type != S_IFDIR)) return nullptr;
  for (const int home : streams.homes()) {
    if (syscall(SYS_kcmp, getpid(), call.tracee.tid(), KCMP_FILE, home, call.int_arg(0)) == 0)
      return streams.find_file(home, fcntl(home, F_GETFL));
  }
  return nullptr;
}

Stream first_opening_in(const Syscall& call) {
  return call.process.first_openings.behind(call.tracee.tid(), call.int_arg(0));
}

Stream served_file_in(const Syscall& call) {
  if (Stream first = first_opening_in(call)) return first;
  const auto proxy = file_proxy_in(call);
  return proxy != nullptr ? proxy->stream() : file_at_home_in(call);
}

// Such a lock lasts while the file is mapped, though no descriptor shows it.
void note_open_files_lock(const Syscall& call) {
  if (const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0)))
    call.process.services().once_locked.insert(*file);
}

struct Change {
  enum class Kind : std::uint8_t { lock_all, lock_some, unlock_all };  // The first keeps everybody else out.
  Kind kind;
  pid_t owner;
  std::string label;  // In /proc.
};

// The agent's own copy of a locked file is closed several steps after its last holder has ended, and a script
// that has waited for that holder must not find it locked. So such a refusal is believed only if it lasts.
bool is_worth_retrying(const Syscall& call, const procfs::Inode& file) {
  Services& services = call.process.services();
  const auto lent = services.lent_locks.find(file);
  if (lent == services.lent_locks.end()) return false;
  std::optional<Instant>& until = lent->second;
  const Instant now = services.timers.now();
  if (call.result() == -EWOULDBLOCK && now < until.value_or(Instant::max())) {
    until = until.value_or(now + release_patience);
    return true;
  }
  if (!is_restart(call.result())) until.reset();
  return false;
}

// Scripts seldom look whether they have got their lock, so the job fails too.
void refuse_local_lock(Syscall& call) {
  const std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", call.int_arg(0)));
  call.self.add_notice(
      {fmt::format("a lock on {} was refused, since its mount does not pass locks to the file "
                   "server: on NFS, mount it without nolock and local_lock",
                   path.starts_with('/') ? path : "a shared file")});
  call.fail(ENOLCK);
}

// Lets the kernel make the call, and notes a lock that /proc will not show.
Task change_lock(Syscall& call, const Change& change) {
  UnlistedLocks& unlisted = call.process.services().unlisted_locks;
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!file) co_return;
  const bool may_be_ours = call.number() == SYS_flock && call.process.services().lent_locks.contains(*file);
  if (!may_be_ours && !unlisted.may_hide(*file, change.label)) co_return;
  if (change.kind == Change::Kind::unlock_all)
    co_return unlisted.give_up(*file, change.owner, call.process.real_pid());
  if (unlisted.is_kept_local(*file, change.label)) co_return refuse_local_lock(call);
  co_await call.run();
  if (may_be_ours && is_worth_retrying(call, *file)) co_return co_await await_departure(call);
  if (call.result() != 0) co_return;
  const std::string info = procfs::read(call.tracee.tid(), fmt::format("fdinfo/{}", call.int_arg(0)));
  if (info.find(change.label) != info.npos) {
    unlisted.on_listed(*file, change.label);
    if (unlisted.is_kept_local(*file, change.label)) refuse_local_lock(call);
    co_return;
  }
  unlisted.add(*file, change.owner, call.process.real_pid(), change.kind == Change::Kind::lock_all);
}

// Empty if it has none, or if the cluster has only one machine.
std::string name_of(const Syscall& call, int fd) {
  if (!call.process.services().places) return {};
  std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));
  return path.starts_with('/') && !path.ends_with(" (deleted)") ? path : "";
}

// A file server gives no PID for another machine's lock, or the negative of one that means nothing here.
Task test_record_lock(Syscall& call) {
  const auto wanted = call.tracee.load<struct flock>(call.arg(2));
  co_await call.run();
  auto lock = call.tracee.load<struct flock>(call.arg(2));
  if (call.result() != 0 || !wanted || !lock || lock->l_type == F_UNLCK || lock->l_pid == -1) co_return;
  co_await find_known_pid(call, lock->l_pid);
  const std::string path = name_of(call, call.int_arg(0));
  if (lock->l_pid == 0 && !path.empty() && !call.process.services().places->is_local(path))
    co_await find_lock_holder(call, path, wanted->l_type, lock->l_pid);
  if (lock->l_pid < 0) co_return call.fail(ENOLCK);
  call.tracee.store(call.arg(2), *lock);
}

// Its length differs, so that no waiter is always last. Answers nothing.
Task pause(Syscall& call) {
  const Timers& timers = call.process.services().timers;
  const Instant until = timers.now() + 20ms + timers.now().time_since_epoch() * 7919 % 200ms;
  call.doze();
  while (timers.now() < until && !call.was_interrupted() && !call.process.is_held_back()) {
    call.process.wake_within(until - timers.now());
    co_await call.changed();
  }
}

// Has the call made again after a pause.
Task try_later(Syscall& call, long after_signal) {
  co_await pause(call);
  call.answer(call.was_interrupted() ? after_signal : restart_always);
}

// Such a caller must not give way to those who may be waiting for it.
bool may_have_lock(const Syscall& call) {
  const pid_t tid = call.tracee.tid();
  const UnlistedLocks& unlisted = call.process.services().unlisted_locks;
  const auto file = procfs::inode_behind(tid, call.int_arg(0));
  return !file || file_proxy_in(call) != nullptr || first_opening_in(call) != nullptr ||
         unlisted.has(*file, UnlistedLocks::open_file) || unlisted.has(*file, call.process.real_pid()) ||
         procfs::read(tid, fmt::format("fdinfo/{}", call.int_arg(0))).find("\nlock:") != std::string::npos;
}

// On another thread, if it may wait for a file server.
Task find_write_ahead_log(Syscall& call, const std::string& lane, bool& has_one) {
  const auto look = [tid = call.tracee.tid(), fd = call.int_arg(0)] {
    return OrErrno<bool>(has_write_ahead_log(tid, fd));
  };
  const auto verdict =
      call.process.services().shared_paths()->verdict_behind(call.tracee.tid(), call.int_arg(0));
  const auto inode = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (verdict && verdict->is_prompt && inode && inode->type == S_IFREG) {
    has_one = look().value_or(false);
    co_return;
  }
  const auto found = std::make_shared<bool>();
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(std::hash<std::string>{}(lane), look,
                                                [found, done](OrErrno<bool> value) {
                                                  *found = value.value_or(false);
                                                  done();
                                                });
  };
  co_await call.await(start);
  has_one = *found;
}

// Another machine may put the database in WAL mode until the lock has been taken, and not afterwards. If it
// has, the program gives up the lock, which is its only one there, and begins again.
Task lock_plain_database(Syscall& call, std::string path, Task (*take)(Syscall&)) {
  co_await take(call);
  if (!call.is_answered()) co_await call.run();
  bool shares_memory = false;
  if (call.result() == 0) co_await find_write_ahead_log(call, path, shares_memory);
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!shares_memory || !file) co_return;
  struct flock everything {};
  everything.l_type = F_UNLCK;
  RemoteCall unlock = RemoteCall::to(SYS_fcntl, call.arg(0), call.arg(1), call.stash(everything));
  co_await call.inject(unlock);
  const pid_t owner = call.process.real_pid();
  call.process.services().unlisted_locks.give_up(*file, owner, owner);
  call.restart();
}

// The users of an SQLite database in WAL mode share memory. At its first lock a program holds nothing yet, so
// it can still go to the others. One that cannot waits for them to finish.
Task lock_database(Syscall& call, Task (*take)(Syscall&)) {
  const std::string path = name_of(call, call.int_arg(0));
  bool shares_memory = false;
  if (path.empty() || call.process.services().places->is_local(path)) co_return co_await take(call);
  co_await find_write_ahead_log(call, path, shares_memory);
  if (!shares_memory) co_return co_await lock_plain_database(call, path, take);
  const Sought database{Aim::database, Thing::at(path)};
  std::optional<Error> held;
  co_await seek(call, database, held);
  const Instant now = call.process.services().timers.now();
  std::optional<Instant>& until = call.process.file_quest.awaits_database_until;
  if (held) {
    until = until.value_or(now + database_patience);
    if (now < *until) co_return co_await try_later(call, restart_always);
    auto& refused = call.process.accounts.refused_databases;
    std::erase(refused, path);
    if (refused.size() < most_refused_databases) {
      refused.push_back(path);
    } else {
      call.process.tell_of_database(path);
    }
    co_return call.fail(EAGAIN);
  }
  std::erase(call.process.accounts.refused_databases, path);
  until.reset();
  co_await take(call);
  if (!call.is_answered()) co_await call.run();
  call.self.note(TriedLock{path});
}

// Left to the kernel, this would lock the proxy, and keep nobody out of the file. At the file's home it would
// lock it unseen, and the loss of that lock would be silent.
Task flock_here(Syscall& call) {
  note_open_files_lock(call);
  const int how = call.int_arg(1) & ~LOCK_NB;
  if (const Stream stream = served_file_in(call)) {
    Io io = Io::lock(stream, how);
    if (how != call.int_arg(1)) io = std::move(io).without_waiting();
    IoResult result;
    co_await call.perform(std::move(io), false, result);
    if (result.error == ENOLCK) co_return refuse_local_lock(call);
    co_return call.answer(result.error == EINTR ? restart_if_asked : -result.error);
  }
  Change change{Change::Kind::lock_some, UnlistedLocks::open_file, " FLOCK "};
  if (how == LOCK_EX) change.kind = Change::Kind::lock_all;
  if (how == LOCK_UN) change.kind = Change::Kind::unlock_all;
  co_await change_lock(call, change);
}

// The file's home cannot hold a record lock for a process. One that is the process's own ends with it, so a
// home need only know of those that are the open file's.
Task lock_record_here(Syscall& call) {
  const int command = call.int_arg(1);
  if (const auto proxy = file_proxy_in(call)) {
    // An open file's lock must last as long as an opening that the program has only inherited.
    if (proxy->stream()->kind() == Description::Kind::client)
      co_await lock_record_of_clients_file(call, proxy->stream());
    else if ((command != F_OFD_SETLK && command != F_OFD_SETLKW) ||
             call.process.traits.filters.logs.writable_file)
      co_await take_log_back(call, proxy->stream());
    if (!call.is_answered()) co_await go_home(call, proxy->stream(), ENOLCK, "take a record lock on a file");
    co_return;
  }
  if (command == F_GETLK || command == F_OFD_GETLK) co_return co_await test_record_lock(call);
  const auto lock = call.tracee.load<struct flock>(call.arg(2));
  if (!lock) co_return;
  const bool is_whole = lock->l_whence == SEEK_SET && lock->l_start == 0 && lock->l_len == 0;
  if (lock->l_type == F_UNLCK && !is_whole) co_return;
  const bool is_files = command == F_OFD_SETLK || command == F_OFD_SETLKW;
  Change change{Change::Kind::lock_some, call.process.real_pid(), " POSIX "};
  if (is_files) note_open_files_lock(call);
  if (is_files) change = {Change::Kind::lock_some, UnlistedLocks::open_file, " OFDLCK "};
  if (is_whole && lock->l_type == F_WRLCK) change.kind = Change::Kind::lock_all;
  if (lock->l_type == F_UNLCK) change.kind = Change::Kind::unlock_all;
  if (const Stream stream = is_files && lock->l_type != F_UNLCK ? file_at_home_in(call) : nullptr)
    call.process.services().streams.note_lock(stream);
  co_await change_lock(call, change);
}

// Empty unless it is a regular file.
std::optional<bool> is_written_since_job_began(const Syscall& call, int fd) {
  struct statx file {};
  const std::string link = procfs::path(call.tracee.tid(), fmt::format("fd/{}", fd));
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_MTIME, &file) != 0 ||
      !S_ISREG(file.stx_mode))
    return std::nullopt;
  const Duration modified = file.stx_mtime.tv_sec * 1s + file.stx_mtime.tv_nsec * 1ns;
  return modified.count() >= call.self.job().began_ns;
}

// A descriptor that stays behind brings the program back, so its trips are counted.
Task join_mappers(Syscall& call, std::string path, std::uint64_t inode, bool is_locked, bool is_output) {
  ++call.process.shared_ranges.changes;
  // A file may be listed for longer than it exists, and its inode be given to another.
  const auto number = [path]() -> std::optional<FileNumber> {
    const RealFd file = RealFd::open(path, O_PATH);
    const auto found = files::glance(file.get());
    const auto identity = files::identity_of_file(file.get());
    // Jobs use a mount only if all machines have the same numbers for its inodes: see mounts::Declarations.
    if (!found) return std::nullopt;
    const LogName name = files::name_log(path, found->stx_ino, identity);
    return FileNumber{name.mount ^ name.birth, name.inode};
  };
  std::optional<FileNumber> file;
  if (call.process.open_files.is_served(call.tracee.tid(), call.int_arg(4))) {
    co_await on_worker(call, path, number, file);
  } else {
    // This machine may be its file server: see Listeners::find_served_twin.
    file = FileNumber{.mount = 0, .inode = inode};
  }
  int& trips = call.process.accounts.trips_to_map;
  const bool may_go = is_output && (trips < most_trips_to_map || call.process.file_quest.is_leaving_to_map);
  const Sought mapping{.aim = Aim::map,
                       .thing = Thing::at(path),
                       .only_reads = (call.int_arg(2) & PROT_WRITE) == 0,
                       .cannot_move = is_locked,
                       .only_asks = !is_locked && !may_go,
                       .file = file};
  for (std::string& name : mapping.names()) call.process.shared_ranges.listed[inode].insert(std::move(name));
  std::optional<Error> error;
  co_await seek(call, mapping, error);
  const bool is_moving = error == Error::interrupted;
  if (!is_moving) trips = 0;
  if (is_moving && !call.process.file_quest.is_leaving_to_map) ++trips;
  call.process.file_quest.is_leaving_to_map = is_moving;
  if (is_moving) co_await await_departure(call);
  if (error == Error::refused) call.fail(ENODEV);
}

// The file that a lock is on. Its path is empty unless it may be shared with other machines.
struct Locked {
  std::string path;
  bool is_folder = false;
  std::uint64_t inode = 0;
};

Task identify(Syscall& call, Locked& file) {
  const auto& places = call.process.services().places;
  if (!places) co_return;
  if (const auto proxy = file_proxy_in(call)) {
    const FileCall question{.kind = FileCall::Kind::describe, .size = streams::described_for_lock};
    IoResult result;
    co_await on_file(call, proxy->stream(), question, result);
    if (call.is_running() || call.was_interrupted()) co_return call.restart();  // It has dozed meanwhile.
    const auto found = result.error == 0 ? decode<OpenFileStatus>(result.data) : std::nullopt;
    if (found) file = {found->path, S_ISDIR(found->file.mode), found->file.inode};
  } else if (const auto inode = procfs::inode_behind(call.tracee.tid(), call.int_arg(0))) {
    file = {name_of(call, call.int_arg(0)), inode->type == S_IFDIR, inode->number};
  }
  if (places->is_local(file.path)) file = {};
}

// Answers the call unless a lock on that file may be taken.
Task require_shared_locks(Syscall& call, std::string path) {
  using Verdict = LockProbes::Verdict;
  Services& services = call.process.services();
  if (path.empty() || services.places->is_local(path)) co_return;
  const auto file = file_proxy_in(call) == nullptr ? procfs::inode_behind(call.tracee.tid(), call.int_arg(0))
                                                   : std::nullopt;
  if (file && file->type != S_IFREG) co_return;
  for (;;) {
    const Verdict verdict =
        services.lock_probes.poll(call.self.key(), path, file ? file->device : 0, call.number() != SYS_flock);
    if (verdict == Verdict::kept_local) refuse_local_lock(call);
    if (verdict != Verdict::pending) co_return;
    if (call.process.is_held_back()) co_return call.restart();
    co_await call.changed();
  }
}

// Leaves the call unanswered if that is this node. Scripts seldom look whether they have got their lock.
Task go_to_first_opening(Syscall& call, Stream first, std::string path) {
  const auto answer = call.self.visit_home(first);
  if (!answer.refusal) co_return co_await await_departure(call);
  if (answer.is_here) co_return;
  call.self.add_notice(
      {fmt::format("a lock on {} was refused, since its taker shares that opening with processes "
                   "on another node, and cannot go there: {}",
                   path, *answer.refusal)});
  call.fail(ENOLCK);
}

// Takes the lock once no other machine has one in the way.
Task lock_folder(Syscall& call, Locked folder) {
  const bool waits = (call.int_arg(1) & LOCK_NB) == 0;
  const Sought lock{.aim = (call.int_arg(1) & LOCK_EX) != 0 ? Aim::write_lock : Aim::read_lock,
                    .thing = Thing::at(folder.path),
                    .waits_its_turn = waits && !may_have_lock(call),
                    .file = files::number_file(folder.path, folder.inode)};
  // The kernel of the node that opened the folder takes the lock, so the claim must be made there.
  if (const auto proxy = file_proxy_in(call)) {
    co_await go_home(call, proxy->stream(), ENOLCK, "lock a folder");
  } else if (const Stream first = first_opening_in(call)) {
    co_await go_to_first_opening(call, first, folder.path);
  }
  if (call.is_answered()) co_return;
  std::optional<Error> held;
  co_await seek(call, lock, held);
  if (held && !waits) co_return call.fail(EWOULDBLOCK);
  if (held) co_return co_await await_other_machine(call, lock);
  call.thread.claimed_lock = TriedLock{folder.path, lock.file};
  co_await flock_here(call);
  if (!call.is_answered()) {
    co_await call.run();
    // A process that shares the opening may have left while we waited.
    if (const Stream left = call.result() == 0 ? file_at_home_in(call) : nullptr)
      call.process.services().streams.note_lock(left);
  }
  if (call.thread.claimed_lock) call.self.note(*std::exchange(call.thread.claimed_lock, std::nullopt));
}

// Only the kernel of a pipe's home can keep its lockers apart, so the call is made again there. A process
// that cannot go there locks its proxy: see stream_locks.cc.
Task go_to_locked_pipe(Syscall& call) {
  const auto proxy = proxy_for(call, S_IFIFO);
  if (proxy == nullptr || proxy->stream()->kind() != Description::Kind::pipe) co_return;
  const std::optional<std::string> refusal = call.self.visit_home(proxy->stream(), false).refusal;
  if (!refusal) co_return co_await await_departure(call);
  call.process.complain("has locked a pipe, which may not keep out all other programs, since " + *refusal);
}

}  // namespace

Task seek(Syscall& call, Sought sought, std::optional<Error>& error) {
  while (!call.process.can_ask()) co_await call.changed();
  const auto reply = call.process.ask([&] { call.self.seek(sought); });
  while (!*reply) co_await call.changed();
  error = (*reply)->error;
}

// Has the call made again once the lock seems free. The thread sleeps all that time, so any signal ends its
// wait.
Task await_other_machine(Syscall& call, Sought lock) {
  const auto must_return = [&] { return call.was_interrupted() || call.process.is_held_back(); };
  lock.only_asks = true;
  for (std::optional<Error> held = Error::interrupted; held && !must_return();) {
    co_await pause(call);
    if (!must_return()) co_await seek(call, lock, held);
  }
  call.answer(call.was_interrupted() ? restart_if_asked : restart_always);
}

Task flock(Syscall& call) {
  call.process.first_openings.drop_closed();
  const int how = call.int_arg(1) & ~LOCK_NB;
  if (how == LOCK_EX || how == LOCK_SH) co_await lock_script_itself(call);
  if (call.is_answered()) co_return;
  if (how == LOCK_EX || how == LOCK_SH) co_await go_to_locked_pipe(call);
  if (call.is_answered()) co_return;
  Locked file;
  if (how == LOCK_EX || how == LOCK_SH) co_await identify(call, file);
  if (call.is_answered()) co_return;
  if (file.is_folder && !file.path.empty()) co_return co_await lock_folder(call, file);
  co_await require_shared_locks(call, file.path);
  if (!call.is_answered()) co_await flock_here(call);
}

bool is_record_lock(const Syscall& call) {
  return std::ranges::count(record_lock_commands, call.int_arg(1)) != 0;
}

Task lock_at_once(Syscall& call) {
  using Verdict = PlainLocks::Verdict;
  const Services& services = call.process.services();
  const pid_t tid = call.tracee.tid();
  Verdict verdict = Verdict::needs_trap;
  if (services.shared_paths() == nullptr) {
    const auto file = procfs::inode_behind(tid, call.int_arg(0));
    if (file && file->type == S_IFREG && !services.unlisted_locks.may_hide(*file, " POSIX "))
      verdict = Verdict::goes_on;
  } else if (const auto lock = call.tracee.load<struct flock>(call.arg(2))) {
    services.shared_paths()->begin_epoch();
    verdict = services.plain_locks->judge(tid, call.int_arg(0), *lock);
  }
  if (verdict == Verdict::needs_trap) call.restart_trapped();
  if (verdict == Verdict::is_refused) call.fail(EAGAIN);
  co_return;
}

Task lock_record(Syscall& call) {
  const auto lock = call.tracee.load<struct flock>(call.arg(2));
  const bool is_test = call.int_arg(1) == F_GETLK || call.int_arg(1) == F_OFD_GETLK;
  if (lock && lock->l_type != F_UNLCK) co_await go_to_locked_pipe(call);
  if (call.is_answered()) co_return;
  co_await claim_stream(call);
  if (call.is_answered()) co_return;
  if (lock && !is_test && lock->l_type != F_UNLCK)
    co_await require_shared_locks(call, name_of(call, call.int_arg(0)));
  if (call.is_answered()) co_return;
  if (lock && !is_test && lock->l_start == sqlite_first_lock && lock->l_type == F_RDLCK)
    co_return co_await lock_database(call, lock_record_here);
  co_await lock_record_here(call);
}

// A lock shows that the memory is for talking to others. It is then too late to move the program, so it is
// refused the memory that it would damage. Outputs are mapped without one. Whatever the mapping's
// protection is now, mprotect may make it writable.
Task map_shared_file(Syscall& call) {
  Services& services = call.process.services();
  const pid_t tid = call.tracee.tid();
  const int fd = call.int_arg(4);
  const auto file = services.places ? procfs::inode_behind(tid, fd) : std::nullopt;
  if (!file || (procfs::flags_of(tid, fd) & O_ACCMODE) != O_RDWR) co_return;
  const bool is_locked = services.unlisted_locks.has(*file, call.process.real_pid()) ||
                         procfs::read(tid, fmt::format("fdinfo/{}", fd)).find(" POSIX ") != std::string::npos;
  std::string path = name_of(call, fd);
  if (path.empty() || services.places->is_local(path) || services.places->is_untied(path)) co_return;
  if (!is_locked || !path.ends_with(sqlite_memory_suffix)) {
    // Inputs, and the caches in hidden folders, are not worth a trip.
    const std::optional<bool> is_new = is_written_since_job_began(call, fd);
    const bool is_output =
        is_new == true && (call.int_arg(2) & PROT_WRITE) != 0 && path.find("/.") == path.npos;
    if (!is_new || is_kernels_file(path)) co_return;
    if (call.was_asked()) co_return call.restart_trapped();
    // Only a flush notices an munmap, and none is ever due for the machine's own disk.
    if ((call.process.shared_ranges.listed.size() + 1) % own_files_between_flushes == 0 &&
        !call.process.open_files.is_served(tid, fd)) {
      for (const auto flush = call.process.open_files.flush_and_wake(); !flush.expired();)
        co_await call.changed();
    }
    const auto under_way = call.process.shared_ranges.calls;
    co_await join_mappers(call, path, file->number, is_locked, is_output);
    if (!call.is_answered()) co_await call.run();
    co_return;
  }
  path.resize(path.size() - sqlite_memory_suffix.size());
  const Sought database{Aim::database, Thing::at(path)};
  std::optional<Error> held;
  co_await seek(call, database, held);
  if (!held) co_return call.self.note(TriedLock{path});
  call.process.tell_of_database(path);
  call.fail(ENODEV);
}

}  // namespace vproc::native::calls
