// Notices when node failure kills a process that has no parent to report it.
//
// A node tells the coordinators which jobs have orphans on it, and they keep that in memory. When the node
// dies, they put a notice on each of those jobs, before they answer a muster and so before any of them can
// end. Until a majority has that news, the orphan's last parent or last node still answers for it. If all of
// them die with the node, their successor has the OrphanArchive. That may be behind, so each job's origin is
// told too, as a witness.
#pragma once

#include <set>

#include "jobs/ledger/orphan_archive.h"
#include "jobs/ledger/record_table.h"
#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

class OrphanWatch {
 public:
  // Takes KernelHooks::orphans_changed, turn_ending and await_orphans_known.
  OrphanWatch(Context& context, Submitter& submitter, const RecordTable& record_table);

  void on_view_change(const ViewChange& change, bool is_new_term);
  // On a coordinator, in each term, once it has loaded the records. Calls `done` once it has submitted its
  // notices.
  void on_loaded(std::function<void()> done);
  // Ahead of the status of a leader that leaves children: they may be here, and not know yet that they are
  // orphans.
  void expect_orphans(JobId job);
  std::function<void(JobId, NodeId)> on_lost = [](JobId, NodeId) {};  // On the first coordinator.
  std::size_t size() const { return here_.size() + elsewhere_.size() + witnessed_.size() + waiters_.size(); }

 private:
  struct Orphans;
  struct Noted;
  struct Testimony {
    static constexpr std::string_view name = "OrphansToWitness";
    OrphanedJobs jobs;                      // Of the receiver's origin. Each message replaces the last.
    std::vector<Incarnation> coordinators;  // That were told.
    bool operator==(const Testimony&) const = default;
  };

  void note(JobId job, bool has_orphans);
  std::set<JobId> find_work(const std::set<JobId>& jobs) const;
  void review_work();
  void tell(const std::set<JobId>& jobs);
  void tell_witnesses(const OrphanedJobs& jobs);
  void mourn_work(const OrphanedJobs& jobs, JobId job);
  void testify();
  void mourn();
  void mourn_inherited();
  void await_known(std::function<void()> done);
  void release_waiters();

  Context& context_;
  Submitter& submitter_;
  const RecordTable& record_table_;
  std::set<JobId> here_;
  std::set<NodeId> told_;  // Those that were last told of some.
  std::uint64_t last_telling_ = 0;
  Seats noted_;           // The coordinators that have the last telling.
  bool is_known_ = true;  // A majority has heard of all of `here_`.
  std::vector<std::function<void()>> waiters_;
  Timer timer_;
  std::set<JobId> with_work_;  // As last told.
  Instant next_review_{};
  Timer review_timer_{context_.timers, [] {}};  // It only causes a turn.
  OrphanArchive::Lists elsewhere_;
  std::map<Incarnation, Testimony> witnesses_;  // What each was last told.
  std::map<Incarnation, Testimony> witnessed_;  // A dead node's stays until the coordinators have answered.
  std::set<Incarnation> heard_;                 // Of these we know better than the store does.
  // A coordinator's, from its load to the end of its term.
  struct Term {
    std::optional<OrphanArchive> archive;  // Only the first has one.
    OrphanArchive::Lists inherited;  // From the store, until every member has spoken for itself or died.
    Lifetime lifetime;
  };
  std::unique_ptr<Term> term_;
};

}  // namespace vproc::ledger
