// The job ledger, as any node uses it. The coordinators hold the records and keep them in the store. It
// lasts for one incarnation, and touches no socket, clock or thread. See docs/internals/membership.md.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "jobs/job_record.h"
#include "membership/store.h"
#include "vproc/kernel.h"

namespace vproc {

struct JobPage {
  std::vector<JobRecord> records;
  std::optional<JobId> next;  // Where the list goes on, if it does.
};

// Which records a list has. By default, all.
struct JobFilter {
  std::string name;
  std::optional<JobId> attempts_of;  // That job, and its earlier and later attempts.
};

// A client of this node, as the ledger is told of it.
struct Attacher {
  std::uint64_t session = 0;
  bool is_local = false;    // It is on this machine.
  bool takes_over = false;  // From another client, which may be reconnecting at this moment and must lose.
};

// Whether a user's records are beyond their allowance: those of unfinished jobs, or all that were lately
// written.
enum class Excess : std::uint8_t { none, kept, written };

struct LedgerOptions {
  std::function<WallTime()> wall_clock;  // Required.
  std::function<void(std::string_view line)> log = [](std::string_view) {};
  Duration retention = 14 * 24h;  // Of finished jobs.
  // Of those that have been kept for `least_age`, no more than so many stay. A job that was left detached has
  // told its status to nobody, so more of those do.
  Duration least_age = 10min;
  std::size_t max_finished = 1000, max_finished_detached = 50'000;
  // Of each of those two kinds, whatever their age. They may weigh `user_bytes_kept`.
  std::size_t user_max_finished = 10'000;
  // After its node's verdict, a client that nobody can see has this long to come back,
  Duration silent_window = 110s;
  Duration stopped_window = 24h;  // or this long if it had said that it was stopping.
  // Whether a client still exists on this machine, stopped or not. If unset, none does.
  std::function<bool(std::uint64_t session)> has_client;
  // How a job has ended by the history, if that has it. It is asked only after a restore, and answers later.
  struct End {
    int exit_code = 0;
    WallTime time{};
  };
  using Recalled = std::function<void(std::optional<End>)>;
  std::function<void(const JobRecord&, Recalled)> recall;
  // Records are loaded and listed this many at a time. Each step on the way makes a copy, and the heap stays
  // as large as the copies once made it.
  std::size_t page_size = 100;
  // Each user's allowance. etcd holds 2 GiB, and keeps every write for up to ten minutes.
  std::size_t user_bytes_kept = 16 << 20;
  std::size_t farm_bytes_kept = 256 << 20;  // Of each kind of finished jobs, and of the unfinished.
  std::size_t user_bytes_at_once = 128 << 20, user_bytes_a_second = 1 << 20;
  std::size_t farm_bytes_at_once = 1152 << 20, farm_bytes_a_second = 1 << 20;  // All users', together.
};

// Calls are seen through coordinators' deaths. Callbacks never run inside the call, nor after the Ledger is
// destroyed. A JobId of birth 0 matches the listed job of that number, and an unlisted job gives
// `no_such_process`. Permissions are for the caller to check.
class Ledger {
 public:
  using Answer = std::function<void(Result<JobRecord>)>;
  enum class Token : std::uint64_t {};  // Names a question, for `cancel`.

  // Adds itself to KernelHooks::leader_exited, after whatever is there.
  Ledger(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, Store& store,
         LedgerOptions options);
  ~Ledger();

  // Lists a job and reserves its ID: call it in the same turn as Kernel::start_job. `client` is
  // empty for a detached job. Once `done` is called, the record is in the store.
  // Questions from this node need not wait for that.
  JobRecord open(JobRecord job, std::optional<Attacher> client, std::function<void()> done);
  // Says that the job's client is now this one of ours, or with none that the job is detached.
  // `known` is a recent record, from `get` or `get_to_attach`. Gives the new one; `done` is called once that
  // is in the store.
  JobRecord attach(JobRecord known, std::optional<Attacher> client, std::function<void()> done = nullptr);
  // Merges in a record that came from this class, and has since been added to.
  void amend(const JobRecord& record, std::function<void()> stored = nullptr);
  // Merges in a job's settings. By the time of `done`, no node that does or will grant room could miss them.
  void publish(JobId job, const room::JobSettings& settings, std::function<void()> done);
  // On a coordinator. It gives nothing while some that have been published may be missing.
  std::optional<room::JobSettings> settings_of(JobId job) const;
  // Called when that answer may have changed for one job, or with none for any.
  void on_settings(std::function<void(std::optional<JobId>)> listener);
  const JobRecord* find_as_first(JobId job) const;  // Null on any node but the first coordinator.

