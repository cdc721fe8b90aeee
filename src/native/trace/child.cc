#include "native/trace/child.h"

#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>

#include "base/wire.h"
#include "native/trace/haste.h"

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
int load_filter(std::span<const sock_filter> filter, bool has_listener) {
  constexpr unsigned listening = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
  const sock_fprog program{static_cast<unsigned short>(filter.size()),
                           const_cast<sock_filter*>(filter.data())};
  return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                  SECCOMP_FILTER_FLAG_SPEC_ALLOW | (has_listener ? listening : 0), &program));
}

class Child {
 public:
  explicit Child(int channel) : channel_(channel) {}

  [[noreturn]] void become() {
    close_range(STDIN_FILENO, STDERR_FILENO, 0);
    greet();
    const bool has_all_descriptors = receive_plan();
    if (char go = 0; recv(channel_, &go, 1, 0) != 1) _exit(127);  // The agent no longer wants the program.
    if (!has_all_descriptors) give_up({EMFILE, "cannot set up descriptors: there are too many"});
    if (plan_.is_hurried) set_hurried(0, true);
    setpriority(PRIO_PROCESS, 0, std::max(setting_.niceness, getpriority(PRIO_PROCESS, 0)));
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

  // The agent is not our ancestor, so a kernel with Yama must be told that it may trace us.
  void greet() const {
    ucred agent{};
    socklen_t size = sizeof agent;
    getsockopt(channel_, SOL_SOCKET, SO_PEERCRED, &agent, &size);
    prctl(PR_SET_PTRACER, agent.pid);
    prctl(PR_SET_DUMPABLE, 1);
    os::send_parcel(channel_, {encode(Greeting{.pid = getpid()})});
  }

  // False if we had no room for all the descriptors.
  bool receive_plan() {
    std::string bytes;
    for (bool is_last = false; !is_last;) {
      os::Parcel piece = os::receive_parcel(channel_);
      if (piece.bytes.empty()) _exit(127);
      is_last = piece.bytes.front() != 0;
      bytes.append(piece.bytes, 1);
      for (os::Fd& fd : piece.descriptors) received_.push_back(fd.release());
    }
    Reader in(bytes);
    in(plan_);
    return std::ssize(received_) == std::ranges::count(plan_.opens, false, [](const Plan::Open& open) {
             return open.file.has_value();
           });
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
    for (const auto& open : plan_.opens)
      wanted.insert(wanted.end(), open.numbers.begin(), open.numbers.end());
    std::ranges::sort(wanted);
    int from = 0;
    const auto set_aside = [&](int fd) {
      while (std::ranges::binary_search(wanted, fd)) {
        while (std::ranges::binary_search(wanted, from)) ++from;
        const int copy = fcntl(fd, F_DUPFD_CLOEXEC, from++);
        if (copy < 0 && errno == EINVAL) errno = EMFILE;  // It would be beyond the limit.
        require(copy >= 0, "cannot set up descriptors");
        close(std::exchange(fd, copy));
      }
      return fd;
    };
    channel_ = set_aside(channel_);
    std::vector<int> sources;
    sources.reserve(plan_.opens.size());
    auto sent = received_.begin();
    for (const auto& open : plan_.opens)
      sources.push_back(set_aside(open.file ? open_file(*open.file) : *sent++));
    for (std::size_t i = 0; i < sources.size(); ++i) {
      for (const int number : plan_.opens[i].numbers) {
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
    std::vector<sock_filter> filter(plan_.filter.size() / sizeof(sock_filter));
    std::memcpy(filter.data(), plan_.filter.data(), filter.size() * sizeof(sock_filter));
    if (Traps traps = plan_.traps; traps.has_listener) {
      if (const RealFd listener(load_filter(filter, true)); listener)
        return require(listener.send_over(channel_), "cannot pass on its listener");
      traps.has_listener = false;
      filter = filter_for(traps);
    }
    require(load_filter(filter, false) == 0,
            "real programs need seccomp filters, which this machine forbids");
  }

  int channel_;
  Plan plan_;
  const Setting& setting_ = plan_.setting;
  std::vector<int> received_;
};

}  // namespace

void become_program(int channel) {
  const int moved = fcntl(channel, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  close(channel);
  Child(moved).become();
}

}  // namespace vproc::native
