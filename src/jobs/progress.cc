#include "jobs/progress.h"

#include <algorithm>

namespace vproc {

void Tally::add(const Tally& more) {
  begun += more.begun;
  done += more.done;
  failed += more.failed;
  cpu_us += more.cpu_us;
}

void Tally::raise_to(const Tally& other) {
  begun = std::max(begun, other.begun);
  done = std::max(done, other.done);
  failed = std::max(failed, other.failed);
  cpu_us = std::max(cpu_us, other.cpu_us);
}

void Progress::merge(const Progress& other) {
  total.raise_to(other.total);
  for (const auto& [node, tally] : other.departed) departed[node].raise_to(tally);
  failures.by_pid.insert(other.failures.by_pid.begin(), other.failures.by_pid.end());
  is_in_doubt |= other.is_in_doubt;
}

void Activity::add(const Activity& more) {
  queued += more.queued;
  cores_held += more.cores_held;
  memory_held += more.memory_held;
  memory += more.memory;
  narrowest = std::min(narrowest, more.narrowest);
}

}  // namespace vproc
