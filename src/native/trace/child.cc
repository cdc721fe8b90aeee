#include "native/trace/child.h"

#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>
#include <cstring>

#include "native/trace/raw_call.h"
#include "os/pointers_to.h"

namespace vproc::native {
namespace {

constexpr std::string_view too_many_descriptors =
    "it has more pipes and streams than half the node's limit on open files allows";

[[noreturn]] void leave() {
  for (;;) raw_call(SYS_exit, 127);
}

// Makes folders inside one another below `place`, enters the innermost and removes them all. So `..` leads to
// `place` in as many steps.
bool enter_removed_folder(const char* place, std::size_t depth) {
  constexpr std::size_t most = 64;
  std::array<char, 3 * most + 64> way_up{};
  char* name = way_up.data();
  for (std::size_t level = 0; level < most; ++level) name = std::copy_n("../", 3, name);
  timespec now{};
  raw_call(SYS_clock_gettime, CLOCK_REALTIME, &now);
  fmt::format_to(name, ".vproc-removed-{}-{}", raw_call(SYS_getpid), now.tv_nsec);
  if (depth > most || raw_call(SYS_chdir, place) != 0) return false;
  raw_call(SYS_umask, 077);
  std::size_t made = 0;
  while (made < depth && raw_call(SYS_mkdir, name, 0700) == 0 && raw_call(SYS_chdir, name) == 0) ++made;
  bool is_removed = made == depth;
  for (std::size_t level = 1; level <= made; ++level)
    is_removed &= raw_call(SYS_rmdir, name - 3 * level) == 0;
  return is_removed;
}

// One byte, and some descriptors.
struct Message {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(os::most_in_a_parcel * sizeof(int))> control{};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};

