#include "spawner/become.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <grp.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "base/errnos.h"
#include "os/fd.h"

namespace vproc::spawner {
namespace {

constexpr int whole_memory = 1000;  // In the units of oom_score_adj.

long number_in(const char* path) {
  long number = 0;
  std::ifstream(path) >> number;
  return number;
}

bool write_to(const char* path, std::string_view text) {
  const os::Fd file(open(path, O_WRONLY | O_CLOEXEC));
  return file && write(file.get(), text.data(), text.size()) >= 0;
}

void lower_limit(__rlimit_resource resource, rlim_t most) {
  rlimit limit{};
  getrlimit(resource, &limit);
  limit = {std::min(limit.rlim_cur, most), std::min(limit.rlim_max, most)};
  setrlimit(resource, &limit);
}

// The kernel then kills any process of a job's sooner than the daemon, however large that is.
void yield_memory_to_daemon() {
  const long daemons = number_in("/proc/self/oom_score_adj");
  write_to("/proc/self/oom_score_adj", std::to_string(std::min<long>(daemons + whole_memory, whole_memory)));
}

bool is_daemons_user(const Job& job) { return static_cast<uid_t>(job.uid) == geteuid(); }

bool take_ids(const Job& job) {
  const auto uid = static_cast<uid_t>(job.uid);
  const bool has_groups =
      setgroups(job.groups.size(), job.groups.data()) == 0 && setresgid(job.gid, job.gid, job.gid) == 0;
  if (!has_groups && uid != geteuid()) return false;  // Without root, our own user keeps our groups.
  return setresuid(uid, uid, uid) == 0;
}

// With no_new_privs, no execution gives them back.
bool keep_only(std::uint64_t capabilities) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return false;
  for (auto& set : sets) {
    const std::uint32_t kept = set.permitted & static_cast<std::uint32_t>(capabilities);
    set = {.effective = kept, .permitted = kept, .inheritable = 0};
    capabilities >>= 32;
  }
  return syscall(SYS_capset, &header, sets.data()) == 0 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0;
}

}  // namespace

void leave_daemons_ways() {
  os::blank(STDIN_FILENO);
  os::blank(STDOUT_FILENO);
  ioctl(os::Fd(open("/dev/tty", O_RDONLY | O_NONBLOCK)).get(), TIOCNOTTY);
  std::ignore = chdir("/");
  const sched_param no_priority{};
  sched_setscheduler(0, SCHED_OTHER, &no_priority);
}

// A namespace's offsets count from the machine's clocks, not from ours.
int shift_clocks(Duration lead) {
  constexpr Duration century = std::chrono::years(100);
  if (lead == Duration::zero()) return 0;
  if (lead > century || lead < -century) return ERANGE;
  std::ifstream ours("/proc/self/timens_offsets");
  std::string theirs, clock;
  for (std::int64_t seconds = 0, nanoseconds = 0; ours >> clock >> seconds >> nanoseconds;) {
    const Duration offset = seconds * 1s + nanoseconds * 1ns + lead;
    const auto whole = std::chrono::floor<std::chrono::seconds>(offset);
    theirs += fmt::format("{} {} {}\n", clock, whole.count(), (offset - whole).count());
  }
  return unshare(CLONE_NEWTIME) == 0 && write_to("/proc/self/timens_offsets", theirs) ? 0 : errno;
}

std::uint64_t process_limit_of(const agent::StartAgent& order) {
  if (order.most_processes != 0 || is_daemons_user(order.job)) return order.most_processes;
  return std::max(number_in("/proc/sys/kernel/pid_max"), 0L) / 2;
}

// An agent needs more descriptors, memory and time than its job's programs may have, so each program takes
// the rest of the caller's limits, and any greater niceness, as it starts.
void take_limits(const agent::StartAgent& order) {
  if (const std::uint64_t most = process_limit_of(order); most != 0) lower_limit(RLIMIT_NPROC, most);
  yield_memory_to_daemon();
}

int become(const Job& job, char* title, const char* name) {
  std::strncpy(title, name, std::strlen(title));
  prctl(PR_SET_NAME, name);
  if (!is_daemons_user(job)) os::blank(STDERR_FILENO);  // It is the daemon's log.
  if (!take_ids(job) || !keep_only(job.uid == root_uid ? ~std::uint64_t{0} : 0)) return wrong_user;
  prctl(PR_SET_DUMPABLE, 0);  // Its user may signal it, but not trace it.
  umask(0);
  signal(SIGPIPE, SIG_IGN);
  signal(SIGXFSZ, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  return 0;
}

bool is_within_process_limit() {
  alignas(16) std::array<char, 16 << 10> stack;
  const auto end_at_once = [](void*) { return 0; };
  pid_t probe = clone(end_at_once, stack.end(), CLONE_VM | CLONE_VFORK, nullptr);
  // An older kernel shares no memory across time namespaces.
  if (probe < 0 && errno == EINVAL) probe = clone(end_at_once, stack.end(), 0, nullptr);
  return probe > 0 && waitpid(probe, nullptr, __WALL) == probe;
}

}  // namespace vproc::spawner
