// What the core's calls take and return.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/box.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/timers.h"
#include "vproc/attempt.h"
#include "vproc/pproc.h"
#include "vproc/signal.h"

namespace vproc {

enum class PlacePolicy : std::uint8_t { automatic, random, here };

// By a program's name: the options of the `need` that it runs under, if it is under none.
using ProgramNeeds = std::map<std::string, std::vector<std::string>>;

// A monotonic clock.
struct JobClock {
  std::uint64_t name = 0;  // The same on all nodes that have this very clock. 0 if there is none.
  Duration zero{};         // When it began, on the wall clock.
};

// A program as a job's model had it on its own disk: see likeness::Stamp.
struct ModelsProgram {
  std::int64_t seen_ns = 0;  // Job::began_ns of the attempt that ran it.
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  std::uint64_t digest = 0;
  std::string end;
  auto operator<=>(const ModelsProgram&) const = default;
};
using ModelsPrograms = std::map<std::string, ModelsProgram>;  // By path.
inline constexpr std::size_t most_models_programs = 64;

// Of likeness/model_log.h. A later value stands over an earlier.
enum class ModelLogState : std::uint8_t { none, begun, given_up };

// What every process of a job shares, fixed when the job starts.
// Frames that one `vp resume --redo` has named: see frames/redos.h.
struct Redo {
  std::string name;  // A need's, or what comes before the number in it.
  std::int64_t first = 0, last = 0;
  ViewNumber asked_in = 0;  // Once it is in a plan. Unlike a count of redos, no restore takes it back.
  std::int64_t step = 1;
  std::string output;  // If it is set, only a need with this as its first -o is meant.
  auto operator<=>(const Redo&) const = default;
};
inline constexpr std::size_t most_redos = 2000;  // Over all a job's attempts.

struct Job {
  JobId id;
  Uid uid{};
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> groups;
  PlacePolicy place = PlacePolicy::automatic;
  // The largest shot has 100,000 needs that each wait for an attempt, and those that run have children.
  std::uint32_t max_processes = 220'000;
  ProgramNeeds needs;
  bool has_terminal = false;  // Its first client was at one.
  std::string home;  // The machine where its first attempt began. May be empty if there can be only one.
  std::int64_t began_ns = 0;  // Since 1970, by the clock of the node that began it.
  bool is_detached = false;   // From its start, so that its output is appended to a file.
  std::string tmpdir;         // Its own folder in the scratch folder, if the farm has one.
  JobClock clock;             // Of the node that began it.
  // The inodes of its first client's stdout and stderr, if they are regular files and machines are apart.
  std::array<std::uint64_t, 2> clients_files{};
  bool has_result = false;    // That stdout is one: see ClientLayout.
  std::uint32_t attempt = 0;  // From 1 under `vp run --retry`, and otherwise 0.
  bool is_automatic = false;  // No user has asked for this attempt.
  std::string receipts;       // If it has attempts: the folder that they share for `need -o`.
  std::vector<Redo> redos;    // Of this attempt and the earlier ones.
  std::string added_to_path;  // The folder of `need`, if the node that began it has put that on its PATH.
  std::string account;        // Whose share of the farm its needs use. Empty for the default one.
  ModelsPrograms
      earlier_programs;  // Those that its earlier attempts ran. They bind it if its model has gone.
  // The machine whose disks `local_places` mean. Empty if it takes no work, so that the job has none.
  std::string submitted_on;
  bool has_jury = false;  // It came from a workstation, so no one machine is its model: see likeness/jury.h.
  bool may_overlap = false;  // These two are as in JobRecord.
  std::vector<JobId> overlapped;
  std::optional<std::uint32_t> ticket_stamp;  // See daemon/ticket_jobs.h.
  // The `began_ns` of the attempt that began its model's log, which is 0 if it keeps none, and how the
  // earlier attempts have left that.
  std::int64_t model_log_since_ns = 0;
  ModelLogState model_log = ModelLogState::none;
  // What an attempt may find otherwise than it was submitted. Receipts are named by these.
  struct Submitted {
    std::string runtime_folder;          // XDG_RUNTIME_DIR, if `tmpdir` has taken its place.
    std::string folder, logical_folder;  // If there is a link on the way to the job's folder.
  };
  Box<Submitted> submitted;
};

constexpr bool may_control(Uid caller, Uid owner) { return caller == root_uid || caller == owner; }

// The user IDs of a process of root's job that has changed them, or its capabilities.
struct UserIds {
  Uid real{}, effective{}, saved{};
  bool may_signal_anybody = false;  // It has CAP_KILL.

