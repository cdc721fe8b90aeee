// The files of a process that name processes, or that its real /proc does not have right.
#pragma once

#include "procview/messages.h"

namespace vproc::procview {

// Whoever has made a call on the job's /proc.
struct Caller {
  std::int32_t thread = 0;  // The real one.
  Uid user{};
  std::optional<Program> program;  // Empty for the agent, which calls on behalf of managed shells.
  Duration jobs_boot_time{};       // JobClock::zero.
  bool has_it_open = false;        // It reads a file of ours again.

  bool is(std::uint32_t pid) const { return program && program->pid == pid; }
};

// A process, or one thread of it, as one caller sees it.
struct Subject {
  const Entry& entry;
  const Caller& caller;
  std::uint32_t id = 0;  // The PID, or the thread's ID.
  bool is_thread = false;
  std::string real;  // Its folder in this machine's /proc. Empty if it has none.
};

std::string name_of(const Entry& entry);
std::string cmdline_of(const Entry& entry);
std::string statm_of(const Entry& entry);
std::string stat_of(const Subject& subject);
std::string status_of(const Subject& subject);

}  // namespace vproc::procview
