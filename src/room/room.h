// One node's part in sharing out the farm's cores, memory and counted things. It touches no socket, clock or
// thread. docs/room.md describes it for users, and protocol.h has its messages.
#pragma once

#include <deque>

#include "room/ancestors.h"
#include "room/devices.h"
#include "room/mover.h"
#include "room/queue.h"

namespace vproc::room {

class Evictions;
class Flushes;
class KeptHolds;
class KnownNodes;
class Leases;
class Matcher;
class MemoryLimits;
class Parker;
class ParkingLot;
class Preemptions;
class Strays;
class Streaks;
class Vigils;

// For the layers that watch and limit needs. All are optional, and must change nothing in the core.
struct RoomHooks {
  // A need's command is about to run here, or has ended here. One that is lost with its node causes no call.
  std::function<void(Vproc& process, const std::string& command)> began;
  std::function<void(Vproc& process, const std::string& command, Status status)> ended;
  // The same process has moved here, or away.
  std::function<void(Vproc& process, const std::string& command)> arrived;
  std::function<void(Vproc& process)> departed;
  // An attempt has ended with no room: no node could meet it, or it had been put back, and did not begin
  // again.
  std::function<void(Vproc& process, const Attempt& attempt)> unmet;
  std::function<void(Vproc& process, const Attempt& entry)> enrolled;  // Or has reused its receipt.
  std::function<void(Vproc& tenant)> tenant_ended;  // For each of a need's processes, and before `ended`.
  std::function<void(Vproc& process, Incarnation host)>
      sent;                                // It is about to leave the queue for that node.
  std::function<void(JobId job)> changed;  // What the job has in this node's queue, or holds here.
  // A process has come under a need on this node, by beginning it, by a fork or by a move.
  std::function<void(Vproc& tenant, HoldId id, const Hold& hold)> entered;
  // All that is left of a need has just become work that asks for nothing. See Strays.
  std::function<void(HoldId id, JobId job)> vacated;
  std::function<void(HoldId id)> released;  // The need holds nothing on this node any more.
  // A need's programs have at least that much memory together. Pages that they share count once.
  std::function<void(HoldId id, std::uint64_t bytes)> measured;
  std::function<bool(JobId job, std::function<void()> done)> flush;  // See Flushes.
  std::function<bool(JobId job)> waits_for_files;       // One of its programs here does, for a file server.
  std::function<bool(JobId job)> are_programs_held_up;  // The job waits for its permit to run some here.
};

// The hold whose cores and memory the process has, unless it asks for nothing.
inline std::optional<HoldId> room_of(const Vproc& process) {
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy == nullptr || tenancy->is_stray) return std::nullopt;
  return tenancy->hold;
}

class Room final : private RoomKeeper {
 public:
  // Gives a node's latest incarnation, alive or not, or null if it never joined.
  using OnRecord = std::function<const Member*(NodeId)>;

  // Takes KernelHooks::room for itself.
  Room(Roster& roster, Timers& timers, Post& post, Kernel& kernel, OnRecord on_record);
  ~Room();

  struct Request {
    const Need& need;
    int niceness = 0;
    Seniority seniority;  // Of the process itself, or of the parent that retries it.
    bool is_attempt = false;
    bool is_first = false;            // The process has not waited before, on any node.
    std::function<Attempt()> record;  // It has started if the need has been put back.
    StandardPipes pipes;
    std::set<std::string> avoided;       // Machines.
    std::vector<std::string> failed_on;  // As in Reach.
    Terms terms;
  };
  struct Answer {
    enum class State : std::uint8_t { waiting, granted, failed } state = State::waiting;
    std::string reason;  // Why it failed.
    Devices devices;     // The command's own. A kind with no names is one that it must keep off.
  };
  // To be asked on each run of the process, until it is granted. The process is woken when that may be so.
  Answer ask(Place& place, Vproc& process, const Request& request);
  // For a process that has been granted room here and cannot begin. It must then ask again.
  void give_back(Vproc& process);
  // A need has a *way back* from its grant until its program exists, or its function has done anything that
  // shows. That makes it a waiting process again. It is given this machine's defect, or nothing if the
  // trouble may pass.
  using WayBack = std::function<void(Vproc&, std::string defect)>;
  void open_way_back(const Vproc& process, WayBack way) { ways_back_[process.pid()] = {std::move(way)}; }
  // For the first program that a function runs. If that cannot start, it ends, and `take_trouble` says why.
  void extend_way_back(const Vproc& caller, const Vproc& program);
  int take_trouble(const Vproc& caller);
  void close_way_back(const Vproc& process);
  bool has_way_back(const Vproc& process) const { return ways_back_.contains(process.pid()); }
  // Sends it back to the queue, if it has a way and that could help with the error. Its pproc is then
  // replaced.
  bool put_back(Vproc& process, int error);
  // For a process that waits for room no longer, and has none. `record` is that of its request.
  void give_up(Vproc& process, Attempt record, Status status) const;
  // Has the needs that are queued beside a tenant's parent pass over this machine for a while.
  void warn_of_this_machine(const Vproc& tenant);
  // Only a few are woken at a time, so that thousands may poll in this way.
  void wake_soon(const Vproc& process);
  // Moves the process to its parent's node, unless the parent is still on `followed`. Gives that node.
  // If that node is draining it gives `followed` instead, and wakes the process when the drain is over.
  NodeId follow_parent(Vproc& process, NodeId followed);
  std::chrono::milliseconds wall_time() const;  // Since 1970.
  bool is_draining() const { return roster_.is_draining(roster_.here()); }
  bool suits_this_node(const Need& need) const {
    return device_kinds_.resolve(need).suits(roster_.find(roster_.here())->capacity);
  }
  bool could_meet(const Demand& demand);      // See KnownNodes.
  std::string machine_of(NodeId node) const;  // Empty if it is down.
  // The most memory that any node has which could meet the need otherwise.
  std::uint64_t most_memory_for(Need need) const;
  Devices kinds_of_device() const;  // That this node has, each with no names.

