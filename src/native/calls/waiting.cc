// Sleeps, which keep their deadline across a move, and polls, which may be waiting for a stream.
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::int64_t longest_sleep_s = std::int64_t{1} << 32;
constexpr std::size_t most_polled = 1 << 20;
constexpr Duration hang_up_interval = 250ms;  // A home announces only data and room.

// Records when a sleep of `length` ends. If the sleep is one that a move interrupted, gives what is left of
// it.
std::optional<Duration> time_left(Syscall& call, Duration length) {
  CallProgress& progress = call.thread.progress;
  const Duration now = read_clock(CLOCK_MONOTONIC);
  if (std::exchange(progress.resumes_before, 0) != 0)
    return std::clamp(progress.wakes_at - now, 0ns, std::max(length, 0ns));
  progress.wakes_at = now + length;
  return std::nullopt;
}

// The same, for a call that takes a timespec. It is given what is left instead. True if it is resumed.
bool shorten_timeout(Syscall& call, int index) {
  const timespec length = call.tracee.load<timespec>(call.arg(index)).value_or(timespec{});
  const auto left = time_left(call, std::clamp<std::int64_t>(length.tv_sec, 0, longest_sleep_s) * 1s +
                                        std::clamp<Duration>(length.tv_nsec * 1ns, 0s, 1s));
  if (left && call.arg(index) != 0)
    call.rewritten.set_arg(index, call.stash(timespec{*left / 1s, (*left % 1s).count()}));
  return left.has_value();
}

// The same, for a timeout in milliseconds.
bool shorten_milliseconds(Syscall& call, int index) {
  const auto left = time_left(call, call.int_arg(index) * 1ms);
  if (left && call.int_arg(index) > 0)
    call.rewritten.set_arg(index, std::chrono::ceil<std::chrono::milliseconds>(*left).count());
  return left.has_value();
}

bool shorten_poll(Syscall& call) {
  switch (call.number()) {
    case SYS_poll: return shorten_milliseconds(call, 2);
    case SYS_epoll_wait:
    case SYS_epoll_pwait: return shorten_milliseconds(call, timeout_argument);
    case SYS_epoll_pwait2: return shorten_timeout(call, timeout_argument);
    default: return false;  // The others keep their own time.
  }
}

// Whether a poll returns at once. A program that would wait for its stdin wants input, and not just a key.
bool only_glances(const Syscall& call) {
  const auto is_zero = [&call](int index) {  // A timeval is laid out as a timespec is.
    const auto length = call.tracee.load<timespec>(call.arg(index));
    return length && length->tv_sec == 0 && length->tv_nsec == 0;
  };
  switch (call.number()) {
    case SYS_poll: return call.int_arg(2) == 0;
    case SYS_ppoll: return is_zero(2);
    case SYS_select:
    case SYS_pselect6: return is_zero(4);
    case SYS_epoll_pwait2: return is_zero(timeout_argument);
    default: return call.int_arg(timeout_argument) == 0;
  }
}

// Has an interrupted call made again, with the same deadline.
void resume_unless_handled(Syscall& call) {
  call.answer(restart_unless_handled);
  call.thread.progress.resumes_before = call.entry.rip;
}

// The streams among the descriptors that a call waits for.
class Watches {
 public:
  explicit Watches(Syscall& call) : call_(call) {}
  Watches(const Watches&) = delete;
  ~Watches() {
    for (const Watch& watch : watches_) watch.proxy->pollers.erase(watch.proxy->pollers.find(&call_.self));
  }

