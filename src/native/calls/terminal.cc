// The job's terminal is the client's. Its proxy only looks the part, so its controls are trapped too.
#include <asm/termbits.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/filter.h"

namespace vproc::native::calls {
namespace {

constexpr Duration sentry_poll = 200us;
constexpr Duration sentry_patience = 12s;  // A silent node has had its verdict by then.
constexpr Duration hang_up_patience = 1s;

termios to_kernel(const TerminalModes& modes) {
  termios raw{modes.input, modes.output, modes.control, modes.local};
  std::ranges::copy(modes.characters, raw.c_cc);
  return raw;
}

termios2 with_speeds(const TerminalModes& modes) {
  constexpr speed_t usual_speed = 38400;
  termios2 raw{modes.input, modes.output, modes.control, modes.local, 0, {}, usual_speed, usual_speed};
  std::ranges::copy(modes.characters, raw.c_cc);
  return raw;
}

TerminalModes from_kernel(const termios& raw) {
  return {raw.c_iflag, raw.c_oflag, raw.c_cflag, raw.c_lflag, std::to_array(raw.c_cc)};
}

// POSIX has it ignore these three, though a line editor may catch the last. One that runs a script with `set
// -m` ignores fewer.
bool is_interactive_shell(const Syscall& call) {
  const procfs::ThreadStatus status = procfs::status(call.tracee.tid());
  const SignalMask wanted = bit_of(SIGTSTP) | bit_of(SIGQUIT) | bit_of(SIGTERM);
  return ((status.ignored | (status.caught & bit_of(SIGTERM))) & wanted) == wanted;
}

// Empty if the argument cannot be read.
Io request_for(const Syscall& call, const Stream& terminal) {
  const Address argument = call.arg(2);
  const auto request = static_cast<unsigned>(call.int_arg(1));
  switch (request) {
    case TCSETS:
    case TCSETSW:
    case TCSETSF:
    case TCSETS2:
    case TCSETSW2:
    case TCSETSF2: {
      const auto raw = call.tracee.load<termios>(argument);  // A termios2 begins with one.
      return raw ? Io::set_modes(terminal, from_kernel(*raw), request == TCSETSF || request == TCSETSF2)
                 : Io();
    }
    case TCFLSH: return Io::set_modes(terminal, std::nullopt, call.int_arg(2) != TCOFLUSH);
    case TIOCGPGRP:
      // A shell that finds that it has the terminal does not go on to take it.
      if (!is_interactive_shell(call) || call.self.sid().number != call.self.job().id.number)
        return Io::get_terminal(terminal);
      return Io::set_foreground(terminal, call.self.pgid().number, ForegroundStep::if_free, true);
    case TIOCSWINSZ: {
      const auto size = call.tracee.load<winsize>(argument);
      return size ? Io::set_window(terminal, {size->ws_row, size->ws_col}) : Io();
    }
    case TIOCSPGRP: {
      const auto group = call.tracee.load<std::uint32_t>(argument);
      if (!group) return {};
      JobControl& control = call.process.accounts.job_control;
      const bool hands_over = control != JobControl::unused && *group != call.self.pgid().number;
      if (control != JobControl::unused)
        control = hands_over ? JobControl::handing_over : JobControl::has_seen_stop;
      return Io::set_foreground(terminal, *group,
                                hands_over ? ForegroundStep::before_continue : ForegroundStep::only,
                                is_interactive_shell(call));
    }
    default: return Io::get_terminal(terminal);
  }
}

// Where no group or session has been given the terminal, the caller's own has it.
void report(Syscall& call, const TerminalState& state) {
  const auto or_own = [](std::uint32_t id, std::uint32_t own) { return id != 0 ? id : own; };
  const Address into = call.arg(2);
  switch (static_cast<unsigned>(call.int_arg(1))) {
    case TCGETS: return call.answer_with(into, to_kernel(state.modes));
    case TCGETS2: return call.answer_with(into, with_speeds(state.modes));
    case TIOCGWINSZ: return call.answer_with(into, winsize{state.window.rows, state.window.columns});
    case TIOCGPGRP: return call.answer_with(into, or_own(state.foreground, call.self.pgid().number));
    case TIOCGSID: return call.answer_with(into, or_own(state.session, call.self.sid().number));
    default: return call.answer(0);
  }
}

// Has the call made again, if it adds a filter.
Task trap_opens(Syscall& call) {
  Traits& traits = call.process.traits;
  if (traits.traps >= TrapLevel::terminal || traits.filters.opens) co_return;
  co_await add_filter(call, call.stash(opens_filter), opens_filter.size());
  if (call.result() != 0) co_return;
  traits.filters.opens = true;
  ++traits.filters.count;
  call.restart();
}

// Has the call made again, if it adds a filter.
Task trap_reads(Syscall& call) { return watch_first(call, every_descriptor()); }

// The terminal raises a signal before it gives the input that follows, or its end. But the signal goes round
// by the sentry and the daemon.
Task await_terminals_signals(Syscall& call, bool is_hung_up) {
  const OwnTerminals& terminals = call.process.services().own_terminals;
  const Timers& timers = call.process.services().timers;
  const std::uint32_t session = call.self.sid().number;
  OwnTerminals::Terminal* own = terminals.of_session(session);
  if (own == nullptr) co_return;
  const std::uint64_t ping = OwnTerminals::ping(*own);
  for (const Instant began = timers.now(); own != nullptr; own = terminals.of_session(session)) {
    const Duration waited = timers.now() - began;
    const bool awaits_hang_up = is_hung_up && own->device != 0 && waited < hang_up_patience;
    if ((!awaits_hang_up && terminals.has_passed_on(*own, ping)) || waited >= sentry_patience) break;
    call.process.wake_within(std::max(sentry_poll, waited / 4));
    co_await call.changed();
  }
}

// POSIX: its group is stopped, unless that would be for good or the caller would not notice. In that last
// case a read fails, and any other call goes ahead.
Task stop_background_call(Syscall& call, int signal) {
  const procfs::ThreadStatus status = procfs::status(call.tracee.tid());
  if (((status.ignored | status.blocked) & bit_of(signal)) != 0) {
    if (signal == SIGTTIN) call.fail(EIO);
    co_return;
  }
  if (call.was_asked()) {
    call.thread.wants_trap = true;
    co_return call.restart();
  }
  Vproc::CallResult found;
  co_await call.ask([&] { call.self.ask_if_orphaned(); }, &found);
  if (found.orphaned)
    co_return call.fail(call.number() == SYS_ioctl && call.int_arg(1) == TIOCSPGRP ? ENOTTY : EIO);
  co_await call.ask([&] { call.self.kill(Scope::of(call.self.pgid()), signal); });
  call.process.signals().deliver_at_once(call.thread, signal);
  call.doze();
  call.answer(restart_if_asked);
}

bool is_in_background_of_own_terminal(const Syscall& call) {
  if (!is_on_own_terminal(call)) return false;
  const auto* own = call.process.services().own_terminals.of_session(call.self.sid().number);
  return own->device != 0 && own->foreground != call.self.pgid().number;
}

bool changes_terminal(unsigned request) {
  const std::array<unsigned, 4> others{TIOCSPGRP, TCSETS2, TCSETSW2, TCSETSF2};
  return (request >= TCSETS && request <= TCFLSH && request != TCGETA) ||
         std::ranges::count(others, request) != 0;
}

Task give_to_session(Syscall& call, const RealFd& slave) {
  call.process.traits.terminals.had_own = true;
  OwnTerminals& terminals = call.process.services().own_terminals;
  const std::string path = procfs::read_link(procfs::self, fmt::format("fd/{}", slave.get()));
  co_await call.await([&](std::function<void()> done) {
    terminals.take(call.self.sid().number, slave, path, std::move(done));
  });
}

Task take_terminal(Syscall& call, const RealFd& slave) {
  OwnTerminals& terminals = call.process.services().own_terminals;
  const std::uint32_t session = call.self.sid().number;
  if (const auto* own = terminals.of_session(session))
    co_return call.answer(own->device == OwnTerminals::device_of(slave) ? 0 : -EPERM);
  if (session != call.self.pid().number) co_return call.fail(EPERM);
  co_await trap_opens(call);
  if (call.result() == restart_always) co_return;
  co_await trap_reads(call);
  if (call.is_answered()) co_return;
  co_await give_to_session(call, slave);
  call.answer(terminals.of_session(session) != nullptr ? 0 : -EPERM);
}

// A terminal goes only to a group of its session.
Task check_new_foreground(Syscall& call, int& error) {
  const auto group = call.tracee.load<std::uint32_t>(call.arg(2));
  if (!group || *group == call.self.pgid().number) co_return;
  if (static_cast<int>(*group) <= 0) {
    error = *group == 0 ? ESRCH : EINVAL;
    co_return;
  }
  // The leader is the quicker to ask. It cannot have left the session while its group has members.
  Vproc::CallResult found;
  co_await call.ask([&] { call.self.inspect(*group); }, &found);
  if (found.error == Error::no_such_process)
    co_await call.ask([&] { call.self.inspect_group(*group); }, &found);
  if (!found.error && found.sid != call.self.sid().number) error = EPERM;
  if (found.error == Error::no_such_process) error = ESRCH;
}

// The kernel knows only real groups. A terminal that no session of ours has taken seems to be the caller's.
Task on_real_terminal(Syscall& call) {
  const auto inode = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!inode || inode->type != S_IFCHR) co_return call.fail(inode ? ENOTTY : EBADF);
  const RealFd end = RealFd::borrow(call.process.real_pid(), call.int_arg(0));
  const unsigned device = OwnTerminals::device_of(end);
  if (device == 0) co_return call.fail(ENOTTY);
  if (call.int_arg(1) == TIOCSCTTY) co_return co_await take_terminal(call, end);
  int error = 0;
  if (call.int_arg(1) == TIOCSPGRP) co_await check_new_foreground(call, error);
  OwnTerminals::Terminal* own = call.process.services().own_terminals.on_device(device);
  if (own == nullptr) co_return report(call, {});
  if (call.int_arg(1) != TIOCSPGRP)
    co_return report(call, {.foreground = own->foreground, .session = own->session});
  const auto group = call.tracee.load<std::uint32_t>(call.arg(2));
  if (!group) co_return call.fail(EFAULT);
  if (call.self.sid().number != own->session) co_return call.fail(ENOTTY);
  if (error != 0) co_return call.fail(error);
  own->foreground = *group;
  call.answer(0);
}

// What /dev/tty means to the caller. Empty if it has no terminal. `held` keeps a proxy that is made for it.
std::string controlling_terminal(const Syscall& call, RealFd& held) {
  Services& services = call.process.services();
  if (const auto* own = services.own_terminals.of_session(call.self.sid().number))
    return own->device != 0 ? own->path : "";
  if (call.process.traits.traps != TrapLevel::terminal || call.self.sid().number != call.self.job().id.number)
    return "";
  if (services.proxies.terminal() == nullptr && call.self.job().has_terminal) {
    if (const Stream stream = services.streams.terminal())
      held = services.proxies.open(stream, Direction::in, 0);
  }
  const auto jobs = services.proxies.terminal();
  return jobs != nullptr ? jobs->path() : "";
}

// Either end of a pseudo-terminal that is not the proxy of the job's terminal.
bool is_own_pseudo_terminal(const Syscall& call, int fd) {
  const std::string path = procfs::read_link(call.tracee.tid(), fmt::format("fd/{}", fd));
  return (path == "/dev/ptmx" || path.starts_with("/dev/pts/")) &&
         call.process.services().proxies.behind(call.tracee.tid(), fd) == nullptr;
}

// A session's leader that has no terminal gets the first one that it opens for reading, as screen expects.
Task open_slave(Syscall& call, int flags) {
  if (!call.process.traits.terminals.may_open || call.self.sid().number != call.self.pid().number) co_return;
  if ((flags & (O_NOCTTY | O_PATH)) != 0 || (flags & O_ACCMODE) == O_WRONLY) co_return;
  if (call.process.services().own_terminals.of_session(call.self.sid().number) != nullptr) co_return;
  co_await trap_reads(call);
  if (call.is_answered()) co_return;
  co_await call.run();
  const int fd = static_cast<int>(call.result());
  if (fd < 0 || !is_own_pseudo_terminal(call, fd)) co_return;
  const RealFd slave = RealFd::borrow(call.process.real_pid(), fd);
  unsigned number = 0;
  const bool is_master = ::ioctl(slave.get(), TIOCGPTN, &number) == 0;
  if (!is_master) co_await give_to_session(call, slave);
}

// The job's own session has the client's terminal, or none.
Task note_new_terminal(Syscall& call) {
  call.process.traits.terminals.has_made = true;
  const std::uint32_t session = call.self.sid().number;
  if (session != call.self.pid().number || session == call.self.job().id.number) co_return;
  call.process.traits.terminals.may_open = true;
  co_await trap_opens(call);
}

}  // namespace

