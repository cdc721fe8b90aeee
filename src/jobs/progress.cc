#include "jobs/progress.h"

#include <algorithm>
#include <tuple>

namespace vproc {

Tally Tally::but_evictions() const {
  Tally rest = *this;
  rest.begun -= std::min(begun, evicted);
  rest.failed -= std::min(failed, evicted);
  rest.evicted = 0;
  return rest;
}

void Tally::add(const Tally& more) {
  begun += more.begun;
  done += more.done;
  failed += more.failed;
  cpu_us += more.cpu_us;
  enrolled += more.enrolled;
  reused += more.reused;
  evicted += more.evicted;
}

void Tally::raise_to(const Tally& other) {
  begun = std::max(begun, other.begun);
  done = std::max(done, other.done);
  failed = std::max(failed, other.failed);
  cpu_us = std::max(cpu_us, other.cpu_us);
  enrolled = std::max(enrolled, other.enrolled);
  reused = std::max(reused, other.reused);
  evicted = std::max(evicted, other.evicted);
}

bool Correction::is_better_than(const Correction& other) const {
  const auto rank = [](const Correction& of) {
    return std::tuple(of.tally.done + of.tally.failed, of.ends_checked, of.tally.done, of.tally.begun,
                      of.tally.cpu_us);
  };
  return rank(*this) > rank(other);
}

Tally Progress::counts() const {
  if (corrections.empty()) return total;
  Tally sum = total, replaced;
  for (const auto& [node, correction] : corrections) {
    const auto reported = departed.find(node);
    if (reported == departed.end() || !correction.is_better_than({reported->second})) continue;
    sum.add(correction.tally);
    replaced.add(reported->second);
  }
  for (const auto count : {&Tally::begun, &Tally::done, &Tally::failed})
    sum.*count -= std::min(sum.*count, replaced.*count);
  for (const auto uncorrected : {&Tally::cpu_us, &Tally::enrolled, &Tally::reused, &Tally::evicted})
    sum.*uncorrected = total.*uncorrected;
  // `total` has a need that was lost between two nodes as failed, and a correction may have it as well.
  const std::uint64_t most_ends = std::max(sum.begun, total.done + total.failed);
  sum.failed = std::min(sum.failed, most_ends - std::min(most_ends, sum.done));
  return sum;
}

void Progress::correct(Incarnation node, const Correction& correction) {
  Correction& known = corrections.try_emplace(node, correction).first->second;
  if (correction.is_better_than(known)) known = correction;
}

void Progress::merge(const Progress& other) {
  total.raise_to(other.total);
  for (const auto& [node, tally] : other.departed) departed[node].raise_to(tally);
  for (const auto& [node, correction] : other.corrections) correct(node, correction);
  failures.by_pid.insert(other.failures.by_pid.begin(), other.failures.by_pid.end());
  is_in_doubt |= other.is_in_doubt;
  stage = std::max(stage, other.stage);
  closures = std::max(closures, other.closures);
}

void Activity::add(const Activity& more) {
  queued += more.queued;
  cores_held += more.cores_held;
  memory_held += more.memory_held;
  memory += more.memory;
}

}  // namespace vproc
