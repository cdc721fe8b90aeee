// Whose work goes next: the matcher's counts of what waits, and its account of what each user has had.
//
// A user's *standing* is the share of the farm that they hold, plus their lead in past use over the median
// waiting user. The lowest standing goes first. A share is the larger of the fractions of cores and memory.
#pragma once

#include "room/protocol.h"

namespace vproc::room {

// All the waiting processes that have one demand.
struct Backlog {
  struct Source {
    std::uint32_t count = 0;    // As that node last said.
    std::uint32_t offered = 0;  // Grants that it has yet to answer.
    Seniority first = 0;
  };

  const Demand* demand = nullptr;
  std::map<NodeId, Source> sources;
  std::vector<NodeId> kept;  // Nodes that are being emptied for it.
  // What has gone to others since it was last served: cores to its user's later work, and counted things.
  std::uint64_t cores_passed = 0, counts_passed = 0;
  // Up to date while it is in a lineup.
  std::uint32_t available = 0;
  NodeId next_source = no_node;
  Seniority first = 0;
};

struct Account {
  Amount held;  // With the room that is kept for this user,
  Amount kept;  // which does not count as use.
  std::map<JobId, Amount> jobs;
  double lead = 0;  // In shares, times seconds.
  bool is_newcomer = false;
  std::map<Demand, Backlog> backlogs;
  // The backlogs that have a process to give, in the order in which they are to be served.
  std::vector<Backlog*> lineup;
  bool is_lineup_stale = false;
};

class Turns {
 public:
  explicit Turns(const Roster& roster) : roster_(roster) {}

  // Forgets all but past use, and that too on a node that is not the matcher.
  void start_view(bool is_matcher);
  // Whether the message offers work that the matcher had none of.
  bool on(NodeId from, const Waiting& waiting);
  void offer(Backlog& backlog);
  void end_offer(const Demand& demand, NodeId source);
  void add_held(const Demand& demand, Amount amount);
  void remove_held(const Demand& demand, Amount amount);
  void add_kept(const Demand& demand, Amount amount);
  void remove_kept(const Demand& demand, Amount amount);
  // Counts `span` of use. `frame` is how long a need typically lasts, which is how fast a lead is to be made
  // up.
  void pass_time(Duration span, Duration frame);

  struct Contender {
    Account* account;
    double standing;
  };
  // The users who have work to give, the first in turn first, with their lineups up to date.
  const std::vector<Contender>& contenders();
  double fair_share() const {
    return 1.0 / static_cast<double>(std::max<std::size_t>(contenders_.size(), 1));
  }
  // Drops the backlogs that nothing waits in. `dropping` is called for each first.
  void sweep(Uid user, JobId job, const std::function<void(Backlog&)>& dropping);
  std::size_t size() const { return accounts_.size(); }

 private:
  double share_of(Amount amount) const;
  void line_up(Account& account) const;
  Account& change(Uid user);

  const Roster& roster_;
  Amount farm_;
  double history_ = 1;  // Seconds. To have held a share for so long weighs as much as holding it now.
  std::map<Uid, Account> accounts_;
  std::vector<Contender> contenders_;
  bool are_contenders_stale_ = false;
};

}  // namespace vproc::room
