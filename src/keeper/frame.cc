#include "keeper/frame.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <paths.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <thread>

#include "base/errnos.h"
#include "keeper/file_watch.h"
#include "keeper/meter.h"
#include "keeper/traps.h"
#include "os/pointers_to.h"
#include "spawner/become.h"
#include "spawner/job_view.h"
#include "spawner/proc_text.h"

namespace vproc::keeper {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration meter_period = 250ms;
constexpr Duration remains_period = 50ms;
constexpr Duration remains_grace = 2s;
constexpr Duration patience_with_signal = 500ms;

[[noreturn]] void cannot_run(std::string_view what, int error) {
  fmt::print(stderr, "need: {}: {}\n", what, describe_errno(error));
  _exit(error == ENOENT ? 127 : 126);
}

void take_signals(const Command& command) {
  sigset_t blocked;
  sigemptyset(&blocked);
  for (int number = 1; number <= max_signal; ++number) {
    signal(number, (command.ignored & bit_of(number)) != 0 ? SIG_IGN : SIG_DFL);
    if ((command.blocked & bit_of(number)) != 0) sigaddset(&blocked, number);
  }
  sigprocmask(SIG_SETMASK, &blocked, nullptr);
}

// Its signals are as it is to have them before `ready` is closed.
[[noreturn]] void execute(const Start& start, char* title, const Outputs& outputs, os::Fd ready,
                          os::Fd watch) {
  const Command& command = start.command;
  setsid();
  if (watch && !be_watched(watch)) _exit(126);  // The watch has said why.
  spawner::take_limits(start.setting);
  const int refusal = spawner::become(start.setting.job, title, "need");
  take_signals(command);
  ready = os::Fd();
  // A socket with no peer can neither be read nor be opened anew, as /dev/stdin.
  dup2(command.is_input_withheld ? socket(AF_UNIX, SOCK_SEQPACKET, 0) : open(_PATH_DEVNULL, O_RDONLY),
       STDIN_FILENO);
  dup2(outputs[0].get(), STDOUT_FILENO);
  dup2(outputs.at(command.has_one_output ? 0 : 1).get(), STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  if (refusal != 0) cannot_run(command.path, refusal);
  if (command.niceness > getpriority(PRIO_PROCESS, 0)) setpriority(PRIO_PROCESS, 0, command.niceness);
  if (const long error = command.scheduling.apply(); error < 0)
    cannot_run("its scheduling, processors or personality", static_cast<int>(-error));
  if (start.files && !add_traps()) cannot_run("its seccomp filter", errno);
  if (chdir(command.directory.c_str()) != 0) cannot_run(command.directory, errno);
  umask(command.umask);

  std::vector<char*> arguments = os::pointers_to(command.arguments);
  const std::vector<char*> environment = os::pointers_to(command.environment);
  std::vector<char*> for_shell = arguments;
  for_shell.front() = const_cast<char*>(command.path.c_str());
  for_shell.insert(for_shell.begin(), const_cast<char*>(_PATH_BSHELL));
  for (const ResourceLimit& limit : command.limits) {
    const auto resource = static_cast<__rlimit_resource>(limit.resource);
    rlimit most{};
    getrlimit(resource, &most);
    most = {std::min(limit.soft, most.rlim_max), std::min(limit.hard, most.rlim_max)};
    setrlimit(resource, &most);
  }
  execve(command.path.c_str(), arguments.data(), environment.data());
  if (errno == ENOEXEC) execve(_PATH_BSHELL, for_shell.data(), environment.data());
  cannot_run(command.path, errno);
}

// Gives the locks that the frame must keep. A mount that the kernel makes as the frame enters it must reach
// the machine's namespace, where the warden looks.
std::vector<os::Fd> enter_view(const agent::StartAgent& setting, const os::Fd& keeper) {
  const os::Fd farm_tmp(tmp_fd);
  OrErrno<std::vector<os::Fd>> locks;
  if (!setting.cluster.empty())
    locks = spawner::enter_job_view(farm_tmp.get(), setting.cluster, setting.job.id, setting.covered);
  if (!locks) give_up(keeper, "give it its job's mounts", locks.error());
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/proc", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr) != 0)
    give_up(keeper, "give it a /proc of its own", errno);
  return std::move(*locks);
}

void pass_on(const Signal& sent, pid_t command) {
  if (sent.reach != Signal::Reach::all) {
    kill(sent.reach == Signal::Reach::group ? -command : command, sent.number);
  } else if (!sent.ends_the_deaf) {
    kill(-1, sent.number);
  } else {
    for (const pid_t process : frames_processes())
      kill(process, is_ignoring(process, sent.number) ? SIGTERM : sent.number);
  }
}

// Nothing sees a program begin, so one that ends between two looks is missed.
void look_for_unlicensed(const std::vector<std::string>& programs, const os::Fd& keeper) {
  constexpr std::size_t longest_name = 15;  // Of a process.
  for (const std::string& program : programs) {
    const auto runs_it = [&](pid_t process) {
      return spawner::has_name(process, program.substr(0, longest_name));
    };
    if (std::ranges::none_of(frames_processes(), runs_it)) continue;
    tell(keeper,
         End{.trouble = fmt::format(
                 "it ran {}, whose default need has a count that it lacks: give it that -r", program)});
  }
}

// After a success, what is left in the command's session may still be doing its work. Anything else that is
// left is a helper, or has failed with it.
bool has_work_left(pid_t command, int status) {
  return status == 0 && std::ranges::any_of(frames_processes(),
                                            [command](pid_t process) { return getsid(process) == command; });
}

// A fatal signal ends an untraced process even while it waits for a file server, but only SIGKILL so ends a
// traced one. Gives the signal that the command has thus died of, or 0.
int kill_those_held_up(pid_t command) {
  int commands = 0;
  for (const pid_t process : frames_processes()) {
    const SignalMask fatal = pending_fatal_signals(process);
    if (fatal != 0 && kill(process, SIGKILL) == 0 && process == command)
      commands = std::countr_zero(fatal) + 1;
  }
  return commands;
}

// Gives the command's status, once every process has ended.
int tend(pid_t command, const os::Fd& keeper, bool is_traced) {
  sigset_t children;
  sigemptyset(&children);
  sigaddset(&children, SIGCHLD);
  const os::Fd ends(signalfd(-1, &children, SFD_NONBLOCK));
  std::optional<int> status;
  std::optional<Clock::time_point> grace_ends, signals_due;
  int killed_for = 0;
  for (;;) {
    for (signalfd_siginfo taken{}; read(ends.get(), &taken, sizeof taken) > 0;) {
    }
    pid_t ended = 0;
    for (int how = 0; (ended = waitpid(-1, &how, WNOHANG | __WALL)) > 0;) {
      if (ended == command && !status) status = how == SIGKILL && killed_for != 0 ? killed_for : how;
    }
    if (ended < 0) return status.value_or(SIGKILL);
    if (status && !grace_ends && !has_work_left(command, *status)) {
      grace_ends = Clock::now() + remains_grace;
      kill(-1, SIGTERM);
      kill(-1, SIGCONT);
    }
    if (grace_ends && Clock::now() >= *grace_ends) kill(-1, SIGKILL);
    if (signals_due && Clock::now() >= *signals_due) {
      signals_due.reset();
      killed_for = std::max(killed_for, kill_those_held_up(command));
    }
    std::array<pollfd, 2> watched{{{keeper.get(), POLLIN}, {ends.get(), POLLIN}}};
    poll(watched.data(), watched.size(), status || signals_due ? static_cast<int>(remains_period / 1ms) : -1);
    if (watched[0].revents == 0) continue;
    const auto sent = decode<Signal>(os::receive_parcel(keeper.get()).bytes);
    if (!sent) _exit(1);
    if (is_traced && !signals_due) signals_due = Clock::now() + patience_with_signal;
    pass_on(status ? Signal{sent->number, Signal::Reach::all, sent->ends_the_deaf} : *sent, command);
  }
}

}  // namespace

void die_with_keeper(const os::Fd& keeper) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (pollfd gone{keeper.get(), 0, 0}; poll(&gone, 1, 0) != 0) _exit(1);
}

