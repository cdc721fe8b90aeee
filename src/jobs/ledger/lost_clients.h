// On the first coordinator: waits for each client whose node has died, and gives it up if it does not come
// back. It also looks for the client of each lost job, since nobody else would begin the next attempt. Only
// the record says that it has been given up, so all who read that agree on whether the status is final.
#pragma once

#include "jobs/ledger/absences.h"
#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

class LostClients {
 public:
  LostClients(Context& context, const RecordTable& record_table, Submitter& submitter, Absences& absences,
              std::function<void(const JobRecord&)> abandoned);

  void examine(const JobRecord& record);
  void on_news(JobId job);
  void on(const ClientSought& answer);
  void on(const ClientSeen& news);
  void review_window(JobId job);

  std::size_t size() const { return lost_clients_.size() + standbys_.size() + between_attempts_.size(); }

 private:
  struct LostClient {
    ClientAttachment attachment;
    Instant soonest_end;  // Of its window. Those who can see the client must have had the time to say so.
    std::optional<Timer> window, search;
  };

  struct AwaitedClient {  // Of a job that has ended.
    bool is_stopped = false;
    std::optional<Timer> window;
  };

  void await_between_attempts(const JobRecord& ended);
  void set_window(const JobRecord& ended, Instant since);
  Duration window_for(JobId job, const ClientAttachment& client) const;
  Duration search_period() const;
  void seek_client(JobId job);
  void seek_on_its_machine(JobId job, const ClientAttachment& client);
  const JobRecord* find_between_attempts(JobId job) const;
  void seek_between_attempts();
  void give_up_client(JobId job);

  Context& context_;
  const RecordTable& record_table_;
  Submitter& submitter_;
  Absences& absences_;
  std::function<void(const JobRecord&)> abandoned_;
  std::map<JobId, LostClient> lost_clients_;
  std::map<JobId, std::uint64_t> standbys_;  // The session of each client whose standby has been heard.
  std::map<JobId, AwaitedClient> between_attempts_;
  Timer next_search_{context_.timers, [this] { seek_between_attempts(); }};
};

}  // namespace vproc::ledger
