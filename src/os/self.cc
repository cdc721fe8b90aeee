#include "os/self.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "os/readiness.h"

namespace vproc::os {
namespace {

constexpr int first_descriptor = 3;

// Users' agents inherit it.
std::vector<char*> bare_environment() {
  std::vector<char*> kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view name = text.substr(0, text.find('='));
    if (name == "LD_LIBRARY_PATH" || name.ends_with("SAN_OPTIONS")) kept.push_back(*entry);
  }
  kept.push_back(nullptr);
  return kept;
}

OrErrno<pid_t> spawn(std::string name, const std::vector<int>& descriptors) {
  // Copies above all the targets, so that no dup2 can overwrite a later one's source.
  std::vector<Fd> copies;
  for (const int fd : descriptors) {
    copies.emplace_back(fd < 0 ? -1 : fcntl(fd, F_DUPFD_CLOEXEC, first_descriptor + descriptors.size()));
    if (fd >= 0 && !copies.back()) return tl::unexpected(errno);
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  int target = first_descriptor;
  for (const Fd& copy : copies) {
    if (copy) {
      posix_spawn_file_actions_adddup2(&actions, copy.get(), target);
    } else {
      posix_spawn_file_actions_addopen(&actions, target, "/dev/null", O_RDWR, 0);
    }
    ++target;
  }
  const std::array<char*, 2> arguments{name.data(), nullptr};
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), bare_environment().data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return tl::unexpected(error);
  return pid;
}

std::chrono::nanoseconds read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void reap_later(boost::asio::io_context& loop, pid_t child) {
  const auto pidfd = static_cast<int>(syscall(SYS_pidfd_open, child, 0));
  if (pidfd < 0) return;
  struct Wait {
    Wait(boost::asio::io_context& loop, int pidfd) : ended(loop, pidfd) {}
    boost::asio::posix::stream_descriptor ended;
    Lifetime lifetime;
  };
  const auto wait = std::make_shared<Wait>(loop, pidfd);
  when_ready(wait->ended, wait->ended.wait_read, wait->lifetime,
             [wait, child] { waitpid(child, nullptr, WNOHANG); });
}

}  // namespace

OrErrno<Fd> execute_self(boost::asio::io_context& loop, std::string_view name,
                         const std::vector<int>& descriptors) {
  return spawn(std::string(name), descriptors).map([&](pid_t child) {
    reap_later(loop, child);
    return Fd(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  });
}

std::chrono::nanoseconds processor_time_of_thread() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

std::chrono::nanoseconds boot_time() { return read_clock(CLOCK_BOOTTIME); }

}  // namespace vproc::os
