#include "membership/takeover.h"

#include <algorithm>

#include "membership/mandate.h"

namespace vproc::membership {
namespace {

constexpr Duration look_interval = 500ms;
constexpr Duration patience = 2min;
// For a daemon that has never been part of a working cluster, as after a loss of power everywhere.
constexpr Duration patience_at_start = 6s;

}  // namespace

void Takeover::advance(Duration ran, bool has_store) {
  if (watch_.hears_coordinators()) {
    alone_ = unrivalled_ = 0s;
  } else if (watch_.hears_half_the_members()) {
    unrivalled_ = 0s;
    if (has_store) alone_ += ran;
  } else {
    alone_ = 0s;
    if (!is_looking_ && context_.now() >= looked_at_ + look_interval) look_for_rivals();
  }
}

// A coordinator that lacks our word proves its mandate by the store, at least once a second. Only looks that
// are answered count, since nobody can write while the store is stalled.
void Takeover::look_for_rivals() {
  is_looking_ = true;
  context_.store.read(Mandate::proofs_folder, lifetime_.guard([this](Result<Store::Entries> proofs) {
    is_looking_ = false;
    const Duration gap = context_.now() - std::exchange(looked_at_, context_.now());
    if (!proofs) return;
    proofs->erase(Mandate::proof_key(context_));
    unrivalled_ += std::min(gap, 2 * look_interval);
    if (std::exchange(rivals_, *proofs) != *proofs) unrivalled_ = 0s;
  }));
}

bool Takeover::is_due() const {
  if (watch_.hears_coordinators()) return false;
  return alone_ >= context_.timing().heartbeat * 3 / 2 ||
         unrivalled_ >= (context_.settled == 0 ? patience_at_start : patience);
}

}  // namespace vproc::membership
