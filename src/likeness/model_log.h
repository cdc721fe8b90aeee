// What a job's model has told of its own disks, kept beside the job's receipts, so that it binds the job
// after that machine has gone. Only a job that has attempts keeps one, and `vp resume` begins another.
//
// Invariant: nothing is told before it has been synced. Otherwise a frame could be finished with a version of
// a file that only a lost machine knew.
//
// A machine that stands in for the model reads the log first, and adds what was not in it. Each writer has a
// file of its own, since an append is not atomic across machines.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "likeness/inventory.h"
#include "likeness/known_programs.h"
#include "link/roster.h"
#include "streams/file_system.h"

namespace vproc::likeness {

// These have the job's agent on this node do it.
using Look = std::function<void(const Job&, const Question&, std::function<void(OrErrno<Footing>)>)>;
using TakeStock =
    std::function<void(const Job&, const Stocktaking&, std::function<void(OrErrno<std::vector<Line>>)>)>;

class ModelLog {
 public:
  // False if it must be tried again. A log that cannot be written is given up, and the job goes on.
  using Added = std::function<void(bool may_tell)>;
  struct Trouble {
    std::string why;  // Empty if it must be tried again.
  };
  using Loaded = std::function<void(const std::optional<Trouble>&)>;

  ModelLog(const Roster& roster, Timers& timers, FileSystem& files, KnownPrograms& known, Look look,
           TakeStock take_stock);

  static bool is_kept_for(const Job& job) { return job.model_log_since_ns != 0; }
  static bool would_hold(const Question& question, const Footing& found);

  // For a machine that stands in. Each of these may call `done` at once.
  void load(const Job& job, Loaded done);
  void add(const Job& job, const Question& question, const Footing& found, Added done);
  void add(const Job& job, const std::vector<const Line*>& lines, Added done);
  bool is_in_use(JobId job) const { return writers_.contains(job); }  // What was loaded must then be kept.

  std::function<void(JobId, ModelLogState)> on_state;  // For the job's record.

 private:
  struct Writer {
    std::string file;  // Its name in the log's folder.
    absl::flat_hash_map<ItemKey, Mark> marks;
    absl::flat_hash_set<std::uint64_t> footings;  // Their digests.
    std::size_t bytes = 0;
    ModelLogState state = ModelLogState::none;
    std::string unwritten;
    std::vector<Added> waiters;  // For `unwritten`.
    bool is_writing = false;
    Instant used_at{};
  };

  std::shared_ptr<Writer> writer_for(const Job& job);
  bool may_add(const Job& job, const Line& line);
  void append(const Job& job, const std::shared_ptr<Writer>& writer, const ModelsFacts& facts, Added done);
  void write(const Job& job, const std::shared_ptr<Writer>& writer);
  void set_state(JobId job, Writer& writer, ModelLogState state);
  std::optional<Trouble> take_in(const Job& job, const OrErrno<local::Reply>& files);
  void forget_idle_writers();

  const Roster& roster_;
  Timers& timers_;
  FileSystem& files_;
  KnownPrograms& known_;
  Look look_;
  TakeStock take_stock_;
  std::map<JobId, std::shared_ptr<Writer>> writers_;
  std::map<JobId, std::vector<Loaded>> loaders_;
  std::uint64_t files_begun_ = 0;
  Timer idle_timer_{timers_, [this] { forget_idle_writers(); }};
  Lifetime lifetime_;
};

}  // namespace vproc::likeness
