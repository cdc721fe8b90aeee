// An attempt as users and their tools see it: one line of the history. docs/history.md describes the fields.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "history/book.h"

namespace vproc::annals {

// An empty text is null in a line. Times are texts, which sort as the times do.
struct Frame {
  using Key = std::pair<std::uint64_t, std::string>;  // Tells apart those of one job.

  std::uint64_t job = 0, uid = 0;
  std::string user, account;
  std::uint64_t pid = 0;
  std::string name;
  std::uint64_t attempt = 0;
  std::string state;  // queued, running, done, skipped or failed. For what is no attempt, enrolled or reused.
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
