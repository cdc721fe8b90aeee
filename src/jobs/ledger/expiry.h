// Which finished jobs' records have been kept long enough, by the limits in LedgerOptions. No step looks at
// more records than it drops.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>

#include "jobs/ledger.h"

namespace vproc::ledger {

class Expiry {
 public:
  struct Finished {
    Uid user{};
    bool was_left = false;  // Its status has gone to no client that was waiting for it.
    std::size_t weight = 0;
    // Its age counts from `known_at`, by our own steady clock, so that no wrong or jumping wall clock makes a
    // fresh record look old. `ended_at` only puts records in order.
    Instant known_at, ended_at;
  };

  explicit Expiry(const LedgerOptions& options) : options_(options) {}

  void add(JobId job, const Finished& finished);
  void remove(JobId job);  // If it is here.
  void clear();
  std::vector<JobId> take_due(Instant now);
  std::optional<Instant> next_due() const;  // If nothing more is added.

 private:
  using Queue = absl::btree_set<std::pair<Instant, JobId>>;
  // One user's records of one kind, by `ended_at`.
  struct Shelf {
    Queue all, old;
    std::size_t weight = 0;
  };
  using Shelves = std::map<Uid, Shelf>;

  bool is_overfull(const Shelf& shelf) const;
  static std::optional<JobId> first_beyond(const Shelves& shelves, std::size_t most);
  std::optional<JobId> first_too_heavy(const Shelves& shelves) const;

  const LedgerOptions& options_;
  absl::btree_map<JobId, Finished> finished_;
  Queue young_, old_;               // By `known_at`. The old have been kept for `least_age`.
  std::array<Shelves, 2> shelves_;  // By `was_left`.
};

}  // namespace vproc::ledger
