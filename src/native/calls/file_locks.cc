// flock and record locks. A move must not lose one, and the home of a shared file must know of one.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/filter.h"

namespace vproc::native::calls {
namespace {

using Aim = Sought::Aim;

constexpr Duration release_patience = 2s, database_patience = 20s;
constexpr std::size_t most_refused_databases = 16;
constexpr int most_trips_to_map = 3;
constexpr off_t sqlite_first_lock = 0x4000'0000, sqlite_locked_bytes = 512;
constexpr std::string_view sqlite_memory_suffix = "-shm";

std::shared_ptr<Proxy> file_proxy_in(const Syscall& call) {
  auto proxy = proxy_for(call, S_IFREG);
  return proxy != nullptr ? proxy : proxy_for(call, S_IFDIR);
}

// The stream whose home is the very description that the call names, if there is one.
Stream file_at_home_in(const Syscall& call) {
  RemoteStreams& streams = call.process.services().streams;
  const auto inode = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!inode || inode->type != S_IFREG) return nullptr;
  for (const int home : streams.homes()) {
    if (syscall(SYS_kcmp, getpid(), call.tracee.tid(), KCMP_FILE, home, call.int_arg(0)) == 0)
      return streams.find_file(home, fcntl(home, F_GETFL));
  }
  return nullptr;
}

Stream served_file_in(const Syscall& call) {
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

// Lets the kernel make the call, and notes a lock that /proc will not show.
Task change_lock(Syscall& call, const Change& change) {
  UnlistedLocks& unlisted = call.process.services().unlisted_locks;
  const auto file = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!file) co_return;
  const bool may_be_ours = call.number() == SYS_flock && call.process.services().lent_locks.contains(*file);
  if (!may_be_ours && !unlisted.may_hide(*file, change.label)) co_return;
  if (change.kind == Change::Kind::unlock_all)
    co_return unlisted.give_up(*file, change.owner, call.process.real_pid());
  co_await call.run();
  if (may_be_ours && is_worth_retrying(call, *file)) co_return co_await await_departure(call);
  if (call.result() != 0) co_return;
  const std::string info = procfs::read(call.tracee.tid(), fmt::format("fdinfo/{}", call.int_arg(0)));
  if (info.find(change.label) != info.npos) co_return unlisted.on_listed(*file, change.label);
  unlisted.add(*file, change.owner, call.process.real_pid(), change.kind == Change::Kind::lock_all);
}

Task test_record_lock(Syscall& call) {
  co_await call.run();
  auto lock = call.tracee.load<struct flock>(call.arg(2));
  if (call.result() != 0 || !lock || lock->l_type == F_UNLCK || lock->l_pid <= 0) co_return;
  co_await find_known_pid(call, lock->l_pid);
  if (lock->l_pid < 0) co_return call.fail(ENOLCK);
  call.tracee.store(call.arg(2), *lock);
}

// Empty if it has none, or if the cluster has only one machine.
std::string name_of(const Syscall& call, int fd) {
  if (!call.process.services().places) return {};
  std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));
  return path.starts_with('/') && !path.ends_with(" (deleted)") ? path : "";
}

// Empty unless the file is local. Most locks in /run are meant for one machine.
std::string if_local(const Syscall& call, const std::string& path) {
  const bool counts = !path.empty() && call.process.services().places->ties(path) &&
                      (!ties::is_systems(path) || path.starts_with("/run/lock/"));
  return counts ? path : "";
}

