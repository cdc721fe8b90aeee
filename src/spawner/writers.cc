#include "spawner/writers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "spawner/fence.h"
#include "spawner/proc_text.h"

namespace vproc::spawner {
namespace {

using Way = HeldFile::Way;

constexpr std::array calls_that_change_nothing{
    SYS_read,       SYS_pread64,    SYS_readv,      SYS_preadv,     SYS_preadv2, SYS_stat,   SYS_lstat,
    SYS_fstat,      SYS_newfstatat, SYS_statx,      SYS_statfs,     SYS_fstatfs, SYS_access, SYS_faccessat,
    SYS_faccessat2, SYS_readlink,   SYS_readlinkat, SYS_getdents64, SYS_lseek,   SYS_chdir,  SYS_mmap,
    SYS_execve,     SYS_vfork,      SYS_clone,      SYS_clone3};

std::string task_file(pid_t process, pid_t thread, std::string_view name) {
  return text_of(fmt::format("/proc/{}/task/{}/{}", process, thread, name));
}

char state_of(pid_t process, pid_t thread) {
  char state = 'X';
  field_of(task_file(process, thread, "status"), "State") >> state;
  return state;
}

bool is_still(char state) { return state == 'T' || state == 't' || state == 'Z' || state == 'X'; }

bool is_thread_at_rest(pid_t process, pid_t thread) {
  const char state = state_of(process, thread);
  if (is_still(state)) return true;
  if (state != 'D') return false;
  if (task_file(process, thread, "wchan").starts_with("seccomp")) return true;  // Its call has not begun.
  long call = 0;
  std::array<unsigned long, 3> arguments{};
  std::istringstream words(task_file(process, thread, "syscall"));
  if (!(words >> call >> std::hex >> arguments[0] >> arguments[1])) return false;
  if (call == -1)
    return task_file(process, thread, "status").find("\nVmSize:") != std::string::npos;  // A fault.
  words >> arguments[2];
  if (call == SYS_openat) return (arguments[2] & (O_CREAT | O_TRUNC)) == 0;
  return std::ranges::count(calls_that_change_nothing, call) != 0;
}

std::string link_to(const HeldFile& file) { return fmt::format("/proc/{}/fd/{}", file.process, file.fd); }

}  // namespace

// A descriptor's link has the rights with which it was opened.
std::vector<HeldFile> open_files_of(pid_t process, const Devices& devices) {
  std::vector<HeldFile> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process), error), end;
       !error && entry != end; entry.increment(error)) {
    const char* link = entry->path().c_str();
    struct statx found {};
    struct stat opening {};
    if (statx(AT_FDCWD, link, AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &found) != 0) continue;
    const std::uint64_t device = makedev(found.stx_dev_major, found.stx_dev_minor);
    if (!S_ISREG(found.stx_mode) || !devices.contains(device) || lstat(link, &opening) != 0) continue;
    Way way = (opening.st_mode & S_IRUSR) != 0 ? Way::reading : Way::path_only;
    if ((opening.st_mode & S_IWUSR) != 0) way = Way::writing;
    std::error_code is_closed;
    files.push_back({process, std::stoi(entry->path().filename()), way, device, found.stx_ino,
                     std::filesystem::read_symlink(entry->path(), is_closed)});
  }
  return files;
}

// A shared mapping that is not writable now may have been, if its file was opened for that.
std::vector<HeldFile> mapped_files_of(pid_t process, const Devices& devices) {
  std::vector<HeldFile> files;
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    std::istringstream words(line);
    std::string range, rights, offset;
    unsigned major = 0, minor = 0;
    char colon = 0;
    HeldFile file{.process = process, .way = Way::mapped};
    words >> range >> rights >> offset >> std::hex >> major >> colon >> minor >> std::dec >> file.inode;
    file.device = makedev(major, minor);
    if (!devices.contains(file.device)) continue;
    std::getline(words >> std::ws, file.path);
    struct stat opening {};
    const bool is_known = lstat(fmt::format("/proc/{}/map_files/{}", process, range).c_str(), &opening) == 0;
    if (rights.ends_with('s') && (!is_known || (opening.st_mode & S_IWUSR) != 0))
      file.way = Way::mapped_for_writing;
    files.push_back(std::move(file));
  }
  return files;
}

