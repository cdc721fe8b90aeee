// Which node lists a socket or a lock, and since when.
//
// A shared path's *registrar* is a coordinator. A job's is the node that began it, or the next one that is
// up. Every member repeats its entries to their registrars in each view. Entries never pass from node to
// node, so a registrar has them all once the muster for the first view of its tenure is over. It then keeps
// its table across views.
#pragma once

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "base/lifetime.h"
#include "link/barrier.h"
#include "link/roster.h"

namespace vproc::ties {

class Registrars {
 public:
  static constexpr JobId farm{};  // In place of a job, for a shared path.

  // Build it before whatever uses it, so that it hears of each view first.
  Registrars(Roster& roster, Musters& musters);

  NodeId of_path(std::string_view shared_path) const;
  NodeId of_job(JobId job) const;

  // The rest is for the registrar. Entries from before its tenure are void.
  ViewNumber tenure_for(JobId job);
  bool has_new_tenure_for(JobId job) { return tenure_for(job) == roster_.view().number; }
  bool has_all_entries_for(JobId job) { return musters_.is_over(tenure_for(job)); }
  void await_all_entries_for(JobId job, std::function<void()> done);

 private:
  NodeId successor_of(NodeId origin) const;
  void on_view();

  const Roster& roster_;
  Musters& musters_;
  ViewNumber last_view_ = 0;
  std::vector<Incarnation> seats_;
  ViewNumber seats_since_ = 0;
  std::map<NodeId, ViewNumber> inherited_;  // By the origin of jobs. Each is made when it is first needed.
  Lifetime lifetime_;
};

}  // namespace vproc::ties
