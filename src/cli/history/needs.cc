#include "cli/history/needs.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "annals/json_text.h"
#include "cli/process_tree.h"
#include "frames/names.h"
#include "frames/waits.h"
#include "vproc/requeued.h"

namespace vproc::cli {
namespace {

using annals::Frame;
using State = ShotNeed::State;

bool is_settled_without_running(const Frame& entry) {
  return entry.state == State::reused || entry.state == State::skipped;
}

bool was_requeued(const Frame& entry) {
  return std::cmp_equal(entry.status.value_or(0), status_of_requeued().shell_code()) &&
         entry.reason == status_of_requeued().reason();
}

// Of one need's entries, the greatest says how it stands.
auto precedence_of(const Frame& entry) {
  return std::tuple(is_settled_without_running(entry), entry.attempt, entry.state != State::enrolled,
                    std::string_view(entry.queued));
}

// What a later attempt of the job knows it by, but for its `repeat`. The history's files have a command
// only as UTF-8.
std::string likeness_of(const Frame& entry) {
  return entry.name.empty() ? fmt::format("{} {}", entry.digest, annals::as_utf8(entry.command))
                            : '/' + entry.name;
}

std::array<char, 24> start_of(std::string_view text) {
  std::array<char, 24> start{};
  text.copy(start.data(), start.size());
  return start;
}

struct Mean {
  double sum = 0, count = 0;
  double value() const { return sum / count; }
};

}  // namespace

std::string ShotNeed::name() const {
  return repeat == 1 || last.name.empty() ? last.name : fmt::format("{}~{}", last.name, repeat);
}

bool ShotNeed::is_alone_meant_by(const std::string& word) const {
  return word.starts_with(last.name) && name() == word && (repeat != 1 || frames::NameParts::of(word).first);
}

// In an earlier release's lines, a retry belongs to the last need that was like it.
std::string NeedsOfAttempt::identify(const Frame& entry) {
  if (!entry.need.empty()) return entry.need;
  const std::string likeness = likeness_of(entry);
  return fmt::format("{} {}", generations_[likeness] += entry.attempt <= 1 ? 1 : 0, likeness);
}

NeedsOfAttempt::NeedsOfAttempt(std::size_t expected) {
  needs_.reserve(expected);
  places_.reserve(expected);
}

void NeedsOfAttempt::add(Frame&& entry) {
  const auto [place, is_new] = places_.try_emplace(identify(entry), needs_.size());
  if (is_new) {
    ranks_.push_back({start_of(entry.queued), start_of(entry.need), needs_.size()});
    needs_.emplace_back().last = std::move(entry);
    return;
  }
  Rank& rank = ranks_[place->second];
  rank.first_queued = std::min(rank.first_queued, start_of(entry.queued));
  if (Frame& last = needs_[place->second].last; precedence_of(entry) > precedence_of(last))
    last = std::move(entry);
}

void NeedsOfAttempt::add_process(const history::JobFacts& job, const ProcessRow& row) {
  if (row.state == RunState::zombie) return;
  has_leader_ |= row.pid.number == job.id.number;
  living_[annals::text_of(row.pid)] = {row.pid, row.state == RunState::held};
  for (const std::string_view wait : {frames::waiting_for_caches, frames::waiting_for_survivor}) {
    if (row.why.starts_with(wait)) wait_ = wait.substr(frames::waiting_for.size());
  }
  if (!row.need) return;
  living_.try_emplace(annals::text_of(row.need->origin), Living{row.pid});  // It may have been replaced.
  Attempt entry = attempt_awaited_by(row);
  entry.kind = Attempt::Kind::enrolled;
  add(Frame::of(job, "", entry));
}

void NeedsOfAttempt::add_newcomer(Frame entry, Pid process) {
  living_.try_emplace(entry.need, Living{process});
  add(std::move(entry));
}

// Each that is out of place is moved once, round the cycles of the permutation.
void NeedsOfAttempt::put_in_order() {
  std::ranges::stable_sort(ranks_);
  for (std::size_t first = 0; first < needs_.size(); ++first) {
    if (ranks_[first].place == first) continue;
    ShotNeed displaced = std::move(needs_[first]);
    std::size_t to = first;
    for (std::size_t from = 0; (from = std::exchange(ranks_[to].place, to)) != first; to = from)
      needs_[to] = std::move(needs_[from]);
    needs_[to] = std::move(displaced);
  }
}

std::vector<ShotNeed> NeedsOfAttempt::take(bool has_job_ended) {
  put_in_order();
  absl::flat_hash_map<std::string, std::uint32_t> repeats;
  repeats.reserve(needs_.size());
  for (ShotNeed& need : needs_) {
    const Frame& last = need.last;
    const auto living = living_.find(last.need);
    const bool is_alive = living != living_.end();
    need.repeat = ++repeats[likeness_of(last)];
    if (is_alive) need.process = living->second.process;
    if (last.state == State::done || last.state == State::reused) {
      need.state = State::done;
    } else if (last.state == State::skipped) {
      need.state = State::skipped;
    } else if (last.state == State::running || last.state == State::queued) {
      need.state = has_job_ended ? State::failed : last.state;
    } else if (is_alive && living->second.is_held) {
      need.state = State::held;
    } else if (!has_job_ended && was_requeued(last)) {  // Its `need --each` may be stopped, or busy.
      need.state = State::queued;
    } else {  // A need that is its own attempt has ended with that.
      const bool may_run = is_alive && (last.state == State::enrolled || last.pid != need.process.number);
      need.state = may_run ? State::queued : State::failed;
    }
  }
  return std::move(needs_);
}

void add_earlier_needs(std::vector<ShotNeed>& needs, EarlierNeeds earlier) {
  absl::flat_hash_map<std::pair<std::string, std::uint32_t>, std::size_t> places;
  places.reserve(needs.size());
  for (std::size_t i = 0; i < needs.size(); ++i) places[{likeness_of(needs[i].last), needs[i].repeat}] = i;
  // The job may have been resumed with larger chunks.
  for (std::size_t i = 0; i < needs.size(); ++i) {
    const auto [layer, first] = frames::NameParts::of(needs[i].last.name);
    for (std::int64_t n = 1; first && std::cmp_less(n, std::min(needs[i].last.frames, most_frames)); ++n)
      places.try_emplace({likeness_of({.name = fmt::format("{}.{}", layer, *first + n)}), needs[i].repeat},
                         i);
  }
  for (ShotNeed& need : earlier.needs) {
    const auto place = places.find(std::pair(likeness_of(need.last), need.repeat));
    need.is_earlier = true;
    if (place == places.end()) {
      const bool was_queued = need.last.state == State::enrolled || need.last.state == State::queued;
      if (was_queued && earlier.was_lost) need.state = State::queued;
      if (earlier.count) needs.push_back(std::move(need));
      continue;
    }
    ShotNeed& later = needs[place->second];
    // One that runs has outlived its script, and the later one waits for it.
    if ((need.state == State::running && later.state == State::queued) ||
        (need.last.state == State::done && later.last.state == State::reused)) {
      need.process = later.process;
      later = std::move(need);
    }
  }
}

// A frame is expected to take as long as those of its layer have, or else as all have. One that is late is
// expected to be as late again.
std::optional<double> estimate_seconds_left(std::span<const ShotNeed> needs) {
  const auto frames_in = [](const ShotNeed& need) {
    return static_cast<double>(std::max<std::uint64_t>(need.last.frames, 1));
  };
  const auto layer_of = [](const ShotNeed& need) { return frames::NameParts::of(need.last.name).layer; };
  absl::flat_hash_map<std::string, Mean> by_layer;
  Mean overall;
  for (const ShotNeed& need : needs) {
    if (need.last.state != State::done) continue;
    for (Mean* mean : {&by_layer[std::string(layer_of(need))], &overall}) {
      mean->sum += need.last.seconds;
      mean->count += frames_in(need);
    }
  }
  if (overall.count == 0) return std::nullopt;
  double work = 0, longest = 0, lanes = 0;
  for (const ShotNeed& need : needs) {
    if (need.state != State::queued && need.state != State::running) continue;
    const auto layer = by_layer.find(std::string(layer_of(need)));
    const double whole = (layer != by_layer.end() ? layer->second : overall).value() * frames_in(need);
    const double left = need.state == State::running ? std::abs(whole - need.last.seconds) : whole;
    work += left;
    longest = std::max(longest, left);
    if (need.state == State::running) ++lanes;
  }
  return lanes != 0 ? std::optional(std::max(work / lanes, longest)) : std::nullopt;
}

std::string describe_names(std::span<const ShotNeed> needs, ShotNeed::State state) {
  std::map<std::string_view, std::vector<FrameNumber>> layers;
  std::vector<std::string> others;
  for (const ShotNeed& need : needs) {
    if (need.state != state) continue;
    const auto [layer, first] = frames::NameParts::of(need.last.name);
    if (!first || need.repeat != 1) {
      others.push_back(need.last.name.empty() ? fmt::format("'{}'", need.last.command) : need.name());
      continue;
    }
    for (std::uint64_t i = 0; i < std::clamp<std::uint64_t>(need.last.frames, 1, most_frames); ++i)
      layers[layer].push_back(static_cast<FrameNumber>(*first + i));
  }
  std::vector<std::string> words;
  for (auto& [layer, numbers] : layers) {
    std::ranges::sort(numbers);
    words.push_back(fmt::format("{}.{}", layer, describe_frames(numbers)));
  }
  std::ranges::move(others, std::back_inserter(words));
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace vproc::cli
