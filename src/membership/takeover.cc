#include "membership/takeover.h"

#include <algorithm>

#include "membership/mandate.h"

namespace vproc::membership {
namespace {

constexpr Duration look_interval = 500ms;
constexpr Duration patience = 2min;
// If all that is known fits a loss of power everywhere.
constexpr Duration patience_at_start = 6s;

// Among the proofs, so that one read finds both. It holds the term.
std::string note_key() { return fmt::format("{}alone", Mandate::proofs_folder); }

}  // namespace

void Takeover::advance(Duration ran, bool has_store) {
  if (watch_.hears_coordinators()) {
    alone_ = unrivalled_ = 0s;
    keep_note(false);
  } else if (watch_.hears_half_the_members()) {
    unrivalled_ = 0s;
    if (has_store) alone_ += ran;
  } else {
    alone_ = 0s;
    if (may_have_outlived_the_others()) keep_note(true);
    if (!is_looking_ && context_.now() >= looked_at_ + look_interval) look_for_rivals();
  }
}

// Otherwise this daemon is new, and nothing shows that any part of the farm went on when the rest fell
// silent.
bool Takeover::may_have_outlived_the_others() const {
  const ViewNumber ours = watch_.members().at(context_.here()).since;
  return context_.served != 0 || is_noted_ || std::ranges::any_of(watch_.members(), [&](const auto& entry) {
           const auto& [node, watched] = entry;
           if (node == context_.here() || !watched.latest) return false;
           return watched.since < ours || context_.charter.is_coordinator(node);
         });
}

// So that a restart of this daemon is not taken for a loss of power everywhere.
void Takeover::keep_note(bool is_wanted) {
  if (is_noted_ == is_wanted || std::exchange(is_noting_, true)) return;
  Store::Entry note{note_key()};
  if (is_wanted) note.value = encode(context_.charter.term);
  context_.store.commit({.writes = {std::move(note)}}, lifetime_.guard([this, is_wanted](Result<bool> made) {
    is_noting_ = false;
    if (made) is_noted_ = is_wanted;
  }));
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
    if (const auto note = proofs->extract(note_key()))
      is_noted_ |= note.mapped() == encode(context_.charter.term);
    unrivalled_ += std::min(gap, 2 * look_interval);
    if (std::exchange(rivals_, *proofs) != *proofs) unrivalled_ = 0s;
  }));
}

bool Takeover::is_due() const {
  if (watch_.hears_coordinators()) return false;
  // One that loses packets often misses both of the others, who should have time to unseat it.
  const int doubts = (watch_.hears_badly() ? 1 : 0) + (watch_.hears_of_the_others() ? 1 : 0);
  const Duration long_enough =
      std::max(doubts * context_.timing().verdict, context_.timing().heartbeat * 3 / 2);
  return alone_ >= long_enough ||
         unrivalled_ >= (may_have_outlived_the_others() ? patience : patience_at_start);
}

}  // namespace vproc::membership