// NFS says so in its options. FUSE leaves locks to the kernel unless its server asks for them, and does not
// say. The mount is found by the path, since a file that the agent opened has a mount's ID from elsewhere.
bool may_keep_locks_to_itself(const Syscall& call, const std::string& path) {
  constexpr std::size_t place_of_folder = 4;
  std::string escaped;
  for (const char each : path + '/')
    escaped += std::string_view(" \t\n\\").find(each) != path.npos ? fmt::format("\\{:03o}", int{each})
                                                                   : std::string(1, each);
  const std::string mounts = procfs::read(call.tracee.tid(), "mountinfo");
  std::string_view mount;
  std::size_t longest = 0;
  for (const std::string_view line : procfs::split(mounts, '\n')) {
    const auto fields = procfs::split(line, ' ');
    if (fields.size() <= place_of_folder) continue;
    std::string folder(fields[place_of_folder]);
    if (folder != "/") folder += '/';
    if (folder.size() < longest || !escaped.starts_with(folder)) continue;
    longest = folder.size();
    mount = line;
  }
  const auto has = [&](std::string_view word) { return mount.find(word) != mount.npos; };
  return has(" - fuse") || has(",nolock") || has(",local_lock=all") ||
         has(call.number() == SYS_flock ? ",local_lock=flock" : ",local_lock=posix");
}

// Empty if a lock on the file needs no claim.
std::string name_to_claim(const Syscall& call, const std::string& path) {
  if (path.empty() || call.process.services().places->is_local(path)) return if_local(call, path);
  return may_keep_locks_to_itself(call, path) ? path : "";
}

std::string name_to_claim(const Syscall& call) { return name_to_claim(call, name_of(call, call.int_arg(0))); }

// What a lock's start is counted from. Like the kernel, this asks no file server.
std::optional<std::uint64_t> origin_of(const Syscall& call, const struct flock& lock) {
  const pid_t tid = call.tracee.tid();
  if (lock.l_whence == SEEK_SET) return 0;
  if (lock.l_whence == SEEK_CUR)
    return procfs::field(procfs::read(tid, fmt::format("fdinfo/{}", call.int_arg(0))), "pos:");
  struct statx file {};
  const std::string link = procfs::path(tid, fmt::format("fd/{}", call.int_arg(0)));
  if (lock.l_whence != SEEK_END || statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &file) != 0)
    return std::nullopt;
  return file.stx_size;
}

// Whether it is a shared file whose record locks other machines may not see. SQLite's memory is left out,
// since its users are all on one machine.
bool is_claimed_by_ranges(const Syscall& call) {
  const std::string path = name_of(call, call.int_arg(0));
  return !path.empty() && !call.process.services().places->is_local(path) &&
         !path.ends_with(sqlite_memory_suffix) && may_keep_locks_to_itself(call, path);
}

// Empty for a range that the kernel will refuse.
std::optional<ByteRange> range_of(const Syscall& call, const struct flock& lock) {
  const std::optional<std::uint64_t> origin = origin_of(call, lock);
  if (!origin) return std::nullopt;
  const std::uint64_t start = *origin + static_cast<std::uint64_t>(lock.l_start);
  if (start >= ByteRange::limit) return std::nullopt;
  const std::uint64_t other =
      lock.l_len != 0 ? start + static_cast<std::uint64_t>(lock.l_len) : ByteRange::limit;
  const ByteRange range{std::min(start, other), std::max(start, other)};
  return range.is_valid() ? std::optional(range) : std::nullopt;
}

std::optional<ByteRange> range_to_claim(const Syscall& call, const struct flock& lock) {
  return is_claimed_by_ranges(call) ? range_of(call, lock) : std::nullopt;
}

void count_range(const Syscall& call, const std::string& path, ByteRange range, int type) {
  const int fd = call.int_arg(0), command = call.int_arg(1);
  if (const auto file = procfs::inode_behind(call.tracee.tid(), fd)) {
    call.process.services().locked_ranges.set(
        path, {call.process.real_pid(), fd, *file, command == F_OFD_SETLK || command == F_OFD_SETLKW}, range,
        type);
  }
}

// The end of the file may not be where we last saw it, so what is counted from there stays in the count.
void count_unlocking(const Syscall& call, const struct flock& lock) {
  const std::string path = name_of(call, call.int_arg(0));
  if (lock.l_whence == SEEK_END || !call.process.services().locked_ranges.knows(path)) return;
  if (const std::optional<ByteRange> range = range_of(call, lock)) count_range(call, path, *range, F_UNLCK);
}

enum class Purpose : std::uint8_t {
  to_take,
  to_ask,
  to_ask_own_job,
  to_join,
  to_take_in_turn,
  to_ask_in_turn
};

