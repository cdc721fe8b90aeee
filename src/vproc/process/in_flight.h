// The one table of what this node has begun to hand over and has not seen through.
//
// A wave that must meet every member cannot be answered while such a thing could carry a member, or news of
// one, past it. So a wave waits here, and this table alone wakes it. The parts that hand things over only say
// when each begins and ends.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <array>
#include <functional>
#include "base/timers.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"

namespace vproc {

class InFlight {
 public:
  enum class Kind : std::uint8_t {
    departure,   // A process has been sent to another node, which has not said that it has landed.
    exit,        // A process has ended, and its parent has not acknowledged its status.
    zombie,      // Its parent has ended, and no subreaper has acknowledged it.
    join,        // A process has entered a group, and its parent's node may not be in the group's node set.
    fate,        // One end of a child's move has died, and the other has not said what became of the child.
    stop,        // A stop has not been decided, or a parent has not heard that its child was continued.
    resumption,  // The second of those alone.
    adoption,    // A process may have been lost, and a subreaper may be about to get its status.
  };
  static constexpr std::size_t kinds = 8;
  struct Token {
    Kind kind = Kind::departure;
    std::uint64_t order = 0;
  };

  // What to wait for. Departures, exits, joins and adoptions count only if they began before the wait did, or
  // a stream of them could hold a wave up for ever.
  struct Awaited {
    Scope scope;
    bool departures = false;
    bool zombies = false;  // Exits, and departures of any process that may carry a zombie of the scope.
    bool joins = false;
    bool fates = false;  // Of any child in the scope's job.
    bool stops = false;
    bool resumptions = false;
    bool adoptions = false;  // Only for a job or the cluster. The tracker has those of the narrower scopes.
    // An exit or adoption that has outlasted a verdict may be waiting for a new tracker, and does not count.
    bool until_a_verdict = false;
  };

  InFlight(Timers& timers, const Presences& presences, const Residents& residents);

  // The first two take a process that has been withdrawn. It must outlast its entry here.
  Token begin_departure(const Resident& copy);
  Token begin_exit(const Resident& ended);
  Token begin_exit(const Child& zombie, JobId job);  // Its parent has ended, and it goes to a subreaper.
  Token begin_join(Pgid group);
  Token begin_fate(Pid parent);
  Token begin_stop(Pid process);
  Token begin_resumption(Pid process);
  Token begin_adoption(JobId job);
  // The process of a stop is leaving a group or a session, whose signal may be what it is acting on.
  void add_scope(Token stop, Scope left);
  void end(Token token);

  // Whether the process must stay here: its stop, or the fate of a child, is in flight.
  bool pins(Pid process) const { return !pins_.empty() && pins_.contains(process); }

  // Calls `done`, perhaps at once, when none of what is awaited is in flight.
  void await(const Awaited& what, std::function<void()> done);

  std::vector<const Resident*> exiting() const;  // Those whose parents have not acknowledged their ends.
  void on_verdict();

  std::size_t size() const;

 private:
  struct Item {
    const Resident* withdrawn = nullptr;
    std::optional<Pid> pinned;
    std::vector<Scope> scopes;  // For a zombie, all that it is in.
  };
  struct Wait {
    Awaited what;
    std::uint64_t up_to_order;
    std::function<void()> done;
  };

  Token begin(Kind kind, Item item);
  auto& items(Kind kind) { return items_.at(static_cast<std::size_t>(kind)); }
  template <class Test>
  bool any_of(Kind kind, std::uint64_t up_to_order, Test test, std::uint64_t after_order = 0) const;
  bool holds_up(const Awaited& what, std::uint64_t up_to_order) const;
  bool concerns(const Item& item, Scope scope) const;
  void wake_waiters();

  const Presences& presences_;
  const Residents& residents_;
  std::array<absl::btree_map<std::uint64_t, Item>, kinds> items_;  // By kind, and then in order.
  absl::flat_hash_map<Pid, std::uint32_t> pins_;
  std::uint64_t last_order_ = 0, last_before_verdict_ = 0;
  std::vector<Wait> waits_;
  Timer waker_;  // So that no waiter runs in the middle of the step that ends an entry.
};

}  // namespace vproc
