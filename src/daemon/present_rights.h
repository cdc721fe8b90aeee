// The rights with which a job's later attempt runs. A user who resumes a job shows them, as for `vp run`.
// Otherwise the job loses each group of which the accounts say that its user is not a member. Those are the
// accounts of a machine that has had the user's, and the job is not run again if that has it no longer. Other
// machines need have none, so while that one is down, the first coordinator's count only if they have it.
#pragma once

#include <map>

#include "daemon/account_lookups.h"
#include "daemon/admission.h"
#include "daemon/session.h"
#include "jobs/gate.h"
#include "jobs/ledger.h"

namespace vproc {

// For an attempt that the job's client asks for. `user` is from the job's plan.
void keep_only_groups_of(const Caller& client, Caller& user);

class PresentRights {
 public:
  struct Standing {
    bool is_operator = false;
    std::optional<std::string> ban;
    bool has_ceased_to_be_operator = false;
    bool is_in_doubt = false;     // What the user lacks may only be late, so the job should wait.
    std::string account_seen_on;  // For the next attempt's record, if another machine has judged.
  };

  PresentRights(const Roster& roster, Timers& timers, Post& post, Ledger& ledger);

  // Until this is called, as in the simulator, there are no rules and no account is looked up.
  void heed(const AccessRules& rules) { rules_ = &rules; }
  // False while the job's user is being looked up, which may take a server's answer.
  bool are_known(const JobRecord& ended);
  // In the same turn. `user` is from the job's plan.
  Standing bring_up_to_date(Caller& user, const JobRecord& ended);
  // A job that has waited for others may have waited for days.
  std::optional<Gate::Bar> bar_to_queued(const Gate::Entrant& entrant);

 private:
  struct Unnoted {
    Uid uid{};
    UsersGroups held;  // By the job.
  };

  bool needs_lookup(const JobRecord& ended) const {
    return rules_ != nullptr && ended.uid != root_uid && !(ended.is_being_resumed() && ended.resumers_groups);
  }

  NodeId judge_of(const JobRecord& ended) const;
  void note_accounts();

  const Roster& roster_;
  Ledger& ledger_;
  const AccessRules* rules_ = nullptr;
  AccountLookups lookups_;
  std::map<JobId, Unnoted> unnoted_;  // Jobs whose records do not yet say that their users have accounts.
  Timer note_timer_;
};

}  // namespace vproc
