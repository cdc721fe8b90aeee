#include "room/strays.h"

#include <algorithm>
#include <vector>

#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration review_period =
    100ms;  // Nothing announces a setsid, which may come after the command's end.

}  // namespace

Strays::Strays(Timers& timers, Kernel& kernel, Holds& holds)
    : kernel_(kernel), holds_(holds), timer_(timers, [this] { review(); }) {}

void Strays::on_command_ended(HoldId id, Sid session) {
  if (holds_.find(id) == nullptr) return;
  sessions_[id] = session;
  timer_.set_within(0s);
}

void Strays::on_entered(const Tenancy& tenancy) {
  if (tenancy.session != Sid() && sessions_.try_emplace(tenancy.hold, tenancy.session).second)
    timer_.set_within(review_period);
}

void Strays::review() {
  std::erase_if(sessions_, [this](const auto& entry) { return is_settled(entry.first, entry.second); });
  if (!sessions_.empty()) timer_.set(review_period);
}

// False while the hold has room in it.
bool Strays::is_settled(HoldId id, Sid session) {
  const Hold* hold = holds_.find(id);
  if (hold == nullptr || hold->amount == Amount()) return true;
  std::vector<Vproc*> tenants;
  for (const Pid pid : hold->tenants) tenants.push_back(kernel_.find(pid));
  const auto has_left = [session](const Vproc* tenant) { return tenant->sid() != session; };
  const bool are_strays = hold->awaited.empty() && std::ranges::all_of(tenants, has_left);
  for (Vproc* tenant : tenants) {
    if (!are_strays && Kernel::tenancy_of(*tenant)->session == session) continue;
    Tenancy tenancy = *Kernel::tenancy_of(*tenant);
    tenancy.session = session;
    if (are_strays) tenancy = {.hold = id, .session = session, .is_stray = true};
    Kernel::set_tenancy(*tenant, std::move(tenancy));
  }
  if (!are_strays) return false;

  RARE("a need's room is freed, though it has left helpers");
  on_vacated(id, hold->demand.job);
  if (!hold->demand.need.counts.empty() || !hold->devices.empty()) {
    holds_.vacate(id);
    return true;
  }
  for (Vproc* tenant : tenants) {
    Kernel::set_tenancy(*tenant, std::nullopt);
    holds_.leave(id, tenant->pid());
  }
  return true;
}

}  // namespace vproc::room
