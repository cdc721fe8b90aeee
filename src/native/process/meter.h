// Measures what a real program uses, and keeps its log flushed.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agent/channel.h"
#include "agent/workers.h"
#include "base/lifetime.h"
#include "base/timers.h"
#include "vproc/pproc.h"

namespace vproc::native {

// The files in memory that a need's program had open when it began, which are not charged to the need. Absent
// outside a need, where none is charged.
using GivenFiles = std::optional<std::vector<std::uint64_t>>;
GivenFiles files_given_to(pid_t pid);
// The paths in /dev/shm of the files that a need's program is known to have filled, by inode.
using FilledFiles = std::map<std::uint64_t, std::string>;
bool is_still_named(std::uint64_t inode, const std::string& path);

class Meter {
 public:
  Meter(agent::Workers& workers, agent::Channel& channel) : workers_(workers), channel_(channel) {}

  // Since this was last asked. It costs one reading of the process's clock.
  bool has_run(pid_t pid);
  // Follows `has_run`, and costs nothing unless the process has run since the last look.
  void look(pid_t pid, const GivenFiles& given, const FilledFiles& filled, Instant now);
  bool wants_another_look() const { return owes_flush_; }

  Duration time() const { return time_; }  // Of the processor, since the real process began.
  std::uint64_t resident_bytes() const { return resident_bytes_; }
  std::uint64_t anonymous_bytes() const { return anonymous_bytes_; }

  // This takes a walk of the page tables.
  void weigh(pid_t pid, const GivenFiles& given, const FilledFiles& filled,
             std::function<void(const Weight&)> done);

 private:
  void measure(pid_t tid, const GivenFiles& given, const FilledFiles& filled);

  agent::Workers& workers_;
  agent::Channel& channel_;
  clockid_t clock_ = 0;
  Duration latest_{}, time_{};  // At the last `has_run`, and at the last look.
  std::uint64_t resident_bytes_ = 0, anonymous_bytes_ = 0;
  Instant next_flush_;
  bool owes_flush_ = false, is_flushing_ = false, is_weighing_ = false;
  Lifetime lifetime_;
};

}  // namespace vproc::native
