// The whole state of a shell. Its image is these fields, in order: see image.cc.
#pragma once

#include "shell/briefing.h"
#include "shell/state/frames.h"
#include "shell/state/functions.h"
#include "shell/state/job_table.h"
#include "shell/state/options.h"
#include "streams/launcher.h"

namespace vproc::shell {

// What seldom changes, and is shared between relatives until it does.
struct Settings {
  Text name;     // $0
  Text command;  // For `ps`.
  std::uint32_t shell_pid = 0;
  WorkingFolder folder;
  std::uint32_t umask = 022;
  std::vector<ResourceLimit> limits;
  int niceness = 0;
  std::string scheduling;  // As in Program.
  SignalMask ignored_on_entry = 0;
  Aliases aliases;
  std::map<std::string, std::string> hashed;  // By `hash`.
  Briefing briefing;                          // Until the shell has started.
  SharedCharge charge;
};

struct Trap {
  Text action;  // Empty to ignore the signal.
  std::uint32_t line = 0;
  std::uint8_t signal = 0;  // 0 for EXIT.
  bool inherited = false;   // Listed by `$(trap)`, but never run.
};

struct Foreground {
  ShellJob job;
  JobTable::Number number = 0;  // If `fg` brought it here.
  // Where its status goes: to $?, to the command that it is part of, or nowhere.
  enum class Role : std::uint8_t { command, substitution, prompt } role = Role::command;
};

// The status of a builtin whose output was written behind. It becomes 0 or 1 before anything reads it.
constexpr int unconfirmed_success(Channel written) { return -1 - static_cast<int>(written); }
constexpr bool is_unconfirmed(int status) { return status < 0; }
constexpr Channel channel_to_confirm(int status) { return static_cast<Channel>(-1 - status); }

// Under `set -e`, output has yet to be confirmed: see run/unconfirmed.h.
struct RunAhead {
  Channel written = Channel::output;
  bool has_asked = false;  // The first effect is the question.
  std::uint16_t rounds = 0;
};

struct State {
  Position at;
  std::vector<Frame> frames;
  std::unique_ptr<Scratch> scratch;
  Variables variables;
  Arguments arguments;
  std::shared_ptr<Functions> functions;
  std::shared_ptr<Settings> settings;
  std::vector<Trap> traps;  // In order of signal.
  Descriptors descriptors;
  std::unique_ptr<JobTable> jobs;
  std::unique_ptr<Foreground> foreground;
  Stream terminal;            // Only in an interactive shell that has taken charge of it.
  std::uint64_t used_us = 0;  // Of processor time, on all nodes.
  Options options;
  int status = 0;  // Or what unconfirmed_success gives.
  std::uint32_t last_background = 0;
  std::uint32_t most_kib =
      0;  // The most that it has been weighed at, on any node, since it last shrank by half.
  std::optional<RunAhead> ahead;
  std::optional<std::uint32_t> traps_left;  // That it runs before it leaves: see run/traps.h.
  std::uint8_t due_signal = 0;              // Taken by `wait`; its trap runs next.
  bool started = false;
  bool tested = false;      // Inside a command whose failure does not count for `set -e`.
  bool in_handler = false;  // Of a signal.
  bool is_exiting = false;  // The EXIT trap has started.
  bool is_subshell = false;
  bool forked_in_function = false, forked_in_loop = false;
  // This shell may have been stopped along with children that it still has, so a stop that they share says
  // nothing.
  bool waits_through_stops = false;
  // It is placed when its work begins, once it has opened its log.
  bool awaits_placement = false;
  // A child has ended, which may have renamed our folder.
  bool may_have_moved_folder = false;
  bool glanced_in_vain = false;      // Since then: see Process::glance_at_folder.
  std::uint8_t machines_passed = 0;  // That it has left because they differed.
};

// Gives `shared` an object of its own, if it has to.
template <class T>
T& unshare(std::shared_ptr<T>& shared) {
  if (shared.use_count() > 1) shared = std::make_shared<T>(*shared);
  shared->charge.reach = 0;  // It is about to change.
  return *shared;
}

}  // namespace vproc::shell
