// A coordinator's copy of the job records. Each keeps its job's ID reserved until it expires.
#pragma once

#include <set>

#include "jobs/ledger/expiry.h"
#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class RecordTable {
 public:
  struct Entry {
    JobRecord stored;  // What the store is known to hold. Nobody is told more, since the rest could be lost.
    std::unique_ptr<JobRecord> ahead;           // All that we know, while that is more.
    std::optional<Instant> known_at, ended_at;  // As in Expiry. Both are set once the end is stored.

    const JobRecord& record() const { return ahead ? *ahead : stored; }
    bool is_stored() const { return !ahead; }
    // Invariant: a record goes only when the store has all of it. By then whoever waited for it has been
    // answered.
    bool may_expire() const { return known_at && is_stored() && stored.is_settled(); }
  };

  // `expired` is told of each record whose time has come.
  RecordTable(Context& context, std::function<void(const JobRecord&)> expired);

  void merge(const JobRecord& record);
  // What a stored record has added to our knowledge.
  enum class Gain : std::uint8_t { nothing, that_it_is_stored, news };
  Gain merge_stored(const JobRecord& record);
  void drop(JobId job);  // One that may expire.
  // For a node that is a coordinator no longer. Gives the IDs, which are still reserved.
  std::vector<JobId> clear();

  const std::map<JobId, Entry>& entries() const { return entries_; }
  const std::set<JobId>& unstored() const { return unstored_; }
  // The records that may not expire, and each user's weight of them. An attempt stays while a later one does.
  const std::set<JobId>& current() const { return current_; }
  const std::map<Uid, std::size_t>& current_weights() const { return current_weights_; }
  std::uint64_t last_ordinal() const { return last_ordinal_; }
  // Only a job whose start is on record.
  const Entry* find(JobId job) const;
  const JobRecord* find_unfinished(JobId job) const;  // Whether or not its start is on record.
  JobPage list(JobId from, const JobFilter& filter) const;

 private:
  std::set<JobId> attempts_of(JobId job) const;
  Entry& begin_change(JobId job);
  void end_change(const Entry& entry);
  void shelve(const Entry& entry);
  void note_waiting(const JobRecord& record);
  bool keep_if_awaited(JobId job);
  void release(JobId job);
  void expire();

  Context& context_;
  std::function<void(const JobRecord&)> expired_;
  std::map<JobId, Entry> entries_;
  std::set<JobId> unstored_, current_;
  std::map<JobId, JobId> predecessors_;
  std::map<Uid, std::size_t> current_weights_;
  std::set<std::pair<JobId, JobId>> waits_;  // A prerequisite, and a queued job that has it.
  // Records that would have expired but for a queued job. They count against that one's user.
  struct Kept {
    Uid payer{};
    std::size_t weight = 0;
  };
  std::map<JobId, Kept> kept_;
  std::uint64_t last_ordinal_ = 0;
  Expiry expiry_{context_.options};
  Timer expiry_timer_;
};

// About the size of its encoding, without making that.
std::size_t weight_of(const JobRecord& record);

}  // namespace vproc::ledger
