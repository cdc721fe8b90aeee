// How room is given out. One coordinator is the *matcher*, which knows how much work waits and what each node
// holds. It sends each node one Call, gets back its Holdings and all that waits there, and keeps its books
// from then on. models/room.pml checks the rules. A grant takes these steps:
//
//   Waiting   the waiting processes' node -> matcher   how many processes want what
//   Reserve   matcher -> the chosen node               that node books its own room, or says Released
//   Grant     the chosen node -> the waiting node      which moves its first such process there
//   Settle    the waiting node -> the chosen node      whoever was coming has come
//   Released  the chosen node -> matcher               the last tenant has gone
//
// A running need moves in the same way, with MoveWanted in place of Waiting. For work of a higher priority
// the matcher sends Evict, and then hears either Released or that the need stays.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/timers.h"
#include "room/need.h"

namespace vproc::room {

// Where a process can go.
struct Reach {
  std::optional<std::string> machine;
  NodeId node = no_node;
  std::set<std::string> tags;  // Of inner needs.
  // Machines that earlier attempts have failed on, the latest last. They are used if there is no other.
  std::vector<std::string> failed_on;
  std::set<std::string> avoided;  // Machines that cannot run it as its job's others do.
  bool is_to_thing = false;       // For a move: a draining node will do. See Kernel::send_to_thing.

  bool includes(const Member& member) const {
    return (!machine || *machine == member.machine) && (node == no_node || node == member.node) &&
           std::ranges::includes(member.capacity.tags, tags) && !avoided.contains(member.machine);
  }
  bool is_admitted_by(const Member& member) const {
    return is_to_thing ? member.takes_work : member.takes_needs();
  }
  auto operator<=>(const Reach&) const = default;
};

// Waiting processes with the same demand differ only in their order.
struct Demand {
  JobId job;
  Uid user{};
  std::int8_t niceness = 0;
  Need need;
  std::string account;  // As in Job.
  bool allows_eviction = false;
  Reach reach;
  bool is_attempt = false;  // Of `need --retry`.

