// A coordinator's accounts of one job's dead nodes. A node tells a need's parent of its end, and tells the
// coordinators apart from that, so its death may leave only one of them told. What the parent was told
// stands.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "jobs/progress_messages.h"

namespace vproc::progress {

class Estates {
 public:
  using Shares = std::map<Incarnation, Share>;
  struct Account {
    Tally reported;  // With the needs that it was running counted as failed.
    Correction corrected;
  };

  const std::map<Incarnation, Account>& accounts() const { return accounts_; }
  void bury(Incarnation node, Share share, const Shares& living);
  // Passes over what concerns a node that has no account. Gives the attempts that testimony has
  // described from grant to end.
  std::vector<Attempt> correct(const Testimony& testimony, const Shares& living);

 private:
  struct Trace;
  std::map<Pid, Trace> trace(const Shares& living);

  std::map<Incarnation, Account> accounts_;
  std::map<Incarnation, std::vector<Outcome>> outcomes_;
  std::set<Incarnation>
      closed_;  // They had reported every attempt, though they may have forgotten the job since.
  // If its parent has moved, the two halves of an attempt that nobody reported come from different nodes.
  std::map<Pid, Attempt> sent_;
  std::map<Pid, Testimony::End> ends_;
};

}  // namespace vproc::progress
