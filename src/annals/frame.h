// An attempt as users and their tools see it: one line of the history. docs/history.md describes the fields.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "history/book.h"

namespace vproc::annals {

// No line is `held`, which only a need is. The last two are for what is no attempt.
enum class FrameState : std::uint8_t { queued, running, held, done, skipped, failed, enrolled, reused };
inline constexpr std::array<std::string_view, 8> frame_state_names{
    "queued", "running", "held", "done", "skipped", "failed", "enrolled", "reused"};
inline std::string_view name_of(FrameState state) {
  return frame_state_names.at(static_cast<std::size_t>(state));
}
std::optional<FrameState> frame_state_named(std::string_view name);

// An empty text is null in a line. Times are texts, which sort as the times do.
struct Frame {
  using Key = std::pair<std::uint64_t, std::string>;  // Tells apart those of one job.

  std::uint64_t job = 0, uid = 0;
  std::string user, account;
  std::uint64_t pid = 0;
  std::string name;
  std::uint64_t attempt = 0;
  FrameState state = FrameState::queued;
  std::optional<std::uint64_t> node;
  std::string machine, queued, started, ended;
  double seconds = 0;
  std::optional<std::uint64_t> status;
  std::string reason;
  bool exact = true;  // False if its end is presumed.
  std::uint64_t cores = 0;
  std::optional<std::uint64_t> memory;
  std::uint64_t peak_memory = 0;
  double cpu_seconds = 0;
  std::string log, command;
  bool written_off = false;  // As in Attempt. A line has it only if it is true.
  std::string parked;   // Each span as "FROM/TO", with spaces between. A line has it only if there is one.
  double lingered = 0;  // The part of `seconds` after the command's end. A line has it only if there is any.
  // As in NeedFacts. A line has each only if it is set, and earlier releases set none.
  std::string need;  // Its `origin`, as "NUMBER.BIRTH".
  std::uint64_t digest = 0;
  std::uint64_t frames = 0;  // How many, if it has several.
  std::string output;

  static Frame of(const history::JobFacts& job, std::string_view user, const Attempt& attempt);
  static std::optional<Frame> parse(std::string_view line);
  std::string line() const;  // With its newline.

  Key key() const { return {pid, queued}; }
  Standing standing() const;
  WallTime parked_before(WallTime time) const;
};

std::string text_of(Pid origin);
std::string text_of(WallTime time);  // Such as "2027-01-08T15:04:05.678Z".
std::optional<WallTime> time_in(const std::string& text);

std::string line_of(const history::JobFacts& job, const history::Reckoning& reckoning);
std::optional<history::Reckoning> reckoning_in(std::string_view line);

}  // namespace vproc::annals
