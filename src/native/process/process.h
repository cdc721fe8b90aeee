// A real program, in its job's agent. Its threads' stops only wake it: all that touches the core happens in
// `advance`, inside one of Pproc's methods.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "native/move/cut_connections.h"
#include "native/process/device_numbers.h"
#include "native/process/first_openings.h"
#include "native/process/interrupt_state.h"
#include "native/process/open_files.h"
#include "native/process/outside_stop.h"
#include "native/process/seats.h"
#include "native/process/services.h"
#include "native/process/signal_gate.h"
#include "native/process/thread.h"
#include "native/process/throttle.h"
#include "native/process/will.h"
#include "native/trace/filter.h"
#include "native/trace/pins.h"
#include "native/trace/priority_boost.h"
#include "vproc/pproc.h"

namespace vproc::native {

class Departure;
class Startup;
struct Blueprint;

struct ChildHandling {
  bool ignored = false, no_stop_signals = false, no_zombies = false;
};

// Of the routine with which a program answers some calls itself: see calls/own_answers.cc.
struct OwnAnswers {
  enum class Knows : std::uint8_t { nothing, pid, pid_and_only_thread };
  std::uint32_t traps = 0;
  Address page = 0;
  std::uint32_t stubs = 0;
  Knows knows = Knows::nothing;
  bool has_signalled = false, has_tried_restorer = false;
};

// Those of the job's own making. Only calls/terminal.cc changes this.
struct PseudoTerminals {
  bool has_made = false;  // Or its ancestor has.
  bool may_open = false;  // It leads a session, and has held or made one.
  bool had_own = false;   // Its session, or an ancestor's, has taken one.
};

// Whether a program's stats and opens for reading pass the screen: see process/unseen_looks.h.
enum class LookState : std::uint8_t { seen, unseen, wanted };
// Whether it may have its client's own descriptors: see process/lent_outputs.h.
enum class OutputState : std::uint8_t { none, lent, recalled, returning };

// Those of ours that a real process has besides its main one. A copy that a move makes begins without them.
struct ExtraFilters {
  std::uint8_t count = 0;
  bool opens = false;   // Its session may have its own terminal: calls/terminal.cc.
  bool closes = false;  // It has locked a shared file: calls/added_filters.cc.
  DistantKinds logs;    // It has opened a log that is kept elsewhere: calls/logs.cc.
};

// Those that have a proxy, and no filter yet: calls/watching.cc.
struct SteppedNumbers {
  std::set<int> numbers;
  std::uint32_t calls = 0, all_calls = 0;  // At which the process has stopped for them: this time, and ever.
};

// What a move must look for, since /proc shows it too slowly or not at all. The calls that cause it note it.
struct MoveHints {
  bool semaphore = false;  // An eventfd of that kind. Before Linux 6.5, /proc does not tell.
  bool packets = false;    // A pipe of them. Only its write end shows that.
  bool advice = false;     // On some mapping, since the last exec.
};

// What a process's program has turned out to be. Process decides at each exec.
enum class Role : std::uint8_t {
  ordinary,
  to_be_managed,    // It is vsh, or must wait for room, and none of it has run.
  lists_processes,  // It is a tool that does so, and /proc is not the job's own.
};

struct MemoryPolicy {
  static constexpr std::uint64_t most_nodes = 1024;  // As in Linux.
  int mode = 0;
  std::array<std::uint64_t, most_nodes / 64> nodes{};
};

// What it or an ancestor has chosen that lasts through an exec, and that only the call shows: calls/pins.cc
struct Choices {
  std::vector<std::array<std::uint64_t, 5>> options;  // The arguments of each such prctl, in order.
  std::vector<MemoryPolicy> memory_policy;            // The last, if any.
  bool has_class = false;                             // Of scheduling. Otherwise an idle one is the daemon's.
};

// What a child inherits.
struct Traits {
  TrapLevel traps = TrapLevel::processes;
  ChildHandling children;
  bool watches_status = false;  // As in Traps.
  bool shows_fifos = false;     // As Traps::fifos.
  LookState looks = LookState::seen;
  OutputState outputs = OutputState::none;
  std::string command;
  Role role = Role::ordinary;
  // Each of these holds for good once it or an ancestor has done so, and the file that is named sets it.
  bool uses_signalfd = false;  // calls/signals.cc
  bool uses_fifo = false;  // To another node, so all its transfers and closes are trapped: calls/screen.cc
  bool has_changed_user = false;     // calls/identity.cc
  bool has_own_filter = false;       // calls/added_filters.cc
  bool is_in_pid_namespace = false;  // Of the job's making: calls/family.cc
  bool may_have_namespace = false;   // Of its own making or choice: calls/family.cc
  MoveHints hints;
  Choices choices;
  ExtraFilters filters;
  PseudoTerminals terminals;
  Watched watched;
  OwnAnswers own_answers;
  BackgroundShell background_shell;
  Address pi_routine = 0;  // Where calls/locks.cc last mapped its code.
  DeviceNumbers devices;
  std::uint32_t protection_keys = 0;     // A bit for each that it has allocated.
  std::map<PinScope, std::string> pins;  // Why it cannot move.
  GivenFiles given_files;
  // Of removed libraries. It wrote them before a move, so what lay under them is to be had nowhere.
  std::set<Address> overwritten_library_pages;

