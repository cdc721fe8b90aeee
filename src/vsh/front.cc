#include "vsh/front.h"

#include <fcntl.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <ctime>
#include <string>
#include <string_view>
#include <tuple>

namespace vproc::vsh {

// In memory that the two processes share.
struct NextFolder {
  std::array<char, PATH_MAX> path;
  sem_t entered;
};

namespace {

// One real-time signal carries the messages both ways, in order, and none merges with another.
int courier() { return SIGRTMAX; }
constexpr int terminal_flag = 1 << 8;
constexpr int folder_message = -1;

void send(pid_t to, int message) { sigqueue(to, courier(), {.sival_int = message}); }

// Both processes are in one real group, so the kernel stops both if they use the terminal from the
// background.
sigset_t relayed_signals() {
  sigset_t set;
  sigfillset(&set);
  sigdelset(&set, SIGTTIN);
  sigdelset(&set, SIGTTOU);
  return set;
}

void take_default_action(int number) {
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, number);
  signal(number, SIG_DFL);
  sigprocmask(SIG_UNBLOCK, &only, nullptr);
  raise(number);
  sigprocmask(SIG_BLOCK, &only, nullptr);
}

[[noreturn]] void end_as(int wait_status) {
  if (WIFEXITED(wait_status)) _exit(WEXITSTATUS(wait_status));
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  take_default_action(WTERMSIG(wait_status));
  _exit(128 + WTERMSIG(wait_status));
}

// Failing that, an empty folder is better than the one that the script has left.
void follow_into(NextFolder& next) {
  if (chdir(next.path.data()) != 0) std::ignore = chdir("/proc/self/fd");
  sem_post(&next.entered);
}

[[noreturn]] void run_front(pid_t back, NextFolder& next_folder) {
  close_range(0, ~0U, 0);  // So that the script can close them.
  const sigset_t wanted = relayed_signals();
  for (;;) {
    siginfo_t info{};
    const int number = sigwaitinfo(&wanted, &info);
    if (number == SIGCHLD) {
      if (int status = 0; waitpid(back, &status, WNOHANG) == back) end_as(status);
    } else if (number == courier() && info.si_pid == back && info.si_int == folder_message) {
      follow_into(next_folder);
    } else if (number == courier() && info.si_pid == back) {
      if (!WIFSTOPPED(info.si_int)) end_as(info.si_int);
      take_default_action(SIGTSTP);
      send(back, SIGCONT);  // Even if an orphaned group kept us from stopping.
    } else if (number > 0) {
      send(back, number | (info.si_code == SI_KERNEL ? terminal_flag : 0));
    }
  }
}

}  // namespace

Front Front::start() {
  Front front;
  front.pid_ = getpid();
  for (int number = 1; number < SIGSYS; ++number) {
    struct sigaction action {};
    if (sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN)
      front.ignored_ |= bit_of(number);
  }
  signal(SIGCHLD, SIG_DFL);
  sigset_t set = relayed_signals();
  sigprocmask(SIG_SETMASK, &set, nullptr);

  void* shared = mmap(nullptr, sizeof(NextFolder), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  front.next_folder_ = static_cast<NextFolder*>(shared);
  const bool can_share = shared != MAP_FAILED && sem_init(&front.next_folder_->entered, 1, 0) == 0;
  const pid_t back = can_share ? fork() : -1;
  if (back < 0) {
    perror("vsh: cannot fork");
    _exit(2);
  }
  if (back > 0) run_front(back, *front.next_folder_);

  front.status_file_ = open(("/proc/" + std::to_string(front.pid_) + "/stat").c_str(), O_RDONLY | O_CLOEXEC);
  prctl(PR_SET_PDEATHSIG, courier());
  if (front.has_ended()) _exit(1);
  sigemptyset(&set);
  for (const int number : {courier(), SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2})
    sigaddset(&set, number);
  front.signals_ = signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK);
  sigemptyset(&set);
  sigaddset(&set, SIGCHLD);  // The host of real programs wants it.
  sigprocmask(SIG_UNBLOCK, &set, nullptr);
  return front;
}

std::optional<Front::Signal> Front::take_signal() {
  signalfd_siginfo info{};
  while (read(signals_, &info, sizeof info) == sizeof info) {
    const auto number = static_cast<int>(info.ssi_signo);
    if (number == courier() && info.ssi_code == SI_QUEUE && static_cast<pid_t>(info.ssi_pid) == pid_)
      return Signal{info.ssi_int & ~terminal_flag, (info.ssi_int & terminal_flag) != 0};
    if (number != courier() && info.ssi_code == SI_USER)
      return Signal{.number = number, .is_for_group = true};
  }
  return std::nullopt;
}

// "PID (NAME) STATE ...", where the name has 15 bytes at most.
bool Front::is_stopped() const {
  std::array<char, 64> start{};
  const ssize_t size = pread(status_file_, start.data(), start.size(), 0);
  const std::string_view text(start.data(), std::max<ssize_t>(size, 0));
  const std::size_t name_end = text.rfind(')');
  return name_end != std::string_view::npos && text.substr(name_end).starts_with(") T");
}

bool Front::has_ended() const { return getppid() != pid_; }

void Front::enter(const std::string& folder) const {
  auto& [path, entered] = *next_folder_;
  while (sem_trywait(&entered) == 0) {  // Of a time when we did not wait.
  }
  path[folder.size() < path.size() ? folder.copy(path.data(), folder.size()) : 0] = '\0';
  send(pid_, folder_message);
  for (timespec limit{}; !has_ended() && !is_stopped();) {
    clock_gettime(CLOCK_MONOTONIC, &limit);
    ++limit.tv_sec;
    if (sem_clockwait(&entered, CLOCK_MONOTONIC, &limit) == 0 || errno != EINTR) return;
  }
}

void Front::stop() const { send(pid_, W_STOPCODE(SIGTSTP)); }

void Front::release(Status status) const {
  prctl(PR_SET_PDEATHSIG, 0);
  if (!has_ended()) send(pid_, status.wait_status());
}

void Front::end_both(Status status) const { end_as(status.wait_status()); }

}  // namespace vproc::vsh
