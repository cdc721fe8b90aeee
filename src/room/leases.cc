#include "room/leases.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration tick_interval = 100ms;  // Nothing announces that a process has stopped.
constexpr Duration tick_in_move = 10ms;    // A process that leaves takes no count of the time since the last.
constexpr Duration longest_tick = 1s;      // A node that was paused does not hold that against its needs.
constexpr Duration grace_of_remains = 2s;  // What a failed attempt has left may be running a trap.
constexpr Duration longest_excuse = 1h;    // A mount may never answer again.

const Lease* lease_of(const Vproc& tenant, Pid holder) {
  const std::vector<Lease>& leases = Kernel::tenancy_of(tenant)->leases;
  const auto found = std::ranges::find(leases, holder, &Lease::holder);
  return found == leases.end() ? nullptr : &*found;
}

void replace(Vproc& tenant, const Lease& lease) {
  Tenancy tenancy = *Kernel::tenancy_of(tenant);
  *std::ranges::find(tenancy.leases, lease.holder, &Lease::holder) = lease;
  Kernel::set_tenancy(tenant, std::move(tenancy));
}

// A helper in a session of its own is out of reach of most ways to stop a need.
bool are_stopped(const std::vector<Vproc*>& tenants, Pid holder) {
  const auto found = std::ranges::find(tenants, holder, &Vproc::pid);
  return std::ranges::all_of(tenants, [&](const Vproc* tenant) {
    return Kernel::is_stopped(*tenant) || (found != tenants.end() && tenant->sid() != (*found)->sid());
  });
}

}  // namespace

std::optional<Status> fate_of(const Vproc& tenant) {
  for (const Lease& lease : Kernel::tenancy_of(tenant)->leases) {
    if (lease.fate) return lease.fate;
  }
  return std::nullopt;
}

// To the other node of a need that is moving. It answers once it has none of the lease's processes.
struct Leases::End {
  static constexpr std::string_view name = "EndLease";
  HoldId hold;
  Pid holder;
  Ending ending;
  bool wants_answer = false;
};

struct Leases::Ended {
  static constexpr std::string_view name = "LeaseEnded";
  Pid holder;
};

Leases::Leases(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, const Holds& holds)
    : roster_(roster), timers_(timers), post_(post), kernel_(kernel), holds_(holds), timer_(timers, [this] {
        tick();
      }) {
  post.on<End>([this](Incarnation from, const End& order) { on(from, order); });
  post.on<Ended>([this](Incarnation from, Ended answer) {
    if (const auto exit = exits_.find(answer.holder); exit != exits_.end())
      exit->second.unanswered.erase(from);
    timer_.set_within(0s);
  });
}

// The first tick may count time from before the lease began.
Lease Leases::draw_up(Pid holder, const Terms& terms, bool is_attempt) {
  Lease lease{.holder = holder, .is_attempt = is_attempt, .terms = terms};
  if (terms.timeout) lease.time_left = *terms.timeout + tick_interval;
  return lease;
}

std::vector<Vproc*> Leases::tenants_under(HoldId id, Pid holder) const {
  std::vector<Vproc*> tenants;
  const Hold* hold = holds_.find(id);
  if (hold == nullptr) return tenants;
  for (const Pid pid : hold->tenants) {
    Vproc* tenant = kernel_.find(pid);
    if (lease_of(*tenant, holder) != nullptr) tenants.push_back(tenant);
  }
  return tenants;
}

void Leases::end(HoldId id, Pid holder, const Ending& ending) {
  const Hold* hold = holds_.find(id);
  if (hold == nullptr) return;
  for (const Incarnation peer : hold->peers()) post_.send(peer, End{id, holder, ending});
  end_here(id, holder, ending);
}

void Leases::end_here(HoldId id, Pid holder, const Ending& ending) {
  const Duration grace = ending.grace == 0s ? 0s : ending.grace + tick_interval;
  std::vector<Vproc*> untold;
  for (Vproc* tenant : tenants_under(id, holder)) {
    Lease lease = *lease_of(*tenant, holder);
    if (!fate_of(*tenant)) untold.push_back(tenant);
    lease.time_left = lease.fate ? std::min(*lease.time_left, grace) : grace;
    lease.fate = lease.fate.value_or(ending.fate);
    replace(*tenant, lease);
  }
  watch(id);
  if (grace == 0s) timer_.set_within(0s);
  if (ending.signal == 0) return;
  for (Vproc* tenant : untold) {
    const Uid user = tenant->job().uid;
    tenant->raise({.signal = ending.signal, .uid = user});
    if (Kernel::is_stopped(*tenant)) tenant->raise({.signal = SIGCONT, .uid = user});
  }
}

