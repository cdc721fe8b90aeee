#include "native/move/event_files.h"

#include <linux/kcmp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

#include <map>
#include <set>

#include "base/callbacks.h"
#include "native/move/descriptors.h"

namespace vproc::native {
namespace {

using Target = Poller::Target;

constexpr std::string_view counter_name = "anon_inode:[eventfd]",
                           signal_reader_name = "anon_inode:[signalfd]", timer_name = "anon_inode:[timerfd]",
                           poller_name = "anon_inode:[eventpoll]";
constexpr std::string_view adding = "a target of its epoll descriptor";

// Every target waits for errors, but for a one-shot that has fired.
bool is_spent(const Target& target) { return (target.events & EPOLLERR) == 0; }

// "tfd:        0 events:       19 data:     7f0000000000  pos:0 ino:..."
std::vector<Target> targets_in(std::string_view info) {
  std::vector<Target> targets;
  for (const std::string_view line : procfs::split(info, '\n')) {
    if (!line.starts_with("tfd:")) continue;
    targets.push_back({.number = static_cast<int>(procfs::field(line, "tfd:")),
                       .events = static_cast<std::uint32_t>(procfs::field(line, "events:", 16)),
                       .data = procfs::field(line, "data:", 16)});
  }
  return targets;
}

std::string info_of(pid_t pid, int fd) { return procfs::read(pid, fmt::format("fdinfo/{}", fd)); }

int find_target(pid_t pid, const kcmp_epoll_slot& slot) {
  const auto is_target = [&](int fd) { return syscall(SYS_kcmp, pid, pid, KCMP_EPOLL_TFD, fd, &slot) == 0; };
  if (is_target(static_cast<int>(slot.tfd))) return static_cast<int>(slot.tfd);
  for (const int fd : procfs::numbers_in(pid, "fd")) {
    if (is_target(fd)) return fd;
  }
  throw Refusal(
      fmt::format("its epoll descriptor {} watches a file that only another process has", slot.efd));
}

Poller read_poller(pid_t pid, int fd, std::string_view info) {
  Poller poller{targets_in(info)};
  std::map<int, std::uint32_t> earlier;  // Targets of the same number.
  for (Target& target : poller.targets) {
    const kcmp_epoll_slot slot{static_cast<std::uint32_t>(fd), static_cast<std::uint32_t>(target.number),
                               earlier[target.number]++};
    target.open_as = find_target(pid, slot);
  }
  return poller;
}

// Older kernels do not say. A read would, but that would change the count.
EventCounter read_counter(int fd, std::string_view info, bool may_be_semaphore) {
  const std::uint64_t count = procfs::field(info, "eventfd-count:", 16);
  if (may_be_semaphore && info.find("eventfd-semaphore:") == info.npos)
    throw Refusal(fmt::format(
        "it holds an eventfd (descriptor {}) that may be a semaphore, which takes Linux 6.5 to tell", fd));
  return {count, procfs::field(info, "eventfd-semaphore:") != 0};
}

RealFd make_counter(const EventCounter& counter) {
  RealFd made(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | (counter.is_semaphore ? EFD_SEMAPHORE : 0)));
  return eventfd_write(made.get(), counter.count) == 0 ? std::move(made) : RealFd();
}

// Through the raw call, since glibc hides two signals.
RealFd make_signal_reader(const SignalReader& reader) {
  return RealFd(
      static_cast<int>(syscall(SYS_signalfd4, -1, &reader.signals, sizeof reader.signals, SFD_CLOEXEC)));
}

// A target whose number has been closed takes it back for a moment.
void add_control(CallTable& table, pid_t pid, int fd, int operation, const Target& target,
                 std::uint32_t events) {
  const Address event = table.put(epoll_event{events, {.u64 = target.data}});
  if (target.open_as == target.number) {
    table.add(adding, SYS_epoll_ctl, fd, operation, target.number, event);
    return;
  }
  const bool is_number_taken = procfs::inode_behind(pid, target.number).has_value();
  const int spare = procfs::lowest_free_descriptor(pid);
  if (is_number_taken) table.add(adding, SYS_dup2, target.number, spare);
  table.add(adding, SYS_dup2, target.open_as, target.number);
  table.add(adding, SYS_epoll_ctl, fd, operation, target.number, event);
  if (is_number_taken) table.add(adding, SYS_dup2, spare, target.number);
  table.add(adding, SYS_close, is_number_taken ? spare : target.number);
}

bool is_ready(pid_t pid, int fd, std::uint32_t events) {
  const RealFd file = RealFd::borrow(pid, fd);
  pollfd state{.fd = file.get(), .events = static_cast<short>(events)};
  return poll(&state, 1, 0) == 1;
}

}  // namespace

