// Whose work goes next: the matcher's counts of what waits, and its record of what each party has had.
//
// Each priority has turns of its own, and the highest goes first. Within one, accounts take turns, and within
// an account its users do. A party's *standing* is the share of the farm that it holds for each unit of its
// weight, plus its lead in past use over the median rival that waits. The lowest standing goes first. A share
// is the larger of the fractions of cores and memory. A party also has a standing for each counted thing, in
// which only the needs that take that thing count.
#pragma once

#include <array>
#include <functional>

#include "room/lineup.h"
#include "room/overlapping.h"
#include "room/shares.h"

namespace vproc::room {

struct Use {
  Amount held;              // With the room that is kept for this party,
  Amount kept;              // which does not count as use.
  double lead = 0;          // In shares for each unit of weight, times seconds.
  bool is_awaited = false;  // Only within Turns::pass_time.
};

struct Party {
  Use all;
  std::map<std::string, Use> by_count;
  double weight = 1;
  bool is_newcomer = true;
  bool was_charged = false;  // For a claim that it did not use, so that to be new earns it no other.
};

// One user's work in one account, at one priority.
struct User : Party {
  Lineup lineup;  // Of the backlogs that have a process to give.
};

struct Account : Party {
  std::map<Uid, User> users;
};

class Turns {
 public:
  // In fair shares. A party whose work could not run, for want of a licence perhaps, is owed only so much.
  static constexpr double greatest_lag = 12, greatest_lead = 32;

  // Gives nothing while a job's settings are not known. Its needs then wait, and are not evicted.
  using SettingsOf = std::function<std::optional<JobSettings>(JobId)>;
  using Dropping = std::function<void(Backlog&)>;

  Turns(const Roster& roster, const SettingsOf& settings_of) : roster_(roster), settings_of_(settings_of) {}

  // Forgets all but past use, and that too on a node that is no longer the matcher.
  void end_tenure(bool is_matcher);
  void follow_view();
  // Forgets what waited on those nodes, and what was offered to them. Gives the jobs that are to be swept.
  std::vector<JobId> drop_sources(const NodeSet& dead);
  // Whether the message offers work that the matcher had none of.
  bool on(NodeId from, const Waiting& waiting);
  void on(const Overlapping& news);
  void offer(Backlog& backlog);
  void end_offer(const Demand& asked, NodeId source);
  // Drops the backlogs that nothing waits in. `dropping` is called for each first.
  void sweep(JobId job, const Dropping& dropping);

  // Whether the job's settings have changed. If so, `dropping` is called for each of its backlogs first.
  bool reread_settings(JobId job, const Dropping& dropping);
  // Until every hold is known, a job with a limit gets nothing. Whether that has changed.
  bool set_holds_known(bool are_known);
  std::optional<Priority> priority_of(JobId job) const;
  bool is_at_limit(JobId job) const;  // It, or an attempt that overlaps it.
  std::vector<JobId> jobs() const;
  const Backlog* longest_backlog_of(JobId job) const;  // Null if nothing of it waits.

  // A need counts toward its job's limit once, though it holds room on two nodes while it moves. That room
  // counts at the priority at which it was granted, which this gives, so that no change of priority hides it.
  Priority add_need(const Demand& demand);
  void remove_need(const Demand& demand);
  void add_held(const Demand& demand, Priority granted_at, Amount amount);
  void remove_held(const Demand& demand, Priority granted_at, Amount amount);
  void add_kept(const Backlog& backlog, Amount amount);
  void remove_kept(const Backlog& backlog, Amount amount);
  // Counts `span` of use. `frame` is how long a need typically lasts, which is how fast a lead is to be made
  // up.
  void pass_time(Duration span, Duration frame);
  // Counts `span` against the standings for that thing, as if one such need had run.
  void charge(const Demand& asked, const std::string& count, Duration span);
  double standing_for(const Party& party, const std::string& count) const;

  struct Rank {
    double standing = 0;
    double fair_share = 0;  // The standing that it would have from holding just its due.
  };
  struct Contender {
    Priority priority;
    const Account* account;
    const User* user;
    Rank of_account, of_user;
  };
  // The users who have work to give, the first in turn first, with their lineups up to date.
  const std::vector<Contender>& contenders();
  bool has_work_above(Priority priority) {
    return !contenders().empty() && contenders_.front().priority > priority;
  }
  const Lineup& lineup_of(const Backlog& backlog) { return parties_of(backlog).user.lineup; }
  void count_waiting(Occupancy& occupancy) const;
  std::size_t size() const { return jobs_.size() + tiers_.size(); }

 private:
  struct JobBook {
    std::optional<JobSettings> settings;
    Amount held;              // As in Use.
    std::uint64_t cores = 0;  // See `add_need`.
    std::map<Demand, Backlog> backlogs;
    std::optional<JobId> overlapped_by;  // A later attempt, whose limit its needs count toward.
    std::vector<JobId> overlaps;

    Priority priority() const { return settings ? settings->priority.value : Priority(); }
  };
  struct Parties {
    Account& account;
    User& user;
    std::array<Party*, 2> both() const { return {&account, &user}; }
  };
  using Tier = std::map<std::string, Account>;  // By Demand::account.

  double share_of(Amount amount) const;
  double standing(const Party& party, const Use& use) const {
    return share_of(use.held) / party.weight + use.lead / history_;
  }
  double weight_of(const std::string& account) const;
  double due_of(const Account& account, double all_weights) const;
  void mark_awaited();
  void pass_time_among(const std::vector<Party*>& rivals, double due, Duration span) const;
  void update_leads(const std::vector<std::pair<Use*, double>>& rivals, double due, Duration span) const;
  void line_up(JobBook& job);
  void apply_limit(JobBook& job, std::uint64_t limit);
  void rank(Priority priority, const Tier& tier);
  void follow_suspects();
  JobBook& change(const Demand& demand);
  Parties parties_of(const Demand& demand, Priority priority);
  Parties parties_of(const Backlog& backlog) { return parties_of(*backlog.asked, backlog.priority); }

  const Roster& roster_;
  const SettingsOf& settings_of_;
  Amount farm_;
  Shares shares_;
  NodeSet suspects_;    // The lineups leave out what waits on these.
  double history_ = 1;  // Seconds. To have held a share for so long weighs as much as holding it now.
  bool are_holds_known_ = false;
  std::map<JobId, JobBook> jobs_;
  std::set<JobId> changed_jobs_;  // Their places in the lineups are out of date.
  std::map<Priority, Tier, std::greater<>> tiers_;
  std::vector<Contender> contenders_;
  bool are_contenders_stale_ = false;
};

}  // namespace vproc::room
