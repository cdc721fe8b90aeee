// All that a daemon and a job's agent say to each other about real programs. docs/internals/native.md,
// "Inside", tells the story.
//
// The daemon never waits. It sends a process's State whenever that changes, and the agent acts on the latest.
// The agent sends most calls one way. A message that names an `Answer` is a question: the agent then does
// nothing else until `Answered` comes.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/host_port.h"
#include "base/timers.h"
#include "files/protocol.h"
#include "likeness/file_use.h"
#include "likeness/marks.h"
#include "streams/attachment.h"
#include "streams/launcher.h"
#include "streams/terminal.h"
#include "ties/places.h"
#include "vproc/kernel.h"

namespace vproc::bridge {

// Names a process on one channel. A PID would not do: a process may return while its old copy is still here.
// The daemon chooses even keys, and the agent chooses odd ones, for the children that it forks.
using Key = std::uint64_t;
using StreamKey = std::uint64_t;  // Chosen by the daemon.
using IoKey = std::uint64_t;      // Within a process. Those that arrived with it are numbered from 1.

struct Answered {
  std::string answer;  // Encoded.
};

// ---- Streams

// The daemon keeps a stream open for the agent until each of these has been given back.
struct Grant {
  StreamKey key = 0;
  Description::Kind kind = Description::Kind::null;
  bool readable = false, writable = false, terminal = false;
  std::uint32_t type = 0;    // The S_IFMT bits.
  std::string device;        // As in Provenance.
  bool may_be_list = false;  // See Streams::withheld_input.
};

struct GiveBack {
  StreamKey stream = 0;
  std::uint64_t grants = 0;
};

// Whether a program may have the real thing in place of a proxy.
struct Loan {
  int descriptor = -1;      // The agent's own.
  bool needs_pipe = false;  // It may, if the agent offers a kernel pipe to hold the stream's bytes.
  std::optional<ClientsOutput> clients_output;
  Key grantor =
      0;  // It changes when the daemon drops every grant, as it does with the job's last program here.
};

struct Spread {};  // The job has sent its first process or file away: see process/shared_watches.h.

struct RecallOutputs {};  // As StreamHooks::recall_outputs.
struct OutputsRecalled {};

struct OfferPipe {
  struct Answer {
    int descriptor = -1;
  };
  StreamKey stream = 0;
  files::AdoptedFile read_end, write_end;
};

// In BecomeShell, this plus an access mode stands for /dev/null, which needs no grant.
inline constexpr StreamKey first_null_key = UINT64_MAX - 3;

// For the agent's descriptors that are behind the job's streams.
struct ListHomes {
  using Answer = std::vector<int>;
  bool only_in_doubt = false;  // See Streams::read_ends_in_doubt.
};

struct FindFile {
  using Answer = std::optional<Grant>;
  int descriptor = -1;
  int flags = 0;
};

struct AdoptFile {
  using Answer = std::optional<Grant>;
  files::AdoptedFile file;
  int flags = 0;
  Provenance provenance;
};

struct WatchOffsets {  // As StreamHooks::watch_offsets.
  std::vector<int> descriptors;
};
struct OffsetMoved {
  int descriptor = -1;
};

// As Streams::seek_keeper.
struct SeekKeeper {
  static constexpr std::size_t most_outstanding = 1 << 16;
  std::uint64_t id = 0;
  LogName log;
};
struct KeeperFound {
  std::uint64_t id = 0;
  bool is_here = false;
};

struct DescribeLog {  // As StreamHooks::describe_log.
  std::uint64_t id = 0, inode = 0;
};
struct LogDescribed {
  std::uint64_t id = 0;
  int error = 0;
  OpenFileStatus log;
};

struct NoteLock {
  StreamKey file = 0;
};
struct AdoptPipe {
  using Answer = std::optional<Grant>;
  files::AdoptedFile end;
  Direction side = Direction::in;
  // All of ListHomes's descriptors that are its ends. The home may have let go of either since, and a pipe
  // with two homes would be cut in two.
  std::vector<int> same_pipe;
};

// From a pseudo-terminal that a program has made. SIGHUP also continues whoever is stopped.
struct TerminalSignal {
  Scope target;  // A process or a group.
  std::uint8_t signal = 0;
};

// The answer to each of those, once the signal has reached its targets.
struct TerminalSignalled {};

struct OpenTerminal {  // The job's.
  using Answer = std::optional<Grant>;
};

// ---- Calls on streams. Each is one of Io's.

namespace io {
struct Read {
  std::uint64_t limit = 0;
};
struct Write {
  std::string data;
  WriteTerms terms;
  RestOfWrite rest;
};
struct Await {
  Direction direction = Direction::in;
};
struct CountInput {};
struct Blocking {
  std::optional<bool> makes_nonblocking;
};
struct Seek {
  std::int64_t offset = 0;
  int whence = 0;
};
struct Lock {
  int how = 0;
};
struct GetTerminal {};
struct SetForeground {
  std::uint32_t group = 0;
  ForegroundStep step = ForegroundStep::only;
  bool is_shell = false;
};
struct SetModes {
  std::optional<TerminalModes> modes;
  bool discard_input = false;
};
struct SetWindow {
  WindowSize window;
};
}  // namespace io

struct IoRequest {
  StreamKey stream = 0;
  std::variant<io::Read, io::Write, io::Await, io::CountInput, io::Seek, io::Lock, FileCall, io::GetTerminal,
               io::SetForeground, io::SetModes, io::SetWindow, io::Blocking>
      operation;
  bool may_wait = true;
  bool heeds_mode = false;
  bool raises_sigpipe = true;
};

// The daemon takes the call as far as it can go without waiting, and no further until it is polled again. So
// a call that is not `busy` can be dropped or saved with no byte lost.
struct PollIo {
  Key process = 0;
  IoKey io = 0;
  std::optional<IoRequest> request;  // The first time.
  bool interrupted = false;
  SignalMask blocked = 0;  // For a terminal's SIGTTIN and SIGTTOU.
};

struct DropIo {
  Key process = 0;
  IoKey io = 0;
};

enum class IoStage : std::uint8_t {
  ready,        // To be polled.
  busy,         // Being polled, or in flight.
  awaits_core,  // It has made a Vproc call for a terminal.
  stalled,      // In flight to a silent client.
  waiting,      // For data or room.
  done,
};

struct IoOutcome {  // As in IoResult.
  int error = 0;
  std::uint64_t count = 0;
  bool needs_sigpipe = false;
  std::string data;
  TerminalState terminal;
  std::optional<Grant> stream;
};

struct IoNews {
  IoKey io = 0;
  std::uint64_t polls = 0;  // That the daemon has had. News that crossed a later one is out of date.
  IoStage stage = IoStage::ready;
  std::optional<IoOutcome> outcome;  // When it is done.
};

// ---- Writes that have returned already

inline constexpr std::size_t most_flows = 16;  // Of streams that an agent writes behind at one time.
inline constexpr std::size_t most_open_pumps = 32;
inline constexpr std::size_t largest_write_behind = 256 << 10;

struct WantAllowance {
  StreamKey stream = 0;
  std::uint64_t check = 0;  // Unless 0, the stream's home is first asked whether it has a reader and room.
};

// The agent may write this much behind, beyond what it had when it asked.
struct Allowance {
  StreamKey stream = 0;
  std::uint32_t bytes = 0;
  std::uint64_t check = 0;  // The wish's.
  bool is_exact = false;    // See streams::Credit.
};

// Those for pipes. It comes ahead of any news that a pipe's last reader has gone.
struct RecallAllowances {};

struct WroteBehind {
  static constexpr std::size_t most_others = 16;

