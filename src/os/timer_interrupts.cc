#include "os/timer_interrupts.h"

#include <sched.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <fstream>
#include <system_error>
#include <thread>
#include <vector>

namespace vproc::os {
namespace {

constexpr int most_threads = 16;  // Each visit may wait for a time slice.
constexpr std::chrono::microseconds nap{100};

bool sleep_on(int processor) {
  std::vector<cpu_set_t> only(processor / CPU_SETSIZE + 1);
  const std::size_t size = only.size() * sizeof(cpu_set_t);
  CPU_SET_S(processor, size, only.data());
  if (sched_setaffinity(0, size, only.data()) != 0) return false;
  std::this_thread::sleep_for(nap);
  return true;
}

// Such a processor hands its timers to another, which may be outside our cpuset.
bool has_tickless_processors() {
  int first = 0;
  return static_cast<bool>(std::ifstream("/sys/devices/system/cpu/nohz_full") >> first);
}

}  // namespace

// A timer stays with the processor that armed it, whose interrupt counts all that are due. So once a sleep
// there has ended, every earlier timer there has been counted.
bool await_timer_interrupts() {
  const int processors = get_nprocs_conf();
  std::atomic<int> next = 0, visited = 0;
  const auto visit = [&] {
    for (int processor = next++; processor < processors; processor = next++) {
      if (sleep_on(processor)) ++visited;
    }
  };
  std::vector<std::jthread> threads;
  try {
    while (std::ssize(threads) < std::min(processors, most_threads)) threads.emplace_back(visit);
  } catch (const std::system_error&) {
    if (threads.empty()) return false;
  }
  threads.clear();
  return visited >= get_nprocs() || !has_tickless_processors();
}

}  // namespace vproc::os
