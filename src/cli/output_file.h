// The file that a detached job's output goes to, as vp reads it.
#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "net/system.h"

namespace vproc::cli {

// Why a job's output cannot be read on this machine, if it is the own file of another `host`.
std::optional<std::string> objection_to_reading(const std::string& path, const std::string& host);

class OutputFile {
 public:
  static constexpr Duration poll_period = 100ms;
  static constexpr const char* reader_gone = "cannot write the job's output: its reader has gone";

  // Only a file that a job of `writer`'s can have written is read. `other_path` is for a machine that lacks
  // the folder of `path`.
  explicit OutputFile(std::string path, Uid writer = root_uid, std::string other_path = {})
      : path_(std::move(path)), other_path_(std::move(other_path)), writer_(writer) {}

  const std::string& path() const { return path_; }

  // Makes it, with this process's rights and umask. Unless it is to be emptied, whatever has its name is left
  // alone, and no link is followed.
  net::Outcome<> create(bool emptied) const;
  void skip_to_end();

  enum class Pace : std::uint8_t { whole, without_waiting };
  // Writes to stdout what the file has gained since the last call. A file that does not exist has nothing.
  // One that has been found is followed under any other name, as the job's own descriptor follows it. So is
  // each that takes its name, since the job or its next attempt may have opened that.
  net::Outcome<> copy(Pace pace);
  net::Outcome<std::string> tail(std::size_t bytes) const;
  bool was_found() const { return !sources_.empty(); }
  std::int64_t bytes_copied() const { return bytes_copied_; }
  bool is_ahead() const { return is_ahead_; }  // The last copy left some of it, for want of room.

 private:
  struct Source {
    std::shared_ptr<net::Fd> file;
    std::int64_t offset = 0;
  };

  net::Fd find() const;
  net::Outcome<> open_anew();
  net::Outcome<> copy_from(Source& source, Pace pace);

  std::string path_, other_path_;
  Uid writer_;
  std::vector<Source> sources_;  // The files that have had that name, oldest first.
  std::int64_t bytes_copied_ = 0;
  bool is_ahead_ = false;
};

// Copies to stdout what a file gains from now on. Neither a file server nor the reader can hold it up.
class FollowedFile {
 public:
  explicit FollowedFile(OutputFile file) : file_(std::move(file)) {}

  // Begins a copy, unless one is still under way. A failure may be that of an earlier one.
  net::Outcome<> copy();
  void note_last_write() { is_complete_ = true; }  // The file will gain no more.
  void expect_more() { is_complete_ = is_finished_ = is_copy_of_complete_file_ = false; }
  bool is_copying() const { return copy_.valid(); }
  bool is_finished() const { return is_finished_; }  // All of it has been copied, since its last write.
  std::int64_t bytes_copied() const { return file_.bytes_copied(); }

 private:
  OutputFile file_;
  std::future<net::Outcome<OutputFile>> copy_;
  bool has_begun_ = false, is_complete_ = false, is_finished_ = false;
  bool is_copy_of_complete_file_ = false;
};

}  // namespace vproc::cli
