#include "keeper/meter.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include "spawner/proc_text.h"

namespace vproc::keeper {
namespace {

using spawner::field_of;

std::string file_of(pid_t process, std::string_view name) {
  return spawner::text_of(fmt::format("/proc/{}/{}", process, name));
}

// A thread that has ended shows no memory, even if it is the first.
std::string memory_file_of(pid_t process, std::string_view name, std::string_view label) {
  std::string text = file_of(process, name);
  if (text.find(label) != text.npos) return text;
  for (const pid_t thread : spawner::numbers_in(fmt::format("/proc/{}/task", process))) {
    text = file_of(process, fmt::format("task/{}/{}", thread, name));
    if (text.find(label) != text.npos) break;
  }
  return text;
}

std::uint64_t bytes_under(const std::string& text, std::initializer_list<std::string_view> labels) {
  std::uint64_t sum = 0;
  for (const std::string_view label : labels) {
    if (std::uint64_t kib = 0; field_of(text, label) >> kib) sum += kib << 10;
  }
  return sum;
}

// With that of the children that it has waited for.
void add_time(pid_t process, Reading& reading) {
  constexpr int fields_before_times = 11;
  const std::string stat = file_of(process, "stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < fields_before_times; ++field) fields >> skipped;
  std::uint64_t user = 0, system = 0, childrens_user = 0, childrens_system = 0;
  fields >> user >> system >> childrens_user >> childrens_system;
  const std::uint64_t tick_us = 1'000'000 / sysconf(_SC_CLK_TCK);
  reading.user_us += (user + childrens_user) * tick_us;
  reading.system_us += (system + childrens_system) * tick_us;
}

std::uint64_t microseconds_in(timeval time) { return time.tv_sec * 1'000'000 + time.tv_usec; }

}  // namespace

std::vector<pid_t> frames_processes() {
  std::vector<pid_t> processes = spawner::numbers_in("/proc");
  std::erase(processes, getpid());
  return processes;
}

bool is_ignoring(pid_t process, int signal) {
  SignalMask ignored = 0;
  field_of(file_of(process, "status"), "SigIgn") >> std::hex >> ignored;
  return (ignored & bit_of(signal)) != 0;
}

SignalMask pending_fatal_signals(pid_t process) {
  const std::string status = file_of(process, "status");
  const auto mask = [&status](std::string_view label) {
    SignalMask signals = 0;
    field_of(status, label) >> std::hex >> signals;
    return signals;
  };
  SignalMask fatal = mask("ShdPnd") & ~(mask("SigBlk") | mask("SigIgn") | mask("SigCgt"));
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (default_action(signal) != DefaultAction::terminate) fatal &= ~bit_of(signal);
  }
  return fatal;
}

// Parents come first, so a child that is reaped meanwhile is not counted twice.
Reading measure_frame(std::uint64_t limit) {
  rusage reaped{};
  getrusage(RUSAGE_CHILDREN, &reaped);
  Reading reading{microseconds_in(reaped.ru_utime), microseconds_in(reaped.ru_stime)};
  const std::vector<pid_t> processes = frames_processes();
  for (const pid_t process : processes) {
    add_time(process, reading);
    reading.memory += bytes_under(memory_file_of(process, "status", "RssAnon"), {"RssAnon", "RssShmem"});
  }
  if (reading.memory <= limit || processes.size() == 1) return reading;
  reading.memory = 0;
  for (const pid_t process : processes)
    reading.memory +=
        bytes_under(memory_file_of(process, "smaps_rollup", "Pss_Anon"), {"Pss_Anon", "Pss_Shmem"});
  return reading;
}

}  // namespace vproc::keeper
