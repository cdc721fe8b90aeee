// One node's share of the process layer, as seen by the layers above it. It touches no socket, clock or
// thread. Callbacks may run before the call returns, and never after the Kernel is destroyed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/memory_account.h"
#include "link/barrier.h"
#include "link/post.h"
#include "vproc/backlogs.h"
#include "vproc/notice.h"
#include "vproc/tenancy.h"
#include "vproc/undertaking.h"
#include "vproc/vproc.h"

namespace vproc {

struct Core;

struct KernelOptions {
  std::uint32_t serials = 1U << serial_bits;  // How many PIDs this node may give out.
  std::uint64_t serial_offset = 0;            // Moves the place where it starts among them.
  std::uint32_t signal_queue = 1U << 16;
  std::uint32_t max_residents = 250'000;
  // Of this node's memory, for one user. See MemoryAccount.
  std::size_t user_memory = std::size_t{4} << 30;
  std::size_t image_window = 256 << 10;  // See LargeImages.
  std::size_t fanout = 32;
  std::size_t most_machines = Machines::most_in_mesh;  // That a wave reaches in one crossing.
  std::uint64_t seed = 0;
};

// The first process of a job has ended.
struct LeaderExit {
  JobId job;
  Status status;
  // Every process of the job ended before its parent did, so none is left and await_job_end is not needed.
  bool job_ended = false;
  Uid uid{};                      // The job's.
  bool was_told_to_end = false;   // As in its pvproc.
  std::vector<JobId> overlapped;  // As in its Job.
};

// The first of a process's pending signals, and the numbers of those behind it.
struct NextSignal {
  SignalInfo info;
  SignalMask others = 0;
};

// What the core tells and asks the layers above it. All are optional.
struct KernelHooks {
  // Kernel::is_ready has just become true.
  std::function<void()> ready = [] {};
  // Where a placeable child should start.
  std::function<NodeId(const Vproc& child, const Birth&)> place;
  // The nodes that carry well over their share.
  std::function<NodeSet()> crowded = [] { return NodeSet(); };
  // A job's first process has its cause of death. Gives the status that it is to end with.
  std::function<Status(const Vproc& leader, Status)> leader_dying;
  // Runs on the node where the leader ended. A leader that is lost with its node causes no call.
  std::function<void(const LeaderExit&)> leader_exited;
  // A job's first process has stopped or been continued, other than by Ctrl-Z. `changes` counts those times.
  std::function<void(const Job&, std::uint32_t changes, bool is_stopped)> leader_changed;
  // Of a draining node: whether it admits nobody any more, not even a process that goes to a thing here.
  std::function<bool()> is_sealed = [] { return true; };
  // Its exit is told once `go_on` has been called, or at a SIGKILL.
  std::function<void(Pid, std::function<void()> go_on)> tied_process_ended = [](Pid, const auto& go_on) {
    go_on();
  };
  // While it says so, this node agrees to no move of the job's leader. Kernel::review_arrivals asks again.
  std::function<bool(JobId)> shuts_out_leader = [](JobId) { return false; };
  // A job's first group is orphaned, but a client at a terminal stands as its parent. So SIGTSTP does stop a
  // member, as an editor expects, and the client is to be told. So it is of a leader's SIGSTOP to itself.
  std::function<void(JobId, int signal)> first_group_stops = [](JobId, int) {};
  // A leader of a session, and not of a job, has ended here.
  std::function<void(Sid)> session_leader_exited;
  // A move is being committed. What the hook changes in the process's extras goes with it.
  std::function<void(Vproc& process, Incarnation to)> leaving;
  // A process has moved here, or was reported to its parent here as killed by node failure.
  std::function<void(const Vproc& process, NodeId from)> moved;
  std::function<void(Pid process, JobId job, NodeId node)> lost;
  // A parent here has the status of a need's command, or has lost a child that may have been one.
  std::function<void(const Job&, Pid child, Incarnation host, Status, const Usage&)> need_ended;
  std::function<void(Pid child, Pid subreaper)> adopted;
  // An orphan was last heard of on a node that has died. It may also have ended, or left, just before.
  std::function<void(JobId job, NodeId node)> perhaps_lost = [](JobId, NodeId) {};
  // A need has been lost for good: process/lost_work.h. The node may be no_node.
  // Writes a running need's Tenancy::skip_mark.
  std::function<void(const Job& job, const std::string& mark, const std::string& names,
                     std::function<void()> done)>
      record_skip;
  std::function<void(JobId job)> work_lost = [](JobId) {};  // See process/lost_work.h.
  // A job now has, or no longer has, processes here whose parent is init. Its leader does not count.
  std::function<void(JobId, bool has_orphans)> orphans_changed;
  // The processes have had their slices for this turn. Nothing about them changes until the next.
  std::function<void()> turn_ending = [] {};
  // Calls `done`, perhaps at once, when others would know of this node's orphans were it to die.
  std::function<void(std::function<void()> done)> await_orphans_known = [](const auto& done) { done(); };
  // For the layer that keeps jobs' records. It calls `stored` once the notice can no longer be lost.
  std::function<void(JobId, const Notice&, std::function<void()> stored)> noticed;
  // For the layer that owns descriptors. Runs `action`, which restores or ends pprocs, and gives a way to
  // await the streams' homes' word that they know what those hold and have closed; null if they know already.
  // Until then a move's source keeps its frozen copies, and a parent does not hear of an exit.
  using Confirm = std::function<void(std::function<void()> done)>;
  std::function<Confirm(const std::function<void()>& action)> watch_holdings = [](const auto& action) {
    action();
    return Confirm();
  };
  // The same for all that the job's processes hold here now. None of them leaves before that.
  std::function<Confirm(JobId)> unconfirmed_holdings = [](JobId) { return Confirm(); };
  // Processes of the job have come from `source`, and the results of `watch_holdings` for them still live.
  // Unless it is null, the result is called once the source has been told to let go of its copies.
  std::function<std::function<void()>(Incarnation source, JobId)> landing = [](Incarnation, JobId) {
    return nullptr;
  };
  // Runs `action`, which saves a process of the job for a move. If the move is given up, the result is
  // called, unless it is null, once the destination has been told to let go of its copy.
  using OnAbort = std::function<void(Incarnation destination)>;
  std::function<OnAbort(JobId, const std::function<void()>& action)> saving = [](JobId, const auto& action) {
    action();
    return OnAbort();
  };
  Backlogs* backlogs = nullptr;  // That layer's too.
  // Called, perhaps many times, for a process that is about to end or to leave this node. Gives a debt that
  // it incurs by doing so, or 0.
  std::function<Debt(Vproc& leaving)> last_debt;
  // The same, for one that is about to be seen elsewhere: by a signal, a move or its placement.
  std::function<Debt(Vproc& actor)> debt_of_act;
  std::function<bool(const Job&)> holds_output;  // For ProcessRow::is_beside_output.
  // An undertaking's runner has ended, and its exit waits for `done`.
  using Receipts = std::vector<std::string>;
  struct Outcome {
    Receipts receipts;        // They are due if the undertaking proves to be finished.
    bool has_failed = false;  // Its status of 0 becomes 1.
  };
  struct RunEnd {
    Status status;
    bool was_cut_short = false;  // It may have saved its work just now.
    Doubt doubt = Doubt::none;
  };
  std::function<void(const Vproc& runner, RunEnd, std::vector<std::string> pledges,
                     std::function<void(Outcome)> done)>
      record_end;
  // It has proved so, by the end of that process.
  std::function<void(const Vproc& last, const Receipts&, std::function<void()> done)> issue_receipts;
  // In a job that may be run again, a running attempt of `need --retry` has lost that process, perhaps to
  // node failure. With this hook the core leaves the attempt alive.
  std::function<void(const Vproc& attempt)> attempt_orphaned;
  // A job that has attempts runs these.
  std::function<void(JobId, const ModelsPrograms&)> models_programs_seen;
  // A signal has reached a process here, whatever then becomes of it. It may only wake that process.
  std::function<void(const Vproc& process, const SignalInfo&)> signalled;
  // Reads a clock that runs during a turn, by which jobs share the node. Without one, all slices count alike.
  std::function<Instant()> clock;
  // For what only real programs see: when a process was born, and its alarm.
  std::function<Duration()> wall_clock = [] { return Duration(); };
  std::function<JobClock()> job_clock = [] { return JobClock(); };
  // One piece of work for this job has kept the node from all else for that long, which is more than `stall`.
  static constexpr Duration stall = 100ms;
  std::function<void(const Job&, Duration)> stalled;
  // A real program here has used more of the processor, or its memory has changed by that many bytes.
  std::function<void(const Vproc& process, std::uint64_t more_cpu_us, std::int64_t more_memory)> metered;
  TieKeeper* ties = nullptr;  // Without one, all machines are taken to be alike.
  std::function<void(const Vproc&, const Sought&, TieKeeper::OnSought)> seek_stream_lock;  // Used only then.
  RoomKeeper* room = nullptr;
};

class Kernel {
 public:
  Kernel(Roster& roster, Timers& timers, Post& post, Barrier& barrier, const KernelOptions& options);
  ~Kernel();
  // Ends every pproc, for a driver whose hosts must be destroyed first. Nothing else may follow.
  void destroy_pprocs();

