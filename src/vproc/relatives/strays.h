// A lost process is reported before its children hear of it, and ask their subreaper to adopt them. So after
// a node failure, a subreaper is told that it has no children only once a listing of its job shows no such
// stray.
#pragma once

#include <map>

#include "base/timers.h"
#include "link/roster.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/residents.h"
#include "vproc/process/scheduler.h"
#include "vproc/waves/wave_sender.h"

namespace vproc {

class Strays {
 public:
  Strays(const Roster& roster, Timers& timers, Scheduler& scheduler, const Residents& residents,
         const ChildTables& child_tables, WaveSender& wave_sender);

  // If so, the process is woken when it is worth asking again.
  bool may_come_to(const Resident& process);
  std::size_t size() const { return searches_.size(); }

 private:
  bool has_stray(const Resident& subreaper, const std::vector<ProcessRow>& rows) const;
  void end_search(Pid subreaper);

  const Roster& roster_;
  Timers& timers_;
  Scheduler& scheduler_;
  const Residents& residents_;
  const ChildTables& child_tables_;
  WaveSender& wave_sender_;

  std::map<Pid, Timer> searches_;  // By subreaper. The timer ends the search.
};

}  // namespace vproc