  static UserIds of(Uid user) { return {user, user, user, user == root_uid}; }
};

constexpr bool may_signal_anybody(const SignalInfo& info) {
  return info.rights ? info.rights->may_signal_anybody : info.uid == root_uid || info.is_from_operator;
}

// Linux's rule. A session never spans two jobs, so a sender without `rights` gains nothing from sharing one.
constexpr bool may_signal(const SignalInfo& info, const UserIds& target, Sid targets_session) {
  const auto owns_target = [&](Uid user) { return user == target.real || user == target.saved; };
  if (may_signal_anybody(info) || owns_target(info.uid)) return true;
  if (!info.rights) return false;
  return owns_target(info.rights->effective) ||
         (info.signal == SIGCONT && info.rights->session == targets_session);
}

// A process, or all the members of a group, session or job. `cluster` is for listings only.
struct Scope {
  enum class Kind : std::uint8_t { process, group, session, job, cluster };
  Kind kind = Kind::process;
  Pid id;  // Its leader's.

  static Scope of(Pid pid) { return {Kind::process, pid}; }
  static Scope of(Pgid group) { return {Kind::group, leader_of(group)}; }
  static Scope of(Sid session) { return {Kind::session, leader_of(session)}; }
  static Scope of(JobId job) { return {Kind::job, leader_of(job)}; }
  static Scope cluster() { return {Kind::cluster, {}}; }
  auto operator<=>(const Scope&) const = default;

  bool includes(Pid pid, Pgid group, Sid session, JobId job) const {
    switch (kind) {
      case Kind::process: return id.matches(pid);
      case Kind::group: return id.matches(leader_of(group));
      case Kind::session: return id.matches(leader_of(session));
      case Kind::job: return id.matches(leader_of(job));
      default: return true;
    }
  }
};

// Names a call, so that repeating it, from any node, does nothing twice. A caller has one call
// outstanding, and numbers them upward from 1. A client picks a random `caller` with the top bit set.
struct RequestId {
  std::uint64_t caller = 0;
  std::uint64_t sequence = 0;
  auto operator<=>(const RequestId&) const = default;
};

struct Kill {
  Scope target;
  SignalInfo info;  // Signal 0 only probes. See may_signal.
  // As a terminal sends it to a job: stopped members are continued, and one that ignores the signal only
  // because it is in the background gets SIGTERM instead.
  bool interrupt = false;
  ViewNumber begun_in =
      0;              // A view from the start of the call, the same in all its attempts. 0 for this one.
  JobId senders_job;  // Empty if no process sends it.
};

struct ForkOptions {
  enum class Group : std::uint8_t { inherit, lead, join };
  Group group = Group::inherit;
  std::uint32_t join = 0;  // For Group::join: the group of one of the caller's unreaped children.
  // CLONE_PARENT: the child is the caller's parent's. `refused` if that runs on another node.
  bool as_sibling = false;
  std::uint8_t exit_signal = SIGCHLD;  // For its parent, as clone may choose. 0 is none.
  bool place = false;     // May start on another node. The child must then be ready to save at once.
  NodeId node = no_node;  // With `place`: on this one, rather than where KernelHooks::place says.
  bool follows_sibling =
      false;  // With `place`: where the caller's previous child goes, if that is placed now too.
  // `limit_reached` already while the job has nearly all the processes that it may.
  bool leaves_places = false;
  std::uint32_t thread = 0;  // The caller's, if it is a real program.
};

inline constexpr std::uint16_t whole_farm = 0xffff;

// What placement may know of a new child. A job's leader has the whole farm as its share, and a parent's
// share is divided among the children that it places.
struct Birth {
  Pid parent;
  bool leads_group = false;
  std::uint32_t family = 1;  // The parent's unreaped children, this one included.
  std::uint16_t parent_share = whole_farm;
  bool is_program = false;        // A real one, which travels alone.
  NodeId seat = no_node;          // Where the program that it succeeds ran, if there was one.
  bool is_workers_child = false;  // Its parent does not lead a process group.
  NodeId plot = no_node;          // Where its job's LaunchPlan has a place for it.
};

// The interval timers, which outlast an exec.
struct Alarm {
  static constexpr Duration never = Duration::max() / 2;  // So that no sum overflows.
  // ITIMER_REAL. An agent has it on the wall clock, the core on its node's clock, and a message as the
  // time left.
  Duration due = never;
  Duration interval{};
  // ITIMER_VIRTUAL and ITIMER_PROF. They stand still in a managed process, which uses no processor time.
  struct OnProcessor {
    Duration left{}, interval{};
  };
  std::array<OnProcessor, 2> on_processor{};

