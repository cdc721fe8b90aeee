// The descriptors of an event loop: eventfd, signalfd, timerfd and epoll. Each is read from /proc, which
// takes nothing out of it, and is made again by the destination's agent.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "native/trace/injector.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

struct EventCounter {
  std::uint64_t count = 0;
  bool is_semaphore = false;
};

struct SignalReader {
  SignalMask signals = 0;
};

// It is made disarmed. move/timers.h has the rest.
struct TimerFile {
  int clock = 0;
};

// It is made empty, since it knows each target by the number that it has in the program.
struct Poller {
  struct Target {
    int number = 0;
    int open_as = 0;  // Another, if the program has closed that number and kept a duplicate.
    std::uint32_t events = 0;
    std::uint64_t data = 0;
    bool is_reported = false;  // It is edge-triggered and still ready, and the program has heard of that.
  };
  std::vector<Target> targets;
};

struct EventFile {
  std::variant<EventCounter, SignalReader, TimerFile, Poller> state;
  int flags = 0;

  static bool is_named(std::string_view name);  // As /proc/PID/fd shows it.
  // Throws Refusal.
  static EventFile of(pid_t pid, int fd, std::string_view name, int flags, bool may_be_semaphore);
  RealFd make() const;
};

// Finds out which targets of a frozen process's epoll descriptor are reported. Throws Refusal.
Task find_reported_edges(Injector& injector, Tracee& leader, int fd, Poller& poller);
// Gives the copy's epoll descriptor `fd` its targets.
void add_targets(CallTable& table, pid_t copy, int fd, const Poller& poller);
// Once that has run. Throws Refusal.
void check_targets(pid_t copy, int fd, const Poller& poller);

}  // namespace vproc::native
