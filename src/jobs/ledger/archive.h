// A coordinator's dealings with the store, for as long as it has a seat. The first coordinator that has
// loaded the records writes at once, and the others write what it has failed to.
//
// Each write replaces the store's *stamp* with one of its own, and fails unless it names the one before. So a
// coordinator that has followed the writes up to the store's stamp has all the records, and need not load
// them. Writes are also fenced by the view, so those of earlier terms have landed or never will.
// models/ledger_archive.pml checks the first rule, and models/ledger_inquest.pml the second.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "jobs/ledger/record_table.h"

namespace vproc::ledger {

class Archive {
 public:
  struct Listeners {
    std::function<void(JobId, RecordTable::Gain)> stored;
    std::function<void()> loaded;  // Once in each term.
    std::function<void(bool is_full)> fullness;
    // Coordinators count a record's age apart, and it is listed until the store has lost it.
    std::function<void(const JobRecord&)> deleted;
  };
  Archive(Context& context, RecordTable& record_table, Listeners listeners);

  // Whether the table has all that was stored before this term.
  bool is_loaded() const { return loaded_in_ == context_.term(); }
  void note_change(JobId job);
  void note_expiry(const JobRecord& job);
  void on_view_change();
  void on(const Stored& stored);
  void on_loaded(Incarnation coordinator) { loaded_peers_.insert(coordinator); }

 private:
  struct Load {
    ViewNumber term = 0;  // In which it began.
    std::size_t page_size = 0;
    std::optional<Store::Bookmark> from;
    Stamp stamp;
  };

  Duration deference() const;
  void compare_stamps();
  void on_stamp(const Stamp& found, const Stamp& ours_before, ViewNumber term);
  void begin_loading();
  void load_page(const Load& load);
  std::optional<JobRecord> read(const std::string& key, const std::string& value);
  std::size_t take(const Store::Entries& entries);
  void go_on(ViewNumber term);
  void write();
  void on_written();
  void follow(const Stored& stored);
  void follow_stamps();
  RecordTable::Gain note_stored(const JobRecord& record);

  Context& context_;
  RecordTable& record_table_;
  Listeners listeners_;
  std::optional<ViewNumber> loaded_in_;  // A term.
  std::set<Incarnation> loaded_peers_;
  enum class Activity : std::uint8_t { idle, calling, pausing } activity_ = Activity::idle;

  Stamp stamp_;                   // The table has every write up to this one.
  std::map<Stamp, Stamp> later_;  // Writes that we have heard of out of turn, by the stamp that they replace.
  std::optional<Stamp> awaited_;  // The store was found to have this one. Its writer may yet tell us of it.
  std::optional<Stored> last_write_;  // Ours, until we know that it was made.

  std::set<JobId> changed_;
  std::set<JobId> expired_;                  // Here, while it is for another coordinator to delete them.
  std::map<JobId, JobRecord> undeleted_;     // What `deleted` needs of each that has expired here.
  std::set<JobId> unseen_;                   // Known before this load began, and not yet found in it whole.
  std::map<JobId, std::string> unreadable_;  // The write that replaces such a record sets its bytes aside.
  Timer write_timer_, pause_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