  void add(int fd, std::uint64_t events) {
    const auto inode = procfs::inode_behind(call_.tracee.tid(), fd);
    if (!inode) return;
    const auto proxy = call_.process.services().proxies.find(*inode);
    if (proxy == nullptr && is_poller(fd, *inode)) return add_targets(fd);
    if (proxy != nullptr) add_for_hang_up(proxy, events);
    for (const Direction direction : {Direction::in, Direction::out}) {
      if (proxy == nullptr || (events & (direction == Direction::in ? POLLIN : POLLOUT)) == 0) continue;
      const Stream& stream = proxy->stream();
      const bool is_usable = direction == Direction::in ? stream->is_readable() : stream->is_writable();
      if (!is_usable && stream->kind() == Description::Kind::pipe) continue;
      if (!is_usable && RemoteStreams::type_of(stream) == S_IFSOCK) turned_socket = stream;
      proxy->pollers.insert(&call_.self);
      call_.process.services().inflow.close(*proxy);
      if (!stream->is_terminal()) call_.process.services().pumps.watch(*proxy);
      watches_.push_back({proxy, direction});
    }
  }
  // Of an epoll descriptor: "tfd:        0 events:       19 data: ..."
  void add_targets(int poller) {
    if (!pollers_.insert(poller).second) return;
    const std::string info = procfs::read(call_.tracee.tid(), fmt::format("fdinfo/{}", poller));
    for (const std::string_view line : procfs::split(info, '\n')) {
      if (line.starts_with("tfd:") && !is_real_socket(line))
        add(static_cast<int>(procfs::field(line, "tfd:")), procfs::field(line, "events:", 16));
    }
  }
  bool empty() const { return watches_.empty(); }
  bool can_show() const {
    return std::ranges::all_of(
        watches_, [](const Watch& watch) { return watch.only_hang_up || watch.proxy->can_show(); });
  }

  void ask_all() {
    for (Watch& watch : watches_)
      watch.io = Io::await(watch.proxy->stream(), watch.direction).without_waiting();
  }
  void await_unready() {
    const Instant now = call_.process.services().timers.now();
    const bool is_due = now >= next_look_;
    if (is_due) next_look_ = now + hang_up_interval;
    for (Watch& watch : watches_) {
      if (watch.only_hang_up) {
        if (is_due && !watch.io)
          watch.io = Io::await(watch.proxy->stream(), watch.direction).without_waiting();
        call_.process.wake_within(next_look_ - now);
        continue;
      }
      if (!watch.io && !watch.proxy->shows_ready(watch.direction))
        watch.io = Io::await(watch.proxy->stream(), watch.direction);
    }
  }
  // Shows the answers that have come on the proxies. True when no more are due: a silent client is not ready.
  bool take_answers() {
    bool done = true;
    for (Watch& watch : watches_) {
      if (!watch.io) continue;
      const auto answer = call_.process.services().streams.poll(watch.io, call_.self);
      const bool has_bytes = watch.direction == Direction::in && !watch.proxy->undelivered->empty();
      if (answer && !has_bytes && answer->error == 0 && answer->count == 1 && is_own_side_of_pipe(watch))
        call_.process.services().proxies.hang_up(*watch.proxy);
      if (answer || watch.io.is_stalled()) {
        watch.proxy->show_ready(watch.direction, has_bytes || (answer && answer->error != EAGAIN));
      } else {
        done = false;
      }
    }
    return done;
  }

  Stream turned_socket;  // One that is watched in the direction that its proxy lacks.

 private:
  struct Watch {
    std::shared_ptr<Proxy> proxy;
    Direction direction;
    bool only_hang_up = false;
    Io io;
  };

  static Direction side_of(const Stream& pipe) {
    return pipe->is_readable() ? Direction::in : Direction::out;
  }
  static bool is_own_side_of_pipe(const Watch& watch) {
    const Stream& stream = watch.proxy->stream();
    const bool is_clients_pipe =
        stream->kind() == Description::Kind::client && RemoteStreams::type_of(stream) == S_IFIFO;
    return (stream->kind() == Description::Kind::pipe || is_clients_pipe) &&
           watch.direction == side_of(stream);
  }

  // `tail -f` watches its output for nothing else than the reader's end.
  void add_for_hang_up(const std::shared_ptr<Proxy>& proxy, std::uint64_t events) {
    Watch watch{proxy, side_of(proxy->stream()), true};
    if (!is_own_side_of_pipe(watch) || (events & (watch.direction == Direction::in ? POLLIN : POLLOUT)) != 0)
      return;
    proxy->pollers.insert(&call_.self);
    call_.process.services().inflow.close(*proxy);
    watches_.push_back(std::move(watch));
  }

  // A server has many, and each look in /proc would cost as much as the whole call.
  bool is_real_socket(std::string_view target) const {
    Services& services = call_.process.services();
    static const auto any_socket = procfs::inode_behind(procfs::self, services.agent.channel().descriptor());
    const procfs::Inode inode{procfs::field(target, "sdev:", 16), procfs::field(target, "ino:", 16),
                              S_IFSOCK};
    return any_socket && inode.device == any_socket->device && services.proxies.find(inode) == nullptr;
  }

