#include "jobs/ledger/expiry.h"

#include <algorithm>

namespace vproc::ledger {

void Expiry::add(JobId job, const Finished& finished) {
  finished_[job] = finished;
  young_.emplace(finished.known_at, job);
  Shelf& shelf = shelves_.at(finished.was_left)[finished.user];
  shelf.all.emplace(finished.ended_at, job);
  shelf.weight += finished.weight;
}

void Expiry::remove(JobId job) {
  const auto entry = finished_.extract(job);
  if (!entry) return;
  const Finished& finished = entry.mapped();
  young_.erase({finished.known_at, job});
  old_.erase({finished.known_at, job});
  Shelves& shelves = shelves_.at(finished.was_left);
  Shelf& shelf = shelves.at(finished.user);
  shelf.all.erase({finished.ended_at, job});
  shelf.old.erase({finished.ended_at, job});
  shelf.weight -= finished.weight;
  if (shelf.all.empty()) shelves.erase(finished.user);
}

void Expiry::clear() {
  finished_.clear();
  young_ = old_ = {};
  shelves_ = {};
}

bool Expiry::is_overfull(const Shelf& shelf) const {
  const std::size_t without_oldest = shelf.weight - finished_.at(shelf.all.begin()->second).weight;
  return shelf.all.size() > options_.user_max_finished || without_oldest > options_.user_bytes_kept;
}

// The oldest of the user who has most goes, so that nobody's flood of jobs takes another's status.
std::optional<JobId> Expiry::first_beyond(const Shelves& shelves, std::size_t most) {
  std::size_t count = 0;
  for (const auto& [user, shelf] : shelves) count += shelf.old.size();
  if (count <= most) return std::nullopt;
  const auto keeps_less = [](const Queue& one, const Queue& other) {
    if (one.size() != other.size()) return one.size() < other.size();
    return !one.empty() && *one.begin() > *other.begin();
  };
  const auto old_of = [](const auto& entry) -> const Queue& { return entry.second.old; };
  return std::ranges::max_element(shelves, keeps_less, old_of)->second.old.begin()->second;
}

std::optional<JobId> Expiry::first_too_heavy(const Shelves& shelves) const {
  std::size_t weight = 0;
  for (const auto& [user, shelf] : shelves) weight += shelf.weight;
  if (weight <= options_.farm_bytes_kept) return std::nullopt;
  const auto weight_of = [](const auto& entry) { return entry.second.weight; };
  return std::ranges::max_element(shelves, {}, weight_of)->second.all.begin()->second;
}

std::vector<JobId> Expiry::take_due(Instant now) {
  while (!young_.empty() && now - young_.begin()->first >= std::min(options_.least_age, options_.retention)) {
    const JobId job = old_.insert(young_.extract(young_.begin())).position->second;
    const Finished& finished = finished_.at(job);
    shelves_.at(finished.was_left).at(finished.user).old.emplace(finished.ended_at, job);
  }
  std::vector<JobId> due;
  const auto take = [&](JobId job) { remove(due.emplace_back(job)); };
  while (!old_.empty() && now - old_.begin()->first >= options_.retention) take(old_.begin()->second);
  for (const bool was_left : {false, true}) {
    Shelves& shelves = shelves_.at(was_left);
    for (auto shelf = shelves.begin(); shelf != shelves.end();) {
      const Uid user = shelf++->first;
      while (shelves.contains(user) && is_overfull(shelves.at(user)))
        take(shelves.at(user).all.begin()->second);
    }
    while (const std::optional<JobId> job = first_too_heavy(shelves)) take(*job);
    const std::size_t most = was_left ? options_.max_finished_detached : options_.max_finished;
    while (const std::optional<JobId> job = first_beyond(shelves, most)) take(*job);
  }
  return due;
}

std::optional<Instant> Expiry::next_due() const {
  if (finished_.empty()) return std::nullopt;
  const Duration youth = std::min(options_.least_age, options_.retention);
  return std::min(young_.empty() ? Instant::max() : young_.begin()->first + youth,
                  old_.empty() ? Instant::max() : old_.begin()->first + options_.retention);
}

}  // namespace vproc::ledger
