#include "native/process/sharers.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "native/process/process.h"

namespace vproc::native {
namespace {

// A thread gives up its memory, and with it this link, before anything else.
bool is_whole(pid_t tid) { return !procfs::read_link(tid, "exe").empty(); }

template <class Test>
bool any_other(const Process& process, Test test) {
  return std::ranges::any_of(process.services().processes, [&](const auto& entry) {
    return entry.second != &process && test(*entry.second);
  });
}

// A thread that executes a program takes the first one's ID, so that is tried again at the end.
std::vector<pid_t> threads_to_try(const Process& process) {
  std::vector<pid_t> tids;
  for (const auto& thread : process.threads()) tids.push_back(thread->tracee.tid());
  if (tids.size() > 1) tids.push_back(tids.front());
  return tids;
}

bool look_through(std::span<const pid_t> tids, const std::function<bool(pid_t tid)>& look) {
  for (const pid_t tid : tids) {
    if (tids.size() > 1 && !is_whole(tid)) continue;
    const bool has_seen = look(tid);
    if (is_whole(tid)) return has_seen;
  }
  return true;
}

}  // namespace

bool look_into(const Process& process, const std::function<bool(pid_t tid)>& look) {
  return look_through(threads_to_try(process), look);
}

bool look_at_descriptors(const Process& process, const std::function<void(pid_t tid, int fd)>& look) {
  return look_into(process, [&](pid_t tid) {
    const auto numbers = procfs::all_numbers_in(tid, "fd");
    if (!numbers) return false;
    for (const int fd : *numbers) look(tid, fd);
    return true;
  });
}

bool is_open_elsewhere(const Process& process, std::uint64_t inode, std::string_view name) {
  bool is_open = false;
  const auto look = [&](pid_t holder, int fd) {
    const auto found = procfs::inode_behind(holder, fd);
    is_open |= found && found->number == inode && procfs::read_link(holder, fmt::format("fd/{}", fd)) == name;
  };
  for (const int home : process.services().streams.homes()) look(procfs::self, home);
  return is_open || any_other(process, [&](const Process& other) {
           return !look_at_descriptors(other, look) || is_open;
         });
}

bool is_fed_alone(const Process& process, int fd) {
  const pid_t pid = process.real_pid();
  const auto pipe = procfs::inode_behind(pid, fd);
  if (!pipe || pipe->type != S_IFIFO || process.services().proxies.find(*pipe) != nullptr) return false;
  const RealFd end = RealFd::borrow(pid, fd);
  const auto holds_data = [&end] {
    int size = 0;
    return ioctl(end.get(), FIONREAD, &size) == 0 && size > 0;
  };
  if (!holds_data() || procfs::read_link(pid, fmt::format("fd/{}", fd)).starts_with('/')) return false;
  bool has_other = false;
  const auto look = [&](pid_t holder, int its_fd) {
    has_other |= procfs::inode_behind(holder, its_fd) == pipe &&
                 (procfs::flags_of(holder, its_fd) & O_ACCMODE) != O_WRONLY;
  };
  for (const int home : process.services().streams.homes()) look(procfs::self, home);
  const auto may_read = [&](const Process& other) { return !look_at_descriptors(other, look) || has_other; };
  // A loop may have read the rest of its list, and closed it, before we came to look at it.
  return !has_other && !any_other(process, may_read) && holds_data();
}

// An execve that waits for a file server holds up a look at the process's mappings.
bool is_mapped_elsewhere(const Process& process, std::uint64_t inode, std::string_view name) {
  return any_other(process, [&](const Process& other) {
    if (!other.is_running()) return false;
    const auto may_have_mapped = [tids = threads_to_try(other), inode, name = std::string(name)] {
      bool has_mapped = false;
      const bool has_seen = look_through(tids, [&](pid_t tid) {
        const std::vector<procfs::Mapping> mappings = procfs::brief_mappings(tid);
        for (const procfs::Mapping& mapping : mappings)
          has_mapped |= mapping.inode == inode && mapping.name == name;
        return !mappings.empty();
      });
      return has_mapped || !has_seen;
    };
    return process.services().agent.prompt_calls().attempt(other.real_pid(), may_have_mapped).value_or(true);
  });
}

bool is_open_in_proc(const Process& process) {
  if (!process.services().directory.has_been_asked_of_others) return false;
  const std::string folder = fmt::format("/proc/{}/", process.real_pid());
  bool is_open = false;
  return any_other(process, [&](const Process& other) {
    look_at_descriptors(other, [&](pid_t holder, int fd) {
      is_open |= procfs::read_link(holder, fmt::format("fd/{}", fd)).starts_with(folder);
    });
    return is_open;
  });
}

}  // namespace vproc::native
