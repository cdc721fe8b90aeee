// The pvproc: the one authoritative record of a process. All of it travels when the process moves.
#pragma once

#include <array>
#include <optional>
#include <variant>

#include "base/box.h"
#include "vproc/process/marks.h"
#include "vproc/tenancy.h"
#include "vproc/undertaking.h"
#include "vproc/vproc.h"

namespace vproc {

// What a child knows of its parent.
struct ParentInfo {
  Pid pid = init_pid;
  Pgid pgid;
  Sid sid;
  std::uint32_t version = 0;
};

// A process was on this node, as a hint, and surely alive in this view.
struct Sighting {
  NodeId node = no_node;
  ViewNumber view = 0;

  void update(Sighting news) { *this = {news.node != no_node ? news.node : node, std::max(view, news.view)}; }
};

// Where a process may be. It tells its parent before it moves, so the parent always has both ends.
struct Whereabouts {
  Incarnation at;
  Incarnation moving_to;  // no_node if it is not moving.
  bool is_moving() const { return moving_to.node != no_node; }
  NodeId likeliest() const { return is_moving() ? moving_to.node : at.node; }
};

// A call that other nodes answer. It stays with the node that started it, and its result follows the caller.
struct Call {
  struct Signal {
    Kill request;
  };
  struct SignalEach {
    std::vector<Pid> pids;
    SignalInfo info;
  };
  struct SetGroup {
    Pid child;
    std::uint32_t pgid;
  };
  struct Migrate {
    Pid process;
    NodeId to;
  };
  struct Inspect {
    Pid process;
  };
  struct InspectGroup {
    Pgid group;
  };
  struct AskIfOrphaned {};
  struct AskForPpid {};

  std::variant<Signal, SetGroup, Migrate, Inspect, AskIfOrphaned, SignalEach, AskForPpid, InspectGroup> what;
  Incarnation runs_at;  // If that is not alive, the caller's node starts the call again.
};

// Ends a call, wherever its caller is by then.
using Finisher = std::function<void(const Vproc::CallResult&)>;

struct Pvproc {
  Pid pid;
  Pgid pgid;
  Sid sid;
  JobId job;
  ParentInfo parent;
  std::uint32_t version_as_parent = 0;  // Of what its children know of it.
  std::uint32_t report_version = 0;     // Of what its parent knows of it.

  SignalMask caught = 0, ignored = 0, in_background = 0, blocked = 0;
  bool no_stop_signals = false, no_zombies = false;

  std::uint16_t share = whole_farm;  // See Birth.
  bool has_execed = false;           // So its parent may no longer change its group.
  bool uses_job_control = false;     // See Kernel::uses_job_control.
  bool left_own_group = false;       // A group with its PID may exist without it.

  std::uint8_t stopped_by = 0;                  // The signal, or 0 while it runs.
  std::optional<SignalInfo::Audience> sigstop;  // Of the last, unless it has been continued since.
  bool is_suspended = false;                    // With its whole job, of which its parent hears nothing.
  bool is_change_collected = false;  // The last of `changes`. Only a child with subreapers is told.
  bool shares_stop = false;      // Since its last SIGCONT, a stop signal may have gone to it and its parent.
  bool owed_hang_up = false;     // Should its group be orphaned before it is continued.
  bool is_relied_on = false;     // It has been relied on as its group's anchor.
  std::uint32_t changes = 0;     // How often it has stopped or continued.
  bool left_orphans = false;     // Some descendant, or a notice, may have been left behind.
  bool was_told_to_end = false;  // By a signal from anybody but itself.
  std::uint64_t calls = 0;       // The sequence number of its last call.
  std::uint64_t regrouped_by = 0;  // That of its parent's last setpgid on it that succeeded.

  std::uint64_t birth_order = 0;     // See Kernel::birth_order_of.
  std::uint64_t youngest_child = 0;  // The same of the last that it forked.
  Duration born{};                   // On the wall clock.
};

// What a subreaper keeps of a descendant that is not its child: see relatives/children.h.
struct Deposit {
  Pgid pgid;
  Sid sid;
  Status status;  // Final once it has exited.
  Usage usage;
  std::optional<UserIds> user;
  Duration born{};
  bool has_execed = false;
  std::vector<Pid> nearer;  // Those with a better right to it: its parent, and then the nearer subreapers.
  ViewNumber seen_in = 0;   // In this view it was alive, or had a living parent.

  std::array<Pid, 3> ids_with(Pid child) const { return {child, leader_of(pgid), leader_of(sid)}; }
};

// The parts of a pvproc that most processes never have.
struct PvprocExtras {
  // Each subreaper costs a message to every descendant, and a place in its record.
  static constexpr std::size_t most_subreapers = 8;

  Marks marks;  // Of signals addressed to this process alone.
  Usage usage;
  std::vector<SignalInfo>
      withheld_signals;  // SIGCHLDs, until the output that came with the statuses is safe.
  Box<Call> call;
  Box<Vproc::CallResult> result;
  std::uint8_t parent_death_signal = 0;
  bool dies_with_parent = false;  // Whatever signal it chooses for that.
  bool is_subreaper = false;
  bool has_been_subreaper = false;   // Its descendants know of it from then on.
  ViewNumber no_strays_in = 0;       // For a subreaper: see Strays.
  std::vector<Pid> subreapers;       // Those of its ancestors that have been, the nearest first.
  std::vector<Pid> passed_over;      // Those that would not adopt it, of which its children still know.
  std::optional<Pgid> deposited_in;  // The group that its own deposits name.
  std::map<Pid, Deposit> deposits;   // For a subreaper.
  std::vector<Pid> ended_children;   // A subreaper's latest, so that it adopts none of them again.
  std::vector<Pid> collected_below;  // The same of the subreapers below it.
  Box<Tenancy> tenancy;
  Box<Parked> parked;
  Box<Undertaking> undertaking;
  std::optional<UserIds> user;                    // If they are not the job's.
  std::map<std::uint32_t, UserIds> zombie_users;  // Of its zombies, likewise, by their numbers.
  Ties ties;
  std::optional<Alarm> alarm;  // While it is no real program, whose kernel would keep that.
};

}  // namespace vproc
