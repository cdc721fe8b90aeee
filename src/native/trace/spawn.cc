#include "native/trace/spawn.h"

#include <grp.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cstring>

#include "base/wire.h"
#include "native/trace/haste.h"
#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

SpawnError last_error(std::string_view what) {
  const int error = errno;
  return {error, what.empty() ? std::strerror(error) : fmt::format("{}: {}", what, std::strerror(error))};
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& string : strings) pointers.push_back(const_cast<char*>(string.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// This is no sandbox, so the program is spared the mitigation that would slow it down.
int load_filter(const Traps& traps) {
  constexpr unsigned listening = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
  const std::vector<sock_filter>& filter = filter_for(traps);
  const sock_fprog program{static_cast<unsigned short>(filter.size()),
                           const_cast<sock_filter*>(filter.data())};
  return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                  SECCOMP_FILTER_FLAG_SPEC_ALLOW | (traps.has_listener ? listening : 0),
                                  &program));
}

// The forked child, up to its execve. glibc keeps malloc usable there.
class Child {
 public:
  Child(const SpawnRequest& request, int channel)
      : request_(request), setting_(request.setting), channel_(channel) {}

  [[noreturn]] void become(const Job& job, bool is_daemons) {
    close_daemons_descriptors();
    if (char go = 0; recv(channel_, &go, 1, 0) != 1) _exit(127);  // The daemon died before it could attach.
    if (is_daemons) leave_daemons_ways();
    if (request_.clock_lead != Duration::zero()) shift_clocks();
    setpriority(PRIO_PROCESS, 0, std::max(setting_.niceness, getpriority(PRIO_PROCESS, 0)));
    become_user(job);
    require(setting_.scheduling.apply(), "its scheduling policy or processors");
    require(chdir(setting_.directory.c_str()) == 0, setting_.directory);
    umask(setting_.umask);
    number_descriptors();
    const std::vector<char*> arguments = pointers_to(setting_.arguments);
    const std::vector<char*> environment = pointers_to(setting_.environment);
    set_signals();
    set_filter();
    set_limits();
    syscall(SYS_execve, setting_.path.c_str(), arguments.data(), environment.data(), 0, 0, free_pass);
    give_up(last_error(""));
  }

 private:
  [[noreturn]] void give_up(const SpawnError& error) const {
    const std::string report = encode(error);
    send(channel_, report.data(), report.size(), MSG_NOSIGNAL);
    _exit(127);
  }
  void require(bool done, std::string_view what) const {
    if (!done) give_up(last_error(what));
  }

  // At once, or a peer's connection would stay open for as long as this child takes.
  void close_daemons_descriptors() const {
    std::vector<unsigned> kept{static_cast<unsigned>(channel_)};
    for (const auto& open : request_.opens) {
      if (const auto* fd = std::get_if<RealFd>(&open.source)) kept.push_back(fd->get());
    }
    std::ranges::sort(kept);
    unsigned from = 0;
    for (const unsigned fd : kept) {
      if (from < fd) close_range(from, fd - 1, 0);
      from = fd + 1;
    }
    close_range(from, ~0U, 0);
  }

  // Its terminal and its scheduling policy are no business of the job's.
  void leave_daemons_ways() const {
    ioctl(RealFd::open("/dev/tty", O_RDONLY | O_NONBLOCK).get(), TIOCNOTTY);
    const sched_param no_priority{};
    sched_setscheduler(0, SCHED_OTHER, &no_priority);
    set_hurried(0, request_.is_hurried);
  }

  // A time namespace, which execve enters. Its offsets count from the machine's clocks, not from ours.
  void shift_clocks() const {
    std::string offsets;
    for (const std::string_view clock : {"monotonic", "boottime"}) {
      const Duration offset = procfs::clock_offset(procfs::self, clock) + request_.clock_lead;
      const auto whole = std::chrono::floor<std::chrono::seconds>(offset);
      offsets += fmt::format("{} {} {}\n", clock, whole.count(), (offset - whole).count());
    }
    const bool shifted =
        unshare(CLONE_NEWTIME) == 0 &&
        write(RealFd::open("/proc/self/timens_offsets", O_WRONLY).get(), offsets.data(), offsets.size()) > 0;
    require(shifted || request_.clock_lead < Duration::zero(),
            "its monotonic clock would run backward there, and the daemon cannot make a time namespace");
  }

  void become_user(const Job& job) const {
    const auto uid = static_cast<uid_t>(job.uid);
    if (uid == geteuid()) return;
    require(setgroups(job.groups.size(), job.groups.data()) == 0 && setgid(job.gid) == 0 && setuid(uid) == 0,
            "the daemon cannot run programs as this user unless it is root");
  }