bool EventFile::is_named(std::string_view name) {
  return name == counter_name || name == signal_reader_name || name == timer_name || name == poller_name;
}

EventFile EventFile::of(pid_t pid, int fd, std::string_view name, int flags, bool may_be_semaphore) {
  const std::string info = info_of(pid, fd);
  if (name == counter_name) return {read_counter(fd, info, may_be_semaphore), flags};
  if (name == signal_reader_name) return {SignalReader{procfs::field(info, "sigmask:", 16)}, flags};
  if (name == timer_name) return {TimerFile{static_cast<int>(procfs::field(info, "clockid:"))}, flags};
  return {read_poller(pid, fd, info), flags};
}

RealFd EventFile::make() const {
  RealFd made = std::visit(
      Overloaded{[](const EventCounter& counter) { return make_counter(counter); },
                 [](const SignalReader& reader) { return make_signal_reader(reader); },
                 [](const TimerFile& timer) { return RealFd(timerfd_create(timer.clock, TFD_CLOEXEC)); },
                 [](const Poller&) { return RealFd(epoll_create1(EPOLL_CLOEXEC)); }},
      state);
  if (made) fcntl(made.get(), F_SETFL, flags & O_NONBLOCK);
  return made;
}

// Nothing shows which targets are waiting to be reported. So the process collects those, and changing each
// to what it was puts it back.
Task find_reported_edges(Injector& injector, Tracee& leader, int fd, Poller& poller) {
  const pid_t pid = leader.tid();
  for (Target& target : poller.targets) {
    const bool is_edge = (target.events & (EPOLLET | EPOLLONESHOT)) == EPOLLET;
    target.is_reported = is_edge && is_ready(pid, target.open_as, target.events);
  }
  if (std::ranges::none_of(poller.targets, &Target::is_reported) || !is_ready(pid, fd, POLLIN)) co_return;
  std::set<std::uint64_t> tags;
  for (const Target& target : poller.targets) {
    if (!tags.insert(target.data).second || (target.events & EPOLLEXCLUSIVE) != 0)
      throw PassingRefusal(fmt::format("its epoll descriptor {} has events that cannot be told apart", fd));
  }
  CallTable collecting = injector.new_table();
  const Address events = collecting.put_bytes(std::string(tags.size() * sizeof(epoll_event), '\0'));
  const std::size_t wait = collecting.add(adding, SYS_epoll_wait, fd, events, tags.size(), 0);
  co_await injector.run(leader, collecting);
  for (long i = 0; i < collecting.result(wait); ++i)
    tags.erase(std::uint64_t{collecting.get<epoll_event>(events + i * sizeof(epoll_event)).data.u64});
  CallTable returning = injector.new_table();
  for (Target& target : poller.targets) {
    if (tags.contains(target.data)) continue;
    target.is_reported = false;
    add_control(returning, pid, fd, EPOLL_CTL_MOD, target, target.events);
  }
  if (!returning.empty()) co_await injector.run(leader, returning);
}

// No call makes a spent one-shot or a reported edge. So those go first, and are made to fire.
void add_targets(CallTable& table, pid_t copy, int fd, const Poller& poller) {
  const auto has_fired = [](const Target& target) { return is_spent(target) || target.is_reported; };
  std::size_t fired = 0;
  for (const Target& target : poller.targets) {
    if (!has_fired(target)) continue;
    add_control(table, copy, fd, EPOLL_CTL_ADD, target,
                target.events | (is_spent(target) ? EPOLLIN | EPOLLOUT : 0));
    ++fired;
  }
  if (fired > 0) {
    const Address events = table.put_bytes(std::string(fired * sizeof(epoll_event), '\0'));
    table.add(adding, SYS_epoll_wait, fd, events, fired, 0);
  }
  for (const Target& target : poller.targets) {
    if (!has_fired(target)) add_control(table, copy, fd, EPOLL_CTL_ADD, target, target.events);
  }
}

void check_targets(pid_t copy, int fd, const Poller& poller) {
  const auto spent = std::ranges::count_if(poller.targets, is_spent);
  if (spent > 0 && std::ranges::count_if(targets_in(info_of(copy, fd)), is_spent) != spent)
    throw Refusal(
        fmt::format("its epoll descriptor {} has a one-shot target that it has yet to arm again", fd));
}

}  // namespace vproc::native
