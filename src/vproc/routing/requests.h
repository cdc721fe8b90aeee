// The steps that are addressed to a process, wherever it is: the PVPOPs.
#pragma once

#include <variant>

#include "vproc/notice.h"
#include "vproc/process/pvproc.h"
#include "vproc/undertaking.h"

namespace vproc::request {

// All that a parent knows of a child. The highest version wins, so reports may repeat and cross.
struct Report {
  Pid child;
  std::uint32_t version = 0;
  Pgid pgid;
  Sid sid;
  Whereabouts where;
  std::uint32_t changes = 0;
  Status status;  // Final once it has exited; until then, stopped or continued.
  bool left_orphans = false;
  bool has_execed = false;
  std::uint64_t regrouped_by = 0;
  Box<Usage> usage;             // A shell has none.
  Marks group_marks;            // While it changes group: its parent may fork into the new one.
  std::optional<UserIds> user;  // At its exit, if they are not the job's.
  Duration born{};
  bool leaves_its_room = false;  // It is a need whose command has begun, and is about to move.
  bool is_collected = false;     // Its last change, by a former parent.
  bool shares_stop = false;      // See Waited.
  Box<Undertaking> undertaking;  // At its exit, if it has found no heir on its own node.
  bool is_need = false;  // It is the command of a need that is in no other, or is on its way to begin that.
  bool has_had_sigkill = false;  // So `wait` is to return nothing more of it but its end.
};

// Siblings that ended on one node in one round. A group signal makes most of them end so.
struct Exited {
  std::vector<Report> reports;
  std::string output;  // From Backlogs::copy: what they wrote last, if it is not yet safe.
  Notices notices;     // From JobNotices::unstored.
};

struct Signal {
  RequestId id;
  SignalInfo info;
  bool interrupt = false;
  JobId senders_job;  // See Kill.
};

// The sender has changed group or session, or with init's PID, has exited.
struct Reparent {
  Pid sender;
  ParentInfo parent;
};

// An orphan asks a subreaper to become its parent. It says nothing else to it until it has the answer.
struct Adopt {
  Report report;
  bool is_presumed_lost = false;  // Its ending parent could not find it, so it may have been adopted already.
};

// A descendant is about to run, or to tell its parent that it has ended.
struct Entrust {
  Pid child;
  Deposit deposit;
  bool only_regroups = false;  // A zombie's parent gives the new group, for a deposit that is still there.
};

// A farther subreaper has found that nobody has this process. It adopts it unless the answer is success.
struct Offer {
  Pid child;
  Deposit deposit;
};

// Its parent is about to collect the status.
struct Withdraw {
  Pid child;
  bool may_be_adopted = false;  // So a former parent may yet take it for lost, and hand it over.
};

// Its parent has collected that stop or continuation, of which a subreaper is then not to be told.
struct Collected {
  std::uint32_t changes = 0;
};

// An ancestor has become a subreaper.
struct NewSubreaper {
  Pid parent;  // When it sent this.
  Pid subreaper;
  std::vector<Pid> all;  // That the parent knows of, the nearest first. Several may have begun at once.
};

struct Move {
  Uid caller{};
  NodeId to{};
  bool force = false;  // Whatever ties it to its machine.
  MovePurpose purpose = MovePurpose::asked;
  ViewNumber since =
      0;  // If not 0, only that incarnation of the node will do: its successor has no room booked.
  bool is_by_hand = false;   // For a `need --retry`, it then means the attempt.
  bool is_to_thing = false;  // See Kernel::send_to_thing.
};

// See RoomKeeper::requeue.
struct Requeue {
  Uid caller{};
  Box<NeedOrder> order;
  std::optional<Uid> operator_id;  // If an operator asks, with no order.
};

struct SetGroup {
  Pid parent;
  std::uint64_t call = 0;  // The parent's.
  Sid parent_session;
  std::uint32_t pgid = 0;
};

struct Inspect {
  bool is_for_deposit = false;  // A subreaper asks whether anybody has the process.
};

// A child asks whether its parent is still alive.
struct AskParent {};

struct CallReturns {
  std::uint64_t call = 0;
  Vproc::CallResult result;
};

using Any = std::variant<Report, Signal, Reparent, Move, SetGroup, Inspect, AskParent, CallReturns, Exited,
                         Bequest, Adopt, NewSubreaper, Entrust, Withdraw, Offer, Requeue, Collected>;

inline bool is_from_child(const Any& request) {
  return std::holds_alternative<Report>(request) || std::holds_alternative<Exited>(request);
}

// The target of a Signal has had it, but has left its node, perhaps before it had passed it on.
struct LeftWithSignal {};

struct Answer {
  std::optional<Error> error;
  // A move's reason, the answer to Inspect, or the answer to AskParent, Adopt and a living child's Report.
  std::variant<std::monostate, std::string, ProcessRow, ParentInfo, LeftWithSignal> detail;

  MoveResult with_reason() const {
    if (!error) return {};
    const auto* reason = std::get_if<std::string>(&detail);
    return tl::unexpected(MoveError{*error, reason != nullptr ? *reason : std::string(describe(*error))});
  }
};

}  // namespace vproc::request
