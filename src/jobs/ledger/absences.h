// For how long each client whose node has died has been away. The first coordinator judges by it. The others
// keep copies, and hand them on in each view, so that a change of coordinators does not start the time again.
#pragma once

#include "jobs/ledger/record_table.h"

namespace vproc::ledger {

class Absences {
 public:
  // `changed` is told of a job when another coordinator has sent news of its client.
  Absences(Context& context, const RecordTable& record_table, std::function<void(JobId)> changed);

  void note_loss(JobId job, const ClientAttachment& client);
  void note_sighting(JobId job, const ClientAttachment& client, Duration ago);
  Duration length(JobId job) const;  // Since the loss or the last sighting. 0 if none is known.
  bool was_seen(JobId job, const ClientAttachment& client) const;  // Since the loss.

  void on_view_change();  // Before the table of a former coordinator is cleared.

 private:
  // As ages in a message, since each node has its own clock.
  template <class Time>
  struct Absence {
    ClientAttachment client;
    Time lost;
    std::optional<Time> seen;
  };
  struct News;

  void merge(JobId job, const Absence<Instant>& absence);
  void tell(JobId job);

  Context& context_;
  const RecordTable& record_table_;
  std::map<JobId, Absence<Instant>> absences_;
};

}  // namespace vproc::ledger