// Answers nothing.
Task seek(Syscall& call, Aim aim, std::string path, bool& is_elsewhere, std::optional<ByteRange> range = {},
          Purpose purpose = Purpose::to_take) {
  const Sought sought{
      .aim = aim,
      .thing = {Thing::Kind::file, std::move(path)},
      .cannot_move = aim == Aim::share && purpose != Purpose::to_join,
      .only_asks = purpose == Purpose::to_ask || purpose == Purpose::to_ask_own_job ||
                   purpose == Purpose::to_ask_in_turn,
      .range = range,
      .only_of_own_job = purpose == Purpose::to_ask_own_job,
      .waits_its_turn = purpose == Purpose::to_take_in_turn || purpose == Purpose::to_ask_in_turn};
  while (!call.process.can_ask()) co_await call.changed();
  const auto reply = call.process.ask([&] { call.self.seek(sought); });
  while (!*reply) co_await call.changed();
  is_elsewhere = (*reply)->error.has_value();
}

// Its length differs, so that no waiter is always last. Answers nothing.
Task pause(Syscall& call) {
  const Timers& timers = call.process.services().timers;
  const Instant until = timers.now() + 20ms + timers.now().time_since_epoch() * 7919 % 200ms;
  call.doze();
  while (timers.now() < until && !call.was_interrupted() && !call.process.is_held()) {
    call.process.wake_within(until - timers.now());
    co_await call.changed();
  }
}

// Has the call made again after a pause.
Task try_later(Syscall& call, long after_signal) {
  co_await pause(call);
  call.answer(call.was_interrupted() ? after_signal : restart_always);
}

// Has the call made again once the lock seems free. The thread sleeps all that time, so any signal ends its
// wait.
Task await_other_machine(Syscall& call, Aim aim, std::string path, std::optional<ByteRange> range,
                         bool gives_way) {
  const auto must_return = [&] { return call.was_interrupted() || call.process.is_held(); };
  for (bool is_elsewhere = true; is_elsewhere && !must_return();) {
    co_await pause(call);
    if (!must_return())
      co_await seek(call, aim, path, is_elsewhere, range,
                    gives_way ? Purpose::to_ask_in_turn : Purpose::to_ask);
  }
  call.answer(call.was_interrupted() ? restart_if_asked : restart_always);
}

// Such a caller must not give way to those who may be waiting for it.
bool may_have_lock(const Syscall& call) {
  const pid_t tid = call.tracee.tid();
  const UnlistedLocks& unlisted = call.process.services().unlisted_locks;
  const auto file = procfs::inode_behind(tid, call.int_arg(0));
  return !file || file_proxy_in(call) != nullptr || unlisted.has(*file, UnlistedLocks::open_file) ||
         unlisted.has(*file, call.process.real_pid()) ||
         procfs::read(tid, fmt::format("fdinfo/{}", call.int_arg(0))).find("\nlock:") != std::string::npos;
}

// A waiter must not count as the lock's holder, since it may be stopped. So it waits at the file's home with
// no claim. Once it has the lock it claims that again, and lets go if another machine has come in between.
Task flock_by_claim(Syscall& call, Stream file, Aim aim, std::string path, bool waits) {
  note_open_files_lock(call);
  const int how = call.int_arg(1) & ~LOCK_NB;
  IoResult result;
  co_await call.perform(Io::lock(file, how).without_waiting(), false, result);
  call.self.note(TriedLock{path});
  if (waits && result.error == EWOULDBLOCK) {
    co_await call.perform(Io::lock(file, how), false, result);
    bool is_elsewhere = false;
    if (result.error == 0) co_await seek(call, aim, path, is_elsewhere);
    if (is_elsewhere) {
      co_await call.perform(Io::lock(file, LOCK_UN), false, result);
      co_return co_await try_later(call, restart_if_asked);
    }
    if (result.error == 0) call.self.note(TriedLock{path});
  }
  call.answer(result.error == EINTR ? restart_if_asked : -result.error);
}

