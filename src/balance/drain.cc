#include "balance/drain.h"

#include <fmt/format.h>

#include <algorithm>

namespace vproc::balance {
namespace {

constexpr Duration busy_pace = 50ms, idle_pace = 2s;
constexpr Duration quiet_time = 150ms;  // Lets lazy messages out, and a process on its way here arrive.
constexpr Duration retry_pause = 300ms;
constexpr Duration exit_patience = 2s;  // A destination may be silent.
constexpr std::size_t moves_at_once = 128;
constexpr int moves_per_destination = 8;
// One refusal may come from a destination that has just begun to drain too.
constexpr int refusals_believed = 3;

}  // namespace

Drain::Drain(Roster& roster, Timers& timers, Barrier& barrier, Residents& residents, Placer& placer)
    : roster_(roster),
      timers_(timers),
      barrier_(barrier),
      residents_(residents),
      placer_(placer),
      next_step_(timers, [this] { step(); }),
      longest_hold_(timers, [this] { let_exits_go(); }) {
  duties_ = {[this] { return move_processes(); }, [this] { return await_muster(); },
             [this] { return hand_over_coordination(); }};
  roster.on_change([this](const ViewChange&) { follow_view(); });
}

void Drain::follow_view() {
  const View& view = roster_.view();
  // The node may have been open again in a view that it skipped.
  const bool has_skipped = view.number != std::exchange(last_view_, view.number) + 1;
  const bool has_seat = std::ranges::count(view.coordinators, roster_.here()) != 0;
  const bool has_handed_over = std::exchange(had_seat_, has_seat) && !has_seat;
  settled_ = false;
  if (!is_draining()) {
    muster_.reset();
    next_step_.cancel();
    queue_.clear();
    refusals_.clear();
    awaited_.clear();
    companions_.clear();
    is_alone_ = false;
    is_sealed_ = false;
    return;
  }
  if (!muster_ || has_skipped || has_handed_over) {
    muster_.emplace(view.number);
    last_busy_ = timers_.now();
  }
  next_step_.set(0s);
}

bool Drain::is_draining() const { return roster_.is_draining(roster_.here()); }

bool Drain::has_refusals(Pid pid, int least) const {
  const auto refusal = refusals_.find(pid);
  return is_alone_ || (refusal != refusals_.end() && refusal->second.times >= least);
}

bool Drain::is_stuck(Pid pid) const { return has_refusals(pid, refusals_believed); }

void Drain::step() { next_step_.set(progress().waiting_for.empty() ? idle_pace : busy_pace); }

DrainProgress Drain::progress() {
  if (!is_draining()) return {.waiting_for = "the coordinators to mark it as draining"};
  DrainProgress progress = take_duties();
  if (!progress.waiting_for.empty()) {
    last_busy_ = timers_.now();
    next_step_.set_within(busy_pace);
  } else if (timers_.now() - last_busy_ < quiet_time) {
    progress.waiting_for = "its last messages to arrive";
  }
  settled_ = progress.waiting_for.empty();
  is_sealed_ |= progress.is_complete();
  return progress;
}

DrainProgress Drain::take_duties() {
  DrainProgress all;
  for (const Duty& duty : duties_) {
    DrainProgress one = duty();
    all.waiting_for = std::move(one.waiting_for);
    all.needs_another_node |= one.needs_another_node;
    std::ranges::move(one.stuck, std::back_inserter(all.stuck));
    if (!all.waiting_for.empty()) break;
  }
  return all;
}

DrainProgress Drain::move_processes() {
  const std::size_t count = residents_.count() + residents_.queued();
  is_alone_ = count != 0 && placer_.next_peer() == no_node;
  if (is_alone_) return {.stuck = {fmt::format("{} processes: no other node can take work", count)}};
  // A list of 200,000 takes longer to make than a step, so each is worked off before the next is made. But
  // only a fresh one can show that all who are left are stuck.
  Listing listing;
  if (queue_.empty() || count <= refusals_.size()) listing = list_residents();
  DrainProgress progress{.stuck = std::move(listing.stuck)};
  if (count > listing.staying)
    progress.waiting_for = fmt::format("{} processes to move", count - listing.staying);
  start_moves();
  return progress;
}

std::map<JobId, Pid> Drain::anchors_among(const std::vector<Resident>& residents) const {
  std::map<JobId, Pid> anchors;
  for (const Resident& resident : residents) {
    if (!resident.is_anchor || held_exits_.contains(resident.pid)) continue;
    Pid& anchor = anchors.try_emplace(resident.job, resident.pid).first->second;
    if (!is_stuck(anchor)) anchor = resident.pid;
  }
  return anchors;
}

std::set<JobId> Drain::stuck_jobs_among(const std::vector<Resident>& residents) const {
  std::set<JobId> jobs;
  for (const Resident& resident : residents) {
    if (is_stuck(resident.pid)) jobs.insert(resident.job);
  }
  return jobs;
}

// Nothing would bring a process back to an anchor's thing, so the rest of an anchor's job leaves only after
// it. A need has no claim to be near anything. A job that is stuck may begin processes for ever, so those are
// tried but not waited for.
Drain::Listing Drain::list_residents() {
  const std::vector<Resident> residents = residents_.all();
  const std::map<JobId, Pid> anchors = anchors_among(residents);
  const std::set<JobId> stuck_jobs = stuck_jobs_among(residents);
  Listing listing;
  std::set<Pid> with_company, companions;
  std::map<Pid, Refusal> still_here;
  std::vector<Pid> awaited;
  queue_.clear();
  for (const Resident& resident : residents) {
    const Pid pid = resident.pid;
    const auto anchor = anchors.find(resident.job);
    const bool is_held = anchor != anchors.end() && !resident.is_anchor && !resident.is_tenant;
    if (companions_.contains(pid) || (is_held && was_refused(anchor->second))) companions.insert(pid);
    const bool is_kept = is_held && is_stuck(anchor->second) && !moving_.contains(pid);
    if (is_kept) with_company.insert(anchor->second);
    const bool is_late = stuck_jobs.contains(resident.job) && !std::ranges::binary_search(awaited_, pid);
    if (!is_kept && !is_late && !is_stuck(pid)) awaited.push_back(pid);

    const auto refusal = refusals_.find(pid);
    const bool due = refusal == refusals_.end() || refusal->second.retry_at <= timers_.now();
    if (due && !is_held && !moving_.contains(pid) && !held_exits_.contains(pid)) queue_.push_back(pid);
    if (refusal == refusals_.end() || is_held) continue;  // Its reason may end while it is not tried.
    if (is_stuck(pid))
      listing.stuck.push_back(fmt::format("process {}: {}", pid.number, refusal->second.reason));
    still_here.insert(*refusal);
  }
  for (const Pid anchor : with_company)
    listing.stuck.push_back(
        fmt::format("the processes that may use what process {} has there", anchor.number));
  listing.staying = residents.size() - awaited.size();
  refusals_ = std::move(still_here);
  companions_ = std::move(companions);
  awaited_ = std::move(awaited);
  return listing;
}

void Drain::start_moves() {
  if (std::exchange(starting_moves_, true)) return;  // A move may be answered inside its call.
  while (!queue_.empty() && moving_.size() < moves_at_once) {
    if (left_for_destination_ == 0 || !roster_.accepts_work(destination_)) {
      destination_ = placer_.next_peer();
      left_for_destination_ = moves_per_destination;
    }
    if (destination_ == no_node) break;
    const Pid pid = queue_.back();
    queue_.pop_back();
    moving_.insert(pid);
    --left_for_destination_;
    residents_.move(pid, destination_for(pid), [this, pid](const MoveResult& result) { moved(pid, result); });
  }
  starting_moves_ = false;
}

// What cannot leave the machine may still go to another of its nodes, so every second try is to one of those.
// A companion begins with such a try, since its anchor may have gone there.
NodeId Drain::destination_for(Pid pid) const {
  const auto refusal = refusals_.find(pid);
  const int tries =
      (refusal != refusals_.end() ? refusal->second.times : 0) + (companions_.contains(pid) ? 1 : 0);
  if (tries % 2 == 0) return destination_;
  const NodeId neighbour = roster_.peer_on(roster_.machine(), pid.number + tries / 2);
  return neighbour != no_node ? neighbour : destination_;
}

void Drain::moved(Pid pid, const MoveResult& result) {
  moving_.erase(pid);
  if (!result && result.error().error != Error::no_such_process && is_draining()) {
    const MoveError& why = result.error();
    Refusal& refusal = refusals_[pid];
    if (!is_retryable(why.error)) ++refusal.times;
    // Each try freezes it for a moment, so one that will not move is tried seldom.
    refusal.retry_at = timers_.now() + (refusal.times < refusals_believed ? retry_pause : idle_pace);
    refusal.reason = why.reason.empty() ? std::string(describe(why.error)) : why.reason;
    left_for_destination_ = 0;
  }
  start_moves();
  if (!is_company_moving()) let_exits_go();
}

void Drain::move_company_of(Pid ended, std::function<void()> done) {
  if (companions_.empty() || !refusals_.contains(ended)) return done();
  held_exits_[ended] = std::move(done);
  longest_hold_.set_within(exit_patience);
  list_residents();
  start_moves();
  if (!is_company_moving()) let_exits_go();
}

bool Drain::is_company_moving() const {
  return std::ranges::any_of(moving_, [this](Pid pid) { return companions_.contains(pid); });
}

void Drain::let_exits_go() {
  longest_hold_.cancel();
  for (const auto& [pid, go_on] : std::exchange(held_exits_, {})) go_on();
}

// A node that has not heard of the drain may still send work here. Its answer to the muster follows that
// work.
DrainProgress Drain::await_muster() {
  if (muster_->is_over(barrier_.musters())) return {};
  return {.waiting_for = "every node to learn of the drain"};
}

// Membership replaces a draining coordinator by itself, if there is a node to replace it with.
DrainProgress Drain::hand_over_coordination() const {
  const View& view = roster_.view();
  const auto coordinates = [&](NodeId node) { return std::ranges::count(view.coordinators, node) != 0; };
  if (!coordinates(roster_.here())) return {};
  const auto is_open = [&](NodeId node) { return roster_.accepts_work(node); };
  const auto could_replace = [&](const Member& member) {
    return is_open(member.node) && !coordinates(member.node);
  };
  if (std::ranges::any_of(view.members, could_replace)) return {.waiting_for = "another node to coordinate"};
  const auto others = static_cast<std::size_t>(std::ranges::count_if(view.coordinators, is_open));
  if (2 * others > view.coordinators.size()) return {};
  return {.stuck = {"its duty as a coordinator: the others would not be a majority, so add a node first"},
          .needs_another_node = true};
}

}  // namespace vproc::balance