  bool suits(const Member& node) const { return need.suits(node.capacity) && reach.includes(node); }
  // Whether a draining node may grant it to a process that is there already. The drain waits for that
  // process, so it must be able to run.
  bool is_stuck_on(const Member& node, const View& view) const {
    const auto would_do = [this](const Member& other) { return other.takes_needs() && suits(other); };
    return reach.machine && node.takes_work && suits(node) && std::ranges::none_of(view.members, would_do);
  }
  auto operator<=>(const Demand&) const = default;
};

// Orders processes by when they were forked, if one node or one parent forked them.
struct Seniority {
  std::uint64_t birth_order = 0;
  std::uint32_t pid = 0;
  auto operator<=>(const Seniority&) const = default;
};

// The unbroken run of views in which one node has been the matcher, named by the first of them. A matcher
// that skips a view begins a new tenure, since another node may have had the seat in that view.
//
// Invariant: a message to or from the matcher counts only in the tenure that it names. So each hold on a node
// is in its Holdings for the tenure that it follows, or was booked in that tenure before it was made.
using Tenure = ViewNumber;

struct Call {
  static constexpr std::string_view name = "RoomCall";
  Tenure tenure = 0;
};

struct Waiting {
  static constexpr std::string_view name = "RoomWanted";
  struct Row {
    Demand demand;
    std::uint32_t count = 0;
    Seniority first;
  };
  JobId job;
  Uid user;
  std::vector<Row> rows;         // They replace the sender's earlier rows for that job.
  std::vector<HoldId> answered;  // Grants that the counts already allow for.
  Tenure tenure = 0;
};

// The sender awaits a kept frame, should its node die. Its counts stay booked while any node has a lien on
// its hold, whether or not a node has that hold.
struct Lien {
  static constexpr std::string_view name = "RoomLien";
  HoldId hold;
  Counts counts;  // With none, the sender lifts it.
  Tenure tenure = 0;
};

// It came after its hold's end, and the counts had been given to others.
struct LienRefused {
  static constexpr std::string_view name = "RoomLienRefused";
  HoldId hold;
};

struct Holdings {
  static constexpr std::string_view name = "RoomHoldings";
  struct Row {
    HoldId hold;
    Demand demand;
    Amount amount;
    Duration age;
  };
  std::vector<Row> rows;
  std::map<HoldId, Counts> liens;
  Tenure tenure = 0;
};

// The sender's machine has begun or ceased to be short of memory, whatever its needs hold.
struct Shortage {
  static constexpr std::string_view name = "RoomShortage";
  bool is_short;
  Tenure tenure = 0;
};

// A process that had been granted room on that node was not let in, as when its user is at a limit there.
struct TurnedAway {
  static constexpr std::string_view name = "RoomTurnedAway";
  NodeId node;
  Uid user;
  Tenure tenure = 0;
};

// To the waiting node: a need of that job could not run on the sender's machine.
struct Unfit {
  static constexpr std::string_view name = "MachineIsUnfit";
  JobId job;
  Uid user;
};

struct Grant {
  static constexpr std::string_view name = "RoomGranted";
  HoldId hold;
  Demand demand;
  bool is_move = false;  // The hold exists already, on the receiver.
};

struct Reserve {
  static constexpr std::string_view name = "ReserveRoom";
  Tenure tenure = 0;
  Incarnation source;  // Where the processes will come from.
  Grant grant;
  Duration age{};
  // The matcher has the hold on that node already. If its release is on the way, it must not be made anew.
  bool is_booked = false;
  std::uint64_t memory = 0;  // Unless it is 0, the job's settings give this in place of the demand's.
  bool is_to_thing = false;  // As in Reach.
};

struct Settle {
  static constexpr std::string_view name = "SettleRoom";
  HoldId hold;
  bool send_back = false;   // Only some of a need's processes could come.
  bool is_vacated = false;  // The sender has moved the need, and has none of its processes left.
};

// To a node that may have the rest of a need, from one that has given up its own hold.
struct NoneLeft {
  static constexpr std::string_view name = "NoneOfNeedLeft";
  HoldId hold;
};

struct Released {
  static constexpr std::string_view name = "RoomReleased";
  HoldId hold;
  Tenure tenure = 0;
};

// Only strays are left in the hold, which keeps nothing but its counted things and devices.
struct Vacated {
  static constexpr std::string_view name = "RoomVacated";
  HoldId hold;
  Tenure tenure = 0;
};

struct Evict {
  static constexpr std::string_view name = "EvictForRoom";
  HoldId hold;
  Tenure tenure = 0;
};

// That a need which was to be evicted stays. To a new matcher: that one is on its way out.
struct EvictionNews {
  static constexpr std::string_view name = "EvictionForRoom";
  HoldId hold;
  bool is_under_way = false;
  Tenure tenure = 0;
};

// So many more of the job's needs have failed on the sender's machine. With 0, one has succeeded.
struct Outcome {
  static constexpr std::string_view name = "NeedOutcome";
  JobId job;
  std::uint32_t failures = 0;
  Tenure tenure = 0;
};

// From each node that has told of a failure of the job's.
struct JobEnded {
  static constexpr std::string_view name = "FailingJobEnded";
  JobId job;
  Tenure tenure = 0;
};

struct MoveWanted {
  static constexpr std::string_view name = "RoomForMoveWanted";
  HoldId hold;
  Reach reach;
  Tenure tenure = 0;
};

struct NoRoom {
  static constexpr std::string_view name = "NoRoomForMove";
  HoldId hold;
  bool is_final = true;  // Otherwise the chosen node has refused, and the matcher should be asked again.
};

// What is held across the farm.
struct Occupancy {
  struct OfAccount {
    Amount held;
    std::uint32_t jobs_waiting = 0;
  };
  std::map<NodeId, Amount> nodes;  // Only those that hold something.
  Counts counts;
  std::set<NodeId> short_of_memory;
  std::map<NodeId, std::vector<JobId>> closures;  // The jobs whose needs keep failing on a node's machine.
  std::map<std::string, OfAccount> accounts;
  std::map<NodeId, Counts> devices;
  std::map<std::set<std::string>, std::uint64_t> cores_queued;  // By the tags that are asked for.
};

struct AskOccupancy {
  static constexpr std::string_view name = "AskOccupancy";
  std::uint64_t round;
};

struct TellOccupancy {
  static constexpr std::string_view name = "Occupancy";
  std::uint64_t round;
  Occupancy occupancy;
};

// The last, since the first coordinator has the most other duties.
inline NodeId matcher_of(const Roster& roster) {
  const View& view = roster.view();
  if (view.steady_seat != no_node) return view.steady_seat;
  return view.coordinators.empty() ? view.members.front().node : view.coordinators.back();
}

}  // namespace vproc::room