// Most new sessions never have a terminal, so opens are trapped only in those whose leader holds an end of
// one, or comes of a program that has made one.
Task prepare_for_session(Syscall& call) {
  if (call.self.pgid().number == call.self.pid().number) co_return;  // Its setsid will fail.
  const std::vector<int> descriptors = procfs::numbers_in(call.tracee.tid(), "fd");
  call.process.traits.terminals.may_open =
      call.process.traits.terminals.has_made ||
      std::ranges::any_of(descriptors, [&](int fd) { return is_own_pseudo_terminal(call, fd); });
  if (call.process.traits.terminals.may_open) co_await trap_opens(call);
}

Task ioctl(Syscall& call) {
  const int request = call.int_arg(1);
  if (request == FIOSETOWN || request == SIOCSPGRP) co_return call.fail(EPERM);
  if (request == TIOCSPTLCK) co_return co_await note_new_terminal(call);
  const auto proxy = call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0));
  if (proxy == nullptr || !proxy->stream()->is_terminal()) {
    if (changes_terminal(request) && is_in_background_of_own_terminal(call))
      co_await stop_background_call(call, SIGTTOU);
    if (call.is_answered()) co_return;
    if (request == TIOCGPGRP || request == TIOCSPGRP || request == TIOCGSID || request == TIOCSCTTY) {
      co_await on_real_terminal(call);
    }
    co_return;
  }
  int error = 0;
  if (request == TIOCSPGRP && call.self.sid().number == call.self.job().id.number)
    co_await check_new_foreground(call, error);
  if (error != 0) co_return call.fail(error);
  Io io = request_for(call, proxy->stream());
  if (!io) co_return call.fail(EFAULT);
  if (request == TIOCSPGRP || (request == TIOCGPGRP && is_interactive_shell(call)))
    call.process.services().outflow.note_job_control();
  IoResult result;
  co_await call.perform(std::move(io), true, result);
  if (result.error != 0) co_return call.answer(result.error == EINTR ? restart_if_asked : -result.error);
  report(call, result.terminal);
}

