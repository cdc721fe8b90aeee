#include "jobs/progress.h"

#include <algorithm>
#include <tuple>

namespace vproc {
namespace {

// Of two accounts of one process, the one that is not a presumption.
auto rank_of(const FailedNeed& need) {
  return std::tuple(need.status == Status::node_failure(), need.node, need.status.kind, need.status.code);
}

}  // namespace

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

std::string FailedNeeds::shorten(std::string command) {
  constexpr std::string_view gap = "...";
  constexpr std::size_t head = longest_command / 3;
  if (command.size() > longest_command)
    command.replace(head, command.size() - longest_command + gap.size(), gap);
  return command;
}

void FailedNeeds::add(Pid process, const FailedNeed& need) {
  FailedNeed& kept = by_pid.try_emplace(process, need).first->second;
  if (rank_of(need) < rank_of(kept)) kept = need;
  if (by_pid.size() > most) by_pid.erase(std::prev(by_pid.end()));
}

void FailedNeeds::merge(const FailedNeeds& other) {
  for (const auto& [process, need] : other.by_pid) add(process, need);
}

void Progress::merge(const Progress& other) {
  total.raise_to(other.total);
  for (const auto& [node, tally] : other.departed) departed[node].raise_to(tally);
  failures.merge(other.failures);
  is_in_doubt |= other.is_in_doubt;
}

void Activity::add(const Activity& more) {
  queued += more.queued;
  cores_held += more.cores_held;
  memory_held += more.memory_held;
  memory += more.memory;
}

}  // namespace vproc