  char* descriptors() { return control.data() + CMSG_LEN(0); }
  std::size_t count() const {
    return header.msg_controllen == 0 ? 0 : (CMSG_FIRSTHDR(&header)->cmsg_len - CMSG_LEN(0)) / sizeof(int);
  }
};

long send_descriptor(int socket, int fd) {
  Message message;
  const cmsghdr rights{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(message.control.data(), &rights, sizeof rights);
  std::memcpy(message.descriptors(), &fd, sizeof fd);
  message.header.msg_controllen = CMSG_SPACE(sizeof fd);
  return raw_call(SYS_sendmsg, socket, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

PlannedFilter::PlannedFilter(const Plan& plan)
    : steps_(plan.filter.size() / sizeof(sock_filter)), wants_listener_(plan.has_listener) {
  std::memcpy(steps_.data(), plan.filter.data(), steps_.size() * sizeof(sock_filter));
}

// A process can have only one listener, and a container's runtime may have taken that. The calls that would
// have been asked are then trapped.
long PlannedFilter::load() {
  if (const long result = raw_call(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1); result < 0) return result;
  if (wants_listener_) listener_ = static_cast<int>(load(true));
  if (listener_ >= 0) return 0;
  for (sock_filter& step : steps_) {
    if (step.code == (BPF_RET | BPF_K) && step.k == SECCOMP_RET_USER_NOTIF) step.k = SECCOMP_RET_TRACE;
  }
  return load(false);
}

long PlannedFilter::load(bool has_listener) {
  const sock_fprog program{static_cast<unsigned short>(steps_.size()), steps_.data()};
  return raw_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER, filter_flags(has_listener), &program);
}

Child::Child(Plan plan, int channel, pid_t agent)
    : plan_(std::move(plan)),
      channel_(channel),
      agent_(agent),
      arguments_(os::pointers_to(setting_.arguments)),
      environment_(os::pointers_to(setting_.environment)) {
  for (const Plan::Open& open : plan_.opens) {
    wanted_.insert(wanted_.end(), open.numbers.begin(), open.numbers.end());
    if (!open.file) received_.push_back(-1);
  }
  std::ranges::sort(wanted_);
}

void Child::become() {
  greet();
  const bool has_all_descriptors = receive_descriptors();
  if (char go = 0; raw_call(SYS_read, channel_, &go, 1) != 1) leave();  // The agent no longer wants it.
  if (!has_all_descriptors) give_up(EMFILE, "{}", too_many_descriptors);
  set_priority();
  enter_directory();
  raw_call(SYS_umask, setting_.umask);
  number_descriptors();
  set_signals();
  set_filter();
  set_limits();
  require(raw_call(SYS_execve, setting_.path.c_str(), arguments_.data(), environment_.data()), "");
  leave();
}

template <class... Arguments>
void Child::give_up(int error, fmt::format_string<Arguments...> text, Arguments&&... arguments) const {
  Failure failure{error};
  const char* end =
      fmt::format_to_n(failure.text.data(), failure.text.size(), text, std::forward<Arguments>(arguments)...)
          .out;
  raw_call(SYS_sendto, channel_, &failure, offsetof(Failure, text) + (end - failure.text.data()),
           MSG_NOSIGNAL);
  leave();
}

void Child::require(long result, std::string_view what) const {
  if (result >= 0) return;
  const int error = static_cast<int>(-result);
  const char* description = strerrordesc_np(error);
  give_up(error, "{}{}{}", what, what.empty() ? "" : ": ",
          description != nullptr ? description : "Unknown error");
}

// It keeps none of the zygote's descriptors. The agent may not be our ancestor, so a kernel with Yama must be
// told that it may trace us.
void Child::greet() {
  raw_call(SYS_prctl, PR_SET_PTRACER, agent_);
  raw_call(SYS_prctl, PR_SET_DUMPABLE, 1);
  const Greeting greeting{.pid = static_cast<std::int32_t>(raw_call(SYS_getpid)),
                          .shared_filter = inherited_ != nullptr ? plan_.shared_filter : 0};
  raw_call(SYS_sendto, channel_, &greeting, sizeof greeting, MSG_NOSIGNAL);
  if (inherited_ != nullptr) pass_on_listener(*inherited_);
  raw_call(SYS_close_range, channel_ + 1, ~0U);
  if (channel_ > 0) raw_call(SYS_close_range, 0, channel_ - 1);
}

// False if there was no room for them all.
bool Child::receive_descriptors() {
  bool has_all = true;
  for (std::size_t done = 0; done < received_.size(); done += os::most_in_a_parcel) {
    Message message;
    if (raw_call(SYS_recvmsg, channel_, &message.header, MSG_CMSG_CLOEXEC) != 1) leave();
    has_all &= message.count() == std::min(received_.size() - done, os::most_in_a_parcel);
    if (has_all) std::memcpy(&received_[done], message.descriptors(), message.count() * sizeof(int));
  }
  return has_all;
}

// Gives `fd` a number that the program does not use.
int Child::set_aside(int fd) {
  while (std::ranges::binary_search(wanted_, fd)) {
    while (std::ranges::binary_search(wanted_, next_spare_)) ++next_spare_;
    const long copy = raw_call(SYS_fcntl, fd, F_DUPFD_CLOEXEC, next_spare_++);
    if (copy < 0) give_up(EMFILE, "{}", too_many_descriptors);
    raw_call(SYS_close, fd);
    fd = static_cast<int>(copy);
  }
  return fd;
}

// What we were sent is first set aside, so that no dup2 overwrites a source. Files need no spare numbers:
// each is opened when the others are in place.
void Child::number_descriptors() {
  channel_ = set_aside(channel_);
  for (int& fd : received_) fd = set_aside(fd);
  auto sent = received_.begin();
  for (const Plan::Open& open : plan_.opens) {
    if (!open.file) renumber(*sent++, open.numbers);
  }
  for (const Plan::Open& open : plan_.opens) {
    if (open.file) renumber(open_file(*open.file), open.numbers);
  }
}

void Child::renumber(int fd, const std::vector<int>& numbers) const {
  for (const int number : numbers) {
    if (raw_call(SYS_dup2, fd, number) < 0)
      give_up(EMFILE, "its descriptor {} is beyond the node's limit on open files", number);
  }
  if (std::ranges::count(numbers, fd) == 0) {
    raw_call(SYS_close, fd);
  } else {
    raw_call(SYS_fcntl, fd, F_SETFD, 0);
  }
}

int Child::open_file(const FileAtPath& file) const {
  const long fd = raw_call(SYS_open, file.path.c_str(), file.flags | O_NOCTTY);
  require(fd, file.path);
  if (file.offset != 0) require(raw_call(SYS_lseek, fd, file.offset, SEEK_SET), file.path);
  return static_cast<int>(fd);
}

// No path leads to a removed folder, so a new one stands for it, as near to its old place as may be.
void Child::enter_directory() const {
  const std::string& path = setting_.directory;
  const long result = raw_call(SYS_chdir, path.c_str());
  std::array<char, PATH_MAX> place{};
  if (result == 0 || !path.ends_with(removed_mark) || path.size() >= place.size())
    return require(result, path);
  std::ranges::copy(path, place.begin());
  std::size_t depth = 0;
  for (std::size_t end = path.size(); end-- > 0;) {
    if (path[end] != '/') continue;
    place[end + 1] = '\0';
    if (enter_removed_folder(place.data(), ++depth)) return;
  }
  if (!enter_removed_folder("/tmp", depth)) require(result, path);
}

void Child::set_priority() const {
  constexpr long nicest = 20;  // The kernel gives this less the niceness.
  const long niceness = nicest - raw_call(SYS_getpriority, PRIO_PROCESS, 0);
  if (setting_.niceness > niceness) raw_call(SYS_setpriority, PRIO_PROCESS, 0, setting_.niceness);
  require(setting_.scheduling.apply(), "its scheduling, processors or personality");
}

void Child::set_limits() const {
  for (const ResourceLimit& limit : setting_.limits) {
    rlimit now{};
    raw_call(SYS_getrlimit, limit.resource, &now);
    const rlimit wanted{std::min(limit.soft, now.rlim_max), std::min(limit.hard, now.rlim_max)};
    if (wanted.rlim_cur != now.rlim_cur || wanted.rlim_max != now.rlim_max)
      raw_call(SYS_setrlimit, limit.resource, &wanted);
  }
}

// The zygote ignores SIGCHLD, and leaves every other signal to its default action.
void Child::set_signals() const {
  for (int signal = 1; signal <= max_signal; ++signal) {
    const bool ignores = (setting_.ignored & bit_of(signal)) != 0;
    if (ignores != (signal == SIGCHLD)) set_ignoring(signal, ignores);
  }
  raw_call(SYS_rt_sigprocmask, SIG_SETMASK, &setting_.blocked, 0, sizeof(SignalMask));
}

void Child::set_filter() {
  if (inherited_ != nullptr) return;
  require(filter_.load(), "real programs need seccomp filters, which this machine forbids");
  pass_on_listener(filter_);
}

void Child::pass_on_listener(const PlannedFilter& loaded) const {
  if (loaded.listener() >= 0)
    require(send_descriptor(channel_, loaded.listener()), "cannot pass on its listener");
}

// Through the raw call, since glibc hides two signals.
void set_ignoring(int signal, bool ignores) {
  const std::array<std::uint64_t, 4> action{ignores ? 1U : 0U};
  raw_call(SYS_rt_sigaction, signal, action.data(), 0, sizeof(SignalMask));
}

}  // namespace vproc::native
