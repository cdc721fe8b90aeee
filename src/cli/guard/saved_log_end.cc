#include "cli/guard/saved_log_end.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "etcd/wal.h"

namespace vproc::guard {
namespace {

constexpr Duration giving_patience = 10s;

std::string name_for(const Member& member) {
  return fmt::format("/vproc-{:016x}-{}", member.cluster, member.name);
}

// Any user could have made a file of that name.
net::Fd open_memory(const Member& member) {
  net::Fd memory(::shm_open(name_for(member).c_str(), O_RDWR | O_CREAT, 0600));
  struct stat status {};
  if (!memory || ::fstat(memory.get(), &status) != 0) return net::Fd();
  errno = EPERM;
  return status.st_uid == ::geteuid() ? std::move(memory) : net::Fd();
}

bool await_lock(const net::Fd& memory, Duration patience) {
  for (const Instant deadline = net::now() + patience; net::now() < deadline;
       std::this_thread::sleep_for(2ms)) {
    if (::flock(memory.get(), LOCK_EX | LOCK_NB) == 0) return true;
  }
  return false;
}

// No copy of a file has its time of change. So a note that is put back along with the log proves nothing.
std::string describe(const etcd::LogEnd& end) {
  struct stat status {};
  ::stat(end.file.c_str(), &status);
  return fmt::format("{:x} {} {} {:x} {}.{}\n", end.member, end.position.term, end.position.index,
                     end.checksum, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

bool write(const net::Fd& memory, const etcd::LogEnd& end) {
  const std::string text = describe(end);
  return ::pwrite(memory.get(), text.data(), text.size(), 0) == std::ssize(text);
}

// A write sets both of these times. Tools that put a copy back set one to the past, and cannot set the other.
bool was_last_written(const std::filesystem::path& file) {
  struct stat status {};
  return ::stat(file.c_str(), &status) == 0 && status.st_mtim.tv_sec == status.st_ctim.tv_sec &&
         status.st_mtim.tv_nsec == status.st_ctim.tv_nsec;
}

}  // namespace

SavedLogEnd::SavedLogEnd(const Member& member) : member_(member), memory_(open_memory(member)) {
  ::flock(memory_.get(), LOCK_EX);
  data_ = net::Fd(::open(member.data.c_str(), O_PATH | O_CLOEXEC));
}

bool SavedLogEnd::take() const {
  std::array<char, 128> text{};
  if (::pread(memory_.get(), text.data(), text.size() - 1, 0) <= 0 || ::ftruncate(memory_.get(), 0) != 0)
    return false;
  return !member_.is_joining() && text.data() == describe(etcd::read_log_end(member_.data));
}

void SavedLogEnd::give() const {
  const etcd::LogEnd end = etcd::read_log_end(fmt::format("/proc/self/fd/{}", data_.get()));
  if (was_last_written(end.file)) write(memory_, end);
}

// Unlike the lock that keeps others waiting, a record lock names its holder.
void SavedLogEnd::sign_on() const {
  const struct flock whole { .l_type = F_WRLCK };
  ::fcntl(memory_.get(), F_SETLK, &whole);
}

void SavedLogEnd::await_giving(const Member& member) {
  const net::Fd memory = open_memory(member);
  if (!memory || await_lock(memory, giving_patience)) return;
  struct flock holder {
    .l_type = F_WRLCK
  };
  if (::fcntl(memory.get(), F_GETLK, &holder) != 0 || holder.l_type == F_UNLCK || holder.l_pid <= 0) return;
  ::kill(holder.l_pid, SIGKILL);
  await_lock(memory, giving_patience);
}

void SavedLogEnd::discard(const Member& member) { ::shm_unlink(name_for(member).c_str()); }

Outcome<> SavedLogEnd::vouch(const Member& member) {
  const etcd::LogEnd end = etcd::read_log_end(member.data);
  if (end.member == 0) return net::failure(fmt::format("{} has no data to vouch for", member.name));
  if (member.is_foreign(end))
    return net::failure(
        fmt::format("{}'s disk is from before a restore, and cannot be vouched for", member.name));
  member.end_joining();
  const net::Fd memory = open_memory(member);
  if (!memory || ::ftruncate(memory.get(), 0) != 0 || !write(memory, end))
    return net::system_failure("/dev/shm" + name_for(member));
  return {};
}

}  // namespace vproc::guard
