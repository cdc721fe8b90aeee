// Requests about jobs.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/named_files.h"
#include "base/timers.h"
#include "client/protocol.h"
#include "jobs/job_record.h"
#include "streams/client_streams.h"
#include "streams/launcher.h"
#include "vproc/types.h"

namespace vproc::client {

inline constexpr Duration max_grace = 24h * 365;

// The first process of a job, which is always a shell: a real program is its `exec "$@"`.
struct Launch {
  static constexpr std::size_t longest_script = 3 << 20;  // The job reads a longer one for itself.
  static constexpr std::size_t longest_input = 3 << 20;

  std::vector<std::string> arguments;  // The shell's own, as for sh(1).
  std::vector<std::string> environment;
  std::string directory;
  std::uint32_t umask = 022;
  std::vector<ResourceLimit> limits;
  int niceness = 0;
  // For messages, and for a node on another machine, which must not take its own /run for the client's.
  std::string host;
  // The directory, the arguments that name files, and the first file of the user's in /tmp that is mentioned
  // anywhere. They have no links in them. Unless the client has the farm's /tmp, as it does in a job, there
  // follow an empty one and the user's names in the client's /tmp.
  std::vector<std::string> own_paths;
  // The text of the file that `arguments` name, if it is for vsh, or if the job is detached.
  std::optional<std::string> script;
  bool heeds_first_line = false;  // As in Briefing.
  std::string input;              // A detached job's stdin.
  bool lacks_input = false;       // That was a pipe, which the job has not been given.
  NamedFiles named_files;         // Only if the job is detached.
};

// Random, and the same on all of one client's connections.
enum class ClientToken : std::uint64_t {};

struct Attached {  // The job's streams lead to this connection.
  JobId job;
  Duration grace;
  std::string output;       // Unless this is empty, its stdout and stderr lead to this file instead.
  std::string output_host;  // As in JobRecord.
  Uid user{};
  std::string output_as_named;  // As in JobRecord.
};
struct StreamFrame {  // Between ClientStreams and Streams. From the client it is a notice.
  static constexpr std::string_view name = "streams";
  using Reply = Done;
  std::string_view bytes;
};
struct Draining {};          // The client should attach through another node.
struct FirstProcessLost {};  // To node failure. Others of the job's processes live on.
// Notices come just before the reply, if the job has any.
using JobEvent = std::variant<Attached, StreamFrame, Draining, Notices, FirstProcessLost>;

// Asked just before StartJob, which cannot be repeated and so must not go to a node that has been drained.
struct MayStart {
  static constexpr std::string_view name = "may run";
  using Reply = Done;
  // For a detached job: the client empties this file, but only once the node has found that it can write it.
  std::string host, output;
};

// The entry of a job's environment with the mask of the signals that it is to ignore from its start.
inline constexpr std::string_view ignored_signals_variable = "VP_IGNORED_SIGNALS=";

// A connection carries one job at a time. It is answered with the first process's status when no process is
// left. A detached job gets `Attached` once its record is safe and it no longer depends on the node, and a
// meaningless reply at once. Never repeat it, except after `unavailable`.
struct StartJob {
  static constexpr std::string_view name = "run";
  using Item = JobEvent;
  using Reply = Status;
  ClientToken client{};
  Launch launch;
  std::string command;  // For listings.
  ClientLayout layout;
  std::vector<SharedLog> logs;
  std::uint64_t plain_path = 0;  // As in Briefing.
  PlacePolicy place = PlacePolicy::automatic;
  Duration grace = 2s;
  bool detached = false;
  std::string output;  // For a detached job: a file to append to. If empty, vp-J.out in its directory.
  std::vector<std::string> needs;  // Each is "PROGRAM: OPTIONS".
  std::string label;               // The job's name.
  // How often it may yet be run again after node failure has killed its first process. The cluster does that
  // for a detached job, and for any other when its client asks.
  std::uint32_t retries = 0;
  std::uint32_t attempt = 1;
  bool has_terminal = false;      // The client ends with one, which may be on none of its standard streams.
  bool has_retry_option = false;  // With no retries, it can then still be resumed.
  // An ended job, and the token with which this client had it last. The new one is that job's next attempt,
  // and takes only the client's streams from this request.
  std::optional<std::pair<JobId, ClientToken>> follows;
  std::string account;  // Empty for the default one.
  room::Priority priority = 0;
  std::string real_output;          // `output` with no links, as the client has it.
  bool allows_loss = false;         // As in JobRecord.
  bool may_overlap = false;         // As in JobRecord.
  std::vector<Prerequisite> after;  // For a detached job.
  bool checks_result = false;       // With `follows`: the client will send ReportResult.

