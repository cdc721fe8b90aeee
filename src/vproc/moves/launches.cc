#include "vproc/moves/launches.h"

#include <algorithm>
#include <utility>

#include "vproc/routing/relays.h"

namespace vproc {
namespace {

// With fewer of either of these, a parent's own family tells it enough.
constexpr std::uint32_t least_parents = 16, least_children = 8;

// Between two counts, after which no more are expected: once most parents have counted, and before that.
constexpr Duration lull = 3ms, early_lull = 15ms;
constexpr Duration longest_tally = 50ms;
constexpr Duration patience = 120ms;          // Of a parent.
constexpr Duration longest_expectation = 5s;  // Of a parent's first child.
constexpr Duration tally_life = 250ms;        // For the parents that come late.
// Of the children that stay. What has waited for the plots can then travel with those lines.
constexpr Duration time_for_first_lines = 2ms;

}  // namespace

struct Launches::Count {
  static constexpr std::string_view name = "CountNewborns";
  JobId job;
  Pid parent;
  std::uint16_t share;
  std::uint32_t more;
};
struct Launches::Plots {
  static constexpr std::string_view name = "Plots";
  Pid parent;
  std::vector<LaunchPlan::Plot> plots;
  std::optional<HandOff> named;
};

Launches::Launches(const Roster& roster, Timers& timers, Post& post, const KernelHooks& hooks,
                   const Tracker& tracker, HandOffs& hand_offs)
    : roster_(roster),
      timers_(timers),
      post_(post),
      hooks_(hooks),
      tracker_(tracker),
      hand_offs_(hand_offs),
      patience_(timers, [this] { end_waits(); }) {
  post.on<Count>([this](Incarnation from, const Count& count) { on(from, count); });
  post.on<Plots>([this](Incarnation, const Plots& answer) { on(answer); });
}

bool Launches::is_planned(const Resident& parent) const {
  return roster_.view().members.size() >= LaunchPlan::least_nodes &&
         parent.pv.share <= whole_farm / least_parents;
}

void Launches::expect_children_of(const Resident& process) {
  if (process.pv.pid != leader_of(process.pv.pgid) || !is_planned(process)) return;
  expected_[process.pv.pid] = hand_offs_.name_any_node(process.pv.job);
  expectation_.set_within(longest_expectation);
}

void Launches::count_child_of(const Resident& parent) {
  if (!is_planned(parent)) return;
  Brood& brood = broods_[parent.pv.pid];
  brood.job = parent.pv.job;
  brood.share = parent.pv.share;
  ++brood.untold;
}

void Launches::send_counts() {
  for (auto& [parent, brood] : broods_) {
    if (brood.untold < (brood.unanswered == 0 ? least_children : 1)) continue;
    const NodeId tracker = tracker_.tracker_of(brood.job.origin());
    if (roster_.is_suspect(tracker)) continue;
    if (brood.unanswered == 0) {
      brood.awaited_until = timers_.now() + patience;
      patience_.set_within(patience);
    }
    post_.send(tracker, Count{brood.job, parent, brood.share, brood.untold}, Urgency::prompt,
               Bearing::none());
    brood.unanswered += std::exchange(brood.untold, 0);
  }
}

bool Launches::is_awaited_by(Pid parent) const {
  const auto found = broods_.find(parent);
  if (found == broods_.end()) return false;
  const Brood& brood = found->second;
  return brood.plots.empty() && brood.unanswered != 0 && timers_.now() < brood.awaited_until;
}

bool Launches::awaits(NodeId tracker) const {
  return std::ranges::any_of(broods_, [&](const auto& entry) {
    return is_awaited_by(entry.first) && tracker_.tracker_of(entry.second.job.origin()) == tracker;
  });
}

NodeId Launches::take_plot(Pid parent) {
  const auto brood = broods_.find(parent);
  if (brood == broods_.end() || brood->second.plots.empty()) return no_node;
  auto& plots = brood->second.plots;
  const NodeId node = plots.front().node;
  if (plots.front().children-- <= 1) plots.pop_front();
  return node;
}

void Launches::end_waits() {
  post_.hurry();
  for (const auto& [parent, brood] : broods_) {
    if (brood.unanswered != 0 && timers_.now() < brood.awaited_until)
      patience_.set_within(brood.awaited_until - timers_.now());
  }
  if (!broods_.empty()) wait_ended();
}

void Launches::on(const Plots& answer) {
  const HandOffs::Name name = answer.named ? hand_offs_.take(*answer.named) : nullptr;
  expected_.erase(answer.parent);
  const auto found = broods_.find(answer.parent);
  if (found == broods_.end()) return;
  Brood& brood = found->second;
  brood.names.push_back(name);
  for (const LaunchPlan::Plot& plot : answer.plots) {
    brood.plots.push_back(plot);
    brood.unanswered -= std::min(brood.unanswered, plot.children);
  }
  brood.awaited_until = timers_.now() + patience;
  patience_.set_within(time_for_first_lines);
  wait_ended();
}

void Launches::on(Incarnation from, const Count& count) {
  if (!tallies_.contains(count.job)) {
    const NodeSet avoided = hooks_.crowded() | set_of(tracker_.holders(leader_of(count.job), Role::job));
    tallies_.try_emplace(count.job, LaunchPlan(roster_, avoided, count.parent.number), timers_,
                         [this, job = count.job] { answer(job); });
  }
  Tally& tally = tallies_.at(count.job);
  tally.plan.add(count.parent, from, count.share, count.more);
  tally.timer.set(std::clamp<Duration>(tally.began + longest_tally - timers_.now(), 0ms,
                                       tally.plan.has_most_parents() ? lull : early_lull));
}

void Launches::answer(JobId job) {
  Tally& tally = tallies_.at(job);
  for (LaunchPlan::Deal& deal : tally.plan.deal()) {
    std::vector<NodeId> nodes;
    std::ranges::transform(deal.plots, std::back_inserter(nodes), &LaunchPlan::Plot::node);
    const auto named = hand_offs_.name_for(deal.home, job.origin(), std::move(nodes));
    post_.send(deal.home, Plots{deal.parent, std::move(deal.plots), named}, Urgency::prompt, Bearing::none());
  }
  if (const Duration left = tally.began + tally_life - timers_.now(); left > 0ms)
    return tally.timer.set(left);
  tallies_.erase(job);
}

}  // namespace vproc
