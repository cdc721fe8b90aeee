#include "vproc/process/resident.h"

#include "vproc/core.h"

namespace vproc {

Resident::Resident(Core& core, const Pvproc& record, std::shared_ptr<const Job> job)
    : core(core), pv(record), shared_job(std::move(job)) {}

PvprocExtras& Resident::extras() {
  if (!more) more = std::make_unique<PvprocExtras>();
  return *more;
}

ChildTable& Resident::child_table() {
  if (!children) children = std::make_unique<ChildTable>();
  return *children;
}

bool Resident::is_in(Scope scope) const { return scope.includes(pv.pid, pv.pgid, pv.sid, pv.job); }

bool Resident::is_pinned() const {
  return changing_group || core.stops.is_changing(pv.pid) || held_here || next_pproc != nullptr ||
         core.children.has_doubts(*this) || core.waves.may_have_refused(*this);
}

bool Resident::is_sure_of_ppid() const { return !core.parents.is_in_doubt(pv.parent.pid); }

Pgid Resident::kin_group(std::uint32_t number) const {
  for (const Pgid group : {pv.pgid, group_led_by(pv.pid), pv.parent.pgid}) {
    if (group.number == number) return group;
  }
  if (!children) return {number};
  if (const ChildTable::Entry* leader = core.children.entry_of(*this, number))
    return group_led_by(leader->child.pid);
  for (const auto& entry : children->entries()) {
    if (entry.child.pgid.number == number) return entry.child.pgid;
  }
  return {number};
}

NodeId Resident::node() const { return core.roster.here(); }

void Resident::wake() { core.scheduler.wake(*this); }

bool Resident::must_yield() const { return dying || pv.stopped_by != 0 || asking_to_stop; }

bool Resident::must_wait_to_be_saved() const {
  return presence[in_job]->has_large_images && user().has_many_images_under_way();
}

Charge Resident::charge_for_image(std::size_t size) {
  if (size <= User::small_image) return {};
  presence[in_job]->has_large_images = true;
  return Charge(user().images_under_way, size);
}

bool Resident::is_slice_over() const { return core.scheduler.is_slice_over(); }

Result<Vproc*> Resident::fork(std::unique_ptr<Pproc> child, const ForkOptions& options,
                              bool signals_deferred) {
  if (must_yield() || (!signals_deferred && unblocked_pending() != 0)) return fail(Error::interrupted);
  return core.children.fork(*this, std::move(child), options);
}

void Resident::exec(std::unique_ptr<Pproc> replacement) {
  // Not by set_disposition, which would discard a pending SIGCHLD: pending signals outlast an exec.
  if ((std::exchange(pv.caught, 0) & pending()) != 0) wake();
  set_child_flags(false, false);
  note_exec();
  if (!replacement) return;
  next_pproc = std::move(replacement);
  wake();
}

void Resident::exit(Status status) { core.exits.begin(*this, status); }

void Resident::add_usage(const Usage& usage) { extras().usage.add(usage); }

void Resident::set_user(const UserIds& user) {
  if (job().uid == root_uid) extras().user = user;
}

UserIds Resident::user_ids_of(const Child& zombie) const {
  const bool has_own = more && more->zombie_users.contains(zombie.pid.number);
  return has_own ? more->zombie_users.at(zombie.pid.number) : UserIds::of(job().uid);
}

SignalInfo Resident::signal_to_send(int signal) const {
  const UserIds user = user_ids();
  SignalInfo info{static_cast<std::uint8_t>(signal), pv.pid.number, user.real};
  if (more && more->user) info.rights = {user.effective, user.may_signal_anybody, pv.sid};
  return info;
}

Result<std::optional<Waited>> Resident::wait(const WaitFor& what) { return core.children.wait(*this, what); }

Disposition Resident::disposition(int signal) const {
  if (!is_signal(signal)) return Disposition::default_action;
  const SignalMask bit = bit_of(signal);
  if ((pv.caught & bit) != 0) return Disposition::caught;
  if ((pv.in_background & bit) != 0) return Disposition::ignored_in_background;
  return (pv.ignored & bit) != 0 ? Disposition::ignored : Disposition::default_action;
}

void Resident::set_disposition(int signal, Disposition disposition) {
  core.signals.set_disposition(*this, signal, disposition);
}

void Resident::set_blocked(SignalMask mask) { core.signals.set_blocked(*this, mask); }

void Resident::set_child_flags(bool no_stop_signals, bool no_zombies) {
  pv.no_stop_signals = no_stop_signals;
  pv.no_zombies = no_zombies;
}

bool Resident::has_signal() const {
  const SignalInfo* first = signals ? signals->first_in(~pv.blocked) : nullptr;
  return first != nullptr && (pv.caught & bit_of(first->signal)) != 0;
}

std::optional<SignalInfo> Resident::take_signal() {
  return has_signal() ? take_signal_in(~pv.blocked) : std::nullopt;
}

std::optional<SignalInfo> Resident::take_signal_in(SignalMask wanted) {
  return signals ? signals->take_first_in(wanted) : std::nullopt;
}

void Resident::set_parent_death_signal(int signal) {
  extras().parent_death_signal = is_signal(signal) ? static_cast<std::uint8_t>(signal) : 0;
}

void Resident::add_notice(const Notice& notice) {
  core.exits.add_notice(pv.job, notice, [] {});
}

void Resident::raise(const SignalInfo& info) { core.signals.raise(*this, info); }

void Resident::kill(Scope target, int signal, std::optional<std::uint64_t> value) {
  if (signal != 0 && !is_signal(signal)) return core.calls.finish(*this, {Error::invalid});
  SignalInfo info = signal_to_send(signal);
  info.value = value;
  core.calls.start(*this,
                   {Call::Signal{{.target = target, .info = info, .begun_in = core.roster.view().number}}});
}

void Resident::kill_each(std::vector<std::uint32_t> pids, int signal) {
  if (signal != 0 && !is_signal(signal)) return Calls::finish(*this, {Error::invalid});
  Call::SignalEach kill{.info = signal_to_send(signal)};
  for (const std::uint32_t pid : pids) kill.pids.push_back({pid});
  core.calls.start(*this, {std::move(kill)});
}

void Resident::setpgid(std::uint32_t pid, std::uint32_t pgid) {
  if (pid == 0 || pid == pv.pid.number) {
    return core.groups.setpgid(*this, pgid, core.calls.finisher(*this));
  }
  const ChildTable::Entry* entry = core.children.entry_of(*this, pid);
  if (entry == nullptr) return core.calls.finish(*this, {Error::no_such_process});
  core.calls.start(*this, {Call::SetGroup{entry->child.pid, pgid}});
}

void Resident::setsid() { core.groups.setsid(*this, core.calls.finisher(*this)); }

void Resident::migrate(std::uint32_t pid, NodeId to) {
  core.calls.start(*this, {Call::Migrate{pid == 0 ? pv.pid : Pid{pid}, to}});
}

void Resident::inspect(std::uint32_t pid) {
  core.calls.start(*this, {Call::Inspect{pid == 0 ? pv.pid : Pid{pid}}});
}

void Resident::ask_if_orphaned() { core.calls.start(*this, {Call::AskIfOrphaned{}}); }

void Resident::ask_for_ppid() { core.calls.start(*this, {Call::AskForPpid{}}); }

void Resident::note(TieNews news) {
  if (core.hooks.ties != nullptr) core.hooks.ties->note(*this, std::move(news));
}

void Resident::seek(const Sought& sought) {
  const Calls::Finisher done = core.calls.finisher(*this);
  if (core.hooks.ties == nullptr) return done({});
  core.hooks.ties->seek(*this, sought, [done](bool is_moving) {
    done({is_moving ? std::optional(Error::interrupted) : std::nullopt});
  });
}

std::optional<Vproc::CallResult> Resident::take_result() {
  return more ? std::exchange(more->result, std::nullopt) : std::nullopt;
}

}  // namespace vproc
