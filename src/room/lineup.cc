#include "room/lineup.h"

namespace vproc::room {
namespace {

constexpr std::size_t most_shown_of_a_kind = 16;

auto place_of(const Backlog& backlog) {
  return std::tie(backlog.demand->niceness, backlog.share_of_job, backlog.first, *backlog.demand);
}

}  // namespace

bool Lineup::InTurn::operator()(const Backlog* one, const Backlog* other) const {
  return place_of(*one) < place_of(*other);
}

void Lineup::enter(Backlog& backlog) {
  Kind& kind = kinds_[{backlog.demand->need, backlog.demand->reach}];
  kind.shown.insert(&backlog);
  shown_.insert(&backlog);
  if (kind.shown.size() <= most_shown_of_a_kind) return;
  Backlog* last = *kind.shown.rbegin();
  shown_.erase(last);
  kind.behind.insert(kind.shown.extract(last));
}

void Lineup::leave(Backlog& backlog) {
  const auto found = kinds_.find({backlog.demand->need, backlog.demand->reach});
  if (found == kinds_.end()) return;
  Kind& kind = found->second;
  kind.behind.erase(&backlog);
  if (kind.shown.erase(&backlog) == 0) return;
  shown_.erase(&backlog);
  if (!kind.behind.empty()) {
    shown_.insert(*kind.behind.begin());
    kind.shown.insert(kind.behind.extract(kind.behind.begin()));
  }
  if (kind.shown.empty()) kinds_.erase(found);
}

}  // namespace vproc::room
