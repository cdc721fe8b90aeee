// The rights with which a job's later attempt runs. A user who resumes a job shows them, as for `vp run`.
// Otherwise the job loses each group of which this machine's accounts say that its user is not a member.
// It is not run again if this machine had its user's account, and has it no longer. Others need have none.
#pragma once

#include <future>
#include <map>

#include "daemon/admission.h"
#include "daemon/session.h"
#include "jobs/gate.h"
#include "jobs/ledger.h"
#include "os/accounts.h"

namespace vproc {

// For an attempt that the job's client asks for. `user` is from the job's plan.
void keep_only_groups_of(const Caller& client, Caller& user);

class PresentRights {
 public:
  struct Standing {
    bool is_operator = false;
    std::optional<std::string> ban;
    bool has_ceased_to_be_operator = false;
    bool is_in_doubt = false;  // What the user lacks may only be late, so the job should wait.
  };

  PresentRights(const Roster& roster, Timers& timers, Ledger& ledger);

  // Until this is called, as in the simulator, there are no rules and no account is looked up.
  void heed(const AccessRules& rules);
  // False while the job's user is being looked up, which may take a server's answer.
  bool are_known(const JobRecord& ended);
  // In the same turn. `user` is from the job's plan.
  Standing bring_up_to_date(Caller& user, const JobRecord& ended) const;
  // A job that has waited for others may have waited for days.
  std::optional<Gate::Bar> bar_to_queued(const Gate::Entrant& entrant);

 private:
  struct Lookup {
    std::shared_future<OrErrno<std::optional<os::Memberships>>> found;
    Instant stale_at{};

    bool is_over() const { return found.wait_for(0s) == std::future_status::ready; }
  };

  struct Unnoted {
    Uid uid{};
    UsersGroups held;  // By the job.
  };

  bool needs_lookup(const JobRecord& ended) const {
    return rules_ != nullptr && ended.uid != root_uid && !(ended.is_being_resumed() && ended.resumers_groups);
  }

  bool may_be_late(const JobRecord& ended, Duration patience) const;
  bool has_looked_up(Uid user);
  void note_accounts();

  const Roster& roster_;
  const Timers& timers_;
  Ledger& ledger_;
  const AccessRules* rules_ = nullptr;
  WallTime began_{};
  std::map<Uid, Lookup> lookups_;
  std::map<JobId, Unnoted> unnoted_;  // Jobs whose records do not yet say that their users have accounts.
  Timer note_timer_;
};

}  // namespace vproc
