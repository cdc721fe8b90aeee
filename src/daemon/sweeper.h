// Removes what jobs have left on this machine, once they have ended. It goes by what it finds, so it also
// clears up after a daemon that has crashed.
#pragma once

#include <functional>
#include <future>
#include <set>

#include "base/lifetime.h"
#include "jobs/ledger.h"

namespace vproc {

class Sweeper {
 public:
  // Removes what those jobs have left, and gives the others that have left anything. It runs in another
  // thread, since a disk may be slow and a folder large.
  using Sweep = std::function<std::set<JobId>(const std::set<JobId>& ended)>;

  // It sweeps after the end of such a job, and whenever `is_due`, which it asks every few seconds.
  Sweeper(Timers& timers, Ledger& ledger, std::function<bool()> is_due, Sweep sweep);

 private:
  void step();
  void await_end(JobId job);

  Ledger& ledger_;
  std::function<bool()> is_due_;
  Sweep sweep_;
  std::set<JobId> awaited_, ended_;
  std::future<std::set<JobId>> sweeping_;
  bool is_owed_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

// For the tapes that killed nodes leave: files/own_tapes.h.
std::unique_ptr<Sweeper> make_tape_sweeper(const Roster& roster, Timers& timers, Ledger& ledger,
                                           std::string cluster);

}  // namespace vproc