  Key writer = 0;  // 0 if the agent cannot tell.
  StreamKey stream = 0;
  std::string_view data;
  bool is_shared = true;    // Other programs may come to know of it unseen.
  bool is_paged = false;    // As in streams::Deferred.
  std::vector<Key> others;  // Any of these may have written it instead.
};

// Bytes that a program has written into a proxy with no trap. More follow when the daemon has answered.
struct WroteAstray {
  StreamKey stream = 0;
  std::string data;
};
struct StrayTaken {
  StreamKey stream = 0;
};
inline constexpr std::size_t longest_stray = 8 << 10;

// Asks for the path of the file for which a proxy stands.
struct NameFile {
  std::uint64_t id = 0;
  StreamKey stream = 0;
};
struct FileNamed {
  std::uint64_t id = 0;
  std::string path;  // Empty if its home cannot tell.
  std::uint64_t inode = 0;
};

// ---- Input that is borrowed from a pipe. An agent has one such loan at a time, and numbers them.

struct Borrow {
  std::uint64_t loan = 0;
  StreamKey stream = 0;
  Key reader = 0;  // The likeliest.
  bool is_one_block = false;
};

struct Borrowed {
  std::uint64_t loan = 0;
  std::string_view data;  // Empty if no more will come.
};

struct ReadBorrowed {
  std::uint64_t loan = 0;
  std::uint64_t bytes = 0;  // So far.
  bool is_over = false;
};

// Whether real programs have the ends of a pipe that is in the kernel.
struct FindPipeUsers {
  std::uint64_t id = 0;
  int descriptor = -1;
  bool is_about_leavers =
      false;  // See PipesInDoubt. The streams of those that have ended are given back first.
};

struct PipeUsers {
  std::uint64_t id = 0;
  bool has_reader = true, has_writer = true;
  bool has_leavers = false;
  std::vector<Key> readers;
};

struct DoubtPipe {  // See StreamHooks::doubt_pipe.
  int descriptor = -1;
};

struct OwePipe {  // See StreamHooks::owe_pipe.
  int descriptor = -1;
  bool is_owed = false;
};

// ---- From the daemon, about a process

// Which of Pproc's methods the core is calling. `forget` stands for its destructor.
enum class Order : std::uint8_t { prepare, run, freeze, finish, forget };

struct State {
  Key process = 0;
  Order order = Order::run;
  std::uint64_t freezes = 0;  // So far. A new number, like another order, thaws the process.
  NodeId destination = no_node;
  std::vector<HostPort> cuttable;  // This move may cut connections to these.
  std::string tape;           // If this freeze parks the process: a file to make, and to write its memory to.
  std::uint64_t copying = 0;  // The freeze at which a copy ahead began, until the move is given up.
  bool must_yield = false;
  // Signals stay in the core's queue until they are taken, so those that are left move with the process.
  std::optional<NextSignal> next_signal;
  std::uint64_t signals_taken = 0;  // By TookSignal. If the agent has taken more, `next_signal` is stale.
  SignalMask overtaken = 0;  // Those that were pending when SIGSTOP or SIGKILL found the process running.
  std::optional<Vproc::CallResult> result;
  std::vector<IoNews> ios;
  bool wants_look = false;    // Stands for Pproc::look_around,
  bool wants_weight = false;  // and this for Pproc::weigh.
  bool wants_halted = false;
};

// A signal has just reached the process, and the agent must stop it before handling any later message, which
// may be an effect of that signal. A State follows, and the process stays stopped until then.
struct Hold {
  Key process = 0;
  SignalInfo info;
};

// What the core knows of how a process takes signals. Only the process's host changes it.
struct SignalHandling {
  SignalMask caught = 0, ignored = 0, ignored_in_background = 0, blocked = 0;

