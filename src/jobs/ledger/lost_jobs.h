// On the first coordinator: finishes the records that a dead node was to finish, and notices lost clients
// and lost graces.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "jobs/ledger/absences.h"
#include "jobs/ledger/flush.h"
#include "jobs/ledger/record_table.h"

namespace vproc::ledger {

class LostJobs {
 public:
  struct Listeners {
    std::function<void(const JobRecord&)> abandoned = [](const JobRecord&) {}, kill_owed = abandoned,
                                          rerun_owed = abandoned;
  };

  LostJobs(Context& context, const RecordTable& record_table, Submitter& submitter, Flush& flush,
           Absences& absences, const Listeners& listeners);

  void on_view_change();
  // A death always brings a view, so the jobs unfinished at its settling are all that it can have hurt.
  void on_settled();
  void watch_if_unopened(JobId job);
  void consider_rerun(JobId job) const;
  void on(const ClientSought& answer);
  void on(const ClientSeen& news);
  void review_window(JobId job);

  std::size_t size() const {
    return watched_.size() + empty_.size() + inquest_.size() + leaderless_.size() + lost_clients_.size();
  }

 private:
  enum class Finding : std::uint8_t { leaderless, empty };
  struct LostClient {
    ClientAttachment attachment;
    Instant soonest_end;  // Of its window. Those who can see the client must have had the time to say so.
    std::optional<Timer> window, search;
  };

  const JobRecord* find_unfinished(JobId job) const;
  void watch(const JobRecord& record);
  void look_for_leader(JobId job);
  Duration window_for(JobId job, const ClientAttachment& client) const;
  Duration search_period() const;
  void await_client(const JobRecord& record);
  void seek_client(JobId job);
  void give_up_client(JobId job);
  void watch_unsettled();
  void open_inquest();
  void close_inquest();

  Context& context_;
  const RecordTable& record_table_;
  Submitter& submitter_;
  Flush& flush_;
  Absences& absences_;
  const Listeners& listeners_;
  std::set<JobId> watched_;           // Until no process is left,
  std::set<JobId> empty_;             // then here,
  std::map<JobId, Finding> inquest_;  // and here while the nodes flush.
  std::set<JobId> leaderless_;  // Those that have no first process and no status. They go to the inquest too.
  std::map<JobId, LostClient> lost_clients_;
  Timer inquest_timer_, unsettled_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
