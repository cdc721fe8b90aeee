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

constexpr Duration release_patience = 2s;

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

}  // namespace

// Left to the kernel, this would lock the proxy, and keep nobody out of the file. At the file's home it would
// lock it unseen, and the loss of that lock would be silent.
Task flock(Syscall& call) {
  note_open_files_lock(call);
  const int how = call.int_arg(1) & ~LOCK_NB;
  const auto proxy = file_proxy_in(call);
  const Stream stream = proxy != nullptr ? proxy->stream() : file_at_home_in(call);
  if (stream != nullptr) {
    Io io = Io::lock(stream, how);
    if (how != call.int_arg(1)) io = std::move(io).without_waiting();
    IoResult result;
    co_await call.perform(std::move(io), false, result);
    co_return call.answer(result.error == EINTR ? restart_if_asked : -result.error);
  }
  Change change{Change::Kind::lock_some, UnlistedLocks::open_file, " FLOCK "};
  if (how == LOCK_EX) change.kind = Change::Kind::lock_all;
  if (how == LOCK_EX) co_await announce_lock(call);
  if (how == LOCK_UN) change.kind = Change::Kind::unlock_all;
  co_await change_lock(call, change);
}

bool is_record_lock(const Syscall& call) {
  return std::ranges::count(record_lock_commands, call.int_arg(1)) != 0;
}

// The file's home cannot hold a record lock for a process. One that is the process's own ends with it, so a
// home need only know of those that are the open file's.
Task lock_record(Syscall& call) {
  if (const auto proxy = file_proxy_in(call))
    co_return co_await go_home(call, proxy->stream(), ENOLCK, "take a record lock on a file");
  const int command = call.int_arg(1);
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
  if (lock->l_type == F_WRLCK) co_await announce_lock(call);
  if (lock->l_type == F_UNLCK) change.kind = Change::Kind::unlock_all;
  if (const Stream stream = is_files && lock->l_type != F_UNLCK ? file_at_home_in(call) : nullptr)
    call.process.services().streams.note_lock(stream);
  co_await change_lock(call, change);
}

}  // namespace vproc::native::calls
