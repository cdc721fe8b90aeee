#include "files/stall_watch.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "os/mountinfo.h"

namespace vproc::files {
namespace {

constexpr Duration period = 700ms;
constexpr std::size_t threads_a_look = 64;

// The kernel's functions in which a thread waits for a file server, or for another thread that does.
constexpr auto file_waits = std::to_array<std::string_view>(
    {"request_wait_answer", "fuse_", "rpc_", "nfs", "cifs_", "wait_for_response", "ceph_", "ptlrpc_",
     "autofs_", "folio_wait", "wait_on_page", "d_alloc_parallel"});

// System calls, by what their first arguments are.
constexpr auto on_path = std::to_array<long>(
    {SYS_open, SYS_creat, SYS_stat, SYS_lstat, SYS_access, SYS_execve, SYS_chdir, SYS_mkdir, SYS_rmdir,
     SYS_unlink, SYS_rename, SYS_readlink, SYS_statfs, SYS_chmod, SYS_truncate, SYS_getxattr, SYS_lgetxattr});
constexpr auto on_folder_and_path = std::to_array<long>(
    {SYS_openat, SYS_openat2, SYS_newfstatat, SYS_statx, SYS_faccessat, SYS_faccessat2, SYS_mkdirat,
     SYS_unlinkat, SYS_renameat, SYS_renameat2, SYS_readlinkat, SYS_fchmodat, SYS_utimensat});
constexpr auto on_descriptor = std::to_array<long>(
    {SYS_read, SYS_write, SYS_pread64, SYS_pwrite64, SYS_readv, SYS_writev, SYS_fstat, SYS_fsync,
     SYS_fdatasync, SYS_ftruncate, SYS_getdents64, SYS_lseek, SYS_flock, SYS_copy_file_range});

bool waits_for_files(pid_t thread) {
  std::string place;
  std::ifstream(fmt::format("/proc/{}/wchan", thread)) >> place;
  return std::ranges::any_of(file_waits, [&](std::string_view name) { return place.starts_with(name); });
}

std::filesystem::path path_behind(pid_t thread, int fd) {
  std::error_code ignored;
  const std::string link = fd == AT_FDCWD ? "cwd" : fmt::format("fd/{}", fd);
  return std::filesystem::read_symlink(fmt::format("/proc/{}/{}", thread, link), ignored);
}

std::filesystem::path path_at(pid_t thread, int folder, std::uint64_t address) {
  std::array<char, 512> text{};
  const iovec ours{text.data(), text.size() - 1};
  const iovec theirs{std::bit_cast<void*>(address), ours.iov_len};
  process_vm_readv(thread, &ours, 1, &theirs, 1, 0);
  const std::filesystem::path base = path_behind(thread, folder);
  return text.front() == '\0' ? base : base / text.data();
}

// The kernel tells neither where a page fault is nor what is being closed. So we name a file that the thread
// has mapped from a file server, or else its working directory.
std::string likely_path(pid_t thread) {
  const os::Mounts all = os::read_mounts(in_proc(thread, "mountinfo")).value_or(os::Mounts());
  const auto is_served = [&](const std::string& path) {
    const mounts::Mount* mount = mounts::mount_holding(path, all);
    return mount != nullptr && mount->is_served();
  };
  std::ifstream maps(in_proc(thread, "maps"));
  for (std::string line; std::getline(maps, line);) {
    const std::size_t start = line.find('/');
    if (start != line.npos && is_served(line.substr(start))) return line.substr(start);
  }
  return path_behind(thread, AT_FDCWD);
}

// It may wait for the thread's memory.
std::string path_awaited_by(pid_t thread) {
  long call = -1;
  std::uint64_t first = 0, second = 0;
  std::ifstream(fmt::format("/proc/{}/syscall", thread)) >> call >> std::hex >> first >> second;
  const auto is_among = [call](const auto& calls) { return std::ranges::count(calls, call) != 0; };
  std::string path;
  if (is_among(on_path)) path = path_at(thread, AT_FDCWD, first);
  if (is_among(on_folder_and_path)) path = path_at(thread, static_cast<int>(first), second);
  if (is_among(on_descriptor)) path = path_behind(thread, static_cast<int>(first));
  return path.empty() ? likely_path(thread) + " or another file that a program has mapped or closed" : path;
}

}  // namespace

StallWatch::StallWatch(agent::Agent& agent, const FileServer& files,
                       std::function<std::vector<pid_t>()> list_threads)
    : agent_(agent), files_(files), list_threads_(std::move(list_threads)), timer_(agent.loop()) {
  look_later();
}

void StallWatch::look_later() {
  timer_.expires_after(period);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    look();
    look_later();
  });
}

void StallWatch::look() {
  const auto awaited = files_.shared_paths() ? files_.shared_paths()->path_awaited_for(period) : std::nullopt;
  if (awaited) return agent_.channel().send(ProgramStalled{*awaited});
  const std::vector<pid_t> threads = list_threads_();
  if (std::ranges::count(threads, suspect_) != 0 && waits_for_files(suspect_)) return report(suspect_);
  suspect_ = 0;
  for (std::size_t left = std::min(threads.size(), threads_a_look); left > 0 && suspect_ == 0; --left) {
    next_ = (next_ + 1) % threads.size();
    if (waits_for_files(threads[next_])) suspect_ = threads[next_];
  }
}

void StallWatch::report(pid_t thread) {
  if (is_reporting_) return;
  is_reporting_ = true;
  agent_.workers().run(
      thread, [thread]() -> OrErrno<std::string> { return path_awaited_by(thread); },
      [this](const OrErrno<std::string>& path) {
        is_reporting_ = false;
        if (path) agent_.channel().send(ProgramStalled{*path});
      });
}

}  // namespace vproc::files
