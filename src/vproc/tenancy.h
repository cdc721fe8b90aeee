// A tenant is a process that runs in room which was granted to it or to an ancestor. The core passes
// tenancies on to children, and leaves every decision about them to a RoomKeeper. docs/room.md explains the
// whole.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "vproc/types.h"

namespace vproc {

// Names one grant of room, for as long as it is held and on whichever nodes.
struct HoldId {
  ViewNumber view = 0;
  std::uint64_t serial = 0;
  auto operator<=>(const HoldId&) const = default;
};

using Counts = std::map<std::string, std::uint32_t>;  // Of things that the farm counts, by name.
// The names of devices on one node, by kind.
using Devices = std::map<std::string, std::vector<std::string>>;

// The counts and devices that an inner `need` has taken from those of the need around it.
struct Loan {
  Pid borrower;
  Counts counts;
  Devices devices;
};

// The pipes that were a need's standard input and output when it asked, by Streams::pipe_number.
struct StandardPipes {
  std::uint64_t input = 0, output = 0;
  bool operator==(const StandardPipes&) const = default;
};

// Of `need --keep`: docs/kept-frames.md.
struct Keeping {
  // Where an earlier attempt has left the frame, and for how long that has run.
  struct Left {
    HoldId hold;
    Incarnation host;
    Duration ran{};
  };

  std::optional<Duration> patience;   // As given by --keep=SECONDS.
  Duration waited{};                  // So far, for its mounts to forget what they had cached.
  std::optional<std::string> inputs;  // Their stamps, from before the frame began.
  std::optional<Left> left;           // If the attempt is to go on with a frame.

  // For how long a frame that has run so long waits for its next attempt.
  Duration patience_after(Duration ran) const {
    return patience.value_or(std::min<Duration>(ran / 10, 5min));
  }
};

// What a need's options say about how an attempt may end.
struct Terms {
  // Those for which it is tried again, besides node failure and eviction.
  struct Reasons {
    bool fail = false, memory = false, timeout = false;
    bool include(Status status) const {
      using enum Status::Kind;
      if (status.kind == out_of_memory) return memory;
      if (status.kind == timed_out) return timeout;
      const bool is_own_end = status.kind == exited || status.kind == killed || status.kind == dumped_core;
      return fail && is_own_end && status != Status::exited(0) && status != Status::killed(SIGPIPE);
    }
    bool operator==(const Reasons&) const = default;
  };
  struct Eviction {
    std::uint8_t signal = 0;
    Duration grace{};    // Until SIGKILL.
    bool parks = false;  // The other two are then for a need that cannot be parked.
  };

  Reasons retry_on;
  std::optional<Duration> timeout;
  std::optional<Eviction> eviction;
  Box<Keeping> keeping;
  bool is_replaceable = false;  // It has no attempts, but if it is requeued its `need --each` starts another.
  bool holds = false;           // By --hold.

  // Whether another attempt may follow one that ends so by itself, at once or when it is requeued.
  bool may_repeat_after(Status status) const {
    return retry_on.include(status) ||
           (holds && status != Status::exited(0) && status != Status::killed(SIGPIPE));
  }
};

// One need whose command has begun. Each of its processes has a copy.
struct Lease {
  Pid holder;               // The process that asked.
  bool is_attempt = false;  // Its parent may run another.
  Terms terms;
  std::optional<Duration> time_left;  // Until all its processes are killed.
  std::optional<Status> fate;  // It has been told to end, and this is its status whatever the command gives.
  // For an attempt: the streams that it has inherited, until its need knows that it takes input from one.
  std::vector<std::uint64_t> inputs;
  Pid need;  // If there are any.
};

inline constexpr std::string_view tie_of_local_tmp = "its TMPDIR is on its node's disk";

struct Tenancy {
  HoldId hold;
  Box<std::set<std::string>> counted;  // The names of the counts and devices that it has.
  std::vector<Loan> loans;             // The outermost first.
  std::uint32_t asker = 0;             // The PID of the innermost need that it belongs to.
  std::set<std::string> tags;          // That inner needs have asked of the node.
  std::vector<Lease> leases;           // The outermost first.
  Sid session;                         // That of the outermost need's command, once it has ended.
  bool is_stray = false;  // It has left that session and outlived the command, and holds only its counts.
  // The need has itself killed an ancestor of it, such as a watchdog, so it does none of the need's work.
  bool is_abandoned = false;
  std::vector<std::string> unlike_machines;  // That it has left, as they differ from its job's lost model.
  bool has_local_tmp = false;                // By `need --local-tmp`, which ties the need to its node.
  Box<std::string> redone;                   // Of the needs around it: see frames/redos.h.
  bool is_afresh = false;                    // A need around it has just been requeued.
  bool is_dismissed = false;                 // Its parent has told it to end. Not inherited.
  // These are set only in the process that asked, and are not inherited.
  bool is_on_its_way = false;  // It has been granted the room, and its command has not begun.
  std::optional<std::string> command;
  StandardPipes pipes;
  Box<Attempt> attempt;
  Box<std::string> skip_mark;  // The file by which its job's later attempts would know that it was skipped.
  bool is_spared = false;      // Its script is lost, and it has been left to finish.
};

// A process of a need that is being parked, is parked, or is about to go on. The core does not run it.
struct Parked {
  std::optional<Tenancy> tenancy;  // As it was. From the moment at which the need gives up its room.
  std::string ticket;              // In the holder of its lease: the keeper's record of the whole need.

  Pid holder() const { return tenancy->leases.front().holder; }
};

class Vproc;

class RoomKeeper {
 public:
  // A tenant has been forked here, or has arrived.
  virtual void on_entered(Vproc& tenant) = 0;
  // A tenant has its cause of death. Gives the status that it is to end with.
  virtual Status on_dying(Vproc& tenant, Status status) = 0;
  // A tenant's exit is about to be reported. If this gives true, that waits until `then` is called.
  virtual bool awaits_remains(Vproc& tenant, Status status, std::function<void()> then) = 0;
  // A tenant has ended with that status, or has moved away.
  virtual void on_left(Vproc& tenant, std::optional<Status> status) = 0;
  // In place of a slice of a process that is Parked. It must not touch that one's pproc.
  virtual void on_parked_woken(Vproc& process) = 0;
  // As `on_left`, and after that if it is a tenant too.
  virtual void on_parked_left(Vproc& process, std::optional<Status> status) = 0;
  // A tenant here has had a child killed by node failure.
  virtual void on_child_lost(Vproc& tenant) = 0;
  // A tenant is about to take input from one of that lease's `inputs`. It is woken when there are none.
  virtual void tell_of_input(Vproc& tenant, const Lease& lease) = 0;
  // Somebody asks for a tenant, or the attempt of a `need --retry`, to be moved. With no result, the request
  // is to be made again.
  virtual void move(Vproc& tenant, NodeId to, bool force, std::function<void(std::optional<MoveResult>)> done,
                    bool is_to_thing) = 0;
  // The same, for a tenant that must reach something on `machine`. It waits for room there.
  virtual void move_to_machine(Vproc& tenant, const std::string& machine,
                               std::function<void(std::optional<MoveResult>)> done) = 0;
  // Somebody asks for the attempt that the process belongs to, or runs, to be ended and queued again.
  // With an order, the process is one that ran `need`, or is its attempt.
  virtual void requeue(Vproc& process, const Box<NeedOrder>& order,
                       std::function<void(std::optional<MoveResult>)> done) = 0;

 protected:
  ~RoomKeeper() = default;
};

}  // namespace vproc