bool is_on_own_terminal(const Syscall& call) {
  if (!call.process.traits.terminals.had_own) return false;
  const auto inode = procfs::inode_behind(call.tracee.tid(), call.int_arg(0));
  if (!inode || inode->type != S_IFCHR) return false;
  const auto* own = call.process.services().own_terminals.of_session(call.self.sid().number);
  return own != nullptr && own->inode == inode;
}

Task read_own_terminal(Syscall& call) {
  if (call.was_asked()) {
    call.thread.wants_trap = true;
    co_return call.restart();
  }
  if (is_in_background_of_own_terminal(call)) co_return co_await stop_background_call(call, SIGTTIN);
  co_await call.run();
  if (is_restart(call.result())) co_return;
  pollfd end{};
  if (call.result() <= 0) {
    const RealFd slave = RealFd::borrow(call.process.real_pid(), call.int_arg(0));
    end.fd = slave.get();
    ::poll(&end, 1, 0);
  }
  co_await await_terminals_signals(call, (end.revents & POLLHUP) != 0);
}

Task write_own_terminal(Syscall& call) {
  termios modes{};
  if (::ioctl(RealFd::borrow(call.process.real_pid(), call.int_arg(0)).get(), TCGETS, &modes) == 0 &&
      (modes.c_lflag & TOSTOP) != 0 && is_in_background_of_own_terminal(call))
    co_await stop_background_call(call, SIGTTOU);
}