void tell(const os::Fd& keeper, const ChildsNews& news) {
  pollfd room{keeper.get(), POLLOUT, 0};
  while (!os::send_parcel(keeper.get(), {encode(news)}) && errno == EAGAIN) poll(&room, 1, -1);
}

void give_up(const os::Fd& keeper, std::string_view what, int error) {
  tell(keeper, End{.trouble = fmt::format("its machine could not {}: {}", what, describe_errno(error))});
  _exit(0);
}

void run_frame(const Start& start, char* title, os::Fd keeper, os::Fd watch, Outputs outputs) {
  os::close_all_but({keeper.get(), watch.get(), outputs[0].get(), outputs[1].get(), tmp_fd});
  die_with_keeper(keeper);
  prctl(PR_SET_NAME, "vpd-frame-init");
  if (os::receive_parcel(keeper.get()).bytes.empty()) _exit(1);
  const std::vector<os::Fd> locks = enter_view(start.setting, keeper);

  auto [ready, commands_end] = os::socket_pair(SOCK_SEQPACKET);
  const pid_t command = ready ? fork() : -1;
  if (command < 0) give_up(keeper, "start it", errno);
  if (command == 0) execute(start, title, outputs, std::move(commands_end), std::move(watch));
  outputs = {};
  watch = os::Fd();
  commands_end = os::Fd();
  os::receive_parcel(ready.get());

  // A look at a process may wait for its file server.
  std::thread([&] {
    for (;; std::this_thread::sleep_for(meter_period)) {
      tell(keeper, measure_frame(start.booking.memory));
      look_for_unlicensed(start.unlicensed, keeper);
    }
  }).detach();
  const int status = tend(command, keeper, start.files.has_value());
  tell(keeper, measure_frame(0));
  tell(keeper, End{status});
  _exit(0);
}

}  // namespace vproc::keeper
