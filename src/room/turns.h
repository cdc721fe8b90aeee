// Whose work goes next: the matcher's counts of what waits, and its account of what each user has had.
//
// A user's *standing* is the share of the farm that they hold, plus their lead in past use over the median
// waiting user. The lowest standing goes first. A share is the larger of the fractions of cores and memory.
// A user also has a standing for each counted thing, in which only the needs that take that thing count.
#pragma once

#include "room/lineup.h"

namespace vproc::room {

struct Use {
  Amount held;      // With the room that is kept for this user,
  Amount kept;      // which does not count as use.
  double lead = 0;  // In shares, times seconds.
};

struct Account {
  Use all;
  std::map<std::string, Use> by_count;
  std::map<JobId, Amount> jobs;
  bool is_newcomer = false;
  bool was_charged = false;  // For a claim that it did not use, so that to be new earns it no other.
  std::map<Demand, Backlog> backlogs;
  Lineup lineup;                 // Of the backlogs that have a process to give.
  std::set<JobId> changed_jobs;  // Their places in the lineup are out of date.
};

class Turns {
 public:
  // In fair shares. A user whose work could not run, for want of a licence perhaps, is owed only so much.
  static constexpr double greatest_lag = 12, greatest_lead = 32;

  explicit Turns(const Roster& roster) : roster_(roster) {}

  // Forgets all but past use, and that too on a node that is no longer the matcher.
  void end_tenure(bool is_matcher);
  void follow_view();
  // Forgets what waited on those nodes, and what was offered to them. Gives the jobs that are to be swept.
  std::vector<std::pair<Uid, JobId>> drop_sources(const NodeSet& dead);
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
  // Counts `span` against the user's standing for that thing, as if one such need had run.
  void charge(const Demand& demand, const std::string& count, Duration span);
  double standing_for(const Account& account, const std::string& count) const;

  struct Contender {
    Account* account;
    double standing;
  };
  // The users who have work to give, the first in turn first, with their lineups up to date.
  const std::vector<Contender>& contenders();
  const Lineup& lineup_of(Uid contender) const { return accounts_.at(contender).lineup; }
  double fair_share() const {
    return 1.0 / static_cast<double>(std::max<std::size_t>(contenders_.size(), 1));
  }
  // Drops the backlogs that nothing waits in. `dropping` is called for each first.
  void sweep(Uid user, JobId job, const std::function<void(Backlog&)>& dropping);
  std::size_t size() const { return accounts_.size(); }

 private:
  struct Rival {
    Use* use;
    bool is_waiting;
  };

  double share_of(Amount amount) const;
  double standing(const Use& use) const { return share_of(use.held) + use.lead / history_; }
  void update_leads(const std::vector<Rival>& rivals, Duration span) const;
  void line_up(Account& account, JobId job) const;
  void follow_suspects();
  Account& change(Uid user, JobId job);

  const Roster& roster_;
  Amount farm_;
  NodeSet suspects_;    // The lineups leave out what waits on these.
  double history_ = 1;  // Seconds. To have held a share for so long weighs as much as holding it now.
  std::map<Uid, Account> accounts_;
  std::vector<Contender> contenders_;
  bool are_contenders_stale_ = false;
};

}  // namespace vproc::room