  // On a coordinator: shows `visit` each record, once it has loaded them. That may be inside the call.
  void visit_loaded(std::function<void(const JobRecord&)> visit);

  // These two give `unavailable` after `patience`. The list is in order of IDs, and begins at {}.
  Token get(JobId job, Duration patience, Answer done);
  Token list(JobId from, Duration patience, std::function<void(Result<JobPage>)> done, JobFilter filter = {});
  // As `get`, with the latest attachment that has been heard of, which a new one must supersede. Its client
  // has the job already, though the store may have stalled.
  Token get_to_attach(JobId job, Duration patience, Answer done);
  Token get_with_plan(JobId job, Duration patience, Answer done);  // No other answer has it.
  // Answers once no process of the job is left. The status is final: every later answer has the same.
  // Ask early, so that the answer is already on its way when the job ends. Lazy questions, for which no
  // client waits, are sent a few at a time, since there may be one for each job.
  Token await_end(JobId job, Answer done, Urgency urgency = Urgency::prompt);
  // Answers once the job has an attachment that supersedes `attachment`, or has ended. With {}, that is at
  // once.
  Token await_client(JobId job, const ClientAttachment& attachment, Answer done);
  // The same, or once the job has more prompt notices than `known` has.
  Token await_news(const JobRecord& known, Answer done);
  // Answers once the first process has a status, though others may outlive it.
  Token await_status(JobId job, Answer done);
  Token await_rerun(JobId job, Answer done);        // Answers once the record `is_settled`.
  Token await_script_copy(JobId job, Answer done);  // The same, or once it has no copy left to take.
  void cancel(Token token);

  // Called on one coordinator when a job's client was lost with its node and has not come back, and again
  // on another if that one dies before the job ends. The listener hangs the job up.
  void on_abandoned(std::function<void(const JobRecord&)> listener);
  // Called on one coordinator after each death or change of seats, for each unfinished job with a
  // `kill_after`: the node that kept its grace may be gone.
  void on_kill_owed(std::function<void(const JobRecord&)> listener);

  // Called on one coordinator when a job is due to rerun, or must end so that its client can run it again;
  // and again after each change of seats while that holds. The listener may give it a successor only until
  // View::seated_in changes, so it never has two.
  void on_rerun_owed(std::function<void(const JobRecord&)> listener);
  // For that listener: all that this coordinator has heard of the job, with its plan, if it is due to rerun.
  std::optional<JobRecord> due_to_rerun(JobId job) const;
  // Called on the first coordinator when a job's first process is put down to node failure.
  void on_leader_lost(std::function<void(JobId)> listener);
  // Likewise when a node has died with some of a job's processes that had no parent.
  void on_orphans_lost(std::function<void(JobId, NodeId)> listener);
  // Called on each coordinator, as that drops a finished job's record.
  void on_expired(std::function<void(const JobRecord&)> listener);

  // Says that a job's client, of that user and with that token, existed so long ago.
  void note_client(JobId job, Uid user, std::uint64_t session, Duration ago);

  // The caller should start no job for a user in any excess, and with `written` amend none at their wish.
  Excess excess_of(Uid user) const;
  // While it is, no job can start or be seen to end.
  bool is_store_full() const;
  void on_store_full(std::function<void()> listener);
  static constexpr const char* store_is_full =
      "the cluster's store (etcd) is out of space, so no job can start or be seen to end until an operator "
      "frees some";
  const LedgerOptions& options() const;
  // False while this node holds news that the store lacks. A daemon that is stopping waits a moment for it.
  bool is_flushed() const;
  // The size of every table, by name. All reach 0 once every job has ended and expired.
  std::map<std::string, std::size_t> census() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace vproc
