// One run of a need's command, as the farm's history has it: docs/history.md.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <utility>
#include <vector>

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
};

// Of two accounts of one attempt, the higher replaces the lower.
enum class Standing : std::uint8_t {
  presumed,     // Its node has failed, and nobody has told of its end.
  running,      // Or queued, moving or parked.
  hearsay,      // Its status is what its parent was told, and its figures are estimates.
  seen,         // Its own node has told of its end.
  written_off,  // Its parent was told that node failure had killed it.
};

struct EndFacts {
  bool has_ended, is_lost, is_presumed, is_written_off;
};

constexpr Standing standing_of(EndFacts end) {
  if (!end.has_ended) return Standing::running;
  if (end.is_written_off) return Standing::written_off;
  if (!end.is_presumed) return Standing::seen;
  return end.is_lost ? Standing::presumed : Standing::hearsay;
}

struct Attempt {
  using Key = std::pair<std::uint32_t, std::int64_t>;  // Tells apart those of one job.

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
  std::uint32_t birth = 0;      // Of `pid`.
  std::vector<std::pair<std::chrono::milliseconds, std::chrono::milliseconds>>
      parkings;  // From when to when.

  void age(std::chrono::nanoseconds span) {
    lasted += std::chrono::floor<std::chrono::milliseconds>(span);
    as_of += std::chrono::floor<std::chrono::milliseconds>(span);
  }
  Key key() const { return {pid, need.queued.count()}; }
  Pid process() const { return {pid, birth}; }
  Standing standing() const {
    return standing_of({status.has_value(), status == Status::node_failure(), is_presumed, is_written_off});
  }
};

}  // namespace vproc