void Leases::on(Incarnation from, const End& order) {
  end_here(order.hold, order.holder, order.ending);
  if (order.wants_answer) askers_[{order.hold, order.holder}].insert(from);
}

void Leases::watch(HoldId id) {
  timed_.try_emplace(id, timers_.now());
  timer_.set_within(tick_interval);
}

void Leases::on_moving(HoldId id) {
  if (timed_.contains(id)) timer_.set_within(0s);
}

void Leases::on_entered(const Tenancy& tenancy) {
  if (std::ranges::any_of(tenancy.leases, [](const Lease& lease) { return lease.time_left.has_value(); }))
    watch(tenancy.hold);
}

void Leases::on_left(HoldId id) {
  if (timed_.contains(id) && (!exits_.empty() || !askers_.empty())) timer_.set_within(0s);
}

// A wrapper may pass over the death of its program, so `--on memory` does not leave the status to it.
Status Leases::on_dying(Vproc& tenant, Status status) {
  const Tenancy& tenancy = *Kernel::tenancy_of(tenant);
  const HoldId id = tenancy.hold;
  if (status == Status::out_of_memory()) {
    const auto heeds_memory = [](const Lease& lease) { return lease.terms.retry_on.memory; };
    const auto lease = std::ranges::find_if(tenancy.leases, heeds_memory);
    if (lease != tenancy.leases.end()) end(id, lease->holder, {status});
  }
  // It may be the first to know its need's fate, as when it has read a stdin that was withheld.
  const std::vector<Lease>& leases = Kernel::tenancy_of(tenant)->leases;  // `end` replaces the tenancy.
  if (!leases.empty() && leases.front().fate) {
    const Lease lease = leases.front();
    const Vproc* holder = kernel_.find(lease.holder);
    if (holder == nullptr || (Kernel::tenancy_of(*holder) != nullptr && !fate_of(*holder)))
      end(id, lease.holder, {*lease.fate, 0, *lease.time_left});
  }
  if (status.kind == Status::Kind::killed && Kernel::has_living_children(tenant))
    abandon_descendants(id, tenant);
  if (lease_of(tenant, tenant.pid()) == nullptr) return status;
  status = fate_of(tenant).value_or(status);
  if (const Hold* hold = holds_.find(id); hold != nullptr && status == Status::out_of_memory())
    tenant.add_usage({.outgrown = hold->amount.memory});
  return status;
}

void Leases::abandon_descendants(HoldId id, const Vproc& killed) {
  const std::vector<Lease>& leases = Kernel::tenancy_of(killed)->leases;
  if (leases.empty() || fate_of(killed) || Kernel::is_interrupted(killed) ||
      !Kernel::tenancy_of(killed)->is_dismissed)
    return;
  for (Vproc* tenant : tenants_under(id, leases.front().holder)) {
    const Vproc* ancestor = kernel_.find(tenant->ppid());
    while (ancestor != nullptr && ancestor != &killed) ancestor = kernel_.find(ancestor->ppid());
    if (ancestor == nullptr) continue;
    Tenancy tenancy = *Kernel::tenancy_of(*tenant);
    tenancy.is_abandoned = true;
    Kernel::set_tenancy(*tenant, std::move(tenancy));
  }
}

bool Leases::awaits_remains(Vproc& tenant, Status status, std::function<void()> then) {
  const Pid holder = tenant.pid();
  if (exits_.erase(holder) != 0) return false;
  const HoldId id = Kernel::tenancy_of(tenant)->hold;
  const Lease* lease = lease_of(tenant, holder);
  const Hold* hold = holds_.find(id);
  if (lease == nullptr || hold == nullptr) return false;
  const bool may_be_retried = lease->terms.may_repeat_after(status) && !Kernel::is_interrupted(tenant);
  if (!lease->fate && !may_be_retried) return false;
  Exit exit{id, hold->peers(), std::move(then)};
  if (is_clear(holder, exit)) return false;

  RARE("an attempt's exit waits for what it has left");
  const Ending ending{status, SIGTERM, lease->fate ? *lease->time_left : grace_of_remains};
  for (const Incarnation peer : exit.unanswered) post_.send(peer, End{id, holder, ending, true});
  exits_.emplace(holder, std::move(exit));
  end_here(id, holder, ending);
  return true;
}

