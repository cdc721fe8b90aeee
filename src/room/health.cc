#include "room/health.h"

#include <algorithm>
#include <set>

namespace vproc::room {
namespace {

constexpr std::uint32_t failures_until_sick = 3;
constexpr std::uint64_t growth_of_rest_between_trials = 16;

bool is_sick(const std::map<std::string, std::uint32_t>& record, const std::string& machine) {
  const auto failures = record.find(machine);
  return failures != record.end() && failures->second >= failures_until_sick;
}

}  // namespace

bool Health::on(const Member& sender, const Outcome& outcome) {
  if (outcome.failures == 0 && !jobs_.contains(outcome.job)) return false;
  Record& record = jobs_[outcome.job];
  const bool was_sick = is_sick(record, sender.machine);
  std::uint32_t& failures = record[sender.machine];
  failures = outcome.failures == 0 ? 0 : failures + outcome.failures;
  const bool has_changed = was_sick != is_sick(record, sender.machine);
  Trials& trials = trials_[outcome.job];
  trials.machines.erase(sender.machine);
  if (outcome.failures == 0) return begin_trials(record, trials) || has_changed;
  if (has_changed) trials = {};
  return has_changed;
}

// If most machines have failed a job, it more likely had a stretch of bad frames. Only a success clears a
// machine, so once frames succeed again each is tried with one that would otherwise wait. That happens ever
// more seldom.
bool Health::begin_trials(const Record& record, Trials& trials) const {
  if (++trials.successes < trials.next) return false;
  trials.next *= growth_of_rest_between_trials;
  std::set<std::string> sick, well;
  for (const auto& [number, node] : books_.nodes()) {
    const std::string& machine = node.member.machine;
    if (node.member.takes_needs() && record.contains(machine))
      (is_sick(record, machine) ? sick : well).insert(machine);
  }
  if (sick.size() <= well.size()) return false;
  trials.machines = std::move(sick);
  return true;
}

bool Health::is_on_trial(const Demand& demand, const Record& record, const Member& node) const {
  const auto trials = trials_.find(demand.job);
  if (trials == trials_.end() || !trials->second.machines.contains(node.machine)) return false;
  return std::ranges::none_of(books_.nodes(), [&](const auto& entry) {
    const NodeBook& other = entry.second;
    return other.member.takes_needs() && demand.suits(other.member) &&
           !is_sick(record, other.member.machine) && other.has_room_for(demand.need);
  });
}

// A job with no failures left has no node that would report its end.
void Health::forget(const std::string& machine) {
  for (auto& [job, record] : jobs_) record.erase(machine);
  std::erase_if(jobs_, [](const auto& entry) {
    return std::ranges::all_of(entry.second, [](const auto& streak) { return streak.second == 0; });
  });
  std::erase_if(trials_, [this](const auto& entry) { return !jobs_.contains(entry.first); });
}

bool Health::is_passed_over(const Demand& demand, const Member& node) const {
  const auto record = jobs_.find(demand.job);
  const std::vector<std::string>& failed_on = demand.reach.failed_on;
  const auto flaws_of = [&](const Member& member, bool heeds_sickness) {
    const auto failure = std::ranges::find(failed_on, member.machine);
    return Flaws{heeds_sickness && record != jobs_.end() && is_sick(record->second, member.machine),
                 failure == failed_on.end() ? 0 : failure - failed_on.begin() + 1,
                 lossy_.test(number_of(member.node))};
  };
  const Flaws flaws = flaws_of(node, true);
  if (flaws == Flaws()) return false;
  const bool is_node_sick = std::get<0>(flaws);
  if (is_node_sick) {
    const auto [verdict, is_new] = verdicts_.try_emplace(demand);
    if (is_new) verdict->second = do_others_better(demand, record->second);
    if (verdict->second && !is_on_trial(demand, record->second, node)) return true;
  }
  const Flaws other_flaws = flaws_of(node, false);
  return other_flaws != Flaws() && std::ranges::any_of(books_.nodes(), [&](const auto& entry) {
           const Member& other = entry.second.member;
           return other.takes_needs() && demand.suits(other) && flaws_of(other, !is_node_sick) < other_flaws;
         });
}

// A machine that has yet to be tried counts as better, since frames that fail do so long before any succeeds.
// But once most machines have failed the job, the fault is likely its own, and it waits for no busy stranger.
bool Health::do_others_better(const Demand& demand, const Record& record) const {
  std::set<std::string_view> sick, well;
  for (const auto& [number, node] : books_.nodes()) {
    if (!node.member.takes_needs() || !demand.suits(node.member)) continue;
    if (is_sick(record, node.member.machine)) {
      sick.insert(node.member.machine);
      continue;
    }
    well.insert(node.member.machine);
    if (well.size() >= record.size() || is_promising(demand, record, node)) return true;
  }
  return !well.empty() && well.size() >= sick.size();
}

bool Health::is_promising(const Demand& demand, const Record& record, const NodeBook& node) const {
  const auto failures = record.find(node.member.machine);
  const auto is_jobs = [&](HoldId id) { return books_.find(id)->demand.job == demand.job; };
  return (failures != record.end() && failures->second == 0) || node.has_room_for(demand.need) ||
         std::ranges::any_of(node.holds, is_jobs);
}

std::map<NodeId, std::vector<JobId>> Health::closures() const {
  std::map<NodeId, std::vector<JobId>> closures;
  for (const auto& [job, record] : jobs_) {
    const auto has_sick = [&](const auto& streak) { return streak.second >= failures_until_sick; };
    if (std::ranges::none_of(record, has_sick) || !do_others_better({.job = job}, record)) continue;
    for (const auto& [number, node] : books_.nodes()) {
      if (is_sick(record, node.member.machine)) closures[number].push_back(job);
    }
  }
  return closures;
}

}  // namespace vproc::room
