#include "spawner/spawner.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "agent/channel.h"
#include "agent/orders.h"
#include "base/errnos.h"
#include "os/close_watches.h"
#include "os/coverage.h"
#include "os/lifeline.h"
#include "spawner/become.h"
#include "spawner/fence.h"
#include "spawner/job_view.h"
#include "spawner/mount_table.h"

namespace vproc::spawner {
namespace {

using namespace agent;
using Clock = std::chrono::steady_clock;

constexpr Duration round_period = 200ms;
constexpr Duration frozen_period = 10ms;  // Nothing announces a renewal of the lease, so we look.

// Whoever resumes a paused machine's processes may continue an agent once or twice. More is its own doing.
constexpr int most_wakings = 8;

constexpr off_t largest_will = 1 << 20;
constexpr Duration executors_time = 5s;

struct Ward {  // An agent, whose PID also names its process group.
  StartAgent order;
  os::Fd channel;  // A copy of its end, so that we can tell the daemon of its death while its exit hangs.
  os::Fd tripwire;
  os::Fd requests;
  os::Fd will;
  int wakings = 0;                              // During this lapse of the lease.
  JobMounts view;                               // The agent's own, on a farm.
  JobMounts mounts;                             // Its programs'.
  std::shared_ptr<const Mounts> mounts_copied;  // The machine's, when its own were last brought in line.
  pid_t mount_copier = 0;
};

int fork_error() { return errno == EAGAIN ? out_of_processes : errno; }

void report_failure(const os::Fd& channel, int error) {
  std::string frame;
  append_frame(frame, NotStarted{error});
  send(channel.get(), frame.data(), frame.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

os::Fd make_will() {
  os::Fd will(memfd_create("will", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const bool is_bounded =
      will && ftruncate(will.get(), largest_will) == 0 && fcntl(will.get(), F_ADD_SEALS, F_SEAL_GROW) == 0;
  return is_bounded ? std::move(will) : os::Fd();
}

bool has_lease() {
  itimerspec left{};
  return timerfd_gettime(lease_fd, &left) == 0 && (left.it_value.tv_sec != 0 || left.it_value.tv_nsec != 0);
}

// Only root can see other users' watches. Their inodes' numbers are all that the agent learns.
[[noreturn]] void send_close_watches(const os::Fd& socket) {
  constexpr std::size_t inodes_in_a_parcel = 1024;
  os::close_all_but({socket.get()});
  std::set<std::uint64_t> watched = os::find_close_watches();
  for (bool is_last = false; !is_last;) {
    is_last = watched.empty();
    std::vector<std::uint64_t> some;
    while (!watched.empty() && some.size() < inodes_in_a_parcel)
      some.push_back(watched.extract(watched.begin()).value());
    pollfd room{socket.get(), POLLOUT, 0};
    if (poll(&room, 1, -1) != 1 || !os::send_parcel(socket.get(), {encode(some)})) _exit(1);
  }
  _exit(0);
}

// Whatever the cause of a failure, no script may take it for an answer about a file.
OrErrno<std::vector<os::Fd>> take_view(const StartAgent& order, os::Fd socket) {
  const os::Fd farm_tmp(farm_tmp_fd);
  if (!socket) return {};
  auto locks = enter_job_view(farm_tmp.get(), order.cluster, order.job.id, order.covered);
  if (locks && JobMounts::hand_in(socket)) return locks;
  const int error = locks ? errno : locks.error();
  fmt::print(stderr, "vpd: cannot give job {} its mounts: {}\n", order.job.id.number, describe_errno(error));
  return tl::unexpected(is_no_answer(error) ? error : agent_lost);
}

class Spawner {
 public:
  Spawner(char* title, Mains mains, os::Fd signals)
      : title_(title), mains_(mains), signals_(std::move(signals)) {}

  void serve_daemon() {
    while (serve_once()) {
    }
    while (!wards_.empty()) dismiss(wards_.begin()->first);
    for (const auto& [executor, end] : executors_) kill(executor, SIGCONT);  // A lapse may have stopped it.
    // The node's death is reported at our exit, which must not wait for a search of large files.
    const auto is_executor = [this](pid_t child) { return executors_.contains(child); };
    for (reap(); !std::ranges::all_of(children_of(getpid()), is_executor); reap()) {
      kill_strays();
      pollfd signalled{signals_.get(), POLLIN, 0};
      poll(&signalled, 1, round_period / 1ms);
    }
  }

 private:
  // False once the daemon has gone.
  bool serve_once() {
    alarm_.postpone(round_period + 100ms);
    std::vector<pollfd> watched{{orders_fd, POLLIN, 0},
                                {signals_.get(), POLLIN, 0},
                                {is_frozen_ ? -1 : lease_fd, POLLIN, 0},
                                {mountinfo_.get(), POLLPRI, 0}};
    std::vector<pid_t> agents;
    for (const auto& [pid, ward] : wards_) {
      agents.push_back(pid);
      watched.push_back({ward.tripwire.get(), POLLIN, 0});
      watched.push_back({ward.requests.get(), POLLIN, 0});
    }
    poll(watched.data(), watched.size(), (is_frozen_ ? frozen_period : round_period) / 1ms);

    follow_lease();
    for (std::size_t i = 0; i < agents.size(); ++i) {
      if (watched[4 + 2 * i].revents != 0) dismiss(agents[i]);
      if (watched[5 + 2 * i].revents != 0 && wards_.contains(agents[i])) serve_agent(agents[i]);
    }
    if (watched[1].revents != 0) reap();
    if (watched[3].revents != 0) read_machines_mounts();
    for (auto& [agent, ward] : wards_) copy_mounts(agent, ward);
    if (Clock::now() >= next_round_) make_round();
    return watched[0].revents == 0 || take_order();
  }

  bool take_order() {
    os::Parcel parcel = os::receive_parcel(orders_fd);
    auto order = decode<Order>(parcel.bytes);
    if (!order) return false;
    if (auto* start = std::get_if<StartAgent>(&*order)) start_agent(std::move(*start), parcel.descriptors);
    if (const auto* program = std::get_if<KillProgram>(&*order); program != nullptr && program->pid > 0) {
      const auto ward = wards_.find(getpgid(program->pid));
      if (ward != wards_.end() && ward->second.order.job.id == program->job) kill(program->pid, SIGKILL);
    }
    return true;
  }

  void start_agent(StartAgent order, std::vector<os::Fd>& given) {
    if (given.empty()) return;
    if (given.size() != 3) return report_failure(given[0], ENFILE);
    auto [requests, agents_end] = os::socket_pair(SOCK_SEQPACKET);
    if (!requests) return report_failure(given[0], errno);
    os::refuse_descriptors(requests.get());
    os::Fd will = make_will();
    JobMounts view;
    os::Fd for_view = order.cluster.empty() ? os::Fd() : view.prepare();
    if (!order.cluster.empty() && !for_view) return report_failure(given[0], errno);
    auto mounts_copied = for_view ? machines_mounts() : nullptr;
    os::SharedWords users;
    const pid_t pid = users_memory_.fork_for(static_cast<std::uint32_t>(order.job.uid), users);
    if (pid < 0) return report_failure(given[0], fork_error());
    if (pid == 0) {
      os::close_all_but({given[0].get(), agents_end.get(), for_view.get(), will.get(), farm_tmp_fd});
      take_limits(order);
      const OrErrno<std::vector<os::Fd>> locks = take_view(order, std::move(for_view));
      const int error = locks ? become(order.job, title_, "vpd-agent") : locks.error();
      if (error != 0) report_failure(given[0], error);
      // The agent does nothing until it is in its group and the tripwire is set.
      if (error != 0 || os::receive_parcel(agents_end.get()).bytes.empty()) _exit(1);
      mains_.take_will(std::move(will));
      mains_.agent(std::move(order.job), std::move(given[0]), std::move(agents_end), users);
      _exit(1);
    }
    const bool is_fenced =
        setpgid(pid, pid) == 0 && set_tripwire(given[1], pid) && set_tripwire(given[2], pid);
    Ward& ward = wards_[pid] = {std::move(order), std::move(given[0]), std::move(given[1]),
                                std::move(requests), std::move(will)};
    ward.view = std::move(view);
    ward.mounts_copied = std::move(mounts_copied);
    if (!is_fenced) return dismiss(pid);
    if (is_frozen_) freeze({pid});
    os::send_parcel(ward.requests.get(), {"go"});
  }

  void serve_agent(pid_t agent) {
    Ward& ward = wards_.at(agent);
    std::array<char, 16> bytes{};
    const ssize_t size = recv(ward.requests.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    const auto request =
        decode<AgentsRequest>({bytes.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))});
    if (!request) return dismiss(agent);
    auto [agents_end, helpers_end] = os::socket_pair(SOCK_SEQPACKET);
    const auto* helper = std::get_if<StartHelper>(&*request);
    os::Fd for_mounts = helper != nullptr ? ward.mounts.prepare() : os::Fd();
    if (for_mounts && ward.mounts_copied == nullptr) ward.mounts_copied = machines_mounts();
    const pid_t pid = agents_end ? fork() : -1;
    if (pid == 0 && helper == nullptr) send_close_watches(helpers_end);
    if (pid == 0) become_helper(agent, *helper, std::move(helpers_end), std::move(for_mounts));
    if (pid < 0 && for_mounts) ward.mounts = {};
    os::Parcel answer{encode(HelperStarted{pid < 0 ? fork_error() : 0, pid})};
    if (pid > 0) setpgid(pid, agent);
    if (pid > 0) answer.descriptors.push_back(std::move(agents_end));
    helpers_end = os::Fd();  // Before the agent can load it with descriptors whose closing would hold us up.
    if (!os::send_parcel(ward.requests.get(), answer)) dismiss(agent);
  }

  [[noreturn]] void become_helper(pid_t agent, StartHelper request, os::Fd socket, os::Fd for_mounts) {
    Ward& ward = wards_.at(agent);
    os::close_all_but({socket.get(), ward.view.socket(), ward.mounts.socket(), for_mounts.get()});
    if (setpgid(0, agent) != 0) _exit(1);
    int error = shift_clocks(request.clock_lead);
    take_limits(ward.order);
    os::Parcel word;
    const bool is_in_view = ward.view.enter();
    if (for_mounts) {
      word.descriptors = JobMounts::make(for_mounts, /*are_all_shared=*/is_in_view);
    } else {
      ward.mounts.enter();
    }
    for_mounts = os::Fd();
    ward.view = {};
    ward.mounts = {};
    if (error == 0) error = become(ward.order.job, title_, "vpd-helper");
    if (error == 0 && !is_within_process_limit()) error = out_of_processes;
    prctl(PR_SET_PTRACER, agent);
    word.bytes = encode(error);
    const bool is_heard = os::send_parcel(socket.get(), word);
    word = {};
    if (is_heard && error == 0) mains_.helper(std::move(socket));
    _exit(1);
  }

  std::shared_ptr<const Mounts> machines_mounts() {
    if (mountinfo_) return mounts_;
    mountinfo_ = os::Fd(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
    read_machines_mounts();
    return mounts_;
  }

  void read_machines_mounts() {
    mounts_ = std::make_shared<const Mounts>(os::read_mounts(mountinfo_).value_or(Mounts()));
  }

  // One child at a time does this for a job, so that changes are made in their order.
  void copy_mounts(pid_t agent, Ward& ward) {
    if (ward.mounts_copied == nullptr || ward.mounts_copied == mounts_ || ward.mount_copier != 0) return;
    const auto is_passed_on = [](const Mount& mount) { return mount.is_shared || is_in_proc(mount); };
    if (std::ranges::all_of(*ward.mounts_copied, is_passed_on)) {
      ward.mounts_copied = mounts_;
      return;
    }
    const pid_t pid = fork();
    if (pid < 0) return;
    if (pid == 0) {
      const bool has_view = !ward.order.cluster.empty();
      const JobMounts& outermost = has_view ? ward.view : ward.mounts;
      os::close_all_but({outermost.socket()});
      copy_changes(*ward.mounts_copied, *mounts_, outermost, has_view);
      _exit(0);
    }
    setpgid(pid, agent);
    ward.mount_copier = pid;
    ward.mounts_copied = mounts_;
  }

  // It waits for a word on the socket that is returned, since the programs must have been killed.
  os::Fd start_executor(Ward& ward) {
    struct stat will {};
    if (fstat(ward.will.get(), &will) != 0 || will.st_blocks == 0) return {};
    auto [go, executors_end] = os::socket_pair(SOCK_SEQPACKET);
    const pid_t pid = go ? fork() : -1;
    if (pid == 0) {
      os::close_all_but({ward.will.get(), ward.view.socket(), executors_end.get()});
      take_limits(ward.order);
      ward.view.enter();
      ward.view = {};
      const bool are_all_killed = !os::receive_parcel(executors_end.get()).bytes.empty();
      executors_end = os::Fd();
      signal(SIGALRM, SIG_DFL);
      alarm(executors_time / 1s);  // It may outlive us.
      if (are_all_killed && become(ward.order.job, title_, "vpd-will") == 0)
        mains_.executor(std::move(ward.will));
      _exit(0);
    }
    if (pid < 0) return {};
    executors_[pid] = Clock::now() + executors_time;
    return std::move(go);
  }

  // An agent is reaped only after this, so its PID and its group's are still its own.
  void dismiss(pid_t agent) {
    const auto ward = wards_.extract(agent);
    if (!ward) return;
    const os::Fd executor = start_executor(ward.mapped());
    ward.mapped().view = {};
    ward.mapped().mounts = {};  // Before the keeper lets go, since the last to do so may be kept waiting.
    kill(-agent, SIGKILL);
    kill(agent, SIGKILL);
    if (executor) os::send_parcel(executor.get(), {"go"});
    shutdown(ward.mapped().channel.get(), SHUT_RDWR);
    may_have_strays_ = true;
  }

  void reap() {
    for (signalfd_siginfo taken{}; read(signals_.get(), &taken, sizeof taken) > 0;) {
    }
    for (;;) {
      siginfo_t ended{};
      if (waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0 || ended.si_pid == 0) return;
      dismiss(ended.si_pid);
      executors_.erase(ended.si_pid);
      for (auto& [agent, ward] : wards_) {
        if (ward.mount_copier == ended.si_pid) ward.mount_copier = 0;
      }
      waitpid(ended.si_pid, nullptr, WNOHANG | __WALL);
      may_have_strays_ = true;
    }
  }

  void follow_lease() {
    const bool was_frozen = std::exchange(is_frozen_, !has_lease());
    if (was_frozen && !is_frozen_) thaw();
    if (!is_frozen_) return;
    bool must_freeze = !was_frozen;
    for (const pid_t agent : agents()) {
      const bool has_woken = was_continued(agent);
      int& wakings = wards_.at(agent).wakings;
      wakings = was_frozen ? wakings + static_cast<int>(has_woken) : 0;
      must_freeze |= has_woken;
      if (wakings > most_wakings) dismiss(agent);
    }
    if (must_freeze) freeze(agents());
  }

  void make_round() {
    next_round_ = Clock::now() + round_period;
    for (const pid_t agent : agents()) {
      const Condition condition = condition_of(agent);
      if (condition == Condition::ending) dismiss(agent);
      if (condition == Condition::stopped && !is_frozen_) kill(agent, SIGCONT);
    }
    if (is_frozen_) freeze(agents());  // Again, for any thread that was let go just as the lease lapsed.
    if (may_have_strays_ || !executors_.empty()) kill_strays();
  }

  // Every orphan comes to us. One that is in no living agent's group has left the fence, or outlived it.
  void kill_strays() {
    may_have_strays_ = false;
    std::erase_if(executors_, [](const auto& executor) { return executor.second < Clock::now(); });
    for (const pid_t child : children_of(getpid())) {
      if (executors_.contains(child) || wards_.contains(child) || wards_.contains(getpgid(child))) continue;
      for (const pid_t process : family_of(child)) kill(process, SIGKILL);
    }
  }

  std::vector<pid_t> agents() const {
    std::vector<pid_t> pids;
    for (const auto& [pid, ward] : wards_) pids.push_back(pid);
    return pids;
  }

  char* title_;
  Mains mains_;
  os::Fd signals_;
  WakeUpAlarm alarm_;
  std::map<pid_t, Ward> wards_;
  std::map<pid_t, Clock::time_point> executors_;  // Each is a stray from then on.
  os::UsersMemory users_memory_;
  os::Fd mountinfo_;  // Opened for the first job that has mounts of its own.
  std::shared_ptr<const Mounts> mounts_;
  Clock::time_point next_round_{};
  bool is_frozen_ = false;
  bool may_have_strays_ = false;
};

}  // namespace

void run(char* title, Mains mains) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  signal(SIGCHLD, SIG_DFL);
  close_range(farm_tmp_fd + 1, ~0U, 0);
  prctl(PR_SET_NAME, title);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  setpgid(0, 0);
  leave_daemons_ways();
  Spawner(title, mains, os::Fd(signalfd(-1, &all, SFD_NONBLOCK | SFD_CLOEXEC))).serve_daemon();
  os::Lifeline::remove_holder(lifeline_fd);
  os::save_coverage();
  _exit(0);
}

}  // namespace vproc::spawner
