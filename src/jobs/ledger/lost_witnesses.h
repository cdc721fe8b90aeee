// The coordinators and a job's origin know where its orphans are, and how many of its needs have ended,
// sooner than the store does. If they all fail together, nobody can tell what was lost. The job then gets a
// notice.
#pragma once

#include "jobs/ledger/record_table.h"
#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

class LostWitnesses {
 public:
  LostWitnesses(Context& context, const RecordTable& record_table, Submitter& submitter)
      : context_(context), record_table_(record_table), submitter_(submitter) {}

  void on_view_change(ViewNumber previous);  // On every node, since any may be given a seat.
  void review();  // On a coordinator, in each view, once it has loaded the records.

 private:
  struct Seating {
    std::vector<Incarnation> coordinators;
    ViewNumber last_view = 0;
  };
  // It lasts until every origin that failed with the coordinators has had its verdict.
  struct Doubt {
    ViewNumber last_view = 0;             // Of the seating that was lost.
    std::optional<std::set<JobId>> jobs;  // That have no notice yet. Empty until the first review.
  };

  Context& context_;
  const RecordTable& record_table_;
  Submitter& submitter_;
  std::vector<Seating>
      seatings_;  // Those that may have known what the present one does not, and then that one.
  std::map<ViewNumber, Doubt> doubts_;  // By the view that raised each.
};

}  // namespace vproc::ledger
