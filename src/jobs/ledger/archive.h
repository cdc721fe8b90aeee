// A coordinator's dealings with the store, for one view. The first coordinator writes at once, and the
// others write what it has failed to.
//
// Invariant: nothing reaches the store behind the back of a load. Writes are fenced by the view, so those of
// earlier views have landed or never will. They are also numbered, so one that timed out cannot land on top
// of a later one.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "jobs/ledger/record_table.h"

namespace vproc::ledger {

class Archive {
 public:
  // `progressed` is called after each load and each write.
  Archive(Context& context, RecordTable& record_table, std::size_t rank, std::function<void()> progressed);

  bool is_loaded() const { return loaded_; }
  void note_change(JobId job);
  void note_expiry(JobId job);
  void on(const Stored& stored);

 private:
  void begin_loading();
  void load(std::optional<Store::Bookmark> from = std::nullopt);
  std::optional<JobRecord> read(const std::string& key, const std::string& value);
  void take(const Store::Entries& entries);
  void finish_loading();
  void write();
  void retry(Duration delay);
  bool note_stored(const JobRecord& record);

  Context& context_;
  RecordTable& record_table_;
  const Duration deference_;
  std::function<void()> progressed_;
  bool loaded_ = false;
  bool busy_ = true;
  std::optional<std::string> last_write_;  // Its number, as the store has it.
  std::set<JobId> changed_;
  std::set<JobId> unseen_;                   // Known before this load began, and not yet found in it whole.
  std::map<JobId, std::string> unreadable_;  // The write that replaces such a record sets its bytes aside.
  Timer write_timer_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