  void shift(Duration by) { due = due < never ? std::min(due + by, never) : never; }
};

struct WaitFor {
  enum class Kind : std::uint8_t { any, child, group };
  Kind kind = Kind::any;
  std::uint32_t number = 0;
  bool exited = true;
  bool stopped = false;
  bool continued = false;
  bool peek = false;          // WNOWAIT
  bool skips_clones = false;  // Children that end with another signal than SIGCHLD.
  bool only_clones = false;
  // For WNOHANG. Where "nothing yet" would not be true, the wait fails with `unavailable`, and the caller is
  // woken when it is worth asking again.
  bool must_be_sure = false;
  // For __WNOTHREAD, by ForkOptions::thread.
  std::optional<std::uint32_t> only_thread;
  std::vector<std::uint32_t> skipped_threads;  // In order.
};

struct Waited {
  Pid pid;
  Status status;
  Usage usage;
  bool may_have_changed_room = false;  // It is a need, whose command may have run on more than one node.
  bool shares_stop = false;      // It has stopped, by a signal that may have been sent to its parent too.
  NodeId node = no_node;         // Where it was then.
  bool stands_for_need = false;  // It is one, or has run one.
  Uid user{};                    // Its real one, if it has ended.
};

enum class RunState : std::uint8_t { running, sleeping, stopped, zombie, queued, held };

struct ProcessRow {
  Pid pid;
  std::uint32_t ppid = 0, pgid = 0, sid = 0, job = 0;
  NodeId node{};
  Uid uid{};
  RunState state = RunState::running;
  std::string command;
  std::string why;  // What it is queued for, and what keeps it on its machine. Empty if neither is known.
  Footprint footprint;
  Duration born{};                // On the wall clock.
  Box<NeedFacts> need;            // If it is an attempt that has yet to begin.
  bool is_beside_output = false;  // Its node holds the stdout of its job's client, or has bytes for that.
  Box<std::vector<std::uint64_t>> outputs;  // As in its Undertaking, if that has any.
};

struct Listing {
  std::vector<ProcessRow> rows;  // In order of PID.
  std::vector<NodeId> gaps;      // Nodes that did not answer, if a partial list was accepted.
};

// What the nodes of a job said that they have left of it.
struct Roll {
  std::uint64_t processes = 0;
  ProcessRow example;  // Its PID, node and command, if there are any processes.
  bool example_has_children = false;
  std::vector<NodeId> silent;
};

// On whose behalf a process is moved. Only the keeper of room may move a tenant alone.
enum class MovePurpose : std::uint8_t {
  asked,      // By a user, the balancer or a drain. A tenant takes its whole need along.
  to_parent,  // While it waits for room. Refused once it has some.
  to_holder,  // Likewise, for a parked process that is to join the rest of its need.
  to_room,
  trial,  // It is frozen and thawed, to learn whether it could go to its room.
};

// `no_such_process` means that it has ended. After any error the process is where it was.
struct MoveError {
  Error error = Error::refused;
  std::string reason;
};
using MoveResult = tl::expected<void, MoveError>;

}  // namespace vproc