  std::string why_pinned() const { return pins.empty() ? "" : pins.begin()->second; }
};

// An interval timer that calls/timers.cc slows while its signal is ignored, or comes too fast to be handled.
struct FastTimer {
  int signal = 0;
  Duration interval{};
  bool is_slowed = false;       // Since its signal is ignored.
  Duration handled_interval{};  // What the kernel has otherwise.
  Duration begins_at{};         // On the wall clock.
  std::uint32_t lateness = 0;   // Rises while the next tick is due before each handler has returned.
  Duration uncounted{};  // While it is slowed: the time whose expiries the program has not been told of.
};

// A file that a process has executed, and has run none of.
struct Execution {
  std::string path;
  std::uint32_t words_added = 0;  // By the kernel, ahead of a script's path: its interpreter, and an option.
  bool is_missing = false;        // So another file has been executed in its place, which must never begin.
  // The node whose links and `#!` lines have chosen the binary, until they are known to be the model's.
  NodeId resolved_on = no_node;
};

// How far a real shell has got with `fg`: calls/terminal.cc.
enum class JobControl : std::uint8_t {
  unused,
  has_seen_stop,  // Of a child.
  handing_over,   // It has given the terminal to a group that it may be about to continue.
};

// A call that waits for a file which is in use on another machine. Only calls/file_locks.cc uses this.
struct FileQuest {
  std::optional<Instant> awaits_database_until;
  bool is_leaving_to_map = false;  // So this node's trip is among its accounts.
};

// What the real kernel does not know of a process. A child inherits none of it.
struct Accounts {
  Usage before_moves, children;
  int parent_death_signal = 0;
  bool is_subreaper = false;
  bool has_first_thread_left = false;  // As the program sees it: calls/first_thread.cc
  // Its parent may take it for a child that ends with another signal than SIGCHLD. An exec makes that untrue,
  // and the new program does not begin until the parent knows.
  enum class KnownAs : std::uint8_t { child, clone, executed_clone } known_as = KnownAs::child;
  std::optional<Execution> uncompared;  // With that of the job's model, on whichever machine it is to begin.
  JobControl job_control = JobControl::unused;
  bool has_set_timer = false;  // Of a kind that outlives an exec, and that a placement would lose.
  std::optional<Alarm> alarm;  // As it was last set.
  std::array<Duration, 2> used_at_timers{};  // The processor time when those of `alarm` were set.
  bool has_unseen_interrupt = false;  // Ctrl-C's SIGINT has left the core, and the program has not had it.
  std::map<int, FastTimer> fast_timers;
  std::map<int, int> last_overruns;            // By POSIX timer, for timer_getoverrun.
  std::uint64_t copied_again = 0;              // Bytes that its last move sent twice.
  std::uint64_t nameless_bytes = 0;            // That it sent of nameless files.
  std::vector<std::string> refused_databases;  // It waited in vain for these, and has not got in since.
  int trips_to_map = 0;                        // To where its job maps a file, since it last mapped one.
  Box<SubmittedScript> script;                 // calls/submitted_script.cc
};

// After vfork, a child runs in its parent's memory.
struct MemoryLoan {
  Pid lender;
  Instant since;
  bool is_contended = false;  // Other threads may be running in it.
};

// What matters between a fork and the exec that may follow it.
struct Lineage {
  std::string parents_binary;   // Only where there are several machines.
  std::string missing_program;  // What the execve under way was given: see Execution::is_missing.
  bool is_forked = false;
  InterruptHistory interrupts;
  std::optional<MemoryLoan> loan;
  std::optional<bool> holds_kernel_pipe;  // Known since its last fork.
  bool shares_state = false;              // After a clone that shares memory or tables with another process.
};

class Process final : public Pproc {
 public:
  Process(Services& services, std::unique_ptr<Blueprint> blueprint);
  ~Process() override;

