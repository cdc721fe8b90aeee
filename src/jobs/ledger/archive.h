// A coordinator's dealings with the store, for one view. Each one loads the records; only the first writes.
//
// Invariant: nothing reaches the store behind the back of a load. Writes are fenced by the view, so those of
// earlier views have landed or never will. They are also numbered, so one that timed out cannot land on top
// of a later one.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "jobs/ledger/shelf.h"

namespace vproc::ledger {

class Archive {
 public:
  // `progressed` is called after each load and each write.
  Archive(Context& context, Shelf& shelf, bool writes, std::function<void()> progressed);

  bool is_loaded() const { return loaded_; }
  // The job's record has changed or expired.
  void note_change(JobId job);

 private:
  void load();
  void take(const Store::Entries& entries);
  void write();
  void retry();

  Context& context_;
  Shelf& shelf_;
  const bool writes_;
  std::function<void()> progressed_;
  bool loaded_ = false;
  bool busy_ = true;
  std::optional<std::string> last_write_;  // Its number, as the store has it.
  std::set<JobId> changed_;
  Timer write_timer_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
