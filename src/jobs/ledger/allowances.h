// Keeps users from filling the store, or the coordinators' memory, which would stop the whole cluster.
//
// A job's start must not wait for a question. So the first coordinator watches what each user's records take
// and how much of them is written, and tells every node while that is too much. Nodes then refuse that user
// whatever would add to it. The allowance is passed by what was submitted meanwhile.
#pragma once

#include "jobs/ledger/record_table.h"

namespace vproc::ledger {

class Allowances {
 public:
  struct Shortages {
    std::map<Uid, Excess> users;
    bool is_store_full = false;
    bool operator==(const Shortages&) const = default;
  };

  Allowances(Context& context, const RecordTable& record_table);

  // At a coordinator, once news of the job has been merged into the table.
  void note_submission(JobId job);
  void note_change();                // Of the table, in any other way.
  void note_fullness(bool is_full);  // Of the store.
  void on_view_change(ViewNumber previous);

  // On any node.
  Excess excess_of(Uid user) const;
  bool is_store_full() const { return heard_.is_store_full; }
  std::function<void()> store_filled = [] {};

 private:
  void review();
  void tell(ViewNumber joined_after);

  Context& context_;
  const RecordTable& record_table_;
  Shortages heard_;

  Shortages told_;
  bool is_store_full_ = false;
  std::map<Uid, std::size_t> written_;  // Bytes. They drain away at the rate that a user may keep up.
  Instant last_review_{};
  Timer review_timer_;
};

}  // namespace vproc::ledger