  bool operator==(const SignalHandling&) const = default;
  Disposition of(int signal) const;
  void set(int signal, Disposition disposition);
};

// A Program, as a message.
struct Launch {
  std::string path;
  std::vector<std::string> arguments, environment;
  std::string directory;
  std::uint32_t umask = 022;
  std::vector<ResourceLimit> limits;
  int niceness = 0;
  std::string scheduling;
  std::vector<int> descriptors;  // In order. Each has a stream among those that go with this.
  Box<SubmittedScript> script;

  static Launch of(Program program, std::vector<Stream>& streams);
  // Empty if the streams do not fit the descriptors.
  std::optional<Program> into_program(const std::vector<Stream>& streams) &&;
};

// A shell's request, or what an agent saved. Only an agent reads the latter.
using Origin = std::variant<Launch, std::string>;

// A State follows. A copy that was started from an outline gets a second Start, with the rest.
struct Start {
  Key process = 0;
  Pid pid;
  NodeId node = no_node;
  SignalHandling handling;
  Origin origin;
  std::vector<std::pair<Grant, Loan>> streams;
  // For each thread: 0, or one more than the index of the stream on which it has a call set aside.
  std::vector<std::uint64_t> unanswered;
  bool is_tenant = false;         // It runs under a `need`.
  std::set<std::string> counted;  // As in Tenancy.
  bool has_way_back = false;   // To the queue. If this machine cannot start it, the agent says CouldNotStart.
  std::optional<Alarm> alarm;  // That a managed process had.
  bool is_model = false;       // As in Compared.
  std::set<std::string> tags;  // As in FileCompared.
  bool uses_job_control = false;
  bool may_get_receipt = false;  // So each FIFO that it makes or opens must be seen.
  bool has_spread = false;       // As after a Spread.
  // These are the same in every Start.
  std::optional<ties::Places> places;
  bool may_copy_ahead = false;
};

// ---- From the agent, about a process. Most stand for a method of Vproc.

struct Facts {
  Key process = 0;
  std::int32_t real_pid = 0;
  bool is_busy = false;
};

struct Metered {
  Key process = 0;
  Footprint footprint;
  std::uint64_t move_cost = 0, anonymous_memory = 0;  // As in Pproc.
};

// What keeps the process on this node. It is empty once nothing is known to.
struct Stays {
  Key process = 0;
  std::string why;
};

struct Weighed {
  Key process = 0;
  Weight weight;
};

struct Executed {
  Key process = 0;
  std::string command;
  std::string path;  // Of its file, if it is under a need on its job's model.
};

// The process has executed that file, and does not begin until it is sent Compared: see likeness/comparer.h.
struct Compare {
  Key process = 0;
  std::string directory, logical_directory, path;
};
struct Compared {
  Key process = 0;
  bool is_alike = true;
  bool is_model = false;  // This machine is the job's and lacks no mount, so the agent need not ask again.
};

// The process is about to use that path. If this machine differs there, the daemon sends it away if it
// `may_leave`, or ends it if it is stuck.
struct CompareFile {
  Key process = 0;
  likeness::FileUse use;
  bool may_leave = true;
};
struct ChangesFile {  // On this machine's own disk: see likeness/changes.h.
  Key process = 0;
  std::string path;
};
struct FileCompared {
  enum class Outcome : std::uint8_t { alike, differs, extra_program, unknown };
  Key process = 0;
  likeness::FileUse use;
  Outcome outcome = Outcome::alike;
  bool is_model = false;       // As in Compared.
  std::set<std::string> tags;  // The outcome holds for all processes that are given the same.
  std::string served_folder;   // Unless it is empty, so does all that is below this.
};

// A process has one of these under way at a time: see likeness/mark_exchange.h.
struct WantMarks {
  Key process = 0;
  likeness::MarksWanted wanted;
};
struct MarksGiven {
  Key process = 0;
  bool is_for_tags = false;
  likeness::Marks marks;
};

// The agent has locked a file of its own making: see likeness/lock_witnesses.h.
struct ProbeLock {
  static constexpr long most_outstanding = 64;
  std::string path;
  bool is_of_records = false;
};
struct LockProbed {
  std::string path;
  std::optional<bool> is_seen;
};

// One of the mounts that the job has made on this node, or nothing if none is left.
struct Mounted {
  std::string path;
};

struct SetHandling {
  Key process = 0;
  SignalHandling handling;
};

struct SetChildFlags {
  Key process = 0;
  bool no_stop_signals = false, no_zombies = false;
};

struct SetParentDeathSignal {
  Key process = 0;
  std::uint8_t signal = 0;
};

struct NoteSignal {
  Key process = 0;
  std::uint8_t signal = 0;
  SignalNews news = SignalNews::handled;
};
struct NoteKeyLook {  // As Kernel::note_key_look.
  Key process = 0;
};

struct NoteFifo {  // As Kernel::note_fifo.
  Key process = 0;
  std::string path;
  bool is_made = false;
};

struct SetUser {
  Key process = 0;
  UserIds user;
};

struct Note {
  Key process = 0;
  TieNews news;
};

struct AddNotice {
  Key process = 0;
  std::string text;
  bool forbids_success = true;
};

// Of State::next_signal.
struct TookSignal {
  Key process = 0;
  std::uint8_t signal = 0;
};

struct TakeSignal {
  using Answer = std::optional<SignalInfo>;
  Key process = 0;
  SignalMask wanted = 0;
};

struct Raise {
  struct Answer {};  // The State that comes with it says whether the process has been stopped.
  Key process = 0;
  std::uint8_t signal = 0;
};

// Like a wait that finds nothing, it is followed by a State when a child has changed.
struct WhichEnded {
  struct Answer {
    std::vector<Pid> ended, strangers;
  };
  Key process = 0;
  std::vector<Pid> children;
};

// Asks after any process, wherever it is. The answer is Probed, and may take as long as a node's verdict.
struct Probe {
  static constexpr std::size_t most_outstanding = 64;
  std::uint64_t id = 0;
  Pid pid;
};

struct Probed {
  enum class State : std::uint8_t { alive, zombie, gone, unknown };
  std::uint64_t id = 0;
  Pid pid;  // Whole.
  State state = State::unknown;
};

struct Identify {
  struct Answer {
    Pid ppid;
    bool is_sure_of_ppid = false;
    Pgid pgid;
    Sid sid;
  };
  Key process = 0;
};

struct Fork {
  struct Answer {
    std::optional<Error> error = Error::interrupted;
    Pid child;
    NodeId place = no_node;  // Where the child should run the program that it executes.
  };
  Key process = 0, child = 0;
  SignalMask deferred = 0;  // Pending signals that the agent knows of, and that the process cannot take yet.
  NodeId seat = no_node;    // As in Birth.
  bool as_sibling = false;
  std::uint8_t exit_signal = SIGCHLD;
  std::vector<SignalInfo> shared;  // The child gets these too: see process/fork_signals.h.
  std::uint32_t thread = 0;
};

struct Wait {
  struct Answer {
    std::optional<Error> error;
    std::optional<Waited> child;  // With neither, a State comes when it is worth asking again.
    bool was_last = false;        // The process has no child left.
  };
  Key process = 0;
  WaitFor what;
};

// Has the process moved to the home of an open file, where it gets the real descriptor. The agent asks again
// and again, until the process has gone or the answer is a refusal.
struct VisitHome {
  struct Answer {
    std::optional<std::string> refusal;
    int descriptor = -1;      // With a refusal, if the home has come to this node: the agent's own, on loan.
    bool is_far_log = false;  // Its appends must be sent to the log's keeper.
    bool is_here = false;     // The home is this node.
  };
  Key process = 0;
  StreamKey stream = 0;
  bool takes_descriptor = false;
};

// For a far file that the process writes much. If it runs under a `need`, the file is asked to come here.
struct FetchFile {
  struct Answer {
    int descriptor = -1;  // Once it has come: the agent's own, on loan.
  };
  Key process = 0;
  StreamKey stream = 0;
};

namespace call {
struct Kill {
  Scope target;
  int signal = 0;
  std::optional<std::uint64_t> value;
  SignalForm form;
};
struct SetGroup {
  std::uint32_t pid = 0, pgid = 0;
};
struct SetSession {};
struct Migrate {  // The caller.
  NodeId to = no_node;
};
struct Inspect {
  std::uint32_t pid = 0;
};
struct InspectGroup {
  std::uint32_t pgid = 0;
};
struct ReportExec {};
struct SetSubreaper {
  bool is_subreaper = false;
};
struct AskForPpid {};
struct AskIfOrphaned {};
}  // namespace call

// Its result comes in a State.
struct Call {
  Key process = 0;
  std::variant<call::Kill, call::SetGroup, call::SetSession, call::Migrate, call::Inspect, call::InspectGroup,
               call::SetSubreaper, call::AskForPpid, call::AskIfOrphaned, Sought, call::ReportExec>
      what;
};

// The process has executed vsh. The agent forgets it, and a managed shell takes its place.
struct BecomeShell {
  Key process = 0;
  Launch program;
  std::vector<StreamKey> streams;
  SignalMask ignored = 0;
  std::vector<SignalInfo> pending;  // In the kernel. They came before those that the core still has.
  SignalMask blocked = 0;
  std::optional<Alarm> alarm;
};

// None of the program has run.
struct CouldNotStart {
  Key process = 0;
  int error = 0;
};

struct Exit {
  Key process = 0;
  Status status;
  bool is_in_pid_namespace = false;  // There, the job's own signals do not pass through the core.
};

// Sent once, with all that the program has used.
struct AddUsage {
  Key process = 0;
  Usage usage;
};

// The agent has obeyed the State that asked for this, and has sent all that the process had written by then.
struct Halted {
  Key process = 0;
};

// The real process is gone, and the agent has forgotten it.
struct Finished {
  Key process = 0;
  std::optional<Status> real_end;  // As the kernel reported it.
};

// ---- Moves

struct Image {
  std::string body;
  std::vector<StreamKey> streams;
  std::vector<IoKey> unanswered;  // For each thread. 0 for none.
  bool is_outline = false;        // The process is to run on while its memory is copied ahead.
  SignalMask fatal_signals = 0;   // As in Pproc.
};

// More of a tape has been written.
struct Taping {
  Key process = 0;
};

// The end of Order::freeze or of Order::prepare.
struct MoveReply {
  Key process = 0;
  std::uint64_t freezes = 0;
  std::optional<std::string> refusal;
  Image image;  // After a freeze.
};

// The destination's agent asks for memory a chunk at a time, and the two daemons pass these on. A transfer
// has the number of the source's freeze at which it began.
inline constexpr std::uint64_t chunk_size = 256 << 10;
inline constexpr std::uint64_t longest_chunk_head = 64 << 10;
inline constexpr std::uint64_t chunks_in_flight = 16;

struct WantChunk {
  Key process = 0;
  std::uint64_t transfer = 0;
};

struct Chunk {
  Key process = 0;
  std::uint64_t transfer = 0;
  std::string_view head, bytes;
};

// The end of copying ahead.
struct Copied {
  Key process = 0;
  std::uint64_t transfer = 0;
  bool has_caught_up = false;  // Otherwise the process has executed another program.
};

inline constexpr std::size_t most_descriptors = 1 << 15;  // Of streams, in an image or a new shell.
inline constexpr std::size_t longest_command = 1024;
std::string command_line(const std::vector<std::string>& arguments);

}  // namespace vproc::bridge
