#include "sim/model/affiliation.h"

#include <algorithm>

namespace vproc::sim {

void Affiliation::accept(Stamp call, Pid id, Stamp now) {
  for (Tenure& tenure : tenures_) {
    if (tenure.from == call) {
      if (tenure.id.birth == 0) tenure.id = id;
      tenure.answered = now;
    } else if (tenure.answered < call) {  // One that overlapped this call may have come after it.
      tenure.until = std::min(tenure.until, now);
    }
  }
}

void Affiliation::reject(Stamp call) {
  const auto rejected = std::ranges::find(tenures_, call, &Tenure::from);
  if (rejected != tenures_.end()) tenures_.erase(rejected);
}

void Affiliation::doubt(Stamp now) {
  const Pid last = latest();
  for (Tenure& tenure : tenures_) tenure.until = never;
  tenures_.push_back({last, now, never});
}

bool Affiliation::observe(Pid id, Stamp now) {
  bool possible = false;
  for (Tenure& tenure : tenures_) {
    if (tenure.until != never) continue;
    if (tenure.is(id)) {
      possible = true;
      tenure.id = id;
    } else if (tenure.answered != never) {
      tenure.until = now;
    }
  }
  return possible;
}

Stamp Affiliation::sure_since(Pid id) const {
  Stamp since = tenures_.front().from;
  for (const Tenure& tenure : tenures_) {
    if (!tenure.is(id)) since = std::max(since, tenure.until);
  }
  return since;
}

bool Affiliation::maybe_in(Pid id, Stamp from, Stamp until) const {
  return std::ranges::any_of(tenures_, [&](const Tenure& tenure) {
    return tenure.is(id) && tenure.from <= until && tenure.until >= from;
  });
}

std::vector<Pid> Affiliation::possible_since(Stamp from) const {
  std::vector<Pid> ids;
  for (const Tenure& tenure : tenures_) {
    if (tenure.until >= from) ids.push_back(tenure.id);
  }
  return ids;
}

bool Affiliation::maybe_shared(const Affiliation& other, Stamp from) const {
  return std::ranges::any_of(possible_since(from), [&](Pid id) { return other.maybe_in(id, from); });
}

Stamp Affiliation::last_answer() const { return std::ranges::max(tenures_, {}, &Tenure::answered).answered; }

Pid Affiliation::latest() const {
  const auto settled = std::find_if(tenures_.rbegin(), tenures_.rend(), [](const Tenure& tenure) {
    return tenure.until == never && tenure.answered != never;
  });
  return (settled == tenures_.rend() ? tenures_.back() : *settled).id;
}

}  // namespace vproc::sim
