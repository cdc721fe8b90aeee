// How jobs' progress is gathered. Each node keeps its own tally of each job, and tells every coordinator of
// changes. The coordinators add the tallies up in memory, and now and then write the sum on the job's record.
// The job's origin is told too, and writes what would be lost if all the coordinators died together.
// A tally is cumulative, so nothing is counted twice whoever is told again.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "jobs/progress.h"
#include "vproc/attempt.h"
#include "vproc/tenancy.h"

namespace vproc::progress {

// A few of the processes that may be holding room to no purpose. It is advice, for `vp jobs`.
struct Idlers {
  static constexpr std::size_t most = 8;  // Of each kind of holder.
  std::set<Pid> stopped;
  std::map<Pid, StandardPipes> asleep;  // Needs on pipes, none of whose processes has run for a second.
  std::map<Pid, StandardPipes> queued;
  std::optional<Pid> blocked;  // A need that has long done nothing, and is not waiting for a time to pass.
  bool operator==(const Idlers&) const = default;
};

// Why a need's command runs on a node no longer.
struct Outcome {
  enum class Kind : std::uint8_t { left, done, failed };
  static Kind kind_of(Status status) { return status == Status::exited(0) ? Kind::done : Kind::failed; }

  Pid pid;
  Kind kind = Kind::left;
};

// One node's share of one job.
struct Share {
  Tally tally;
  Activity activity;
  std::set<Pid> running;  // The commands of needs. They are lost if the node is.
  std::vector<Outcome> outcomes;
  Idlers idlers;
  // The node holds nothing of the job's, and is draining or knows that the job has ended. Only then does its
  // death cast no doubt on the counts.
  bool is_closed = false;
};

struct Report {
  static constexpr std::string_view name = "ReportProgress";
  JobId job;
  // Unless it is whole, `running` and `outcomes` have only what is new since the sender's last report.
  bool is_whole = false;
  Share share;
  // The nodes that have lately granted room to the sender's needs. One may die before it has made any report.
  std::set<Incarnation> hosts;
  bool announces_needs = false;  // One is about to be queued or to begin there.
};

// What one node knows of a job's last needs on nodes that have died.
struct Testimony {
  // What a parent was told.
  struct End {
    Pid pid;
    Incarnation host;
    Status status;
    std::chrono::milliseconds time{};  // Since 1970.
    std::uint64_t cpu_us = 0;

    Attempt applied_to(Attempt attempt) const {
      if (!attempt.status || attempt.is_presumed) {
        attempt.age(std::max(time - attempt.as_of, -attempt.lasted));
        attempt.cpu_us = std::max(attempt.cpu_us, cpu_us);
        attempt.is_presumed = true;
      }
      attempt.status = status;
      attempt.is_written_off = status == Status::node_failure();
      attempt.is_presumed |= attempt.is_written_off;
      return attempt;
    }
  };
  std::vector<Attempt> sent;                // From its queue.
  std::map<Incarnation, ViewNumber> hosts;  // Of those, each with the view of its last grant.
  std::vector<End> ends;
};

struct Ended {
  static constexpr std::string_view name = "CloseProgress";
  JobId job;
};

// The job ended a while ago, and its record has the sum.
struct Forget {
  static constexpr std::string_view name = "ForgetProgress";
  JobId job;
};

}  // namespace vproc::progress