// Takes a lock by `take`, once no other machine has one in the way.
Task lock_among_machines(Syscall& call, Aim aim, std::optional<ByteRange> range, bool waits,
                         Task (*take)(Syscall&)) {
  std::string path = name_to_claim(call);
  if (const auto proxy =
          call.process.services().places && call.number() == SYS_flock ? file_proxy_in(call) : nullptr) {
    // Another node of this machine may have a local file open for the process. A log comes here to be locked.
    std::optional<OpenFileStatus> found;
    co_await describe(call, proxy->stream(), found);
    if (call.is_answered()) co_return;
    if (found)
      path = (found->flags & O_APPEND) != 0 ? name_to_claim(call, found->path) : if_local(call, found->path);
    // Any other shared file is locked by its home's kernel, so the claim must be made there.
    if (found && path.empty() && !name_to_claim(call, found->path).empty()) {
      const auto visit = call.self.visit_home(proxy->stream(), /*takes_descriptor=*/true);
      if (!visit.refusal) co_return co_await await_departure(call);
      if (visit.descriptor >= 0) path = found->path;  // Its home has come here.
    }
  }
  if (path.empty()) co_return co_await take(call);
  bool is_elsewhere = false;
  const bool gives_way = waits && !may_have_lock(call);
  co_await seek(call, aim, path, is_elsewhere, range,
                gives_way ? Purpose::to_take_in_turn : Purpose::to_take);
  if (is_elsewhere && !waits) co_return call.fail(EWOULDBLOCK);
  if (is_elsewhere) co_return co_await await_other_machine(call, aim, path, range, gives_way);
  if (const Stream stream = call.number() == SYS_flock ? served_file_in(call) : nullptr)
    co_return co_await flock_by_claim(call, stream, aim, path, waits);
  call.thread.claimed_lock = TriedLock{path, range};
  co_await take(call);
  if (!call.is_answered()) co_await call.run();
  if (range && call.result() == 0)
    count_range(call, path, *range, aim == Aim::write_lock ? F_WRLCK : F_RDLCK);
  if (call.thread.claimed_lock) call.self.note(*std::exchange(call.thread.claimed_lock, std::nullopt));
}

// For a test that has found no lock here. As on Linux, a lock that belongs to an open file has PID -1. So the
// claim is asked about again if no holder is found, lest one that has just let go be taken for that. Another
// job's has PID 0, as it has on one machine.
Task test_among_machines(Syscall& call, struct flock lock, std::optional<ByteRange> range) {
  const auto found = call.tracee.load<struct flock>(call.arg(2));
  if (!call.is_answered() || call.result() != 0 || !found || found->l_type != F_UNLCK) co_return;
  const std::string path = name_to_claim(call);
  for (const Aim aim : {Aim::read_lock, Aim::write_lock}) {
    if (path.empty() || (aim == Aim::write_lock && lock.l_type != F_WRLCK)) co_return;
    bool is_elsewhere = false;
    co_await seek(call, aim, path, is_elsewhere, range, Purpose::to_ask);
    pid_t holder = 0;
    if (is_elsewhere)
      co_await find_lock_holder(call, path, aim == Aim::read_lock ? F_RDLCK : F_WRLCK, holder);
    if (holder < 0) co_return call.fail(ENOLCK);
    if (is_elsewhere && holder == 0) {
      co_await seek(call, aim, path, is_elsewhere, range, Purpose::to_ask_own_job);
      if (is_elsewhere) {
        holder = -1;
      } else {
        co_await seek(call, aim, path, is_elsewhere, range, Purpose::to_ask);
      }
    }
    if (is_elsewhere) {
      lock = {.l_type = static_cast<short>(aim == Aim::read_lock ? F_WRLCK : F_RDLCK),
              .l_whence = SEEK_SET,
              .l_start = range ? static_cast<off_t>(range->start) : 0,
              .l_len = range ? range->length_for_fcntl() : 0,
              .l_pid = holder};
      co_return call.answer_with(call.arg(2), lock);
    }
  }
}