Devices devices_held_by(pid_t process, const Devices& devices) {
  std::vector<std::string> links{fmt::format("/proc/{}/cwd", process), fmt::format("/proc/{}/root", process)};
  for (const int fd : numbers_in(fmt::format("/proc/{}/fd", process)))
    links.push_back(fmt::format("/proc/{}/fd/{}", process, fd));
  Devices held;
  for (const std::string& link : links) {
    struct statx found {};
    if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, 0, &found) != 0) continue;
    const std::uint64_t device = makedev(found.stx_dev_major, found.stx_dev_minor);
    if (devices.contains(device)) held.insert(device);
  }
  for (const HeldFile& file : mapped_files_of(process, devices)) held.insert(file.device);
  return is_closing_nfs_file(process) ? devices : held;
}

bool is_at_rest(pid_t process) {
  return std::ranges::all_of(threads_of(process), std::bind_front(is_thread_at_rest, process));
}

bool is_stopped(pid_t process) {
  return std::ranges::all_of(threads_of(process),
                             [process](pid_t thread) { return is_still(state_of(process, thread)); });
}

bool is_closing_nfs_file(pid_t process) {
  return std::ranges::any_of(threads_of(process), [process](pid_t thread) {
    if (state_of(process, thread) != 'D') return false;
    const std::string stack = task_file(process, thread, "stack");
    return stack.find(" nfs_file_flush") != std::string::npos ||
           stack.find(" nfs4_file_flush") != std::string::npos;
  });
}

Flushed flush_file(const HeldFile& file) {
  const os::Fd process(static_cast<int>(syscall(SYS_pidfd_open, file.process, 0)));
  const os::Fd copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), file.fd, 0)));
  struct statx found {};
  if (!copy || statx(copy.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &found) != 0 ||
      found.stx_ino != file.inode)
    return Flushed::out_of_reach;
  if (fdatasync(copy.get()) == 0) return Flushed::whole;
  const bool is_alive = syscall(SYS_pidfd_send_signal, process.get(), 0, nullptr, 0) == 0;
  return is_alive ? Flushed::lost : Flushed::out_of_reach;
}

void tell_of_loss(pid_t process, std::string_view path, int signal) {
  constexpr std::uint64_t sigkill_bit = 1 << (SIGKILL - 1);
  const std::string status = "\n" + task_file(process, process, "status");
  std::string name, user;
  std::uint64_t pending = 0;
  field_of(status, "Name") >> name;
  field_of(status, "Uid") >> user;
  field_of(status, "ShdPnd") >> std::hex >> pending;
  if (name.empty() || (pending & sigkill_bit) != 0 || kill(process, signal) != 0) return;
  fmt::print(stderr, "vpd: {:?} (process {} of user {}) is sent SIG{}, as what it wrote to {} is lost\n",
             name, process, user, sigabbrev_np(signal),
             path.empty() ? "the file that it is closing" : fmt::format("{:?}", path));
}

std::optional<LeftFile> LeftFile::of(const HeldFile& file) {
  const bool is_locked =
      file.fd >= 0 &&
      text_of(fmt::format("/proc/{}/fdinfo/{}", file.process, file.fd)).find("\nlock:") != std::string::npos;
  if (!is_locked && !file.is_written()) return std::nullopt;
  const std::string status = task_file(file.process, file.process, "status");
  LeftFile left;
  left.path_ = file.path;
  left.device_ = file.device;
  left.inode_ = file.inode;
  if (is_locked) left.place_ = std::make_shared<os::Fd>(open(link_to(file).c_str(), O_PATH | O_CLOEXEC));
  if (!(field_of(status, "Uid") >> left.user_) || !(field_of(status, "Gid") >> left.groups_.emplace_back()))
    return std::nullopt;
  std::istringstream groups = field_of(status, "Groups");
  for (gid_t group = 0; groups >> group;) left.groups_.push_back(group);
  return left;
}

// The library's setgroups would change every thread.
void LeftFile::release() const {
  syscall(SYS_setgroups, groups_.size() - 1, groups_.data() + 1);
  setfsgid(groups_.front());
  setfsuid(user_);
  const auto place = place_ != nullptr
                         ? place_
                         : std::make_shared<os::Fd>(open(path_.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct statx found {};
  statx(place->get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &found);
  if (found.stx_ino != inode_ || makedev(found.stx_dev_major, found.stx_dev_minor) != device_) return;
  const std::string link = fmt::format("/proc/self/fd/{}", place->get());
  for (const int access : {O_RDONLY, O_WRONLY}) {
    const os::Fd file(open(link.c_str(), access | O_CLOEXEC));
    if (!file) continue;
    fdatasync(file.get());
    return;
  }
}

}  // namespace vproc::spawner
