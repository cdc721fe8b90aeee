#include "os/machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace vproc::os {

std::uint32_t usable_cores() {
  cpu_set_t allowed{};
  const bool is_known = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  return static_cast<std::uint32_t>(
      std::max(is_known ? CPU_COUNT(&allowed) : ::sysconf(_SC_NPROCESSORS_ONLN), 1L));
}

std::uint64_t usable_memory() {
  auto least = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(3);; group = group.parent_path()) {
      std::ifstream file("/sys/fs/cgroup" / group.relative_path() / "memory.max");
      if (std::uint64_t bytes = 0; file >> bytes) least = std::min(least, bytes);
      if (!group.has_relative_path()) break;
    }
  }
  return least;
}

MemoryNow memory_now() {
  std::ifstream lines("/proc/meminfo");
  std::uint64_t total = 0, kib = 0;
  for (std::string name, unit; lines >> name >> kib >> unit;) {
    if (name == "MemTotal:") total = kib << 10;
    if (name == "MemAvailable:") return {total, kib << 10};
  }
  return {};
}

std::uint32_t host_identity() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code ignored;
  const std::string network = std::filesystem::read_symlink("/proc/self/ns/net", ignored);
  return static_cast<std::uint32_t>(std::hash<std::string>()(boot + network));
}

}  // namespace vproc::os
