#include "membership/earlier_farm.h"

#include "membership/mandate.h"

namespace vproc::membership {
namespace {

constexpr Duration longest_gap = 1s;  // Nobody can write while the store is stalled, so no more counts.

}  // namespace

bool EarlierFarm::has_stopped(const Charter& charter) {
  if (charter.coordinators.empty()) return true;
  const bool has_seat = charter.is_coordinator(context_.here()) &&
                        charter.nodes.at(context_.here()).member.address == context_.options.address;
  // The last seats may have gone to workstations. Those always prove their mandates by the store.
  if (!has_seat && charter.has_working_member()) return false;
  if (std::exchange(view_, charter.number) != charter.number) unchanged_ = 0s;
  look_at_proofs();
  return unchanged_ >= MembershipTiming::outlasting(MembershipTiming::with_lease(charter.lease).mandate);
}

void EarlierFarm::look_at_proofs() {
  context_.store.read(Mandate::proofs_folder, lifetime_.guard([this](Result<Store::Entries> proofs) {
    const Duration gap = context_.now() - std::exchange(looked_at_, context_.now()).value_or(context_.now());
    unchanged_ += std::min(gap, longest_gap);
    if (!proofs || std::exchange(proofs_, *proofs) != *proofs) unchanged_ = 0s;
  }));
}

}  // namespace vproc::membership
