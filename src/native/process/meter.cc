#include "native/process/meter.h"

#include <sys/stat.h>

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

// Other machines see only what has been flushed, and a program may keep its log open for hours. A write that
// the file server refuses is still reported to the program, at its own close.
void flush_log(pid_t pid, int fd) {
  if (!is_regular_file(pid, fd)) return;
  const RealFd copy = RealFd::borrow(pid, fd);  // A network file system flushes the file when this closes.
}

std::uint64_t weight_of(pid_t pid) {
  const std::string shares = procfs::read(pid, "smaps_rollup");
  if (!shares.empty())
    return (procfs::field(shares, "Pss_Anon:") + procfs::field(shares, "Pss_Shmem:")) << 10;
  const std::string status = procfs::read(pid, "status");  // A program can close the other to its own user.
  return (procfs::field(status, "RssAnon:") + procfs::field(status, "RssShmem:")) << 10;
}

}  // namespace

bool Meter::has_run(pid_t pid) {
  if (clock_ == 0 && clock_getcpuclockid(pid, &clock_) != 0) return false;
  const Duration before = latest_;
  latest_ = std::max(read_clock(clock_), before);
  return latest_ != before;
}

void Meter::look(pid_t pid, Instant now) {
  if (next_flush_ == Instant()) next_flush_ = now + flush_period;
  if (latest_ > time_) {
    time_ = latest_;
    resident_bytes_ = procfs::field(procfs::read(pid, "statm"), " ") * sysconf(_SC_PAGESIZE);
    owes_flush_ = true;
  }
  if (!owes_flush_ || is_flushing_ || now < next_flush_) return;
  owes_flush_ = false;
  next_flush_ = now + flush_period;
  if (!is_regular_file(pid, STDOUT_FILENO) && !is_regular_file(pid, STDERR_FILENO)) return;
  is_flushing_ = true;
  const auto flush = [pid]() -> OrErrno<void> {
    flush_log(pid, STDOUT_FILENO);
    flush_log(pid, STDERR_FILENO);
    return {};
  };
  workers_.run(flush_lane, flush, lifetime_.guard([this](const OrErrno<void>&) { is_flushing_ = false; }));
}

void Meter::weigh(pid_t pid, std::function<void(std::uint64_t)> done) {
  if (is_weighing_) return;
  is_weighing_ = true;
  workers_.run(
      pid, [pid]() -> OrErrno<std::uint64_t> { return weight_of(pid); },
      lifetime_.guard([this, done = std::move(done)](const OrErrno<std::uint64_t>& bytes) {
        is_weighing_ = false;
        if (bytes) done(*bytes);
      }));
}

}  // namespace vproc::native