  KernelHooks& hooks();
  void add_host(HostKind kind, Host& host);

  // Gives up to `slices` runnable processes a slice each. False if it stopped because they took too long.
  bool run(std::size_t slices);
  // Once a turn, after the last `run`: sends off the children that were forked to start elsewhere.
  void place_children();
  bool has_work() const;

  // A new incarnation gives out no PID until it has its records back.
  bool is_ready() const;
  // Starts a job, in a new session and group. `job.id` is filled in. The leader first runs in a later
  // `run`, so the caller can still reserve the ID.
  Result<Vproc*> start_job(Job job, std::unique_ptr<Pproc> leader);
  // Keeps the leader of a job that has only just been started from running. Signals still reach it.
  void hold_back(JobId job);
  void let_go(JobId job);
  // Instead of that: lets it move, and it runs once it has; or ends it before it has run.
  void let_move(JobId job);
  void cancel_start(JobId job, Status status);
  // Keeps a job's ID from being reused, while this node lives. Calls are counted.
  void reserve(JobId job);
  void unreserve(JobId job);
  // Calls `done` once every claim that this node has made so far, reservations included, is acknowledged.
  void await_claims(std::function<void()> done);
  // Calls `done` once no process of the job is left. `leader_gone` says that the leader is known to have
  // ended, which makes nodes report promptly rather than at leisure.
  void await_job_end(JobId job, bool leader_gone, std::function<void()> done);
  // Adds a notice to the job's record. If a process of the job is on this node, the job is not seen to end
  // before the notice is stored, though no process waits for that. If none is, or if the notice must outlive
  // this node's death in the next moment, hold back whatever it explains until `stored` is called.
  void add_notice(
      JobId job, const Notice& notice, std::function<void()> stored = [] {});

