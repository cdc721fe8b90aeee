// The one machine that the cluster pretends to be: every process that has ever lived, as an observer who
// sees all nodes at once knows it. The checkers beside this file keep it, and compare each answer with it.
//
// Answers take time, so they are judged over the whole call: what was surely so throughout must be in the
// answer, and what cannot have been so at any moment must not.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "sim/cluster/cluster.h"
#include "sim/model/affiliation.h"
#include "sim/model/inbox.h"
#include "vproc/types.h"

namespace vproc::sim {

struct KillCall;
using KillCalls = std::vector<KillCall*>;

struct Process {
  Pid pid;
  Process* parent = nullptr;  // The one that forked it, or the last to adopt it; null for a job's leader.
  std::vector<Process*> former_parents;  // The first is the one that forked it.
  std::vector<Process*> children;
  JobId job;
  Uid uid{};
  Stamp born = 0;
  std::uint32_t max_processes = 0;  // In its job.
  Stamp in_job_since = 0;           // A fork counts as a member for as long as its parent has been one.
  Affiliation group, session;
  std::uint64_t steps = 0;  // How often it has run. Its image must agree.

  Incarnation birthplace;
  Incarnation home;                  // Where it last did anything.
  std::optional<Incarnation> bound;  // Where its image has been sent, until it shows there or thaws.
  Stamp revocable_since = 0;         // When the image was sent, unless its move is known to have been made.
  bool placeable = false;            // It may move once without being asked to.
  std::vector<std::pair<NodeId, Stamp>> left;  // Earlier homes, and when it was first seen at the next.
  Stamp refused = 0;                           // When its host last refused a move.

  Inbox inbox;
  bool host_stopped = false;  // What its host was last told.
  bool stop_unreported = false;
  // The last kill to stop or continue it, while no other signal has since, and when that call succeeded.
  const KillCall* stop_or_continue = nullptr;
  Stamp stopped_since = never, continued_since = never;
  int stops_reported = 0;
  Stamp keeps_zombies_since = 0;  // `never` while it ignores SIGCHLD.
  bool has_execed = false;
  bool forked_into_group = false;
  bool has_handlers = false;  // Its host has said that a fatal signal should wait for them.
  bool has_dawdled = false;   // In a handler, for so long that a fatal signal need not.
  KillCalls owed;             // These have succeeded, so it must have had them before it does anything more.
  KillCalls heard;            // Unfinished group signals that it has had, or seen an effect of.
  KillCalls excused;          // Its parent had these before the fork.

  // An ancestor that has surely been a subreaper since this process had run so often.
  struct Guardian {
    Process* subreaper;
    std::uint64_t steps;
  };
  std::vector<Guardian> guardians;
  bool may_adopt = false, must_adopt = false, has_been_subreaper = false;
  Stamp adopted_at = never;
  bool is_news = true;            // Its present parent has not been told how it ended.
  bool may_be_collected = false;  // A parent has waited for it since it ended.
  bool was_regrouped_by_parent = false;

  std::optional<Status> exit;      // What it gave to exit, if that came before any fatal signal.
  Stamp finished = never;          // When its host had finished, or it was known to be lost.
  std::optional<Status> reported;  // The first final status that anyone was told.
  Stamp reported_at = never;
  ViewNumber lost_in = 0;  // The view in which its parent was told of its node's failure.
  bool sigchld_sent = false;
  Stamp listed = never;          // Since when the ledger must know the job that it leads.
  Stamp gone = never;            // When it was surely no longer even a zombie.
  const char* denial = nullptr;  // An answer that is wrong unless it never runs again.

  bool is_stopped() const {
    return inbox.stopped() == Inbox::Stopped::yes ||
           (inbox.stopped() == Inbox::Stopped::maybe && host_stopped);
  }
  // At some time since `from`, for an observer that knows of the failures up to `view`. A job's leader is
  // reported to the ledger before its children have heard.
  bool may_be_child_of(std::uint32_t number, Stamp from, ViewNumber view) const;
  bool descends_from(const Process& ancestor) const;
  const Process* forker() const { return former_parents.empty() ? parent : former_parents.front(); }
  // Its parent has ignored SIGCHLD at some time since it ended, so it may have left no zombie.
  bool may_be_discarded() const {
    return !sigchld_sent && parent->keeps_zombies_since > std::min({finished, reported_at, adopted_at});
  }
  bool is_dying() const { return exit || inbox.fatal() != 0 || finished != never; }
};

std::string name_of(Pid pid);  // "3.17": origin and serial.
std::string name_of(const Scope& scope);
std::string name_of(Status status);

class World {
 public:
  explicit World(Cluster& cluster) : cluster_(cluster) {}

  Cluster& cluster() const { return cluster_; }
  Stamp tick() { return ++now_; }
  // Until this is called, a retryable error is a violation.
  void allow_faults() { calm_ = false; }
  bool is_calm() const { return calm_; }

  Process& add(Process process);
  Process& at(Pid pid) const;
  Process* latest_owner(std::uint32_t number) const;
  std::deque<Process>& processes() { return processes_; }
  // Notes that `process` is, or may become, a member of something with this number.
  void enrol(Process& process, std::uint32_t number);
  // All that may ever have been in the scope, and more.
  const std::vector<Process*>& candidates(const Scope& scope) const;

  Stamp member_since(const Process& process, const Scope& scope) const;  // Surely; or `never`.
  bool maybe_member(const Process& process, const Scope& scope, Stamp from, Stamp until = never) const;
  bool is_at_risk(const Process& process) const;  // A node that it may be on is dead.
  bool surely_lives(const Process& process) const { return !process.is_dying() && !is_at_risk(process); }
  bool surely_exists(const Process& process) const;  // Alive, or a zombie of a living parent.
  // The members, zombies too, that the scope may have had since `from`.
  std::vector<Process*> possible_members(const Scope& scope, Stamp from) const;

  // An answer implies that the process is dead, or is not even a zombie. If that cannot be judged yet,
  // because it was moving to or from a dead node, it is judged when the process next runs.
  void expect_dead(Process& process, const char* answer);
  void expect_gone(Process& process, const char* answer);
  // An answer implies that the process, or every process, was outside the scope at some time since `from`.
  void expect_left(Process& process, const Scope& scope, Stamp from, const char* answer);
  void expect_empty(const Scope& scope, Stamp from, const char* answer);

  // Only the first violation is kept: the model is no guide after it.
  template <class... Arguments>
  void violate(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violation_) return;
    violation_ = fmt::format(format, std::forward<Arguments>(arguments)...);
    cluster_.trace("VIOLATION: {}", *violation_);
  }
  const std::optional<std::string>& violation() const { return violation_; }

 private:
  static Stamp joined_at(const Process& process, const Scope& scope);

  Cluster& cluster_;
  Stamp now_ = 0;
  bool calm_ = true;
  std::deque<Process> processes_;
  std::vector<Process*> everyone_;
  absl::flat_hash_map<Pid, Process*> by_pid_;
  absl::flat_hash_map<std::uint32_t, Process*> owners_;
  absl::flat_hash_map<std::uint32_t, std::vector<Process*>> enrolled_;
  std::optional<std::string> violation_;
};

}  // namespace vproc::sim

// Unless `condition` holds, records that a promise is broken.
#define PROMISE(world, condition, ...)              \
  do {                                              \
    if (!(condition)) (world).violate(__VA_ARGS__); \
  } while (false)