  int open_file(const FileAtPath& file) const {
    const int fd = open(file.path.c_str(), file.flags | O_NOCTTY);
    struct stat found {};
    require(fd >= 0 && fstat(fd, &found) == 0, file.path);
    if (S_ISREG(found.st_mode) && found.st_ino != file.inode &&
        std::cmp_not_equal(found.st_size, file.size)) {
      give_up({ESTALE, fmt::format("{} is a different file there", file.path)});
    }
    if (file.offset != 0) require(lseek(fd, file.offset, SEEK_SET) >= 0, file.path);
    return fd;
  }

  // Everything first goes to a number that the program does not use, so that no dup2 overwrites a source.
  void number_descriptors() {
    std::vector<int> wanted;
    for (const auto& open : request_.opens)
      wanted.insert(wanted.end(), open.numbers.begin(), open.numbers.end());
    std::ranges::sort(wanted);
    const auto set_aside = [&](int fd) {
      for (int from = 0; std::ranges::binary_search(wanted, fd);) {
        while (std::ranges::binary_search(wanted, from)) ++from;
        const int copy = fcntl(fd, F_DUPFD_CLOEXEC, from++);
        require(copy >= 0, "cannot set up descriptors");
        close(std::exchange(fd, copy));
      }
      return fd;
    };
    channel_ = set_aside(channel_);
    std::vector<int> sources;
    sources.reserve(request_.opens.size());
    for (const auto& open : request_.opens) {
      const auto* fd = std::get_if<RealFd>(&open.source);
      sources.push_back(set_aside(fd != nullptr ? fd->get() : open_file(std::get<FileAtPath>(open.source))));
    }
    for (std::size_t i = 0; i < sources.size(); ++i) {
      for (const int number : request_.opens[i].numbers) {
        require(dup2(sources[i], number) >= 0, "cannot set up descriptors");
      }
      close(sources[i]);
    }
  }

  void set_limits() const {
    for (const ResourceLimit& limit : setting_.limits) {
      const auto resource = static_cast<__rlimit_resource>(limit.resource);
      rlimit now{};
      getrlimit(resource, &now);
      const rlimit wanted{std::min(limit.soft, now.rlim_max), std::min(limit.hard, now.rlim_max)};
      setrlimit(resource, &wanted);
    }
  }

  // Through the raw calls, since glibc hides two signals.
  void set_signals() const {
    for (int signal = 1; signal <= max_signal; ++signal) {
      const std::uint64_t action[4] = {(setting_.ignored & bit_of(signal)) != 0 ? 1U : 0U};
      syscall(SYS_rt_sigaction, signal, action, nullptr, sizeof(SignalMask));
    }
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &setting_.blocked, nullptr, sizeof(SignalMask));
  }

  // A process can have only one listener, and a container's runtime may have taken that.
  void set_filter() const {
    require(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0, "cannot give up privileges");
    Traps traps = request_.traps;
    if (const RealFd listener(traps.has_listener ? load_filter(traps) : -1); listener) {
      return require(listener.send_over(channel_), "cannot pass on its listener");
    }
    traps.has_listener = false;
    require(load_filter(traps) == 0, "real programs need seccomp filters, which this machine forbids");
  }

  const SpawnRequest& request_;
  const Setting& setting_;
  int channel_;
};

// The child starts with every signal blocked, so that none of the daemon's handlers runs in it.
pid_t fork_quietly() {
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t pid = fork();
  if (pid != 0) pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return pid;
}

}  // namespace

tl::expected<Spawned, SpawnError> Spawned::start(SpawnRequest request, const Job& job, pid_t group) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) {
    return tl::unexpected(last_error("cannot start a process"));
  }
  Spawned spawned;
  spawned.channel_ = RealFd(ends[0]);
  const RealFd childs_end(ends[1]);
  request.traps.has_listener &= childs_end.leaves_plenty();
  filter_for(request.traps);  // Compiled here, once, and not in every child.
  const bool own_group = group == getpgrp();
  const pid_t pid = spawned.pid_ = fork_quietly();
  if (pid < 0) return tl::unexpected(last_error("cannot start a process"));
  if (pid == 0) Child(request, childs_end.get()).become(job, !own_group);

  std::optional<SpawnError> error;
  if (!own_group && setpgid(pid, group) != 0) {
    error = last_error("cannot fence the process");
  } else if (ptrace(PTRACE_SEIZE, pid, nullptr, trace_options) != 0) {
    error = last_error(
        "real programs need ptrace, which is forbidden here (see kernel.yama.ptrace_scope and the "
        "container's seccomp profile; under a debugger or vproc itself, it is already in use)");
  }
  if (error) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    return tl::unexpected(*error);
  }
  send(spawned.channel_.get(), "", 1, MSG_NOSIGNAL);
  return spawned;
}

std::optional<SpawnError> Spawned::failure() const {
  char report[8 << 10];
  ssize_t size = 1;
  while (size == 1) size = recv(channel_.get(), report, sizeof report, MSG_DONTWAIT);  // Past its listener.
  return size > 0 ? decode<SpawnError>({report, static_cast<std::size_t>(size)}) : std::nullopt;
}

}  // namespace vproc::native