  // For a notice that may yet come, of a job that has a process here. It is not seen to end until the result
  // is called.
  std::function<void()> expect_notice(JobId job);

  // The ID of whoever has this number now, or else one that matches nobody. A caller that may repeat a kill
  // must ask this first, so that all its attempts mean the same target. The view is for Kill::begun_in.
  void resolve(Scope scope, std::function<void(Pid, ViewNumber)> done);
  // Sees the call through: it waits for a silent node's verdict, and reachable members get the signal
  // meanwhile. So it never fails retryably; a caller that stops waiting does not know the outcome.
  void kill(RequestId id, const Kill& request, std::function<void(Result<>)> done);
  // With `force`, it leaves its machine whatever ties it there.
  void migrate(Uid caller, Pid pid, NodeId to, std::function<void(MoveResult)> done, bool force = false);
  // The same for `vp migrate`. A `need --retry` stays with its script, and its attempt moves.
  void migrate_by_hand(Uid caller, Pid pid, NodeId to, std::function<void(MoveResult)> done, bool force);
  // As the keeper of room does. With `since` 0, any incarnation of the node will do.
  void migrate(Pid pid, Incarnation to, MovePurpose purpose, bool force, std::function<void(MoveResult)> done,
               bool is_to_thing = false);
  // For a process that needs something which only that node has. A draining node admits it until it is
  // sealed.
  void send_to_thing(Pid pid, NodeId to, std::function<void(MoveResult)> done) {
    migrate(pid, {to}, MovePurpose::asked, /*force=*/false, std::move(done), /*is_to_thing=*/true);
  }
  // See RoomKeeper.
  void requeue(Uid caller, Pid pid, std::function<void(MoveResult)> done, Box<NeedOrder> order = {},
               std::optional<Uid> operator_id = {});
  // Gives `no_such_process` if the parent has ended, and otherwise its node.
  void bequeath(Pid parent, Bequest bequest, std::function<void(Result<NodeId>)> done);
  // After `patience` it gives `unavailable`, or with `partial` a list with named gaps. The result makes it
  // do so without visiting any more nodes.
  std::function<void()> list(Scope scope, Duration patience, bool partial,
                             std::function<void(Result<Listing>)> done);
  NodeId tracker_of(Pid process) const;
  std::vector<NodeId> hosts_on_record(Pid process) const;  // On that node. Advice only.
  // Advice only, and much cheaper than a list. It answers within `patience`, and names the nodes that had
  // not.
  void take_roll(JobId job, Duration patience, std::function<void(Roll)> done);

