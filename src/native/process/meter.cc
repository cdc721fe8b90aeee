#include "native/process/meter.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/protocol.h"
#include "native/process/open_files.h"
#include "native/process/services.h"
#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"

namespace vproc::native {
namespace {

constexpr Duration flush_period = 1s;
constexpr agent::Workers::Lane flush_lane = 0;  // They stall together.

bool is_regular_file(pid_t pid, int fd) {
  const auto inode = procfs::inode_behind(pid, fd);
  return inode && inode->type == S_IFREG;
}

// Other machines see only what has been flushed, and a program may keep its log open for hours.
OrErrno<void> flush_log(pid_t pid, int fd) {
  return is_regular_file(pid, fd) ? flush_file(pid, fd) : OrErrno<void>();
}

// Once the first thread has ended, /proc shows the process's memory and descriptors only through another.
pid_t living_thread(pid_t pid) {
  const auto is_alive = [](pid_t tid) { return procfs::field(procfs::read(tid, "statm"), "") != 0; };
  if (is_alive(pid)) return pid;
  const std::vector<int> threads = procfs::numbers_in(pid, "task");
  const auto found = std::ranges::find_if(threads, is_alive);
  return found == threads.end() ? pid : *found;
}

std::optional<struct statx> find_named(std::uint64_t inode, const std::string& path) {
  struct statx file {};
  const int result = statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW,
                           STATX_INO | STATX_BLOCKS, &file);
  return result == 0 && file.stx_ino == inode ? std::optional(file) : std::nullopt;
}

// As in Weight. The last are counted together if there are too many.
std::map<std::uint64_t, std::uint64_t> files_in_memory(pid_t tid, const GivenFiles& given,
                                                       const FilledFiles& filled) {
  std::map<std::uint64_t, std::uint64_t> files;
  if (!given) return files;
  const auto add = [&files](const struct statx& file) {
    files[file.stx_ino ^ (std::uint64_t{file.stx_dev_minor} << 44)] = file.stx_blocks * S_BLKSIZE;
  };
  for (const auto& [inode, path] : filled) {
    if (const auto file = find_named(inode, path)) add(*file);
  }
  for (const int fd : procfs::numbers_in(tid, "fd")) {
    const std::string entry = fmt::format("fd/{}", fd), name = procfs::read_link(tid, entry);
    if (!name.starts_with("/memfd:") && !name.starts_with("/dev/shm/")) continue;
    struct statx file {};
    const int result = statx(AT_FDCWD, procfs::path(tid, entry).c_str(), AT_STATX_DONT_SYNC,
                             STATX_INO | STATX_NLINK | STATX_BLOCKS, &file);
    if (result == 0 && file.stx_nlink == 0) add(file);
  }
  for (const std::uint64_t inode : *given) files.erase(inode);
  while (files.size() > Weight::most_files) {
    const std::uint64_t bytes = files.extract(std::prev(files.end())).mapped();
    files.rbegin()->second += bytes;
  }
  return files;
}

Weight weight_of(pid_t pid, const GivenFiles& given, const FilledFiles& filled) {
  const pid_t tid = living_thread(pid);
  const std::string shares = procfs::read(tid, "smaps_rollup");
  if (!shares.empty()) {
    return {procfs::field(shares, "Pss_Anon:") << 10, procfs::field(shares, "Pss_Shmem:") << 10,
            files_in_memory(tid, given, filled)};
  }
  const std::string status = procfs::read(tid, "status");  // A program can close the other to its own user.
  return {procfs::field(status, "RssAnon:") << 10, procfs::field(status, "RssShmem:") << 10};
}

}  // namespace

GivenFiles files_given_to(pid_t pid) {
  GivenFiles given(std::in_place);
  for (const auto& [inode, bytes] : files_in_memory(pid, given, {})) given->push_back(inode);
  return given;
}

bool is_still_named(std::uint64_t inode, const std::string& path) {
  return find_named(inode, path).has_value();
}

bool Meter::has_run(pid_t pid) {
  if (clock_ == 0 && clock_getcpuclockid(pid, &clock_) != 0) return false;
  const Duration before = latest_;
  latest_ = std::max(read_clock(clock_), before);
  return latest_ != before;
}

void Meter::measure(pid_t tid, const GivenFiles& given, const FilledFiles& filled) {
  std::string status = procfs::read(tid, "status");
  if (status.find("RssAnon:") == status.npos) {
    tid = living_thread(tid);
    status = procfs::read(tid, "status");
  }
  std::uint64_t in_files = 0;
  for (const auto& [inode, bytes] : files_in_memory(tid, given, filled)) in_files += bytes;
  anonymous_bytes_ = procfs::field(status, "RssAnon:") << 10;
  resident_bytes_ = anonymous_bytes_ + (procfs::field(status, "RssFile:") << 10) +
                    std::max(procfs::field(status, "RssShmem:") << 10, in_files);
}

void Meter::look(pid_t pid, const GivenFiles& given, const FilledFiles& filled, Instant now) {
  if (next_flush_ == Instant()) next_flush_ = now + flush_period;
  if (latest_ > time_) {
    time_ = latest_;
    measure(pid, given, filled);
    owes_flush_ = true;
  }
  if (!owes_flush_ || is_flushing_ || now < next_flush_) return;
  owes_flush_ = false;
  next_flush_ = now + flush_period;
  if (!is_regular_file(pid, STDOUT_FILENO) && !is_regular_file(pid, STDERR_FILENO)) return;
  is_flushing_ = true;
  const auto flush = [pid]() -> OrErrno<void> {
    const OrErrno<void> output = flush_log(pid, STDOUT_FILENO), errors = flush_log(pid, STDERR_FILENO);
    return output ? errors : output;
  };
  // The program may have ended by then.
  workers_.run(flush_lane, flush, [&channel = channel_, go_on = lifetime_.guard([this] {
                 is_flushing_ = false;
               })](const OrErrno<void>& flushed) mutable {
    if (!flushed) channel.send(files::BytesRefused{flushed.error()});
    go_on();
  });
}

void Meter::weigh(pid_t pid, const GivenFiles& given, const FilledFiles& filled,
                  std::function<void(const Weight&)> done) {
  if (is_weighing_) return;
  is_weighing_ = true;
  workers_.run(
      pid, [pid, given, filled]() -> OrErrno<Weight> { return weight_of(pid, given, filled); },
      lifetime_.guard([this, done = std::move(done)](const OrErrno<Weight>& weight) {
        is_weighing_ = false;
        if (weight) done(*weight);
      }));
}

}  // namespace vproc::native
