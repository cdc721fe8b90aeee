// What the matcher tells users of why their needs are queued. It changes nothing.
#include <fmt/core.h>

#include <algorithm>

#include "room/matcher.h"

namespace vproc::room {

// The nodes that could run one kind of need.
struct Matcher::Prospects {
  static constexpr std::size_t most_holds = 1000;  // That are looked at.
  std::size_t open = 0, suitable = 0;
  std::map<JobId, std::uint64_t> cores_held;  // On those.
};

Matcher::Prospects Matcher::prospects_of(const Backlog& backlog) {
  Prospects prospects;
  std::size_t holds = 0;
  for (const auto& [id, node] : books_.nodes()) {
    if (!is_open(node)) continue;
    if (node.member.takes_needs()) ++prospects.open;
    if (!backlog.may_run_on(node.member, roster_.view())) continue;
    ++prospects.suitable;
    if (holds > Prospects::most_holds) continue;
    holds += node.holds.size();
    for (const HoldId hold : node.holds) {
      const Demand& holder = books_.find(hold)->demand;
      prospects.cores_held[holder.job] += holder.need.cores;
    }
  }
  return prospects;
}

std::string Matcher::explain_shortage(const Backlog& backlog) const {
  if (backlog.is_held_back) {
    const std::optional<std::uint32_t> limit =
        settings_of(backlog.demand->job).value_or(JobSettings()).cores.value;
    if (limit) return fmt::format("room within its limit of {} cores; see 'vp limit'", *limit);
  }
  for (const auto& [name, count] : backlog.demand->need.counts) {
    if (books_.free_of(name) >= count) continue;
    return fmt::format("{}, of which {} of {} are held; see 'vp count'", name,
                       count_in(books_.booked(), name), books_.total_of(name));
  }
  if (claims_.leave_enough_for(backlog)) return "";
  for (const Backlog* claimant : claims_.ahead_of(backlog)) {
    for (const auto& [name, count] : backlog.demand->need.counts) {
      if (claimant->demand->need.counts.contains(name))
        return fmt::format("{}, which goes to job {} first", name, claimant->demand->job.number);
    }
  }
  return "";
}

std::string Matcher::explain_wait(const Backlog& backlog, const Prospects& prospects) {
  const Demand& demand = *backlog.demand;
  const std::string kind =
      fmt::format("{} with {}", demand.reach.machine.value_or("a machine"), demand.need.describe());
  if (prospects.suitable == 0) return kind + ": no such node takes work now; see 'vp nodes'";
  std::optional<std::tuple<Priority, std::uint64_t, JobId>> rival;
  for (const auto& [job, cores] : prospects.cores_held) {
    if (job != demand.job) rival = std::max(rival, {{turns_.priority_of(job).value_or(0), cores, job}});
  }
  if (rival)
    return fmt::format("room that job {} holds, at priority {}", std::get<JobId>(*rival).number,
                       std::get<Priority>(*rival));
  if (prospects.suitable == prospects.open || prospects.cores_held.empty()) return "";
  return fmt::format("{}: its own needs hold the {} such nodes", kind, prospects.suitable);
}

std::map<JobId, std::string> Matcher::explain_waits(const std::vector<JobId>& jobs) {
  std::map<JobId, std::string> reasons;
  if (!tenure_ || !books_.is_complete()) return reasons;
  turns_.contenders();  // That brings the backlogs up to date.
  std::map<std::pair<Need, Reach>, Prospects> by_kind;
  for (const JobId job : jobs) {
    const Backlog* backlog = turns_.longest_backlog_of(job);
    if (backlog == nullptr) continue;
    std::string& reason = reasons[job] = explain_shortage(*backlog);
    if (!reason.empty()) continue;
    const auto [prospects, is_new] = by_kind.try_emplace({backlog->demand->need, backlog->demand->reach});
    if (is_new) prospects->second = prospects_of(*backlog);
    reason = explain_wait(*backlog, prospects->second);
  }
  return reasons;
}

}  // namespace vproc::room
