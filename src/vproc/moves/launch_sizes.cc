#include "vproc/moves/launch_sizes.h"

#include <algorithm>
#include <utility>

namespace vproc {
namespace {

// With fewer of any of these, a parent's own family tells it enough.
constexpr std::size_t least_nodes = 257;
constexpr std::uint32_t least_parents = 16, least_children = 8;

constexpr Duration lull = 3ms;  // Between two counts, after which no more are expected.
constexpr Duration longest_tally = 25ms;
constexpr Duration patience = 60ms;     // Of a parent.
constexpr Duration tally_life = 100ms;  // For the parents that come late.

}  // namespace

struct LaunchSizes::Count {
  static constexpr std::string_view name = "CountNewborns";
  JobId job;
  Pid parent;
  std::uint32_t more;
};
struct LaunchSizes::Sum {
  static constexpr std::string_view name = "LaunchSize";
  Pid parent;
  std::uint32_t children;
};

LaunchSizes::LaunchSizes(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker)
    : roster_(roster), timers_(timers), post_(post), tracker_(tracker), patience_(timers, [this] {
        end_waits();
      }) {
  post.on<Count>([this](Incarnation from, const Count& count) { on(from, count); });
  post.on<Sum>([this](Incarnation, const Sum& sum) {
    const auto brood = broods_.find(sum.parent);
    if (brood == broods_.end()) return;
    brood->second.sum = std::max(brood->second.sum, sum.children);
    wait_ended();
  });
}

void LaunchSizes::count_child_of(const Resident& parent) {
  if (roster_.view().members.size() < least_nodes || parent.pv.share > whole_farm / least_parents) return;
  ++broods_.try_emplace(parent.pv.pid, Brood{parent.pv.job}).first->second.children;
}

void LaunchSizes::send_counts() {
  for (auto& [parent, brood] : broods_) {
    if (brood.children < brood.told + least_children) continue;
    const NodeId tracker = tracker_.tracker_of(brood.job.origin());
    if (roster_.is_suspect(tracker)) continue;
    if (brood.told == 0) {
      brood.awaited_until = timers_.now() + patience;
      patience_.set_within(patience);
    }
    post_.send(tracker, Count{brood.job, parent, brood.children - brood.told}, Urgency::prompt,
               Bearing::none());
    brood.told = brood.children;
  }
}

bool LaunchSizes::is_awaited_by(Pid parent) const {
  const auto brood = broods_.find(parent);
  return brood != broods_.end() && brood->second.sum == 0 && timers_.now() < brood->second.awaited_until;
}

std::uint32_t LaunchSizes::known_to(Pid parent) const {
  const auto brood = broods_.find(parent);
  return brood == broods_.end() ? 0 : brood->second.sum;
}

void LaunchSizes::end_waits() {
  for (const auto& [parent, brood] : broods_) {
    if (is_awaited_by(parent)) patience_.set_within(brood.awaited_until - timers_.now());
  }
  if (!broods_.empty()) wait_ended();
}

void LaunchSizes::on(Incarnation from, const Count& count) {
  Tally& tally =
      tallies_.try_emplace(count.job, timers_, [this, job = count.job] { answer(job); }).first->second;
  tally.sum += count.more;
  tally.unanswered[count.parent] = from;
  tally.timer.set(std::clamp<Duration>(tally.began + longest_tally - timers_.now(), 0ms, lull));
}

void LaunchSizes::answer(JobId job) {
  Tally& tally = tallies_.at(job);
  for (const auto& [parent, node] : std::exchange(tally.unanswered, {}))
    post_.send(node, Sum{parent, tally.sum}, Urgency::prompt, Bearing::none());
  if (const Duration left = tally.began + tally_life - timers_.now(); left > 0ms)
    return tally.timer.set(left);
  tallies_.erase(job);
}

}  // namespace vproc