  HostKind kind() const override { return HostKind::native; }
  std::string command() const override { return traits.command; }
  void bind(Vproc& self) override;
  void run() override;
  bool is_busy() const override;
  bool may_be_writing() const;  // After `stop`: some thread has yet to finish the call that it was making.
  void stop() override;
  void look_around() override;
  bool finish() override;
  std::optional<Status> real_end() const override;
  Freeze freeze(NodeId to) override;
  void save(Writer& out, NodeId /*to*/) override { out(image()); }
  void thaw() override;
  Freeze prepare() override;
  std::uint64_t move_cost() const override;

  bridge::Image image() const;                      // Once it is frozen.
  void give_rest(std::unique_ptr<Blueprint> rest);  // After an outline. Null if its image was damaged.

  Traits traits;
  Accounts accounts;
  Lineage lineage;
  // By POSIX timer, on our monotonic clock: the program has been told of no expiry later than this.
  std::map<int, Duration> timers_told_until;
  Seats seats{*this};
  OutsideStop outside_stop{*this};
  CutConnections cut_connections;
  OpenFiles open_files{*this};
  FirstOpenings first_openings{*this};
  Zygote::FilterLoan filter_loan;
  HeldPumps pumps;
  SteppedNumbers stepped;
  OwedReader owed;
  Testator testator;
  std::shared_ptr<Detour> detour;  // With the other forks of its program.
  Circle circle = Circle::none;
  // Until they have returned, which after vfork is when the child has executed a program.
  int clones_under_way = 0;
  int solitary_calls = 0;                // While one is under way, the other threads are held.
  std::optional<int> connecting_socket;  // Goes along if the process is moved to a listener.
  FileQuest file_quest;
  bool must_go_home = false;           // Its call fails unless it can be moved to the home of a descriptor.
  std::vector<Stream> locked_streams;  // See calls/stream_locks.cc.
  SharedRanges shared_ranges;
  std::set<std::shared_ptr<const std::string>> undelivered;  // Of each proxy on which its call has failed.

  Services& services() const { return *services_; }
  RemoteVproc& self() const { return *self_; }
  const ThreadGroup& group() const { return *group_; }
  SignalGate& signals() { return signals_; }
  void wake_within(Duration delay) { wake_timer_.set_within(delay); }

  // The first thread is the leader.
  const std::vector<std::unique_ptr<Thread>>& threads() const { return threads_; }
  bool is_running() const { return !threads_.empty(); }
  bool is_starting() const { return startup_ != nullptr; }
  bool is_in_hand() const { return !startup_ && std::ranges::all_of(threads_, &Thread::is_in_hand); }
  bool may_be_executing() const { return std::ranges::any_of(threads_, &Thread::may_be_executing); }
  pid_t real_pid() const { return threads_.front()->tracee.tid(); }
  // What getpid gives. A tool that lists processes must find itself in /proc, or `pgrep -f` would match
  // itself.
  std::uint32_t own_pid() const;
  const std::string& binary() const;  // Its path when that was first wanted.
  Thread* find_thread(std::int64_t id) const;
  Thread& add_thread(std::uint32_t id, pid_t tid);
  void on_thread_ended(Thread& thread, const Stop& end);
  // A change to the real process is not lost: its settings have been applied, and not yet taken for a move.
  bool is_settled() const;
  bool has_own_terminal() const;  // Its session has, which only this agent knows.
  bool is_stuck_before_exec() const;
  bool is_freezing() const { return freezing_; }
  // While held, a thread parks as soon as it can, and starts no trapped call.
  bool is_held_back() const {
    return stopped_ || freezing_ || errand_ != Errand::none || traits.role == Role::to_be_managed ||
           throttle_.is_paused() || accounts.known_as == Accounts::KnownAs::executed_clone ||
           accounts.uncompared || solitary_calls != 0;
  }

