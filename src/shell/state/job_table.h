// What a shell remembers of the children that it started with `&`, or that have stopped.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>

#include "base/serial_hash.h"
#include "shell/text.h"
#include "vproc/types.h"

namespace vproc::shell {

// One pipeline. (A vproc::Job is everything descended from one `vp run`.)
struct ShellJob {
  enum class State : std::uint8_t { running, stopped, done };
  struct Member {
    std::uint32_t pid = 0;
    Status status = Status::continued();  // Which stands for running.
    bool is_stopped_with_shell = false;
  };

  State state() const;
  Status status() const;  // Of the whole, once it is not running.
  // It has stopped, and not merely along with the shell, whose waits outlast a stop of its whole job.
  bool has_stopped_alone() const;
  // False if that is no live member.
  bool record(std::uint32_t pid, Status status, bool with_shell = false);

  absl::InlinedVector<Member, 2> members;  // Never empty.
  Text command;
  std::uint32_t group = 0;    // 0 without job control.
  std::uint32_t recency = 0;  // When it last started or stopped.
  bool pipefail = false;
  bool is_named = false;                 // The script has had its PID from `$!`.
  bool changed = false;                  // Since the user was last told.
  std::uint32_t ended = 0, stopped = 0;  // How many of the members. Only `record` changes a status.
};

// Everything that `wait` and a child's exit do takes constant time, however many jobs there are.
class JobTable {
 public:
  using Number = std::uint32_t;  // As in %1. 0 is no job.

  Number add(ShellJob job, Number wanted = 0);
  ShellJob* find(Number number);
  Number number_of(std::uint32_t pid) const;
  void record(std::uint32_t pid, Status status, bool with_shell = false);
  ShellJob take(Number number);

  // A job that has been reported as done loses its number, but `wait` can still have its status.
  void retire(Number number);
  std::optional<Status> take_retired(std::uint32_t pid);
  std::uint32_t first_retired();  // Its PID, or 0.
  // Whether `wait` can still be given this PID. While so, no new child of ours should have it.
  bool remembers(std::uint32_t pid) const { return numbers_.contains(pid) || retired_.contains(pid); }
  std::size_t remembered() const { return numbers_.size() + retired_.size(); }
  bool has_ended(std::uint32_t pid);  // And is remembered.

  // A node has only so many PIDs. This lets the job that ended first give up its own, unless the script has
  // had that from `$!`. Its status stays.
  void shed_oldest();
  // The oldest of those with that PID, or with 0 of all.
  std::optional<ShellJob::Member> take_shed(std::uint32_t pid);
  bool has_shed() const { return !shed_.empty(); }

  Number first_done();
  bool has_unfinished() const { return unfinished_ > 0; }
  bool has_running() const;  // One that was stopped along with the shell counts.
  void forget_finished();
  std::vector<Number> numbers() const;  // Rising.
  std::pair<Number, Number> current_and_previous() const;
  std::size_t size() const { return jobs_.size(); }
  std::size_t footprint() const { return 128 * jobs_.size() + 24 * retired_.size() + 8 * shed_.size(); }

  void write(Writer& out) const;
  void read(Reader& in);

  Usage usage;  // Of the children waited for.

 private:
  void insert(Number number, ShellJob job);
  bool is_done(const std::pair<Number, std::uint32_t>& entry);

  absl::flat_hash_map<Number, ShellJob, SerialHash> jobs_;
  absl::flat_hash_map<std::uint32_t, Number, SerialHash> numbers_;  // By member.
  absl::btree_map<std::uint32_t, Status> retired_;
  std::deque<std::uint32_t> retired_in_order_;  // Those taken since are skipped, not erased.
  // Numbers and first PIDs, in the order that the jobs ended. Those taken since are skipped, not erased.
  std::deque<std::pair<Number, std::uint32_t>> done_;
  std::deque<ShellJob::Member> shed_;
  Number highest_ = 0;
  std::uint32_t unfinished_ = 0, stopped_alone_ = 0, clock_ = 0;
};

}  // namespace vproc::shell