  bool is_poller(int fd, const procfs::Inode& inode) const {
    return inode.type != S_IFIFO && inode.type != S_IFSOCK &&
           procfs::read_link(call_.tracee.tid(), fmt::format("fd/{}", fd)) == "anon_inode:[eventpoll]";
  }

  Syscall& call_;
  std::vector<Watch> watches_;
  std::set<int> pollers_;
  Instant next_look_ = call_.process.services().timers.now() + hang_up_interval;
};

void watch_array(const Syscall& call, Watches& watches) {
  std::vector<pollfd> all(std::min<std::size_t>(static_cast<std::uint32_t>(call.arg(1)), most_polled));
  if (!call.tracee.read(call.arg(0), {reinterpret_cast<char*>(all.data()), all.size() * sizeof(pollfd)}))
    return;
  for (const pollfd& one : all) watches.add(one.fd, one.events);
}

void watch_set(const Syscall& call, Address set, std::uint64_t events, Watches& watches) {
  const int count = std::clamp<int>(call.int_arg(0), 0, most_polled);
  std::string bits((count + 7) / 8, '\0');
  if (set == 0 || !call.tracee.read(set, bits)) return;
  for (int fd = 0; fd < count; ++fd) {
    if ((bits[fd / 8] >> fd % 8 & 1) != 0) watches.add(fd, events);
  }
}

void watch_all(const Syscall& call, Watches& watches) {
  if (call.number() == SYS_poll || call.number() == SYS_ppoll) return watch_array(call, watches);
  if (call.number() != SYS_select && call.number() != SYS_pselect6)
    return watches.add_targets(call.int_arg(0));
  watch_set(call, call.arg(1), POLLIN, watches);
  watch_set(call, call.arg(2), POLLOUT, watches);
}

}  // namespace

// We wait for its end so that the sleeper stays in hand, and a fatal signal need not wake it twice.
Task sleep(Syscall& call) {
  shorten_timeout(call, call.number() == SYS_nanosleep ? 0 : 2);
  co_await call.run();
}

Task sigtimedwait(Syscall& call) {
  call.thread.awaited_signals = call.tracee.load<SignalMask>(call.arg(0)).value_or(0);
  shorten_timeout(call, 2);
  co_await call.run();
  call.thread.awaited_signals = 0;
  if (call.result() == -EINTR) resume_unless_handled(call);
  if (call.result() <= 0) co_return;
  siginfo_t info = call.tracee.load<siginfo_t>(call.arg(1)).value_or(siginfo_t{});
  info.si_signo = static_cast<int>(call.result());
  if (call.arg(1) == 0) doubt_expiries(call.process);
  call.process.signals().on_taken(info);
  if (call.arg(1) != 0) call.tracee.store(call.arg(1), info);
}

Task semtimedop(Syscall& call) {
  const bool is_resumed = shorten_timeout(call, timeout_argument);
  if (!is_resumed) co_return;
  co_await call.run();
  if (call.result() == -EINTR) resume_unless_handled(call);
}

// The kernel still does the waiting, on proxies that we keep as ready as their streams.
Task poll(Syscall& call) {
  if (call.was_asked() && call.thread.progress.resumes_before != 0) co_return call.restart_trapped();
  const bool is_resumed = shorten_poll(call);
  Watches watches(call);
  if (call.process.traits.traps != TrapLevel::processes) watch_all(call, watches);
  if (watches.empty() && !is_resumed) co_return;
  if (call.was_asked()) co_return call.restart_trapped();
  while (!watches.can_show()) co_await call.changed();
  call.thread.key_looks.has_polled = only_glances(call);
  // Event loops register the other direction only to hear of a hang-up.
  if (watches.turned_socket != nullptr && std::ranges::count(timed_waits, call.number()) == 0)
    co_return co_await go_home(call, watches.turned_socket, EINVAL, "use both directions of a socket");
  watches.ask_all();
  while (!watches.take_answers()) co_await call.changed();
  for (call.start(); call.is_running(); co_await call.changed()) {
    watches.take_answers();
    watches.await_unready();
    watches.take_answers();
  }
  // restart_syscall is not trapped, so nobody would be watching.
  if (call.result() == restart_where_left && !watches.empty()) resume_unless_handled(call);
  if (call.result() == -EINTR) resume_unless_handled(call);
}

}  // namespace vproc::native::calls
