// Keeps one user from filling the store, or the coordinators' memory, which would stop the whole cluster.
//
// A job's start must not wait for a question. So the first coordinator watches what each user's records take
// and how much of them is written, and tells every node while that is too much. Nodes then refuse that user
// whatever would add to it. The allowance is passed by what was submitted meanwhile.
#pragma once

#include "jobs/ledger/record_table.h"

namespace vproc::ledger {

class Allowances {
 public:
  Allowances(Context& context, const RecordTable& record_table);

  // At a coordinator, once news of the job has been merged into the table.
  void note_submission(JobId job);
  void on_view_change();
  void on_settled();  // A new coordinator has loaded the records by then.

  // On any node.
  Excess excess_of(Uid user) const;

 private:
  void review();

  Context& context_;
  const RecordTable& record_table_;
  std::map<Uid, Excess> heard_;

  std::map<Uid, Excess> told_;
  std::map<Uid, std::size_t> written_;  // Bytes. They drain away at the rate that a user may keep up.
  Instant last_review_{};
  Timer review_timer_;
};

}  // namespace vproc::ledger
