// What the ledger's parts share, and say to each other.
//
// Each message names its view and counts only in that view. After a view change, every node says again
// whatever it still needs said, to the coordinators of the new one.
#pragma once

#include <algorithm>

#include "jobs/ledger.h"

namespace vproc::ledger {

struct Context {
  Roster& roster;
  Timers& timers;
  Post& post;
  Barrier& barrier;
  Kernel& kernel;
  Store& store;
  LedgerOptions options;

  ViewNumber view() const { return roster.view().number; }
  const std::vector<NodeId>& coordinators() const { return roster.view().coordinators; }
  bool is_everyone(const NodeSet& nodes) const { return nodes.count() == coordinators().size(); }

  template <class M>
  void tell_coordinators(const M& message, Urgency urgency = Urgency::prompt) {
    for (const NodeId coordinator : coordinators()) post.send(coordinator, message, urgency);
  }
  template <class M, class Handler>
  void on(Handler handler) {
    post.on<M>([this, handler = std::move(handler)](Incarnation from, M&& message) {
      if (message.view == view()) handler(from.node, std::move(message));
    });
  }
};

// The coordinators that have vouched for a record in this view.
struct Witnesses {
  NodeSet holding;
  NodeSet stored;  // Those of them that know it to be in the store.

  void add(NodeId coordinator, bool in_store) {
    holding.set(number_of(coordinator));
    if (in_store) stored.set(number_of(coordinator));
  }
  // Whether the record can be acted on. Memory will do, so that no job waits for a disk, but only the memory
  // of all: a majority may be cut off and replaced by the last one. A lone coordinator's memory never does.
  bool suffice(const Context& context) const {
    const std::size_t seats = context.coordinators().size();
    return (seats > 1 && holding.count() == seats) || stored.count() > seats / 2;
  }
};

struct Submit {
  static constexpr std::string_view name = "SubmitJobRecord";
  ViewNumber view;
  std::uint64_t submission;
  JobRecord record;
};
// Sent at once, and again when the store has the record.
struct Held {
  static constexpr std::string_view name = "JobRecordHeld";
  ViewNumber view;
  std::uint64_t submission;
  bool stored;
};
// The store has it, and this coordinator's reservation of the job's ID is in force.
struct Filed {
  static constexpr std::string_view name = "JobRecordFiled";
  ViewNumber view;
  std::uint64_t submission;
};
// From the coordinator that wrote them to the others.
struct Stored {
  static constexpr std::string_view name = "JobRecordsStored";
  ViewNumber view;
  std::vector<JobRecord> records;
};

struct Question {
  static constexpr std::string_view name = "AskLedger";
  enum class Kind : std::uint8_t { client, end, list };
  ViewNumber view;
  Ledger::Ticket ticket;
  Kind kind;
  JobId job;
  std::uint32_t after_sequence;
};
struct Reply {
  static constexpr std::string_view name = "LedgerReply";
  ViewNumber view;
  Ledger::Ticket ticket;
  // None means that the job is not listed here. The question then stays open, as its record may be on its
  // way.
  std::vector<JobRecord> records;
  bool stored = false;  // If not, another reply follows when it is.
};
struct Withdraw {
  static constexpr std::string_view name = "WithdrawQuestion";
  ViewNumber view;
  Ledger::Ticket ticket;
};

// The answer follows every Submit that its sender has made.
struct Flush {
  static constexpr std::string_view name = "FlushStatuses";
  ViewNumber view;
};
struct Flushed {
  static constexpr std::string_view name = "StatusesFlushed";
  ViewNumber view;
};

}  // namespace vproc::ledger
