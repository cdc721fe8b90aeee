// What a job's /proc is made from, and how an agent and its daemon ask each other for it:
// docs/internals/proc.md.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/timers.h"
#include "vproc/types.h"

namespace vproc::procview {

struct ThreadIds {
  std::uint32_t id = 0;  // As the program knows it.
  std::int32_t real = 0;
};

// A real program, as its agent knows it.
struct Program {
  std::uint32_t pid = 0;
  std::vector<ThreadIds> threads;  // The first is the leader.
  Usage before_moves;
  bool is_confined = false;  // It has given up a right that /proc does not show, as by Landlock.

  std::int32_t real_pid() const { return threads.front().real; }
};

// What the real /proc of its machine said about a program.
struct Portrait {
  // In a listing of the job, and when one process is asked for.
  static constexpr std::size_t brief_cmdline = 4096, longest_cmdline = 512 << 10;

  Program program;
  std::string machine;  // Agents for which this is the same see the same real PIDs.
  std::string stat, statm, cmdline, exe, cwd;
  bool is_cmdline_cut = false;
  std::optional<std::string> link;  // The answer to Ask::link. It has no text if that cannot be told.
};

struct Entry {
  ProcessRow row;
  std::optional<Portrait> portrait;  // A managed process or a zombie has none.
};

// A system call that reads or changes a setting of another process: native/process/adjustments.h.
struct Adjustment {
  static constexpr std::size_t longest_input = 1024;  // A mask of as many processors as Linux can have.

  std::int64_t call = 0;
  std::array<std::uint64_t, 4> arguments{};
  std::string input;
  std::uint32_t thread = 0;          // The only one that it is for, as the program knows it. 0 for the first.
  bool is_for_every_thread = false;  // Of each process, so that a managed one makes it fail.
  bool is_about_files = false;  // It also goes to the nodes that keep files open for the job's processes.
};

struct Outcome {
  std::int64_t result = 0;  // As the kernel gives it.
  std::string output;

  // With another process's. An error prevails, and otherwise the greater result.
  void merge(const Outcome& other) {
    if (result >= 0 && (other.result < 0 || other.result > result)) *this = other;
  }
};

// An agent asks for one process of its job, or with PID 0 for all.
struct Ask {
  static constexpr std::size_t most_outstanding = 32;  // With an adjustment, and as many without.
  static constexpr std::size_t longest_link = 32;

  std::uint64_t id = 0;
  std::uint32_t pid = 0;
  std::optional<Adjustment> adjustment;  // To be made on each of them. The answer is then Adjusted.
  std::uint32_t group = 0;               // If it is not 0, only its members count.
  std::string link;  // The kernel's text for a link to a file's proxy, if that file's path is wanted.
};

// A program has tried to list descriptors that /proc cannot show.
struct DescriptorsHidden {};

struct Adjusted {
  std::uint64_t id = 0;
  std::optional<Outcome> outcome;  // Empty if the job has no such real program.
};

// A piece of the answer.
struct Told {
  std::uint64_t id = 0;
  bool has_failed = false;
  bool is_last = true;
  std::vector<Entry> entries;
};

// A daemon asks its agent, which leaves out the processes that it does not run.
struct Portray {
  static constexpr std::size_t most_pids = 128;

  std::uint64_t id = 0;
  std::vector<std::uint32_t> pids;
  bool is_brief = true;
  std::string link;
};

// Or else it asks for this, which is also answered by Portrayed.
struct Adjust {
  std::uint64_t id = 0;
  std::vector<std::uint32_t> pids;
  Adjustment adjustment;
};

struct Portrayed {
  std::uint64_t id = 0;
  std::vector<Portrait> portraits;
  std::optional<Outcome> outcome;
};

}  // namespace vproc::procview
