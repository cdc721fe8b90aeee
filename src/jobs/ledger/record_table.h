// A coordinator's copy of the job records. Each keeps its job's ID reserved until it expires.
#pragma once

#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class RecordTable {
 public:
  struct Entry {
    JobRecord stored;  // What the store is known to hold. Nobody is told more, since the rest could be lost.
    std::unique_ptr<JobRecord> ahead;  // All that we know, while that is more.
    // Both are set once the end is stored. A record's age counts from `known_at`, by our own steady clock, so
    // that no wrong or jumping wall clock makes a fresh record look old. `ended_at` only puts them in order.
    std::optional<Instant> known_at, ended_at;

    const JobRecord& record() const { return ahead ? *ahead : stored; }
    bool is_stored() const { return !ahead; }
    bool may_expire() const { return known_at && is_stored() && !stored.is_owed_rerun(); }
  };

  // `expired` is told of each record that is dropped.
  RecordTable(Context& context, std::function<void(JobId)> expired);

  void merge(const JobRecord& record);
  bool merge_stored(const JobRecord& record);  // True if we did not know that the store had it.
  // For a node that is a coordinator no longer.
  // Its IDs stay reserved until the view has settled, and so the new coordinators have reserved them.
  void clear();
  void on_settled();

  const std::map<JobId, Entry>& entries() const { return entries_; }
  // Only a job whose start is on record.
  const Entry* find(JobId job) const;
  JobPage list(JobId from) const;

 private:
  Entry& enter(const JobRecord& record);
  void expire();

  Context& context_;
  std::function<void(JobId)> expired_;
  std::map<JobId, Entry> entries_;
  std::vector<JobId> handed_over_;
  Timer expiry_;
};

// About the size of its encoding, without making that.
std::size_t weight_of(const JobRecord& record);

}  // namespace vproc::ledger
