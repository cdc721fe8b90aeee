// One run of a need's command, as the farm's history has it: docs/history.md.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/frame_list.h"
#include "base/ids.h"
#include "vproc/signal.h"

namespace vproc {

// What is known of an attempt from the moment that it is queued.
struct NeedFacts {
  std::string name, log;  // From `need --name` and `--log`. The log's path is absolute.
  std::uint32_t attempt = 1;
  std::chrono::milliseconds queued{};  // Since 1970.
  std::uint32_t cores = 0;
  std::uint64_t memory = 0;  // 0 while it depends on the node.
  // Under `need --each`. Its name then ends in a dot and the first of these.
  std::optional<FrameSpan> frames;
  Pid origin;  // The process that ran `need`, which is the same for all of that need's attempts.
  // Of its whole command and its directory, by which later attempts of its job know it if it has no name.
  std::uint32_t digest = 0;
  std::string output;  // The absolute path of its first -o.
};

// What `vp requeue J NAMES` or `vp skip` asks of a need.
struct NeedOrder {
  static constexpr std::size_t longest_names = 200;
  enum class Kind : std::uint8_t { requeue, skip } kind = Kind::requeue;
  std::string names;               // Of all the frames that were given it together, for the job's notice.
  std::optional<Uid> operator_id;  // If an operator has given it.
};

// Of two accounts of one attempt, the higher replaces the lower.
enum class Standing : std::uint8_t {
  enrolled,  // These two are no attempts: see Attempt::Kind.
  reused,
  presumed,     // Its node has failed, and nobody has told of its end.
  running,      // Or queued, moving or parked.
  hearsay,      // Its status is what its parent was told, and its figures are estimates.
  seen,         // Its own node has told of its end.
  extended,     // It has also told how long the command's descendants then held the room.
  written_off,  // Its parent was told that node failure had killed it.
};

struct EndFacts {
  bool has_ended, is_lost, is_presumed, is_written_off, has_lingered;
};

constexpr Standing standing_of(EndFacts end) {
  if (!end.has_ended) return Standing::running;
  if (end.is_written_off) return Standing::written_off;
  if (!end.is_presumed) return end.has_lingered ? Standing::extended : Standing::seen;
  return end.is_lost ? Standing::presumed : Standing::hearsay;
}

struct Attempt {
  using Key = std::pair<std::uint32_t, std::int64_t>;  // Tells apart those of one job.
  // The history also has the needs that make no attempt. Each need is enrolled as it is made, and stays so if
  // it is killed before it has begun. One that gives 0 by its receipt has reused that.
  enum class Kind : std::uint8_t { attempt, enrolled, reused };

  std::uint32_t pid = 0;
  NeedFacts need;
  std::string command;
  std::optional<std::chrono::milliseconds> started;  // Never, if no node could meet it.
  std::chrono::milliseconds lasted{}, as_of{};       // How long it had held room, and by when.
  bool is_away = false;                              // From every node's room: it is moving, or is parked.
  NodeId node{};                                     // The latest.
  std::string machine;
  std::uint32_t moves = 0;
  std::uint64_t cpu_us = 0, peak_memory = 0;  // Of its real programs together.
  std::optional<Status> status;
  bool is_presumed = false;     // Its node failed, and we lack that node's word of its end.
  bool is_written_off = false;  // Its parent was told that node failure had killed it.
  bool is_skipped = false;      // By `vp skip`.
  std::uint32_t birth = 0;      // Of `pid`.
  std::vector<std::pair<std::chrono::milliseconds, std::chrono::milliseconds>>
      parkings;                          // From when to when.
  std::chrono::milliseconds lingered{};  // The part of `lasted` that came after its command's end.
  Kind kind = Kind::attempt;

  void age(std::chrono::nanoseconds span) {
    lasted += std::chrono::floor<std::chrono::milliseconds>(span);
    as_of += std::chrono::floor<std::chrono::milliseconds>(span);
  }
  Key key() const { return {pid, need.queued.count()}; }
  Pid process() const { return {pid, birth}; }
  Standing standing() const {
    if (kind != Kind::attempt) return kind == Kind::enrolled ? Standing::enrolled : Standing::reused;
    return standing_of({status.has_value(), status == Status::node_failure(), is_presumed, is_written_off,
                        lingered.count() != 0});
  }
};

}  // namespace vproc
