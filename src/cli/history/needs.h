// A job's needs, each once and by its latest state, as they follow from its attempts. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "annals/frame.h"

namespace vproc::cli {

// For a row that has a `need`.
inline Attempt attempt_awaited_by(const ProcessRow& row) {
  constexpr std::string_view prefix = "need ";
  return {row.pid.number, *row.need, row.command.substr(row.command.starts_with(prefix) ? prefix.size() : 0)};
}

struct ShotNeed {
  using State = annals::FrameState;
  static constexpr auto state_names =
      std::span(annals::frame_state_names).first<6>();  // Those that it can be in.

  annals::Frame last;  // Its latest attempt, or what is known of it without one.
  State state = State::queued;
  std::uint32_t repeat = 1;  // Among those of one attempt of the job that would be known alike.
  Pid process;               // The one that ran `need` or stands for it, if it is alive.
  bool is_earlier =
      false;  // `last` is of an earlier attempt of the job, and `process` of the latest to have it.

  std::string name() const;  // With `~2` for a repeat. Empty if it has none.
  // `beauty.2` is one need, and not `beauty.2~2` as well. A plain `beauty` is a layer too.
  bool is_alone_meant_by(const std::string& word) const;
  std::string name_or_command() const { return last.name.empty() ? last.command : name(); }
  std::string_view state_name() const { return annals::name_of(state); }
  bool is_over() const { return state >= State::done; }
  bool is_finished() const { return state == State::done || state == State::skipped; }
};

// Gathers the needs of one attempt of a job, from entries in any order.
class NeedsOfAttempt {
 public:
  explicit NeedsOfAttempt(std::size_t expected);

  void add(annals::Frame&& entry);
  // The job's processes, as they were listed before any entry was read.
  void add_process(const history::JobFacts& job, const ProcessRow& row);
  void add_newcomer(annals::Frame entry, Pid process);  // Its need was made after that listing had begun.
  bool has(Pid origin) const { return places_.contains(annals::text_of(origin)); }
  std::size_t size() const { return needs_.size(); }
  const std::string& wait() const { return wait_; }  // Of one that has yet to ask for room, if any has.
  bool has_leader() const { return has_leader_; }    // The job's first process was listed, and alive.
  // In the order in which they were queued.
  std::vector<ShotNeed> take(bool has_job_ended);

 private:
  // It has no pointer to follow, so that many are soon sorted.
  struct Rank {
    std::array<char, 24> first_queued{}, need{};
    std::size_t place = 0;
    auto operator<=>(const Rank&) const = default;
  };
  struct Living {
    Pid process;
    bool is_held = false;
  };

  std::string identify(const annals::Frame& entry);

  void put_in_order();

  std::vector<ShotNeed> needs_;
  std::vector<Rank> ranks_;                               // For each of them.
  absl::flat_hash_map<std::string, std::size_t> places_;  // These two are by Frame::need.
  absl::flat_hash_map<std::string, Living> living_;
  absl::flat_hash_map<std::string, std::size_t> generations_;
  std::string wait_;
  bool has_leader_ = false;
};

// Gives each of `needs` that has a receipt the attempt that earned it. If they `count`, it also adds those of
// the job's earlier attempt that `needs` lacks.
struct EarlierNeeds {
  std::vector<ShotNeed> needs;
  bool count = false, was_lost = false;
};
void add_earlier_needs(std::vector<ShotNeed>& needs, EarlierNeeds earlier);

// Until none is queued or running, if as many go on running at once. Empty while that cannot be told.
std::optional<double> estimate_seconds_left(std::span<const ShotNeed> needs);

// As NAMES are written, such as "beauty.1-4,9 comp".
std::string describe_names(std::span<const ShotNeed> needs, ShotNeed::State state);

}  // namespace vproc::cli