  // Or may do: what it does can then reach other processes unseen. A pipe that it makes later counts only
  // from its next fork, since nobody shares it until then.
  bool holds_kernel_pipe();
  bool may_hold_proxy() const {
    return !traits.watched.empty() || !pumps.held.empty() || !stepped.numbers.empty();
  }
  std::set<Direction> ends_held_of(const procfs::Inode& pipe) const;
  std::unique_ptr<Process> make_child(std::uint64_t clone_flags);
  void on_executed();
  void revise_will();
  void on_compared(bool is_alike);
  // Tells the job's user what the program could not do. `predicate` follows the program's name.
  void complain(std::string_view predicate);
  void tell_of_database(const std::string& path);  // That it was kept out of.
  // At once, and before it is run.
  void on_signalled(const SignalInfo& info);
  // While its strand waits for memory. It may be given a signal, or be killed.
  void take_signals_while_waiting();
  void kill_real();
  // The kernel counts only the time since the last move toward RLIMIT_CPU.
  void hold_to_time_limit() const;
  // Keeps `token` until every call that its threads are making unseen has ended, or has been wound back.
  void leave_kernel(const std::shared_ptr<void>& token);
  void set_child_handling(const ChildHandling& handling);
  void stop_by(int signal);
  void stay_stopped();  // At each step while the core has it stopped.
  // Ends it as `signal` would, but saves it a stop.
  void kill_by(int signal);
  void end_if_fatal(int signal);  // Even while it is held.

  // The core takes one call at a time from a process, and calls on a terminal make some of their own.
  using Reply = std::shared_ptr<std::optional<Vproc::CallResult>>;
  bool can_ask() const;
  Reply ask(const std::function<void()>& start_call);
  std::optional<IoResult> poll_terminal(Thread& thread);

 private:
  bool is_placing() const { return errand_ == Errand::placing; }
  void advance();
  bool note_program(const Lineage& before, bool may_leave);
  bool take_over_from_startup();
  void check_program();
  void compare_program();
  void take_seat(NodeId seat);
  bool may_report_end();
  void give_up_databases();
  void hold_threads();
  void pace();
  void hurry(bool hurried);
  Freeze await_parking();
  bool lends_to_stuck_child() const;
  Freeze give_respite();
  bool is_in_respite();
  void retire(Thread& thread);
  bool is_memory_contended() const;

  Services* services_;
  RemoteVproc* self_ = nullptr;
  std::optional<ThreadGroup> group_;
  Timer wake_timer_;
  SignalGate signals_;
  Throttle throttle_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::unique_ptr<Startup> startup_;
  std::unique_ptr<Departure> departure_;
  std::optional<PriorityBoost> boost_;  // While it is frozen for a move, at either end.
  // In one freeze, the process may be let run several times, so as to close what keeps it here.
  struct Respites {
    int given = 0;
    Instant until;
    Usage used;  // When the last began.
  };
  Respites respites_;
  Reply awaited_reply_;
  std::vector<Io> orphaned_calls_;  // In flight when their threads ended.
  std::optional<Stop> end_;
  int killed_by_ = 0;                  // The signal for which our SIGKILL stands.
  SignalMask fatal_at_departure_ = 0;  // A departure changes the threads' masks.
  mutable std::string binary_;
  std::set<std::string, std::less<>> complaints_;  // Each is made once.
  enum class Comparison : std::uint8_t { unasked, asked, alike, differs } comparison_ = Comparison::unasked;
  bridge::Compare compared_;
  std::optional<NodeId> seat_;  // It is placed there once `compared_` has been found alike.
  bool is_killed_ = false;
  bool is_sent_kill_ = false;
  bool stopped_ = false;
  bool freezing_ = false;
  // Why `awaited_reply_` was asked for, if a program that has just been executed must not begin without it.
  enum class Errand : std::uint8_t { none, placing, reporting_exec } errand_ = Errand::none;
  bool owns_signals_ = false;
};

}  // namespace vproc::native
