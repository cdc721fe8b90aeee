#include "vproc/kernel.h"

#include "vproc/core.h"

namespace vproc {

Kernel::Kernel(Roster& roster, Timers& timers, Post& post, Barrier& barrier, const KernelOptions& options)
    : core_(new Core{roster, timers, post, barrier, options}) {
  core_->connect();
}

Kernel::~Kernel() { destroy_pprocs(); }

void Kernel::destroy_pprocs() {
  core_->arrivals.destroy_pprocs();
  core_->departures.destroy_pprocs();
  core_->residents.destroy_pprocs();
}

KernelHooks& Kernel::hooks() { return core_->hooks; }

void Kernel::add_host(HostKind kind, Host& host) { core_->hosts[kind] = &host; }

bool Kernel::run(std::size_t slices) {
  const bool was_brief = core_->scheduler.run(slices, core_->slices);
  core_->exits.send_reports();
  return was_brief;
}

void Kernel::place_children() {
  core_->newborns.send();
  core_->hooks.turn_ending();
}

bool Kernel::has_work() const { return core_->scheduler.has_work() || core_->newborns.has_news(); }

bool Kernel::is_ready() const { return core_->tracker.can_allocate(); }

Result<Vproc*> Kernel::start_job(Job job, std::unique_ptr<Pproc> leader) {
  if (job.home.empty() && core_->hooks.ties != nullptr) job.home = core_->roster.machine();
  job.clock = core_->hooks.job_clock();
  return core_->forks.start_job(std::move(job), std::move(leader));
}

bool Kernel::is_fresh_leader(const Vproc& process) {
  const auto& resident = static_cast<const Resident&>(process);
  const Pvproc& pv = resident.pv;
  return pv.pid == leader_of(pv.job) && pv.pid.origin() == process.node() && pv.calls == 0 &&
         !resident.children;
}

void Kernel::hold_back(JobId job) { core_->residents.find(leader_of(job))->state.hold_back(leader_of(job)); }

void Kernel::let_move(JobId job) {
  if (Resident* leader = core_->residents.find(leader_of(job))) leader->state.let_move();
}

void Kernel::cancel_start(JobId job, Status status) {
  if (Resident* leader = core_->residents.find(leader_of(job))) core_->exits.begin(*leader, status);
}

void Kernel::let_go(JobId job) {
  Resident* leader = core_->residents.find(leader_of(job));
  if (leader == nullptr) return;
  leader->state.let_run();
  core_->scheduler.wake(*leader);
}

void Kernel::reserve(JobId job) { core_->claims.hold({leader_of(job), Role::listed}); }

void Kernel::unreserve(JobId job) { core_->claims.release({leader_of(job), Role::listed}); }

void Kernel::await_claims(std::function<void()> done) { core_->claims.await_receipt(std::move(done)); }

void Kernel::await_job_end(JobId job, bool leader_gone, std::function<void()> done) {
  core_->job_ends.await(job, leader_gone, std::move(done));
}

void Kernel::add_notice(JobId job, const Notice& notice, std::function<void()> stored) {
  core_->job_notices.add(job, notice, std::move(stored));
}

void Kernel::resolve(Scope scope, std::function<void(Pid, ViewNumber)> done) {
  core_->resolver.resolve(
      scope, [this, done = std::move(done)](Pid owner) { done(owner, core_->roster.view().number); });
}

void Kernel::kill(RequestId id, const Kill& request, std::function<void(Result<>)> done) {
  core_->kills.kill(id, request, std::move(done));
}

void Kernel::migrate(Uid caller, Pid pid, NodeId to, std::function<void(MoveResult)> done, bool force) {
  core_->calls.migrate(pid, {caller, to, force}, std::move(done));
}

void Kernel::migrate_by_hand(Uid caller, Pid pid, NodeId to, std::function<void(MoveResult)> done,
                             bool force) {
  core_->calls.migrate(pid, {.caller = caller, .to = to, .force = force, .is_by_hand = true},
                       std::move(done));
}

void Kernel::migrate(Pid pid, Incarnation to, MovePurpose purpose, bool force,
                     std::function<void(MoveResult)> done, bool is_to_thing) {
  core_->calls.migrate(pid, {root_uid, to.node, force, purpose, to.since, /*is_by_hand=*/false, is_to_thing},
                       std::move(done));
}

void Kernel::requeue(Uid caller, Pid pid, std::function<void(MoveResult)> done, Box<NeedOrder> order,
                     std::optional<Uid> operator_id) {
  core_->courier.send(
      pid, request::Requeue{caller, std::move(order), operator_id},
      [done = std::move(done)](const request::Answer& answer, NodeId) { done(answer.with_reason()); });
}

std::function<void()> Kernel::expect_notice(JobId job) { return core_->job_notices.expect(job); }

void Kernel::bequeath(Pid parent, Bequest bequest, std::function<void(Result<NodeId>)> done) {
  const auto answered = [done = std::move(done)](const request::Answer& answer, NodeId from) {
    done(answer.error ? fail(*answer.error) : Result<NodeId>(from));
  };
  core_->courier.send(parent, std::move(bequest), answered, core_->parent_links.node_of(parent));
}

std::function<void()> Kernel::list(Scope scope, Duration patience, bool partial,
                                   std::function<void(Result<Listing>)> done) {
  const bool is_census = scope.kind == Scope::Kind::job || scope.kind == Scope::Kind::cluster;
  if (scope.kind != Scope::Kind::process)
    return core_->wave_sender.list(scope, {is_census}, patience, partial, std::move(done));

  struct Query {
    std::function<void(Result<Listing>)> done;  // Empty once it has been called.
    std::optional<Timer> deadline;
  };
  const auto query = std::make_shared<Query>(std::move(done));
  query->deadline.emplace(core_->timers, [&core = *core_, &query = *query, scope, partial, patience] {
    if (!partial && core.roster.suspects().none() && !core.post.is_obstructed())
      return query.deadline->set(patience);  // Load alone must not fail it.
    Listing gap{{}, core.courier.awaited_for(scope.id)};
    if (gap.gaps.empty()) gap.gaps = {core.tracker.tracker_of(scope.id.origin())};
    std::exchange(query.done, nullptr)(partial ? Result<Listing>(gap) : fail(Error::unavailable));
  });
  query->deadline->set(patience);
  core_->calls.inspect(scope.id, [query](Result<ProcessRow> row) {
    query->deadline.reset();
    if (!query->done) return;
    if (row) return query->done(Listing{{std::move(*row)}});
    query->done(row.error() == Error::no_such_process ? Result<Listing>() : fail(row.error()));
  });
  return [] {};
}

NodeId Kernel::tracker_of(Pid process) const { return core_->tracker.tracker_of(process.origin()); }

std::vector<NodeId> Kernel::hosts_on_record(Pid process) const {
  return core_->tracker.holders(process, Role::host);
}

void Kernel::take_roll(JobId job, Duration patience, std::function<void(Roll)> done) {
  core_->roll_calls.take(job, patience, std::move(done));
}

std::vector<Vproc*> Kernel::residents() const {
  const std::vector<Resident*> all = core_->residents.in_order();
  return {all.begin(), all.end()};
}

std::vector<Vproc*> Kernel::running() const { return core_->scheduler.running(); }

MemoryAccount& Kernel::memory_of(Uid user) { return *core_->users.of(user).memory; }

Pproc& Kernel::pproc_of(Vproc& resident) const { return *static_cast<Resident&>(resident).pproc; }

std::optional<NextSignal> Kernel::next_signal(const Vproc& resident) {
  const auto& signals = static_cast<const Resident&>(resident).signals;
  if (!signals || signals->all().empty()) return std::nullopt;
  return NextSignal{signals->all().front(), signals->mask_after_first()};
}

void Kernel::put_back_signal(Vproc& resident, const SignalInfo& taken) {
  auto& signals = static_cast<Resident&>(resident).signals;
  if (!signals) signals = std::make_unique<PendingSignals>(resident.memory());
  signals->put_back(taken);
}

Vproc* Kernel::find(Pid resident) const { return core_->residents.find(resident); }

const Ties* Kernel::ties_of(const Vproc& resident) {
  const auto& extras = static_cast<const Resident&>(resident).extras;
  return extras ? &extras->ties : nullptr;
}

Ties& Kernel::change_ties(Vproc& resident) { return static_cast<Resident&>(resident).ensure_extras().ties; }

bool Kernel::is_running(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  return process.is_linked() || process.pproc->is_busy();
}

bool Kernel::has_finished(const Vproc& resident) {
  return static_cast<const Resident&>(resident).state.has_finished();
}

bool Kernel::is_stopped(const Vproc& resident) {
  return static_cast<const Resident&>(resident).pv.stopped_by != 0;
}

Status Kernel::death_of(const Vproc& dead) {
  return static_cast<const Resident&>(dead).state.death().value();
}

bool Kernel::has_died(const Vproc& resident) {
  return static_cast<const Resident&>(resident).state.has_died();
}

std::optional<SignalInfo::Audience> Kernel::sigstop_of(const Vproc& resident) {
  return static_cast<const Resident&>(resident).pv.sigstop;
}

std::uint64_t Kernel::birth_order_of(const Vproc& resident) {
  return static_cast<const Resident&>(resident).pv.birth_order;
}

const Tenancy* Kernel::tenancy_of(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  return process.is_tenant() ? &*process.extras->tenancy : nullptr;
}

Attempt& Kernel::attempt_of(Vproc& tenant) {
  return static_cast<Resident&>(tenant).extras->tenancy->attempt.ensure();
}

Usage Kernel::usage_of(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  return process.extras ? process.extras->usage : Usage();
}

void Kernel::pledge(Vproc& resident, std::string pledge, const std::vector<std::uint64_t>& outside_pipes,
                    bool replaces_earlier) {
  Undertaking& undertaking = static_cast<Resident&>(resident).ensure_extras().undertaking.ensure();
  if (undertaking.runner() != resident.pid()) undertaking.shares.push_back({resident.pid()});
  std::ranges::copy(outside_pipes, std::back_inserter(undertaking.outside_pipes));
  if (replaces_earlier) undertaking.pledges.clear();
  undertaking.pledges.push_back(std::move(pledge));
  undertaking.charge_to(resident.memory());
}

void Kernel::name_outputs(Vproc& runner, std::vector<std::uint64_t> digests, bool may_be_overlapped) {
  Undertaking& undertaking = *static_cast<Resident&>(runner).undertaking();
  if (undertaking.shares.size() != 1 || undertaking.pledges.size() != 1) return;
  undertaking.outputs = std::move(digests);
  undertaking.may_be_overlapped = may_be_overlapped;
  undertaking.charge_to(runner.memory());
}

std::span<const std::uint64_t> Kernel::outputs_of(const Vproc& resident) {
  const Undertaking* undertaking = static_cast<const Resident&>(resident).undertaking();
  return undertaking != nullptr ? undertaking->outputs : std::span<const std::uint64_t>();
}

void Kernel::note_input(Vproc& resident, std::uint64_t pipe) {
  if (Undertaking* undertaking = static_cast<Resident&>(resident).undertaking())
    undertaking->has_outside_input |= pipe == 0 || std::ranges::count(undertaking->outside_pipes, pipe) != 0;
}

void Kernel::note_fifo(Vproc& resident, std::string_view path, bool is_made) {
  if (Undertaking* undertaking = static_cast<Resident&>(resident).undertaking())
    undertaking->note_fifo(path, is_made);
}

void Kernel::note_key_look(const Vproc& resident) {
  const Undertaking* undertaking = static_cast<const Resident&>(resident).undertaking();
  if (undertaking == nullptr) return;
  for (const Undertaking::Share& share : undertaking->shares) {
    Resident* runner = core_->residents.find(share.runner);
    if (runner != nullptr && runner->undertaking() != nullptr) runner->undertaking()->has_had_key_look = true;
  }
}

bool Kernel::has_had_key_look(const Vproc& runner) {
  return static_cast<const Resident&>(runner).undertaking()->has_had_key_look;
}

bool Kernel::is_reporting_exit(Pid ended) const { return core_->exits.is_reporting(ended); }

const Vproc* Kernel::awaiting_receipt(Pid runner) const {
  const Resident* process = core_->residents.find(runner);
  return process != nullptr && process->undertaking() != nullptr && !process->has_had_sigkill ? process
                                                                                              : nullptr;
}

bool Kernel::is_undertaken(const Vproc& resident) {
  return static_cast<const Resident&>(resident).undertaking() != nullptr;
}

Timers& Kernel::timers() const { return core_->timers; }

void Kernel::make_die_with_parent(Vproc& resident) {
  static_cast<Resident&>(resident).ensure_extras().dies_with_parent = true;
}

void Kernel::set_tenancy(Vproc& resident, std::optional<Tenancy> tenancy) {
  static_cast<Resident&>(resident).ensure_extras().tenancy = std::move(tenancy);
}

const Parked* Kernel::parked_as(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  return process.is_parked() ? &*process.extras->parked : nullptr;
}

void Kernel::set_parked(Vproc& resident, std::optional<Parked> parked) {
  static_cast<Resident&>(resident).ensure_extras().parked = std::move(parked);
}

bool Kernel::is_at_rest(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  return process.state.is(Stage::settled) && process.next_pproc == nullptr;
}

void Kernel::shed(Vproc& resident) {
  auto& process = static_cast<Resident&>(resident);
  std::unique_ptr<Pproc> light = process.pproc->shed();
  if (light == nullptr) return;
  process.pproc = std::move(light);
  process.pproc_stopped = false;
  process.pproc->bind(process);
}

bool Kernel::is_interrupted(const Vproc& resident) {
  return static_cast<const Resident&>(resident).presence[Resident::in_job]->is_interrupted;
}

bool Kernel::is_job_killed(const Vproc& resident) {
  return static_cast<const Resident&>(resident).presence[Resident::in_job]->is_killed;
}

bool Kernel::has_had_sigkill(const Vproc& resident) {
  return static_cast<const Resident&>(resident).has_had_sigkill;
}

NodeId Kernel::node_of_parent(const Vproc& resident) const {
  return core_->parents.last_seen(resident.ppid()).node;
}

bool Kernel::has_living_children(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  const auto is_alive = [](const ChildTable::Entry& entry) { return !entry.child.is_zombie(); };
  return process.children && std::ranges::any_of(process.children->entries(), is_alive);
}

void Kernel::note_need(const Vproc& resident) {
  for (const Vproc* child = &resident; Resident* parent = core_->residents.find(child->ppid());
       child = parent) {
    if (auto* entry = core_->child_tables.entry_of(*parent, child->pid().number))
      parent->children->note_need(*entry);
  }
}

bool Kernel::waits_for_need(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  return process.children && process.children->leads_to_need() && !process.is_tenant();
}

bool Kernel::has_orphaned_work(JobId job) const {
  const Presence* presence = core_->presences.find(Scope::of(job));
  const Resident* leader = core_->residents.find(leader_of(job));
  const bool is_leader_ending = leader != nullptr && leader->state.has_died();
  return presence != nullptr && std::ranges::any_of(presence->residents, [&](const Resident* process) {
           const bool is_orphan =
               process->is_orphan() || (is_leader_ending && process->ppid() == leader->pid());
           if (!is_orphan || process == leader || process->state.has_died()) return false;
           if (const Tenancy* tenancy = tenancy_of(*process); tenancy != nullptr && !tenancy->is_stray) {
             const Pid holder = tenancy->leases.empty() ? process->pid() : tenancy->leases.front().holder;
             return holder == process->pid() || (find(holder) == nullptr && !tenancy->is_abandoned);
           }
           // A stray is a need's helper, unless it has become a need itself.
           return !process->is_tenant() || process->pproc->attempt() != 0 || process->pproc->queued_need();
         });
}

bool Kernel::is_beside_another_need(const Vproc& resident) {
  const auto& process = static_cast<const Resident&>(resident);
  return std::ranges::any_of(process.presence[Resident::in_job]->residents, [&](const Resident* other) {
    const bool is_apart = other != &process && other->ppid() != process.pid() && !other->state.has_died();
    return is_apart && (other->pproc->attempt() != 0 || other->pproc->queued_need());
  });
}

bool Kernel::has_lost_copy(JobId job) const { return core_->departures.has_lost_copy(job); }

bool Kernel::has_processes(JobId job) const {
  const Presence* presence = core_->presences.find(Scope::of(job));
  return presence != nullptr && !presence->residents.empty();
}

bool Kernel::has_or_expects_leader(JobId job) const {
  return core_->residents.find(leader_of(job)) != nullptr || core_->arrivals.has_agreed_to(leader_of(job));
}

void Kernel::review_arrivals() { core_->arrivals.wake(); }

Debt Kernel::debt_of(Vproc& resident) const {
  auto& process = static_cast<Resident&>(resident);
  return core_->debts.is_safe(process) ? 0 : process.debt;
}

bool Kernel::debt_holds_up_exit(Vproc& resident) {
  return core_->exits.awaits_debt(static_cast<Resident&>(resident));
}

void Kernel::add_debt(Vproc& resident, Debt debt) { static_cast<Resident&>(resident).add_debt(debt); }

std::optional<Alarm> Kernel::exchange_alarm(Vproc& resident, std::optional<Alarm> alarm) {
  auto& process = static_cast<Resident&>(resident);
  if (!alarm && !process.extras) return std::nullopt;
  return std::exchange(process.ensure_extras().alarm, alarm);
}

bool Kernel::uses_job_control(const Vproc& resident) {
  return static_cast<const Resident&>(resident).pv.uses_job_control;
}

void Kernel::note_job_control(Vproc& resident) {
  static_cast<Resident&>(resident).pv.uses_job_control = true;
}

const Vproc& Kernel::eldest_ancestor_here(const Vproc& resident) const {
  const Vproc* eldest = &resident;
  while (const Vproc* parent = find(eldest->ppid())) eldest = parent;
  return *eldest;
}

std::size_t Kernel::resident_count() const { return core_->residents.size(); }
std::size_t Kernel::residents_of(Uid user) const { return core_->users.of(user).processes; }

void Kernel::shrink_to_fit() {
  core_->residents.shrink_to_fit();
  core_->claims.shrink_to_fit();
  for (const auto& [scope, presence] : core_->presences.all()) presence->residents.shrink_to_fit();
}

bool Kernel::is_dispensable() const {
  const Core& core = *core_;
  const std::size_t held = core.residents.size() + core.arrivals.size() + core.departures.size() +
                           core.in_flight.size() + core.newborns.size() + core.kept_jobs.size();
  // Clients may go on asking through this node for ever, and turn to another if it stops.
  return held == 0 && !core.courier.carries_news() && core.wave_sender.has_only_listings();
}

std::map<std::string, std::size_t> Kernel::census() const {
  const Core& core = *core_;
  std::size_t marks = core.active_waves.marks();
  for (const auto& [scope, presence] : core.presences.all()) marks += presence->marks.size();
  return {{"arrivals", core.arrivals.size()},
          {"large images", core.large_images.size()},
          {"children", core.child_tables.size() + core.children.size() + core.orphans.size()},
          {"claims", core.claims.size() + core.hand_offs.size()},
          {"debts", core.debts.size() + core.kept_jobs.size()},
          {"departures", core.departures.size()},
          {"wave trees", core.wave_tree.size()},
          {"errands", core.courier.errands()},
          {"exits", core.exits.size()},
          {"groups", core.groups.size()},
          {"hints", core.courier.hints()},
          {"in flight", core.in_flight.size()},
          {"job_ends", core.job_ends.size()},
          {"job_sizes", core.job_sizes.size()},
          {"marks", marks},
          {"moves", core.moves.size() + core.row_gate.size()},
          {"newborns", core.newborns.size()},
          {"orphaned_groups", core.orphaned_groups.size()},
          {"parents", core.parent_links.size() + core.parents.size()},
          {"pid_supply", core.pid_supply.size()},
          {"presences", core.presences.all().size()},
          {"records", core.tracker.size()},
          {"residents", core.residents.size()},
          {"resolver", core.resolver.size()},
          {"reviews", core.reviews.size()},
          {"roll_calls", core.roll_calls.size()},
          {"stops", core.stops.size()},
          {"strays", core.strays.size()},
          {"waves sent", core.wave_sender.size()},
          {"waves", core.active_waves.active()}};
}

}  // namespace vproc
