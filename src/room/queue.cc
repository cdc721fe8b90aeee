#include "room/queue.h"

#include <algorithm>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "room/overlapping.h"

namespace vproc::room {
namespace {

// The matcher is told of so many of the oldest demands of one job on this node. They may all be unable to
// run, so it is also told of as many of the others, which take turns.
constexpr std::size_t most_rows = 32;
constexpr Duration turn_length = 500ms;
constexpr Duration rest = 250ms;
constexpr int seconds_of_avoidance = 60;
constexpr Duration ties_period = 2s, time_per_tie = 1ms;

Demand before_all_of(JobId job) { return {.job = job, .niceness = INT8_MIN}; }

}  // namespace

void Place::leave() {
  if (queue_ != nullptr) std::exchange(queue_, nullptr)->remove(*this);
}

void Place::narrow(Range range) {
  leave();
  if (range_ == nullptr) range_ = std::make_shared<Range>();
  *range_ = std::max(*range_, range);
}

Queue::Queue(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Liaison& liaison, Holds& holds)
    : roster_(roster),
      post_(post),
      kernel_(kernel),
      liaison_(liaison),
      holds_(holds),
      report_timer_(timers, [this] { report(); }),
      rest_timer_(timers, [this] { end_rests(); }),
      turn_timer_(timers, [this] { next_turn(); }),
      ties_timer_(timers, [this] { review_ties(); }),
      avoidance_timer_(timers, [this] { age_avoidances(); }) {
  add_listener(liaison.called, [this] {
    for (const auto& [demand, line] : lines_) note_change(demand);
  });
}

bool Queue::has_any_of(JobId job) const {
  const auto first = lines_.lower_bound(before_all_of(job));
  return first != lines_.end() && first->first.job == job;
}

std::size_t Queue::size_of(JobId job) const {
  std::size_t size = 0;
  for (auto line = lines_.lower_bound(before_all_of(job)); line != lines_.end() && line->first.job == job;
       ++line)
    size += line->second.places.size();
  return size;
}

std::map<Pid, StandardPipes> Queue::first_on_pipes(JobId job) const {
  constexpr std::size_t most = 64;
  std::map<Pid, StandardPipes> found;
  auto line = lines_.lower_bound(before_all_of(job));
  for (std::size_t rows = 0; rows < most_rows && line != lines_.end() && line->first.job == job;
       ++rows, ++line) {
    auto place = line->second.places.begin();
    for (std::size_t seen = 0; seen < most && found.size() < most && place != line->second.places.end();
         ++seen, ++place) {
      if (place->second->pipes != StandardPipes())
        found[place->second->process_->pid()] = place->second->pipes;
    }
  }
  return found;
}

void Queue::join(Place& place, Vproc& process, const Demand& demand, Seniority seniority) {
  INVARIANT(!place.is_in_line(), "process {} is in the queue twice", process.pid().number);
  place.line_ = lines_.try_emplace(demand).first;
  while (!place.line_->second.places.try_emplace(seniority, &place).second) ++seniority.pid;
  place.queue_ = this;
  place.process_ = &process;
  place.seniority_ = seniority;
  ++size_;
  if (place.range() == Place::Range::machine && !ties_timer_.is_set()) ties_timer_.set(ties_period);
  note_change(demand);
}

void Queue::dismiss(JobId job, const std::function<bool(const Demand&)>& is_meant) {
  std::vector<Place*> meant;
  for (auto line = lines_.lower_bound(before_all_of(job)); line != lines_.end() && line->first.job == job;
       ++line) {
    if (!is_meant(line->first)) continue;
    for (const auto& [seniority, place] : line->second.places) meant.push_back(place);
  }
  send_away(meant);
}

void Queue::send_away(const std::vector<Place*>& places) {
  for (Place* place : places) {
    place->leave();
    place->process_->wake();
  }
}

void Queue::dismiss(const std::function<bool(const Demand&)>& is_meant) {
  std::set<JobId> jobs;
  for (const auto& [demand, line] : lines_) jobs.insert(demand.job);
  for (const JobId job : jobs) dismiss(job, is_meant);
}

void Queue::remove(Place& place) {
  note_change(place.line_->first);
  auto& places = place.line_->second.places;
  places.erase(place.seniority_);
  if (places.empty()) lines_.erase(place.line_);
  --size_;
}

// A grant's demand is as it was reported, and so may avoid more machines than its line's.
//
// One that has been stopped or killed would be in line until its next slice. It leaves when it is first
// passed over, or every grant would pass over all that a Ctrl-C has killed. One that is parked stays while it
// moves.
Place* Queue::first_in_line(const Demand& granted, const Member& node) {
  Demand like = granted;
  like.reach.avoided.clear();
  like.is_attempt = false;
  Place* first = nullptr;
  std::vector<Place*> passed_over;
  for (auto line = lines_.lower_bound(like); line != lines_.end(); ++line) {
    like.reach.avoided = line->first.reach.avoided;
    like.is_attempt = line->first.is_attempt;
    if (line->first != like) break;
    if (line->second.is_resting || like.is_attempt != granted.is_attempt || !like.reach.includes(node))
      continue;
    const auto& places = line->second.places;
    const auto awake = std::ranges::find_if(places, [&](const auto& entry) {
      const Vproc& process = *entry.second->process_;
      if (process.must_yield()) passed_over.push_back(entry.second);
      return !process.must_yield() && Kernel::is_at_rest(process);
    });
    if (awake != places.end() && (first == nullptr || awake->first < first->seniority_))
      first = awake->second;
  }
  send_away(passed_over);
  return first;
}

void Queue::on(Incarnation from, const Grant& grant) {
  note_change(grant.demand).answered.push_back(grant.hold);
  Place* place = first_in_line(grant.demand, *roster_.find(from.node));
  if (place == nullptr) return post_.send(from, Settle{grant.hold});
  // The other end of its pipe may wait for jobs whose needs wait for this room. Room here would let it run.
  if (from != roster_.self() && place->pipes != StandardPipes() && are_programs_held_up(grant.demand.job)) {
    rest_line(place->line_->first);
    return post_.send(from, Settle{grant.hold});
  }

  Vproc& process = *place->process_;
  Demand demand = place->line_->first;
  place->narrow(Place::Range::farm);
  Kernel::set_tenancy(process, Tenancy{.hold = grant.hold, .is_on_its_way = true});
  if (from == roster_.self()) {
    holds_.enter(grant.hold, process.pid());
    holds_.settle(grant.hold, from);
    return process.wake();
  }
  on_sent(process, from);
  auto moved = [this, from, hold = grant.hold, demand = std::move(demand), pid = process.pid(),
                range = place->range_](const MoveResult& result) {
    post_.send(from, Settle{hold});
    if (!result) take_back(pid, demand, from.node, result.error(), *range);
  };
  kernel_.migrate(process.pid(), from, MovePurpose::to_room, false, std::move(moved));
}

// The process joins the line again when it runs, in its old place.
void Queue::take_back(Pid pid, const Demand& demand, NodeId to, const MoveError& why, Place::Range range) {
  Vproc* process = kernel_.find(pid);
  if (process == nullptr) return;
  RARE("granted process cannot move, and waits again");
  Kernel::set_tenancy(*process, std::nullopt);
  process->wake();
  if (why.error != Error::refused) return;
  if (range != Place::Range::farm && roster_.is_up(to) && !roster_.is_on_this_machine(to)) return;
  liaison_.tell(TurnedAway{to, demand.user});
  rest_line(demand);
}

void Queue::rest_line(const Demand& demand) {
  if (const auto line = lines_.find(demand); line != lines_.end()) {
    line->second.is_resting = true;
    note_change(demand);
    rest_timer_.set_within(rest);
  }
}

// Nothing announces the end of a tie, and a process that waits for its own machine tries no move.
void Queue::review_ties() {
  TieKeeper* const keeper = kernel_.hooks().ties;
  std::vector<std::tuple<Vproc*, Demand, Seniority>> tied;
  for (const auto& [demand, line] : lines_) {
    if (!demand.reach.machine || demand.reach.node != no_node) continue;
    for (const auto& [seniority, place] : line.places) tied.emplace_back(place->process_, demand, seniority);
  }
  if (keeper == nullptr || tied.empty()) return;
  ties_timer_.set(ties_period + time_per_tie * static_cast<int>(tied.size()));
  for (const auto& [process, demand, seniority] : tied) {
    keeper->check(*process, [this, demand = demand, seniority = seniority](const std::string& reason) {
      if (reason.empty()) widen(demand, seniority);
    });
  }
}

void Queue::widen(const Demand& demand, Seniority seniority) {
  const auto line = lines_.find(demand);
  if (line == lines_.end() || !line->second.places.contains(seniority)) return;
  Place& place = *line->second.places.at(seniority);
  const Ties* ties = Kernel::ties_of(*place.process_);
  if (ties != nullptr && !ties->certain_reason().empty()) return;
  place.leave();
  *place.range_ = Place::Range::farm;
  place.process_->wake();
}

void Queue::on(NodeId from, const Unfit& warning) {
  Avoidance& avoidance = avoidances_.try_emplace(warning.job, Avoidance{warning.user}).first->second;
  avoidance.machines[roster_.find(from)->machine] = seconds_of_avoidance;
  note_change({warning.job, warning.user});
  avoidance_timer_.set_within(1s);
}

Demand Queue::as_reported(const Demand& demand) const {
  const auto avoidance = avoidances_.find(demand.job);
  if (avoidance == avoidances_.end()) return demand;
  Demand narrower = demand;
  for (const auto& [machine, seconds] : avoidance->second.machines) narrower.reach.avoided.insert(machine);
  const auto would_do = [&](const Member& node) { return node.takes_needs() && narrower.suits(node); };
  return std::ranges::any_of(roster_.view().members, would_do) ? narrower : demand;
}

void Queue::age_avoidances() {
  for (auto& [job, avoidance] : avoidances_) {
    for (auto& [machine, seconds] : avoidance.machines) --seconds;
    if (std::erase_if(avoidance.machines, [](const auto& entry) { return entry.second == 0; }) != 0)
      note_change({job, avoidance.user});
  }
  std::erase_if(avoidances_, [this](const auto& entry) {
    return entry.second.machines.empty() || !kernel_.has_processes(entry.first);
  });
  if (!avoidances_.empty()) avoidance_timer_.set(1s);
}

void Queue::end_rests() {
  for (auto& [demand, line] : lines_) {
    if (std::exchange(line.is_resting, false)) note_change(demand);
  }
}

void Queue::next_turn() {
  ++turn_;
  for (const auto& [job, user] : std::exchange(crowded_, {})) note_change({job, user});
}

Queue::News& Queue::note_change(const Demand& demand) {
  report_timer_.set_within(0s);
  return news_.try_emplace(demand.job, News{demand.user}).first->second;
}

void Queue::report() {
  for (auto& [job, news] : std::exchange(news_, {})) {
    std::vector<const Lines::value_type*> lines;
    for (auto line = lines_.lower_bound(before_all_of(job)); line != lines_.end() && line->first.job == job;
         ++line) {
      if (!line->second.is_resting) lines.push_back(&*line);
    }
    const auto first_of = [](const Lines::value_type* line) { return line->second.places.begin()->first; };
    if (lines.size() > 2 * most_rows) {
      const auto rank = [&](const auto* line) { return std::pair(line->first.niceness, first_of(line)); };
      const auto others = lines.begin() + most_rows;
      const auto passed = static_cast<std::ptrdiff_t>(turn_ % ((lines.size() - 1) / most_rows) * most_rows);
      const auto chosen = std::min(others + passed, lines.end() - most_rows);
      std::ranges::nth_element(lines, others, {}, rank);
      std::ranges::nth_element(others, chosen, lines.end(), {}, rank);
      std::ranges::nth_element(chosen, chosen + most_rows, lines.end(), {}, rank);
      lines.erase(others, chosen);
      lines.resize(2 * most_rows);
      crowded_[job] = news.user;
      turn_timer_.set_within(turn_length);
    }
    Waiting waiting{job, news.user, {}, std::move(news.answered)};
    for (const auto* line : lines)
      waiting.rows.push_back(
          {as_reported(line->first), static_cast<std::uint32_t>(line->second.places.size()), first_of(line)});
    on_change(job);  // First, so that the job's progress names this node before anything is granted.
    if (!lines.empty()) {
      const Job& waiter = lines.front()->second.places.begin()->second->process_->job();
      if (!waiter.overlapped.empty()) liaison_.tell(Overlapping{job, waiter.overlapped});
    }
    liaison_.tell(std::move(waiting));
  }
}

}  // namespace vproc::room
