// Checks POSIX's rules for orphaned groups: the answer to whether a group is one, that a terminal stop takes
// effect exactly if it is not, and that it is hung up exactly if it becomes one while a member is stopped.
#pragma once

#include <absl/container/btree_map.h>

#include "sim/model/kills.h"

namespace vproc::sim {

inline constexpr int parent_death_signal = SIGPWR;  // The one that probes ask for.

class Orphanings {
 public:
  explicit Orphanings(World& world) : world_(world) {}

  void end_ask(const Process& caller, Stamp call, const Vproc::CallResult& answer);
  // Before the signal goes into the inbox.
  void arrive(const Process& process, const SignalInfo& info, const KillCall* call);
  // Some process of the job may have stopped, or some group gained an anchor.
  void note_debts(JobId job);
  // Somebody has seen a process of the job end.
  void check_hung_up(JobId job);
  void check_at_rest();

 private:
  // From a process's first stop signal until it is continued.
  struct Stop {
    const Process* process;
    Stamp began;
    Stamp last_signal = 0;
    bool seen_at_rest = false;
    Stamp owed_since = never;            // When it surely was, in a group that surely had an anchor.
    std::vector<Incarnation> forked_on;  // A fork cannot wait, so the anchor that it makes may die untold.
  };
  // A stop that is over, but may have been under way as its group was orphaned.
  struct Cause {
    const Process* process;
    Stamp began, ended;
  };

  bool surely_anchored(const Scope& group, Stamp since) const;
  // Whose exit or change of group counts only once it is reported, rather than once it is made.
  enum class Late : std::uint8_t { nobody, forked_in, everybody };
  // At some time since `from`.
  bool maybe_anchored(const Scope& group, Stamp from, Late late = Late::nobody) const;
  bool is_owed(const Stop& stop) const;
  void note_debt(Stop& stop);
  void check_hang_up(const Process& process);

  World& world_;
  absl::btree_map<JobId, absl::btree_map<Pid, Stop>> stops_;
  absl::btree_map<JobId, std::vector<Cause>> causes_;
  absl::btree_map<std::pair<Pid, Pid>, Stamp> hung_up_;  // By process and group: when it last was.
  const Process* awaiting_continue_ = nullptr;
};

}  // namespace vproc::sim