  bool has_attempts() const { return has_retry_option || retries > 0 || attempt > 1 || !after.empty(); }
};

// Fails as that request would be refused, and starts nothing.
struct JudgeStart {
  static constexpr std::string_view name = "judge run";
  using Reply = Done;
  StartJob start;
};

// For a client that has lost the answer to a detached StartJob, and asks the same node. Once that has said
// yes, the job is either listed, with the client's token as its attachment's `session`, or will never begin.
struct SettleStart {
  static constexpr std::string_view name = "settle run";
  using Reply = bool;  // False from any other node.
  NodeId node{};
  ClientToken client{};
};

// For the client of a job that has lost its first process: whether it may ask for the next attempt now,
// beside the needs that still run. `refused` if it never may.
struct MayOverlap {
  static constexpr std::string_view name = "may overlap";
  using Reply = bool;
  JobId job;
};

// From the client of a job that has ended: see cli/result_file.h. The status is not final until this is
// stored.
struct ReportResult {
  static constexpr std::string_view name = "report result";
  using Reply = int;  // The job's exit code.
  JobId job;
  bool has_repeats = false;
};

// Takes the job over from its last client, and is answered as StartJob is. Repeat it after `unavailable`.
struct AttachJob {
  static constexpr std::string_view name = "attach";
  using Item = JobEvent;
  using Reply = Status;
  ClientToken client{};
  JobId job;
};

// The same, for a client that has had the job and has lost its connection. If another client has had the job
// since, the connection is ended, and nothing that was sent after this request is served.
struct ResumeJob {
  static constexpr std::string_view name = "resume";
  using Item = JobEvent;
  using Reply = Status;
  ClientToken client{};
  JobId job;
};

// For a client whose job has ended, and that still has output to append to a file. It is not answered.
struct SeekPermits {
  static constexpr std::string_view name = "seek permits";
  using Item = StreamFrame;
  using Reply = Done;
};

// On a further connection, to the client's own node or to another. For as long as that is open, the client
// has not vanished, though it may be stopped, and its own connection reset or its node dead. It is not
// answered.
struct StandBy {
  static constexpr std::string_view name = "stand by";
  using Reply = Done;
  ClientToken client{};
  JobId job;
};

// On a connection that stands by: its client has exited.
struct ClientExited {
  static constexpr std::string_view name = "client exited";
  using Reply = Done;
};

// Leaves this connection's job to run with no client.
struct DetachJob {
  static constexpr std::string_view name = "detach";
  using Reply = JobRecord;
};

// The client is about to stop itself, or has been continued. A stopped client cannot reconnect, so its job is
// not hung up when its node is lost. It is answered once that is on record, and holds for this connection.
struct ClientStops {
  static constexpr std::string_view name = "stops";
  using Reply = Done;
  bool stopped = true;
};

// A notice, after each change. If the client vanishes, the job is told of no other end of its input.
struct NoteInput {
  static constexpr std::string_view name = "input";
  using Reply = Done;
  bool has_ended = false;
  bool may_have_given = false;  // Any input, which a later client could not give to a next attempt.
  bool operator==(const NoteInput&) const = default;
};

// A notice, after each change.
struct NoteTerminal {
  static constexpr std::string_view name = "terminal";
  using Reply = Done;
  TerminalUse use;
};

// The last such notice from the job's present client.
struct RecallTerminal {
  static constexpr std::string_view name = "recall-terminal";
  using Reply = TerminalUse;
  JobId job;
};

// Ctrl-C, or its like with another signal. It is answered once the signal is delivered; the node then goes
// on to kill what outlasts the grace. Signal 0 only starts the grace again, after the loss of that node.
struct InterruptJob {
  static constexpr std::string_view name = "interrupt";
  static constexpr std::uint32_t unchanged_since = 3;
  using Reply = Done;
  RequestId id;
  JobId job;
  std::uint8_t signal = SIGINT;
  Duration grace = 2s;
};

// What a job that has been told to end or stop is waiting for, as a phrase for its user.
struct ExplainJob {
  static constexpr std::string_view name = "explain";
  static constexpr Duration patience = 150ms;  // With each node of the job.
  using Reply = std::string;
  JobId job;
  // For a caller that has sent it SIGKILL. The phrase is empty unless silent nodes are all that it waits for,
  // and is given only once the kill is on the job's record.
  bool only_silence = false;
};

// For a job whose first client's stdout is a pipe: looks for a process whose node may yet write to that.
struct FindWriter {
  static constexpr std::string_view name = "find writer";
  struct Reply {
    std::optional<Pid> writer;
    std::uint32_t rows = 0;  // How many processes it had to list.
  };
  JobId job;
  Pid likely;  // It is asked first.
};

// If the cluster runs the job again, the reply is the record of the last attempt.
struct WaitJob {
  static constexpr std::string_view name = "wait";
  using Reply = JobRecord;
  JobId job;
};

// After a SIGSTOP or SIGCONT to a job: waits until no failure could make its next attempt forget that. It is
// apart from the signal, so that no later signal waits for the store.
struct ConfirmJobControl {
  static constexpr std::string_view name = "confirm job control";
  using Reply = Done;
  JobId job;
  bool is_stop = false;
};

struct FindLatestAttempt {
  static constexpr std::string_view name = "find latest attempt";
  using Reply = JobId;
  JobId job;
};

// The job that a user means by its `--name`: see jobs/job_names.h.
struct FindNamedJob {
  static constexpr std::string_view name = "find named job";
  struct Reply {
    JobId first, latest;  // Of its attempts.
  };
  std::string label;
};

// Those that are still listed, from the first to the latest. Their progress may be seconds old.
struct ListAttempts {
  static constexpr std::string_view name = "list attempts";
  using Reply = std::vector<JobRecord>;
  JobId job;  // Any of them.
};

// `vp resume`, which first finds the latest attempt. If the cluster has run the job again by itself, its last
// attempt is meant. The reply is the one successor that the attempt ever gets, so this may be repeated.
struct RunJobAgain {
  static constexpr std::string_view name = "run again";
  using Reply = JobId;
  JobId job;
  std::vector<Redo> redos;
};

// `vp priority` and `vp limit`. If the job has been run again, its last attempt is meant. Once a change is
// answered, no room is granted by the former settings. It may be repeated.
//
// Invariant: a change has its revision before it is first sent. So one that was held up, or is repeated,
// never undoes a later one. `steer_job` gets that revision by first asking with no change.
struct SteerJob {
  static constexpr std::string_view name = "steer";
  struct Reply {
    JobId job;
    room::JobSettings settings;
    std::uint64_t next_revision = 0;
  };
  JobId job;
  room::SettingsChange change;
  std::uint64_t revision = 0;
};

struct JobRow {
  JobRecord record;
  std::string waiting_for;  // Empty unless the job is stuck.
  std::optional<Activity>
      activity;  // Empty if no coordinator has said. The record's progress is then seconds old.
};

// One job, or one page of the list, in order of IDs. `list_jobs` gathers the pages.
struct ListJobs {
  static constexpr std::string_view name = "jobs";
  struct Reply {
    std::vector<JobRow> rows;
    std::optional<JobId> next;  // The next page's `from`.
  };
  std::optional<JobId> job;
  JobId from;
};

}  // namespace vproc::client