// A process that the other node has sent is here before that node's answer is.
bool Leases::is_clear(Pid holder, Exit& exit) const {
  std::erase_if(exit.unanswered, [this](Incarnation node) { return !roster_.is_alive(node); });
  const auto is_holder = [holder](const Vproc* tenant) { return tenant->pid() == holder; };
  return exit.unanswered.empty() && std::ranges::all_of(tenants_under(exit.hold, holder), is_holder);
}

void Leases::tick() {
  for (const auto& [id, since] : std::map(timed_)) {
    timed_[id] = timers_.now();
    if (!pass_time(id, std::min(timers_.now() - since, longest_tick))) {
      timed_.erase(id);
      excused_.erase(id);
    } else if (!holds_.find(id)->awaited.empty()) {
      timer_.set_within(tick_in_move);
    }
  }
  std::erase_if(askers_, [this](const auto& entry) {
    const auto [id, holder] = entry.first;
    if (!tenants_under(id, holder).empty()) return false;
    for (const Incarnation asker : entry.second) post_.send(asker, Ended{holder});
    return true;
  });
  std::vector<Pid> cleared;
  for (auto& [holder, exit] : exits_) {
    if (exit.then && is_clear(holder, exit)) cleared.push_back(holder);
  }
  for (const Pid holder : cleared) std::exchange(exits_.at(holder).then, nullptr)();
  if (size() != 0) timer_.set_within(tick_interval);
}

// A tenant that has just arrived may not know all that the others do, so their copies are made the same.
bool Leases::pass_time(HoldId id, Duration span) {
  const Hold* hold = holds_.find(id);
  if (hold == nullptr) return false;
  const auto urgency = [](const Lease& lease) {
    return std::pair(!lease.fate, lease.time_left.value_or(Duration::max()));
  };
  std::map<Pid, std::pair<Lease, std::vector<Vproc*>>> leases;  // By holder, each with its tenants.
  for (const Pid pid : hold->tenants) {
    Vproc* tenant = kernel_.find(pid);
    for (const Lease& lease : Kernel::tenancy_of(*tenant)->leases) {
      auto& [known, tenants] = leases[lease.holder];
      if (tenants.empty() || urgency(lease) < urgency(known)) known = lease;
      tenants.push_back(tenant);
    }
  }
  std::erase_if(leases, [](const auto& entry) { return !entry.second.first.time_left; });
  const bool is_excused = waits_for_files(hold->demand.job) && (excused_[id] += span) < longest_excuse;
  for (auto& [holder, entry] : leases) {
    auto& [lease, tenants] = entry;
    if (lease.fate || (!is_excused && !are_stopped(tenants, holder)))
      *lease.time_left -= std::min(*lease.time_left, span);
    for (Vproc* tenant : tenants) replace(*tenant, lease);
  }
  for (const auto& [holder, entry] : leases) {
    if (entry.first.time_left == 0s) expire(id, entry.first);
  }
  return !leases.empty();
}

// If the holder has moved ahead, its node decides. It would otherwise see a child die, and might exit with 0.
void Leases::expire(HoldId id, const Lease& lease) {
  if (!lease.fate) {
    const auto is_alive = [this](Incarnation node) { return roster_.is_alive(node); };
    if (kernel_.find(lease.holder) == nullptr && std::ranges::any_of(holds_.find(id)->elders_at, is_alive))
      return;
    RARE("a need times out");
    const auto is_abandoned = [](const Vproc* tenant) { return Kernel::tenancy_of(*tenant)->is_abandoned; };
    if (kernel_.find(lease.holder) == nullptr &&
        !std::ranges::all_of(tenants_under(id, lease.holder), is_abandoned))
      kernel_.add_notice(holds_.find(id)->demand.job,
                         {"a need timed out after its command had returned, and the rest of it was killed"});
    end(id, lease.holder, {Status::timed_out()});
  }
  for (Vproc* tenant : tenants_under(id, lease.holder)) tenant->exit(Status::killed(SIGKILL));
}

}  // namespace vproc::room
