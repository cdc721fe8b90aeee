// A coordinator's part in gathering jobs' progress, and any node's way to ask for it: progress_messages.h.
#pragma once

#include "jobs/ledger.h"
#include "jobs/progress_estates.h"
#include "link/musters.h"

namespace vproc::progress {

// What a coordinator knows of one job.
struct Summary {
  Tally living;
  Activity activity;
  std::map<Incarnation, Estates::Account> departed;
  bool is_in_doubt = false;
  bool awaits_reports = false;  // Some living node may have yet to close its share.
  std::string hindrance;        // A phrase for what some holder of room is waiting for, or nothing.
  bool has_needs = false;
  bool knows_every_node = false;  // As in Collector::Entry.
  std::set<Incarnation> unheard;  // They had shares, and died before they had told this coordinator.

  bool lacks_a_dead_node(const Progress& on_record) const;
  void apply_to(JobRecord& record) const;
};

class Collector {
 public:
  using Summaries = std::map<JobId, Summary>;

  Collector(Roster& roster, Timers& timers, Post& post, Musters& musters, Ledger& ledger);

  // Null if no coordinator answers in time. It waits a moment for the last reports of the `ended` among them.
  void ask(std::vector<JobId> jobs, std::set<JobId> ended, std::function<void(const Summaries*)> done);
  // As Estates::correct.
  std::vector<Attempt> correct(JobId job, const Testimony& testimony);

  bool expects_more_of(const JobRecord& ended) const;  // Reports, or the closing of its record.

  void stop_soon();          // From now on, counts go to the records without waiting for their period.
  bool owes_counts() const;  // To a job's record.
  std::size_t size() const { return jobs_.size() + askers_.size(); }

 private:
  struct Ask;
  struct Reply;
  struct Bequest;
  struct Entry {
    JobId job;
    std::map<Incarnation, Share> shares;
    std::set<Incarnation> stale;  // Their shares may lack what was reported while we had no seat.
    Estates departed;
    std::map<Incarnation, Estates::Account>
        inherited;  // Others' accounts, for nodes that we may never have heard.
    // Invariant: only such an entry closes the record. We have been told all since the job's first need, or
    // one who had been has named the nodes with shares. The survivors' word alone proves nothing.
    bool knows_every_node = false;
    std::set<Incarnation> unheard;  // Those so named, until they report.
    bool has_needs = false;
    bool has_unsaved_counts = false;
    bool has_ended = false;
    bool is_submitted = false;  // The ledger has been given its final counts.
    bool is_in_doubt = false;
    bool has_unsaved_loss = false;
    std::uint64_t ends_stored = 0;  // As far as we know, by the saving for a listing.
    std::optional<Instant> store_awaited_since;
    std::optional<Timer> saving, forgetting;
  };
  // It shows ends of needs that the store may lack.
  struct HeldReply {
    std::function<void()> send;
    std::size_t unsaved = 1;
    std::optional<Timer> patience;
  };
  struct Asker {
    std::function<void(const Summaries*)> done;
    std::set<JobId> ended;
    Duration pause{};  // Before it asks again.
    std::optional<Timer> asking, patience;
  };

  void on(Incarnation from, const Report& report);
  void on(Bequest&& bequest);
  void expect_report(Entry& entry, Incarnation host);
  void ask_to_close(const Entry& entry, Incarnation node);
  Entry& enter(JobId job);
  void on_view_change();
  void bury_the_dead();
  void bequeath() const;
  void bury(Entry& entry, Incarnation node);
  Summary summarize(const Entry& entry) const;
  void save_within(Entry& entry, Duration delay) const;
  void save(JobId job, const std::function<void()>& stored = nullptr);
  void note_closure(const Entry& entry, JobRecord& record) const;
  void save_before_reply(Entry& entry, std::uint64_t ends, std::uint64_t held);
  void note_saved(std::uint64_t held);
  void release(std::uint64_t held);
  void forget_if_closed(JobId job);
  void forget(JobId job);
  void on(Incarnation from, const Ask& ask);
  void on(const Reply& reply);
  void answer(std::uint64_t token, const Summaries* summaries);
  std::optional<std::size_t> rank(
      JobId job) const;  // Among the coordinators. The job's origin comes after them.

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Musters& musters_;
  Ledger& ledger_;
  WallTime born_;
  bool has_seat_;
  bool is_farm_open_ = true;  // Some node is.
  bool is_stopping_ = false;
  ViewNumber seated_in_, seats_changed_in_ = 0;
  std::map<JobId, Entry> jobs_;
  std::map<std::uint64_t, Asker> askers_;
  std::map<std::uint64_t, HeldReply> held_replies_;
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc::progress
