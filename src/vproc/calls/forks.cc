#include "vproc/calls/forks.h"
#include "base/invariant.h"
#include "vproc/process/job_sizes.h"

namespace vproc {

Forks::Forks(const Roster& roster, const KernelHooks& hooks, Tracker& tracker, Users& users,
             const Presences& presences, Residents& residents, ChildTables& child_tables, Groups& groups,
             Newborns& newborns, PidSupply& pid_supply)
    : roster_(roster),
      hooks_(hooks),
      tracker_(tracker),
      users_(users),
      presences_(presences),
      residents_(residents),
      child_tables_(child_tables),
      groups_(groups),
      newborns_(newborns),
      pid_supply_(pid_supply) {}

Result<Vproc*> Forks::start_job(Job job, std::unique_ptr<Pproc> leader) {
  if (const auto refusal = users_.refusal(users_.of(job.uid), residents_.size())) return fail(*refusal);
  const Result<Pid> pid = borrowed_pid ? Pid{*borrowed_pid, 1} : tracker_.allocate(job.uid);
  if (!pid) return fail(pid.error());
  check_is_free(*pid);
  job.id = job_led_by(*pid);
  const Pvproc pv{.pid = *pid,
                  .pgid = group_led_by(*pid),
                  .sid = session_led_by(*pid),
                  .job = job.id,
                  .birth_order = ++last_birth_,
                  .born = hooks_.wall_clock()};
  return &residents_.start(pv, std::make_shared<const Job>(std::move(job)), std::move(leader));
}

// The tracker vouches for the whole cluster. This holds it to what this node knows for itself.
void Forks::check_is_free(Pid pid) const {
  INVARIANT(tracker_.can_allocate(), "PID {} is given out before this node has its records back", pid.number);
  for (const Scope::Kind kind : {Scope::Kind::group, Scope::Kind::session}) {
    PROTOCOL_INVARIANT(presences_.find_populated({kind, Pid{pid.number}}) == nullptr,
                       "PID {} is given out while a group or a session has that number", pid.number);
  }
}

Result<Pgid> Forks::group_for(Resident& parent, Pid child, const ForkOptions& options) const {
  if (options.group == ForkOptions::Group::inherit) return parent.pv.pgid;
  if (options.group == ForkOptions::Group::lead) return group_led_by(child);
  // Until this node is known to be in a child's new group, waves may miss it, and the child's call has not
  // returned.
  const auto fits = [&](const Entry& other) {
    return other.child.pgid.number == options.join && other.child.sid == parent.pv.sid &&
           (!other.regrouped || presences_.unconfirmed_origins(std::array{other.group}).none());
  };
  if (const Entry* leader = child_tables_.entry_of(parent, options.join); leader != nullptr && fits(*leader))
    return leader->child.pgid;
  for (const auto& entry : parent.child_table().entries()) {
    if (fits(entry)) return entry.child.pgid;
  }
  return fail(Error::not_permitted);
}

Result<Vproc*> Forks::fork(Resident& caller, std::unique_ptr<Pproc> pproc, const ForkOptions& options) {
  if (!caller.state.is_resident()) return fail(Error::interrupted);
  Resident* parent = options.as_sibling ? residents_.find(caller.ppid()) : &caller;
  if (parent == nullptr && caller.ppid() != init_pid) return fail(Error::refused);
  if (options.as_sibling && parent != nullptr && parent->state.has_finished())
    // A parent that has finished has left all its children to init.
    parent = nullptr;
  const Presence& job = *caller.presence[Resident::in_job];
  if (job.full || job.members() >= caller.job().max_processes) return fail(Error::limit_reached);
  if (options.leaves_places &&
      (job.is_nearly_full || JobSizes::is_nearly_full(job.members(), caller.job().max_processes)))
    return fail(Error::limit_reached);
  if (const auto refusal = users_.refusal(*job.user, residents_.size())) return fail(*refusal);
  if (pid_supply_.holds_up(caller.pv.pid)) return fail(Error::unavailable);
  if (!tracker_.can_allocate()) tracker_.recover();
  const Result<Pid> pid = tracker_.allocate(
      caller.job().uid, [&](std::uint32_t number) { return caller.pproc->remembers_child(number); });
  if (!tracker_.can_allocate()) awaiting_pids_.insert(caller.pv.pid);
  if (!pid && pid.error() == Error::limit_reached && pid_supply_.seek_elsewhere(caller))
    return fail(Error::unavailable);
  if (!pid) return fail(pid.error());
  check_is_free(*pid);
  const Result<Pgid> pgid = group_for(caller, *pid, options);
  if (!pgid) return fail(pgid.error());

  const Pvproc& from = caller.pv;
  last_birth_ = std::max({last_birth_, from.birth_order, from.youngest_child}) + 1;
  caller.pv.youngest_child = last_birth_;
  const Pvproc pv{.pid = *pid,
                  .pgid = *pgid,
                  .sid = from.sid,
                  .job = from.job,
                  .parent = parent != nullptr ? parent->as_parent() : ParentInfo{},
                  .caught = from.caught,
                  .ignored = from.ignored,
                  .in_background = from.in_background,
                  .blocked = from.blocked,
                  .no_stop_signals = from.no_stop_signals,
                  .no_zombies = from.no_zombies,
                  .share = from.share,
                  .uses_job_control = from.uses_job_control,
                  .birth_order = last_birth_,
                  .born = std::max(from.born, hooks_.wall_clock())};
  if (parent != nullptr) {
    child_tables_.enter(*parent, {.pid = pv.pid,
                                  .pgid = pv.pgid,
                                  .sid = pv.sid,
                                  .where = {roster_.self()},
                                  .exit_signal = options.exit_signal,
                                  .thread = options.thread,
                                  .born = pv.born});
  } else {
    caller.pv.left_orphans = true;
  }
  Resident& child = residents_.start(pv, caller.shared_job, std::move(pproc));
  if (caller.extras && caller.extras->user) child.ensure_extras().user = caller.extras->user;
  if (caller.has_ties()) child.ensure_extras().ties = caller.extras->ties.for_child(child.memory());
  if (caller.has_subreapers()) child.ensure_extras().subreapers = caller.extras->subreapers;
  if (caller.extras && caller.extras->has_been_subreaper && !options.as_sibling) {
    std::vector<Pid>& subreapers = child.ensure_extras().subreapers;
    subreapers.insert(subreapers.begin(), caller.pv.pid);
    if (subreapers.size() > PvprocExtras::most_subreapers) subreapers.pop_back();
  }
  if (caller.undertaking() != nullptr)
    child.ensure_extras().undertaking = caller.undertaking()->fork(child.pv.pid);
  child.debt = caller.debt;
  if (presences_.unconfirmed_origins(child.presence).any()) child.unlisted_up_to = UINT64_MAX;
  if (options.group == ForkOptions::Group::join || options.as_sibling) groups_.on_forked_into_group(child);
  if (caller.is_tenant() && hooks_.room != nullptr) {
    const Tenancy& tenancy = *caller.extras->tenancy;
    child.ensure_extras().tenancy = Tenancy{
        tenancy.hold,   tenancy.counted, tenancy.loans,    tenancy.asker,        tenancy.tags,
        tenancy.leases, tenancy.session, tenancy.is_stray, tenancy.is_abandoned, tenancy.unlike_machines};
    child.extras->tenancy->redone = tenancy.redone;
    child.extras->tenancy->is_afresh = tenancy.is_afresh;
    hooks_.room->on_entered(child);
  } else if (options.place) {
    newborns_.add(child, caller, options);
  }
  pid_supply_.on_forked(caller);
  return &child;
}

void Forks::on_recovered() {
  for (const Pid pid : std::exchange(awaiting_pids_, {})) residents_.wake(pid);
}

}  // namespace vproc