// A real shell does not say that it has done with `fg`. Its SIGCONT shows that, or else its next wait.
Task finish_handing_over(Syscall& call, Pgid continued) {
  const auto terminal = call.process.services().proxies.terminal();
  IoResult result;
  if (terminal != nullptr)
    co_await call.perform(
        Io::set_foreground(terminal->stream(), continued.number, ForegroundStep::after_continue, false), true,
        result);
  if (result.error != EINTR) call.process.accounts.job_control = JobControl::has_seen_stop;
}

Task open(Syscall& call, int path_index) {
  using Path = std::array<char, sizeof "/dev/tty">;
  const std::optional<Path> start = call.tracee.load<Path>(call.arg(path_index));
  if (start && std::string_view(start->data(), start->size()) == "/dev/pts/")
    co_return co_await open_slave(call, call.int_arg(path_index + 1));
  if (start != std::to_array("/dev/tty"))
    co_return co_await create(call, path_index, call.int_arg(path_index + 1));
  RealFd held;
  const std::string terminal = controlling_terminal(call, held);
  if (terminal.empty() && call.process.traits.traps < TrapLevel::terminal) co_return;
  if (terminal.empty()) co_return call.fail(ENXIO);
  std::array<char, 32> path{};
  terminal.copy(path.data(), path.size() - 1);
  call.rewritten.set_arg(path_index, call.stash(path));
  co_await call.run();
}

}  // namespace vproc::native::calls
