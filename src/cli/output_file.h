// The file that a detached job's output goes to, as vp reads it.
#pragma once

#include <cstdint>
#include <string>

#include "net/system.h"

namespace vproc::cli {

class OutputFile {
 public:
  static constexpr Duration poll_period = 100ms;

  explicit OutputFile(std::string path) : path_(std::move(path)) {}

  // Makes it, with this process's rights and umask. Unless it is to be emptied, whatever has its name is left
  // alone, and no link is followed.
  net::Outcome<> create(bool emptied) const;
  void skip_to_end();

  enum class Pace : std::uint8_t { whole, without_waiting };
  // Writes to stdout what the file has gained since the last call. A file that does not exist has nothing.
  net::Outcome<> copy(Pace pace);
  net::Outcome<std::string> tail(std::size_t bytes) const;  // Its last bytes.
  bool was_found() const { return was_found_; }
  std::int64_t offset() const { return offset_; }
  bool is_ahead() const { return is_ahead_; }  // The last copy left some of it, for want of room.

 private:
  std::string path_;
  std::int64_t offset_ = 0;
  bool was_found_ = false, is_ahead_ = false;
};

}  // namespace vproc::cli