// On another thread, since it may wait for a file server. The file is opened anew, for NFS to look again.
Task find_write_ahead_log(Syscall& call, const std::string& lane, bool& has_one) {
  const auto look = [link = procfs::path(call.tracee.tid(), fmt::format("fd/{}", call.int_arg(0)))] {
    constexpr std::size_t read_version_at = 19;
    const RealFd file(::open(link.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    std::string header(read_version_at + 1, '\0');
    return OrErrno<bool>(pread(file.get(), header.data(), header.size(), 0) == std::ssize(header) &&
                         header.starts_with("SQLite format 3") && header[read_version_at] == 2);
  };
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

// The users of an SQLite database in WAL mode share memory. At its first lock a program holds nothing yet, so
// it can still go to the others. One that cannot waits for them to finish.
Task lock_database(Syscall& call, Task (*take)(Syscall&)) {
  const std::string path = name_of(call, call.int_arg(0));
  bool shares_memory = false, is_elsewhere = false;
  if (!path.empty() && !call.process.services().places->is_local(path))
    co_await find_write_ahead_log(call, path, shares_memory);
  if (!shares_memory) co_return co_await take(call);
  co_await seek(call, Aim::database, path, is_elsewhere);
  const Instant now = call.process.services().timers.now();
  std::optional<Instant>& until = call.process.awaits_database_until;
  if (is_elsewhere) {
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
    if ((command != F_OFD_SETLK && command != F_OFD_SETLKW) || call.process.traits.log_filters.writable_file)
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

// NFS drops what it has cached of a file when that is locked. FUSE does so only when it is opened.
Task look_afresh(Syscall& call) {
  const auto look = [link = procfs::path(call.tracee.tid(), fmt::format("fd/{}", call.int_arg(0)))] {
    struct statx file {};
    if (statx(AT_FDCWD, link.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &file) == 0 &&
        S_ISREG(file.stx_mode))
      RealFd(::open(link.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    return OrErrno<bool>(true);
  };
  const std::string lane = name_of(call, call.int_arg(0));
  const auto start = [&](const std::function<void()>& done) {
    call.process.services().agent.workers().run(std::hash<std::string>{}(lane), look,
                                                [done](const OrErrno<bool>&) { done(); });
  };
  co_await call.await(start);
}

// The offset and the size may change while the claim is sought, so the kernel is given the very bytes that
// are claimed.
Task claim_and_lock_record(Syscall& call) {
  auto lock = call.tracee.load<struct flock>(call.arg(2));
  if (lock && lock->l_whence == SEEK_END && is_claimed_by_ranges(call)) co_await look_afresh(call);
  const std::optional<ByteRange> range = lock ? range_to_claim(call, *lock) : std::nullopt;
  if (range && lock->l_whence != SEEK_SET) {
    lock->l_whence = SEEK_SET;
    lock->l_start = static_cast<off_t>(range->start);
    lock->l_len = range->length_for_fcntl();
    call.rewritten.set_arg(2, call.stash(*lock));
  }
  if (!lock || (!range && lock->l_start != 0)) co_return co_await lock_record_here(call);
  const bool waits = call.int_arg(1) == F_SETLKW || call.int_arg(1) == F_OFD_SETLKW;
  co_await lock_among_machines(call, lock->l_type == F_WRLCK ? Aim::write_lock : Aim::read_lock, range, waits,
                               lock_record_here);
  if (range && call.is_answered() && call.result() == 0) co_await look_afresh(call);
}

// Whether it has been written since the job began, and is in no hidden folder, as caches are. Programs also
// map their inputs for writing, and those that do must still spread.
bool is_jobs_output(const Syscall& call, int fd, const std::string& path) {
  struct statx file {};
  const std::string link = procfs::path(call.tracee.tid(), fmt::format("fd/{}", fd));
  if (path.find("/.") != path.npos || is_kernels_file(path) ||
      statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_MTIME, &file) != 0)
    return false;
  const Duration modified = file.stx_mtime.tv_sec * 1s + file.stx_mtime.tv_nsec * 1ns;
  return S_ISREG(file.stx_mode) && modified.count() >= call.self.job().began_ns;
}

// A descriptor that stays behind brings the program back, so its trips are counted.
Task join_mappers(Syscall& call, std::string path) {
  int& trips = call.process.accounts.trips_to_map;
  bool is_moving = false;
  if (trips < most_trips_to_map || call.process.is_leaving_to_map)
    co_await seek(call, Aim::share, path, is_moving, {}, Purpose::to_join);
  if (!is_moving) trips = 0;
  if (is_moving && !call.process.is_leaving_to_map) ++trips;
  call.process.is_leaving_to_map = is_moving;
  if (is_moving) co_await await_departure(call);
}

}  // namespace

Task flock(Syscall& call) {
  const int how = call.int_arg(1) & ~LOCK_NB;
  if (how != LOCK_EX && how != LOCK_SH) return flock_here(call);
  return lock_among_machines(call, how == LOCK_EX ? Aim::write_lock : Aim::read_lock, {},
                             how == call.int_arg(1), flock_here);
}

bool is_record_lock(const Syscall& call) {
  return std::ranges::count(record_lock_commands, call.int_arg(1)) != 0;
}

// Among machines, a lock that begins with a local file's first byte counts for all of it. The others are only
// compared. SQLite's guard nothing but the file itself, and two such files clash when they are brought. A
// shared file is one file, so a lock on it counts for just its bytes.
Task lock_record(Syscall& call) {
  const int command = call.int_arg(1);
  const auto lock = call.tracee.load<struct flock>(call.arg(2));
  const bool is_test = command == F_GETLK || command == F_OFD_GETLK;
  if (lock && lock->l_type == F_UNLCK && !is_test) count_unlocking(call, *lock);
  if (!lock || lock->l_type == F_UNLCK) co_return co_await lock_record_here(call);
  if (is_test) {
    co_await lock_record_here(call);
    const std::optional<ByteRange> range = range_to_claim(call, *lock);
    if (range || lock->l_start == 0) co_await test_among_machines(call, *lock, range);
    co_return;
  }
  if (lock->l_start == 0) co_return co_await claim_and_lock_record(call);
  if (lock->l_start == sqlite_first_lock && lock->l_type == F_RDLCK)
    co_return co_await lock_database(call, claim_and_lock_record);
  const bool is_sqlites =
      lock->l_start >= sqlite_first_lock && lock->l_start < sqlite_first_lock + sqlite_locked_bytes;
  const std::string path =
      lock->l_type == F_WRLCK && !is_sqlites ? if_local(call, name_of(call, call.int_arg(0))) : "";
  bool is_elsewhere = false;
  if (!path.empty() && !path.ends_with(sqlite_memory_suffix))
    co_await seek(call, Aim::lock, path, is_elsewhere);
  if (is_elsewhere) co_return call.fail(ENOLCK);
  co_await claim_and_lock_record(call);
}

// A lock shows that the memory is for talking to others. It is then too late to move the program, so it is
// refused the memory that it would damage. Outputs are mapped without one.
Task map_shared_file(Syscall& call) {
  Services& services = call.process.services();
  const pid_t tid = call.tracee.tid();
  const int fd = call.int_arg(4);
  const auto file = services.places ? procfs::inode_behind(tid, fd) : std::nullopt;
  if (!file) co_return;
  const bool is_locked = services.unlisted_locks.has(*file, call.process.real_pid()) ||
                         procfs::read(tid, fmt::format("fdinfo/{}", fd)).find(" POSIX ") != std::string::npos;
  std::string path = name_of(call, fd);
  if (path.empty() || services.places->is_local(path)) co_return;
  if (!is_locked && is_jobs_output(call, fd, path)) co_await join_mappers(call, path);
  if (!is_locked) co_return;
  const bool is_sqlites = path.ends_with(sqlite_memory_suffix);
  if (is_sqlites) path.resize(path.size() - sqlite_memory_suffix.size());
  bool is_elsewhere = false;
  co_await seek(call, is_sqlites ? Aim::database : Aim::share, path, is_elsewhere);
  if (is_sqlites && is_elsewhere) call.process.tell_of_database(path);
  if (is_sqlites && !is_elsewhere) call.self.note(TriedLock{path});
  if (is_elsewhere) call.fail(ENODEV);
}

}  // namespace vproc::native::calls
