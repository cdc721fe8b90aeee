#include "vproc/process/resident.h"

#include "vproc/process/users.h"

namespace vproc {

Resident::Resident(const Pvproc& record, std::shared_ptr<const Job> job)
    : pv(record), shared_job(std::move(job)) {}

PvprocExtras& Resident::ensure_extras() {
  if (!extras) extras = std::make_unique<PvprocExtras>();
  return *extras;
}

ChildTable& Resident::child_table() {
  if (!children) children = std::make_unique<ChildTable>();
  return *children;
}

bool Resident::is_in(Scope scope) const { return scope.includes(pv.pid, pv.pgid, pv.sid, pv.job); }

bool Resident::must_yield() const { return state.has_died() || pv.stopped_by != 0 || asking_to_stop; }

bool Resident::must_wait_to_be_saved() const {
  return presence[in_job]->has_large_images && user().has_many_images_under_way();
}

Charge Resident::charge_for_image(std::size_t size) {
  if (size <= User::small_image) return {};
  presence[in_job]->has_large_images = true;
  return Charge(user().images_under_way, size);
}

bool Resident::is_in_running_need() const {
  return is_tenant() && !extras->tenancy->is_on_its_way && !extras->tenancy->is_stray;
}

void Resident::note_signal(int signal, SignalNews news) {
  if (undertaking() == nullptr || !is_signal(signal)) return;
  if (news == SignalNews::ignored) return undertaking()->forget_signal(signal);
  undertaking()->is_disturbed = true;
  if (news == SignalNews::from_machine) undertaking()->note_signal(signal, nullptr);
}

void Resident::add_usage(const Usage& usage) { ensure_extras().usage.add(usage); }

void Resident::set_user(const UserIds& user) {
  if (job().uid == root_uid) ensure_extras().user = user;
}

UserIds Resident::user_ids_of(const Child& zombie) const {
  const bool has_own = extras && extras->zombie_users.contains(zombie.pid.number);
  return has_own ? extras->zombie_users.at(zombie.pid.number) : UserIds::of(job().uid);
}

SignalInfo Resident::signal_to_send(int signal) const {
  const UserIds user = user_ids();
  SignalInfo info{static_cast<std::uint8_t>(signal), pv.pid.number, user.real};
  if (extras && extras->user) info.rights = {user.effective, user.may_signal_anybody, pv.sid};
  return info;
}

Disposition Resident::disposition(int signal) const {
  if (!is_signal(signal)) return Disposition::default_action;
  const SignalMask bit = bit_of(signal);
  if ((pv.caught & bit) != 0) return Disposition::caught;
  if ((pv.in_background & bit) != 0) return Disposition::ignored_in_background;
  return (pv.ignored & bit) != 0 ? Disposition::ignored : Disposition::default_action;
}

void Resident::set_child_flags(bool no_stop_signals, bool no_zombies) {
  pv.no_stop_signals = no_stop_signals;
  pv.no_zombies = no_zombies;
}

std::size_t Resident::pending_count() const { return signals ? signals->all().size() : 0; }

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
  ensure_extras().parent_death_signal = is_signal(signal) ? static_cast<std::uint8_t>(signal) : 0;
}

std::optional<Vproc::CallResult> Resident::take_result() {
  return extras ? extras->result.take() : std::nullopt;
}

// What an interactive shell keeps in its own group, such as a command substitution, is not to be stopped.
bool Resident::is_stopped_for_client() const {
  const Pid leader = leader_of(pv.job);
  return job().has_terminal && pv.pgid == group_led_by(leader) && (pv.pid == leader || !pv.uses_job_control);
}

bool Resident::is_sending_stop() const {
  if (!extras || !extras->call) return false;
  // A process that has had SIGKILL does not wait for a call that has not begun.
  if (has_had_sigkill && extras->call->runs_at == Incarnation{}) return false;
  const auto* one = std::get_if<Call::Signal>(&extras->call->what);
  const auto* each = std::get_if<Call::SignalEach>(&extras->call->what);
  return (one != nullptr && one->request.info.signal == SIGSTOP) ||
         (each != nullptr && each->info.signal == SIGSTOP);
}

}  // namespace vproc
