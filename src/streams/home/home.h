// The one authoritative record of a pipe or an open file.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/memory_account.h"
#include "streams/home/file_record.h"
#include "streams/home/kernel_pipe.h"
#include "vproc/backlogs.h"

namespace vproc::streams {

using Holders = BySide<absl::btree_set<Incarnation>>;

using LastServed = absl::btree_map<Incarnation, Token>;

// Keeps an end open for holders that the arbiter may yet name. It is dropped as a dead node is.
inline constexpr Incarnation unknown_holder{};

// The jobs that have real programs on this node.
using JobsWithPrograms = std::function<absl::btree_set<JobId>()>;

// The nodes that were told to wait, longest first.
struct Watchers {
  std::vector<Incarnation> queue;
  std::optional<Incarnation> woken;  // Has been told to try again, and has not yet.
};

// See Exposure.
struct PipeExposure {
  bool is_exposed = true;
  bool has_had_early_look = false;       // Since it was last quiet, or got a new reader.
  bool has_given_bytes = false;          // In an answer that no assurance has followed.
  absl::btree_set<Token> found_empty;    // For these requests of our own, which therefore expose nothing.
  std::uint64_t times = 0;               // That it has been exposed.
  absl::btree_set<Incarnation> assured;  // And have not acknowledged a warning since.
  absl::btree_set<Pid> writers;          // Processes here that have written to it.
  std::vector<std::function<void()>> deferred;
};

// See Logs.
struct LogUse {
  // The jobs whose real programs have been given the kernel's descriptor of one of its openings.
  absl::btree_set<JobId> borrowers;
  // Some that are known to have taken the log over from their clients: see FileCall::Kind::take_appends.
  absl::btree_set<JobId> takers;
};

// The descriptor of the job's client that may lead to that log, or 0. See holder/clients_logs.h.
inline int clients_descriptor_of(const Job& job, const LogName& log) {
  if (log.inode == 0) return 0;
  return log.inode == job.clients_files[0]   ? STDOUT_FILENO
         : log.inode == job.clients_files[1] ? STDERR_FILENO
                                             : 0;
}

struct OpenFile {
  std::shared_ptr<File> file;  // Null until an inherited file has been opened again.
  Job job;
  std::string path;               // For people.
  int immovable = 0;              // The errno with which the last attempt to move it failed.
  bool is_locked = false;         // The kernel does not list the locks of every file system.
  std::uint32_t reads_ahead = 0;  // Blocks that are not yet used up or put back: see ReadAhead.
  bool is_fetching = false;       // A call of several steps is under way, so the offset is not the true one.
  enum class Watchers : std::uint8_t { unknown, sought, none } watchers = Watchers::unknown;  // Of its close.
  FileRecord record;
  RecordCopies copies;
  bool seeks_keeper = false;      // It is a log, and nothing is written until Logs has found its place.
  bool is_for_lock = false;       // It has been sent back to its holder to be locked, and seeks no keeper.
  bool was_found_shared = false;  // So no program's start waits for it: see SoleHolders.
  std::shared_ptr<LogUse> log;
  LogName log_name;  // Kept, since a locked file cannot be located.

  bool is_away_from_keeper() const { return is_for_lock && log == nullptr; }  // See LockedLogs.
  bool may_be_clients() const { return clients_descriptor_of(job, log_name) != 0; }
  bool appends_elsewhere() const { return is_away_from_keeper() || may_be_clients(); }
  OrErrno<FilePlace> unless_locked(const OrErrno<FilePlace>& place) const {
    return place && is_locked ? tl::unexpected(EBUSY) : place;
  }
};

struct Home {
  StreamId id;
  std::uint32_t moves = 0;
  // Invariant: every node with a process that holds an end is listed, or the node that the process came
  // from still is. So an end with no holder is closed for good, unless the kernel has it.
  Holders holders;
  BySide<Watchers> watchers;
  ByteQueue bytes;                        // A pipe's.
  Charge charge;                          // For those, to whoever made the pipe.
  std::unique_ptr<KernelPipe> in_kernel;  // Those that follow, if any.
  std::unique_ptr<OpenFile> open;         // Null for a pipe.

  // A pipe's: the last request of each holder that took or added bytes, here and at its former homes. The
  // answer to one of the latter may have been lost with that home.
  LastServed served, served_elsewhere;

  Account account;
  PipeExposure exposure;
  bool is_contended = false;  // A reader has had to wait for a loan.
  bool is_recalling = false;
  std::vector<RequestName> unanswered_closes;  // Until all credit is back.

  // While the home is moving, messages about it wait here, to be handled by whichever node has it then.
  std::optional<Incarnation> moving_to;
  std::vector<std::function<void()>> deferred;
  std::optional<Incarnation> moved_from;  // It may still carry on, should this node die.

  // Calls here that others must not yet see the effects of were made with this debt: see Deferral.
  JobId debtor;
  Debt debt = 0;
  bool awaits_debt = false;

  // Holders that have died, with the views of their verdicts. Each stands for the processes that it sent
  // away.
  absl::btree_map<Incarnation, ViewNumber> ghosts;
  // A pipe's: the last views in which each holder was asked whether it has a reader, and showed that it had.
  absl::btree_map<Incarnation, ViewNumber> readers_asked, readers_seen;
  // The latest Hold or Claim of each holder. An earlier Release may still come, by the link to a former home
  // that is the home again.
  BySide<LastServed> holds;
  ViewNumber ruled_up_to = 0;  // An arbiter has named every node that was a holder in this view.
  absl::btree_set<Incarnation> former_homes;  // An heir's has `unknown_holder` for them all.
  bool is_heir =
      false;  // A dead home's deputy or assured reader, which is the home only if the ruling says so.

  void add_holder(Direction side, Incarnation node, Token hold) {
    holders[side].insert(node);
    holds[side][node] = std::max(holds[side][node], hold);
  }
  void release(Direction side, Incarnation node, Token next_token) {
    if (const auto hold = holds[side].find(node); hold != holds[side].end() && hold->second >= next_token)
      return;
    holders[side].erase(node);
    holds[side].erase(node);
  }
  void add_debt(JobId job, Debt more) {
    debtor = job;
    debt = std::max(debt, more);
  }
  bool is_serving() const {
    return !moving_to && !is_heir && (!open || (open->file != nullptr && !open->is_fetching));
  }
  // What was sent to it there before it left may then still arrive.
  bool may_have_returned_to(Incarnation node) const {
    return former_homes.contains(node) || former_homes.contains(unknown_holder);
  }
  bool has_regular_file() const { return open && open->file != nullptr && S_ISREG(open->file->type()); }
  bool is_stray_at(Incarnation node) const {
    return !open && !holders.in.empty() && !holders.in.contains(node);
  }
  bool is_closed(Direction side) const { return holders[side].empty(); }
  bool is_broken() const {  // For a pipe: it is known that nobody can ever read it.
    if (in_kernel && in_kernel->has_real_reader) return in_kernel->is_broken;
    return is_closed(Direction::in);
  }
  std::size_t size() const {
    std::size_t total = bytes.size() + (in_kernel ? in_kernel->inflow.size() : 0);
    for (const auto& [read, data] : account.kept) total += data.size();
    return total;
  }
  bool is_held_by(Incarnation node) const { return holders.in.contains(node) || holders.out.contains(node); }
};

}  // namespace vproc::streams
