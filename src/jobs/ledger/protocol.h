// What the ledger's parts share, and say to each other.
//
// A *term* lasts while the coordinators and their order stay. Each message names its term and counts only in
// that. In a new term, every node says again whatever it still needs said. Other views cost next to nothing.
//
// Invariant: news is acted on only when one coordinator knows that the store has it, and a majority has heard
// it. A coordinator that has heard news which it does not know to be stored says so in its replies, and such
// a reply does not count toward a majority. So any later majority has a member that gives the news, and
// nobody waits for the writer's word to travel by way of a second coordinator.
#pragma once

#include <algorithm>

#include "jobs/ledger.h"

namespace vproc::ledger {

// Some of a term's coordinators, by Context::seat_of.
using Seats = std::bitset<8>;

struct Context {
  Roster& roster;
  Timers& timers;
  Post& post;
  Barrier& barrier;
  Kernel& kernel;
  Store& store;
  LedgerOptions options;
  std::uint64_t writes_begun = 0;  // By this incarnation.

  ViewNumber term() const { return roster.view().seated_in; }
  ViewNumber view() const { return roster.view().number; }
  const std::vector<NodeId>& coordinators() const { return roster.view().coordinators; }
  bool has_seat(NodeId node) const { return std::ranges::count(coordinators(), node) != 0; }
  bool is_first() const { return !coordinators().empty() && coordinators().front() == roster.here(); }
  std::size_t seat_of(NodeId node) const {
    return std::ranges::find(coordinators(), node) - coordinators().begin();
  }
  bool is_majority(const Seats& nodes) const { return nodes.count() > coordinators().size() / 2; }
  bool is_everyone(const Seats& nodes) const { return nodes.count() == coordinators().size(); }

  template <class M>
  void tell_coordinators(const M& message, Urgency urgency = Urgency::prompt) {
    for (const NodeId coordinator : coordinators()) post.send(coordinator, message, urgency, Bearing::none());
  }
  template <class M, class Handler>
  void on(Handler handler) {
    post.on<M>([this, handler = std::move(handler)](Incarnation from, M&& message) {
      if (message.term == term()) handler(from.node, std::move(message));
    });
  }
};

struct Submit {
  static constexpr std::string_view name = "SubmitJobRecord";
  ViewNumber term;
  std::uint64_t submission;
  JobRecord record;
  ViewNumber made_in;  // 0 if the sender only hands it on.
};
// This coordinator has the record, and does not know that the store has.
struct Heard {
  static constexpr std::string_view name = "JobRecordHeard";
  ViewNumber term;
  std::uint64_t submission;
};
// This coordinator knows that the store has the record.
struct Held {
  static constexpr std::string_view name = "JobRecordHeld";
  ViewNumber term;
  std::uint64_t submission;
};
// And its reservation of the job's ID is in force.
struct Filed {
  static constexpr std::string_view name = "JobRecordFiled";
  ViewNumber term;
  std::uint64_t submission;
};

// Names a write, and begins with the count of all writes up to that one. Empty before the first.
using Stamp = std::optional<std::string>;
// From the coordinator that wrote them to the others. It is true in any term.
struct Stored {
  static constexpr std::string_view name = "JobRecordsStored";
  Stamp replaced, stamp;  // Both are empty if the records were found by a load.
  std::vector<JobRecord> records;
  std::vector<JobId> deleted;
};
// From a coordinator to the others, once it can write.
struct Loaded {
  static constexpr std::string_view name = "JobRecordsLoaded";
  ViewNumber term;
};

struct Question {
  static constexpr std::string_view name = "AskLedger";
  enum class Kind : std::uint8_t { client, status, end, rerun, script_copy, list };
  ViewNumber term;
  Ledger::Token token;
  Kind kind;
  JobId job;  // Or where a list begins.
  ClientAttachment after;
  std::optional<std::uint32_t> prompt_notices;  // With `client`: also answer once it has more than this many.
  bool wants_unstored_client = false;
  bool wants_plan = false;
  JobFilter filter;  // With `list`.
};
struct Reply {
  static constexpr std::string_view name = "LedgerReply";
  ViewNumber term;
  Ledger::Token token;
  // No record means that the job is not listed here. The question then stays open, as its record may be on
  // its way.
  JobPage page;  // Only what the store holds, unless the question says otherwise.
  // The coordinator has heard more of this job (to a question about its end: that it has ended), and will
  // reply again when that is stored.
  bool has_heard_more = false;
};
struct Withdraw {
  static constexpr std::string_view name = "WithdrawQuestion";
  ViewNumber term;
  Ledger::Token token;
  JobId job;
};

// From the first coordinator, to a node on the machine of a client whose own node has died.
struct SeekClient {
  static constexpr std::string_view name = "SeekClient";
  ViewNumber term;
  JobId job;
  ClientAttachment client;
};
struct ClientSought {
  static constexpr std::string_view name = "ClientSought";
  ViewNumber term;
  JobId job;
  ClientAttachment client;
  bool exists = false;
};

// To the first coordinator, from a node to which the client has a second connection.
struct ClientSeen {
  static constexpr std::string_view name = "ClientSeen";
  ViewNumber term;
  JobId job;
  Uid user;
  std::uint64_t session;
  Duration ago;
  std::string machine;  // Of that node.
};

}  // namespace vproc::ledger
