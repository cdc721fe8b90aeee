#include "native/process/own_terminals.h"

#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "os/fd.h"

namespace vproc::native {
namespace {

// The kernel gives out lower numbers first, so the sentry reports this one after all that came before it.
constexpr int ping_signal = max_signal;

// Its first report is an errno or 0, and each later one a signal. It holds no descriptor of the terminal, so
// the master's reader sees the end when the programs have closed theirs.
[[noreturn]] void stand_sentry(int slave, int reports, pid_t agent) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "vpd-sentry");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  int report = setsid() >= 0 && ioctl(slave, TIOCSCTTY, 0) == 0 ? 0 : errno;
  dup2(reports, 0);
  close_range(1, ~0U, 0);
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGQUIT, SIGTSTP, SIGWINCH, SIGHUP, ping_signal})
    sigaddset(&signals, signal);
  while (getppid() == agent && write(0, &report, sizeof report) > 0) {
    siginfo_t info{};
    do {
      report = sigwaitinfo(&signals, &info);
    } while (report < 0 || (info.si_code != SI_KERNEL && report != ping_signal));
  }
  _exit(0);
}

}  // namespace

// The sentry has closed its descriptors by the time that it has reported, so its end is quick.
OwnTerminals::Terminal::~Terminal() {
  if (sentry <= 0) return;
  kill(sentry, SIGKILL);
  waitpid(sentry, nullptr, error ? 0 : WNOHANG);
}

unsigned OwnTerminals::device_of(const RealFd& fd) {
  unsigned device = 0;
  return isatty(fd.get()) != 0 && ioctl(fd.get(), TIOCGDEV, &device) == 0 ? device : 0;
}

void OwnTerminals::take(std::uint32_t session, const RealFd& slave, std::string path,
                        std::function<void()> done) {
  const auto terminal = std::make_shared<Terminal>(loop_);
  auto [ours, theirs] = os::socket_pair(SOCK_SEQPACKET);
  const pid_t agent = getpid();
  terminal->sentry = ours ? _Fork() : -1;
  if (terminal->sentry == 0) stand_sentry(slave.get(), theirs.get(), agent);
  if (terminal->sentry < 0) return done();
  terminal->session = session;
  terminal->foreground = session;
  terminal->device = device_of(slave);
  terminal->path = std::move(path);
  terminal->inode = procfs::inode_behind(procfs::self, slave.get());
  terminal->on_taken = std::move(done);
  terminal->reports.assign(ours.release());
  terminals_[session] = terminal;
  listen(terminal);
}

void OwnTerminals::listen(const std::shared_ptr<Terminal>& terminal) {
  const auto on_ready = [this, weak = std::weak_ptr(terminal)](const boost::system::error_code& error) {
    const std::shared_ptr<Terminal> terminal = weak.lock();
    if (error || terminal == nullptr) return;
    int report = 0;
    ssize_t size = 0;
    while ((size = recv(terminal->reports.native_handle(), &report, sizeof report, MSG_DONTWAIT)) > 0)
      on_report(*terminal, report);
    if (size < 0 && errno == EAGAIN) return listen(terminal);
    if (!terminal->error) on_report(*terminal, EIO);
  };
  terminal->reports.async_wait(terminal->reports.wait_read, on_ready);
}

void OwnTerminals::on_report(Terminal& terminal, int report) {
  if (!terminal.error) {
    terminal.error = report;
    if (report != 0) terminals_.erase(terminal.session);
    return std::exchange(terminal.on_taken, nullptr)();
  }
  if (report == ping_signal) {
    ++terminal.echoes;
  } else if (report == SIGHUP) {
    terminal.device = 0;
    send(Scope::of(Pid{terminal.session}), report);
  } else {
    send(Scope::of(Pgid{terminal.foreground}), report);
  }
}

void OwnTerminals::send(Scope target, int signal) {
  ++under_way_;
  daemon_.tell(bridge::TerminalSignal{target, static_cast<std::uint8_t>(signal)});
}

std::uint64_t OwnTerminals::ping(Terminal& terminal) {
  if (kill(terminal.sentry, ping_signal) == 0) ++terminal.pings;
  return terminal.pings;
}

bool OwnTerminals::has_passed_on(const Terminal& terminal, std::uint64_t ping) const {
  return terminal.echoes >= ping && under_way_ <= 0;
}

OwnTerminals::Terminal* OwnTerminals::of_session(std::uint32_t session) const {
  const auto found = terminals_.find(session);
  return found != terminals_.end() ? found->second.get() : nullptr;
}

OwnTerminals::Terminal* OwnTerminals::on_device(unsigned device) const {
  for (const auto& [session, terminal] : terminals_) {
    if (device != 0 && terminal->device == device) return terminal.get();
  }
  return nullptr;
}

void OwnTerminals::on_exit(Pid process) {
  if (const auto ended = terminals_.extract(process.number))
    send(Scope::of(Pgid{ended.mapped()->foreground}), SIGHUP);
}

}  // namespace vproc::native