  // This node's live processes, in order of PID, and their number.
  std::vector<Vproc*> residents() const;
  // Those that are waiting for a slice, or whose pproc is busy.
  std::vector<Vproc*> running() const;
  MemoryAccount& memory_of(Uid user);
  Pproc& pproc_of(Vproc& resident) const;
  static std::optional<NextSignal> next_signal(const Vproc& resident);
  static void put_back_signal(Vproc& resident, const SignalInfo& taken);  // It is the next again.
  Vproc* find(Pid resident) const;
  // The first is null for most processes. The second makes the record.
  static const Ties* ties_of(const Vproc& resident);
  static Ties& change_ties(Vproc& resident);
  // Whether it is a job's first process, which has no child and has not asked to be anywhere.
  static bool is_fresh_leader(const Vproc& process);
  // It is higher than that of its parent, of its elder siblings, and of all that its first node forked
  // earlier.
  static std::uint64_t birth_order_of(const Vproc& resident);
  static bool is_running(const Vproc& resident);
  static bool is_stopped(const Vproc& resident);
  static bool has_died(const Vproc& resident);
  static bool has_finished(const Vproc& resident);  // Its host has also wound it up.
  static Status death_of(const Vproc& dead);
  // To whom the SIGSTOP that holds the process was sent, if one does.
  static std::optional<SignalInfo::Audience> sigstop_of(const Vproc& resident);
  static const Tenancy* tenancy_of(const Vproc& resident);  // Null for most processes.
  static Attempt& attempt_of(Vproc& tenant);                // In its Tenancy.
  static Usage usage_of(const Vproc& resident);
  static void set_tenancy(Vproc& resident, std::optional<Tenancy> tenancy);
  static const Parked* parked_as(const Vproc& resident);  // Null for most processes.
  static void set_parked(Vproc& resident, std::optional<Parked> parked);
  // Whether its pproc may be parked or unparked just now: it is not ending, executing or frozen for a move.
  static bool is_at_rest(const Vproc& resident);
  static void shed(Vproc& resident);  // See Pproc::shed. Not from inside a pproc's method.
  // Makes it the runner of an undertaking. See undertaking.h.
  static void pledge(Vproc& resident, std::string pledge, const std::vector<std::uint64_t>& outside_pipes,
                     bool replaces_earlier);
  // After that. Of needs inside each other, only the outermost's count.
  static void name_outputs(Vproc& runner, std::vector<std::uint64_t> digests, bool may_be_overlapped);
  static std::span<const std::uint64_t> outputs_of(const Vproc& resident);
  // It has read from that pipe, or with 0 from a stream that no undertaking can call its own.
  static void note_input(Vproc& resident, std::uint64_t pipe);
  // It has made a FIFO, or opens one to read. One that its undertaking has not made is input from outside.
  static void note_fifo(Vproc& resident, std::string_view path, bool is_made);
  // Its read of a withheld stdin was taken for a look for a key, and interrupted. Its needs' runners are
  // told.
  void note_key_look(const Vproc& resident);
  static bool has_had_key_look(const Vproc& runner);
  // Whether its job has a need on this node, queued or with an attempt, that is neither it nor its child.
  static bool is_beside_another_need(const Vproc& resident);
  bool is_reporting_exit(Pid ended) const;  // It has left this node, and its parent's has yet to answer.
  const Vproc* awaiting_receipt(Pid runner) const;  // Null once its exit waits no longer.
  // It gets SIGKILL when its parent ends, which Vproc::set_parent_death_signal cannot undo.
  static void make_die_with_parent(Vproc& resident);
  // Whether its job has had Ctrl-C, or the like.
  static bool is_interrupted(const Vproc& resident);
  static bool has_had_sigkill(const Vproc& resident);
  static bool is_job_killed(const Vproc& resident);    // By a SIGKILL that spares nothing.
  NodeId node_of_parent(const Vproc& resident) const;  // A hint. no_node for an orphan.
  const Vproc& eldest_ancestor_here(
      const Vproc& resident) const;  // Itself, if its parent is not on this node.
  static bool has_living_children(const Vproc& resident);
  // The process waits for room, or for a need. Each ancestor here then does, until it collects that child.
  Timers& timers() const;
  static bool is_undertaken(const Vproc& resident);  // It is part of the command of a `need -o`.
  void note_need(const Vproc& resident);
  static bool waits_for_need(const Vproc& resident);
  bool has_orphaned_work(JobId job) const;  // On this node. Its loss would count, and no parent would hear.
  std::size_t resident_count() const;
  std::size_t residents_of(Uid user) const;
  bool has_processes(JobId job) const;          // On this node.
  bool has_lost_copy(JobId job) const;          // See Departures.
  bool has_or_expects_leader(JobId job) const;  // It is here, or this node has agreed to its move.
  void review_arrivals();
  // For the layer that owns descriptors. `debt_of` gives 0 for a debt that is safe.
  Debt debt_of(Vproc& resident) const;
  bool debt_holds_up_exit(Vproc& resident);  // If so, it will be woken.
  static void add_debt(Vproc& resident, Debt debt);
  // Whether it, or an ancestor before forking it, has chosen a terminal's foreground group.
  // Gives the alarm that it had. The core raises SIGALRM, unless a real program takes the alarm over first.
  static std::optional<Alarm> exchange_alarm(Vproc& resident, std::optional<Alarm> alarm);
  static bool uses_job_control(const Vproc& resident);
  static void note_job_control(Vproc& resident);
  void shrink_to_fit();  // Of the tables that grow while children wait here to be placed.
  // True if stopping this node would lose no process, status or call.
  bool is_dispensable() const;
  // The size of every table, by name. All reach 0 some time after the last job has ended.
  std::map<std::string, std::size_t> census() const;

 private:
  std::unique_ptr<Core> core_;
};

}  // namespace vproc
