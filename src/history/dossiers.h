// The attempts that this node holds until they are written, job by job: protocol.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/memory_account.h"
#include "history/latest.h"
#include "history/protocol.h"
#include "jobs/ledger.h"
#include "jobs/progress_collector.h"

namespace vproc::history {

struct Dossier {
  struct Running {
    Attempt attempt;
    Incarnation host;  // None between two nodes.
    Instant heard;     // When it had lasted as long as it says.
    Charge charge;     // Only on the roll.

    Attempt as_of(Instant now) const;
  };
  struct Ended {
    Attempt attempt;
    Instant due;  // It is not written before this.
    Charge charge;
  };

  bool has_written(const Items::Item& item) const;
  bool holds(const Items::Item& item) const;

  JobFacts job;
  std::map<Attempt::Key, Running> running;
  std::map<Attempt::Key, Ended> ended;
  std::map<Pid, Running> roll;                     // By NeedFacts::origin.
  std::map<NodeId, Latest<Attempt>> last_written;  // On a coordinator. A parent may yet contradict them.
  std::optional<Reckoning> reckoning;
  std::optional<Timer> closing;                         // Only on a node that is, or has been, a coordinator.
  int closings = 0;                                     // That found its record behind.
  bool is_reckoned = false;                             // By this node.
  std::optional<Instant> closed;                        // When its reckoning was known to be written.
  absl::flat_hash_map<Attempt::Key, Standing> written;  // By this node.
  bool is_opened = false;                               // This node has written for it.
};

class Dossiers {
 public:
  // Of ended attempts, while the book cannot be written. The job's reckoning then shows how many are missing.
  static constexpr std::size_t most_held = 500'000;
  static constexpr std::size_t most_text_held = 128
                                                << 20;  // Of one user's names, commands and paths in those.
  // Of one user's rolls. Beyond a quarter of it, needs are enrolled without paths that are unusually long.
  static constexpr std::size_t most_bytes_enrolled = 512 << 20;

  Dossiers(Roster& roster, Timers& timers, Post& post, Ledger& ledger, progress::Collector& collector);

  std::function<void()> on_news = [] {};  // There may be more to write.
  std::map<JobId, Dossier>& all() { return jobs_; }
  void let_go(Dossier& dossier, const Items& written);
  bool owes_writing() const;  // Of an ended attempt, or of the reckoning of a job that may have ended.
  std::size_t size() const { return jobs_.size(); }
  std::size_t held() const { return held_; }

 private:
  Dossier* find(JobId job);
  Dossier::Running* find(JobId job, Attempt::Key attempt, Incarnation host);
  bool has_seat() const;
  void on(Incarnation from, Page page);
  void on(Incarnation scribe, const Written& answer);
  void on(Incarnation from, const Deposition& deposition);
  void take(Dossier& dossier, Incarnation from, Attempt attempt);
  void enrol(Dossier& dossier, Attempt entry);
  void hold(Dossier& dossier, Attempt attempt, Duration delay);
  template <class IsLost>
  void presume_lost(Dossier& dossier, Duration delay, IsLost is_lost);
  void await_end(Dossier& dossier);
  void reckon(JobId job);
  void follow_seat();
  void take_over(const JobRecord& job);
  void on_view_change(const ViewChange& change);
  void copy_to(Incarnation coordinator, const Dossier& dossier);
  void ask_scribe(const Dossier& dossier);
  void review();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Ledger& ledger_;
  progress::Collector& collector_;
  std::map<JobId, Dossier> jobs_;
  std::set<Incarnation> coordinators_;
  std::size_t held_ = 0;
  struct Accounts {
    MemoryAccount::Ptr held{new MemoryAccount}, enrolled{new MemoryAccount};
  };
  std::map<Uid, Accounts> accounts_;
  std::optional<Forerunner> forerunner_;  // Of the next job to end.
  bool had_seat_ = false;
  Timer review_timer_;
};

}  // namespace vproc::history
