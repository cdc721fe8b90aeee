// How far a job has got: its `need` commands that have ended, and the processor time of its real programs.
#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "vproc/signal.h"

namespace vproc {

// Each count only rises.
struct Tally {
  std::uint64_t begun = 0, done = 0, failed = 0;
  std::uint64_t cpu_us = 0;
  // Needs, and those of them that gave 0 by a receipt. They only show whether the history has them all.
  std::uint64_t enrolled = 0, reused = 0;
  std::uint64_t evicted = 0;  // The part of `failed` that only made way for another attempt, or for a skip.

  Tally but_evictions() const;  // As users are shown it.
  void add(const Tally& more);
  void raise_to(const Tally& other);
  bool operator==(const Tally&) const = default;
};

// A dead node's share, once it has been checked against what its needs' parents were told.
struct Correction {
  Tally tally;
  std::uint64_t ends_checked = 0;

  // Coordinators may have heard more or less, from that node and from the parents.
  bool is_better_than(const Correction& other) const;
  bool operator==(const Correction&) const = default;
};

// Builds that had no history kept up to 300 of these on the record. They are only read now.
struct FailedNeed {
  NodeId node{};
  Status status;
  std::string command;
  bool operator==(const FailedNeed&) const = default;
};
struct FailedNeeds {
  std::map<Pid, FailedNeed> by_pid;
  bool operator==(const FailedNeeds&) const = default;
};

// The part of a job's record. Copies can be merged in any order.
struct Progress {
  // A job's end is stored before its nodes' last reports. So from its first need, the record says that more
  // are to come.
  enum class Stage : std::uint8_t { unopened, open, closed };

  Tally total;                            // As the nodes reported it. `counts` corrects that.
  std::map<Incarnation, Tally> departed;  // The shares in `total` of nodes that have died or been stopped.
  FailedNeeds failures;
  // A node has failed whose last reports may be missing, or whose last statuses may have reached no parent.
  bool is_in_doubt = false;
  std::map<Incarnation, Correction> corrections;  // Of those shares in `departed` that were wrong.
  Stage stage = Stage::unopened;
  // Odd from when the farm is stopped in good order, with none of its needs running, until it is opened again
  // with the job still there. Meanwhile `total.begun` is final, whoever is lost.
  std::uint32_t closures = 0;

  bool was_stopped_in_order() const { return closures % 2 == 1; }
  Tally counts() const;
  void correct(Incarnation node, const Correction& correction);
  void merge(const Progress& other);
  bool operator==(const Progress&) const = default;
};

// What a job is doing now.
struct Activity {
  std::uint64_t queued = 0;
  std::uint64_t cores_held = 0, memory_held = 0;  // By its needs.
  std::uint64_t memory = 0;                       // Resident bytes of its real programs.

  void add(const Activity& more);
  bool operator==(const Activity&) const = default;
};

}  // namespace vproc