  // Moves a tenant's need to any node that has room for it.
  void move_away(Vproc& tenant, std::function<void(MoveResult)> done);
  // The same to a machine that is none of those. It waits for room.
  void move_off_machines(Vproc& tenant, std::set<std::string> machines, Mover::Done done);
  // `unavailable` if the matcher does not answer soon.
  void survey(std::function<void(Result<Occupancy>)> done);

  RoomHooks& hooks() { return hooks_; }
  void name_devices(Devices devices) { holds_.name_devices(std::move(devices)); }
  const Holds& holds() const { return holds_; }
  const Queue& queue() const { return queue_; }
  Liaison& liaison() { return liaison_; }
  Leases& leases() { return *leases_; }
  Evictions& evictions() { return *evictions_; }
  KeptHolds& kept_holds() { return *kept_holds_; }
  Vigils& vigils() { return *vigils_; }
  Matcher& matcher() { return *matcher_; }
  MemoryLimits& memory_limits() { return *memory_limits_; }
  // Of all its tables. It reaches 0 soon after the last need has ended.
  std::size_t size() const;

 private:
  struct Way {
    WayBack go;
    std::optional<Pid> caller;  // In place of `go`, for a function's first program.
    int trouble = 0;            // That its first program has had.
  };

  void on_entered(Vproc& tenant) override;
  Status on_dying(Vproc& tenant, Status status) override;
  bool awaits_remains(Vproc& tenant, Status status, std::function<void()> then) override;
  void on_left(Vproc& tenant, std::optional<Status> status) override;
  void on_parked_woken(Vproc& process) override;
  void on_parked_left(Vproc& process, std::optional<Status> status) override;
  void on_child_lost(Vproc& tenant) override;
  void tell_of_input(Vproc& tenant, const Lease& lease) override;
  void move(Vproc& tenant, NodeId to, bool force, Mover::Done done, bool is_to_thing) override;
  void move_to_machine(Vproc& tenant, const std::string& machine, Mover::Done done) override;
  void requeue(Vproc& process, const Box<NeedOrder>& order, Mover::Done done) override;

  std::unique_ptr<Flushes> make_flushes(Timers& timers);
  std::unique_ptr<ParkingLot> make_lot(Timers& timers);
  void announce_leaving(Vproc& tenant, std::optional<Status> status);
  void leave_hold(Vproc& process);
  void wake_sleepers();
  void wake_followers();
  void end_group(const Hold& hold, Pgid group);
  void end_if_beheaded(const Hold& hold);
  void end_if_attempt(const Hold& hold);

  Answer begin(Vproc& process, Tenancy tenancy, const Request& request);
  Answer share(Vproc& process, Tenancy tenancy, const Request& request);
  std::optional<Answer> share_if_none_is_free(Vproc& stray, const Request& request);
  Answer lease(Vproc& process, Tenancy tenancy, const Request& request);
  Loan left_to_lend(const Tenancy& tenancy, const Hold& hold) const;
  const Member* latest_of(NodeId node) const;
  Demand as_limited(Demand demand) const;
  bool lacks_only_memory(Demand demand);
  std::string obstacle(const Demand& demand, bool is_first, bool is_unattended = false);
  void review_queue(const ViewChange& change);
  void ask_matcher();
  void answer_surveys(const Result<Occupancy>& occupancy);

  Roster& roster_;
  const Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  OnRecord on_record_;
  std::unique_ptr<KnownNodes> known_nodes_;
  DeviceKinds device_kinds_{roster_, [this](NodeId node) { return latest_of(node); }};
  RoomHooks hooks_;
  Liaison liaison_;
  Holds holds_;
  Queue queue_;
  Mover mover_;
  Ancestors ancestors_;
  std::unique_ptr<Matcher> matcher_;
  std::unique_ptr<Leases> leases_;
  std::unique_ptr<Flushes> flushes_;
  std::unique_ptr<ParkingLot> lot_;
  std::unique_ptr<Parker> parker_;
  std::unique_ptr<Evictions> evictions_;
  std::unique_ptr<Preemptions> preemptions_;
  std::unique_ptr<Strays> strays_;
  std::unique_ptr<Streaks> streaks_;
  std::unique_ptr<MemoryLimits> memory_limits_;
  std::unique_ptr<KeptHolds> kept_holds_;
  std::unique_ptr<Vigils> vigils_;
  std::deque<Pid> sleepers_;         // See `wake_soon`.
  std::map<Pid, NodeId> kept_from_;  // Waiting processes, and their parents' draining nodes.
  std::vector<std::function<void(Result<Occupancy>)>> surveys_;
  Counts booked_;           // By the last survey for a stray,
  Instant booked_until_{};  // and for how long that is believed.
  std::map<Pid, Way> ways_back_;
  std::uint64_t survey_round_ = 0;
  Timer wake_timer_, survey_timer_;
};

}  // namespace vproc::room
