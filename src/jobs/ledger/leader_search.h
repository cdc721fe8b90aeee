// Finds that a job's first process is lost, without waiting for a view to settle, which it may not do for as
// long as one node after another fails.
//
// The first coordinator asks every member which first processes it has. A member that answers takes none of
// those in until it hears that the process has been found, or that the search is over. So a process that
// nobody has claimed can only be among the members that are silent, and is dead once they are. They may have
// told a coordinator of its exit first, so those are asked again.
//
// It begins with each process's tracker and the nodes that this names, and asks the rest only if one is not
// there.
#pragma once

#include <set>

#include "jobs/ledger/record_table.h"
#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

class LeaderSearch {
 public:
  // Takes KernelHooks::shuts_out_leader. `is_loaded` says whether the table has all that the store has.
  LeaderSearch(Context& context, const RecordTable& record_table, Submitter& submitter,
               std::function<bool()> is_loaded);

  void on_view_change();
  void on_settled();
  std::size_t size() const { return shut_out_.size() + sought_.size(); }

 private:
  struct Ask;
  struct Claim;
  struct Narrow;

  void on(Incarnation from, const Ask& ask);
  void on(Incarnation from, const Claim& claim);
  void on(Incarnation from, const Narrow& news);
  bool knows_status(JobId job) const;
  void begin();
  void ask(Incarnation node, ViewNumber last_round_in);
  void follow_leads(JobId job, const std::vector<NodeId>& nodes);
  bool has_run_out_of_leads() const;
  void note_coordinators();
  void ask_new_members();
  void advance();
  void narrow();
  void end();

  Context& context_;
  const RecordTable& record_table_;
  Submitter& submitter_;
  std::function<bool()> is_loaded_;
  std::map<Incarnation, std::set<JobId>> shut_out_;  // By searcher.

  // The rest is the searcher's.
  std::set<JobId> sought_;
  std::map<JobId, std::vector<Incarnation>> leads_;
  bool is_asking_all_ = false;
  std::uint64_t search_ = 0;
  ViewNumber begun_in_ = 0;
  ViewNumber last_round_in_ = 0;  // That round counts only in the view in which it began.
  std::set<Incarnation> asked_, awaited_;
  std::set<Incarnation> coordinators_;  // At any time during the search.
  Timer timer_, narrow_timer_;
};

}  // namespace vproc::ledger
