// A detached job's file is emptied before it is certain that the job starts. This keeps what was in it.
#pragma once

#include <filesystem>
#include <string>

namespace vproc::cli {

class EmptiedOutput {
 public:
  explicit EmptiedOutput(std::filesystem::path path);  // Just before it is emptied.

  // For a job that surely never ran. Whatever has been written there since is left alone. It warns of a loss.
  void put_back() const;

 private:
  std::filesystem::path path_;
  std::uintmax_t size_ = 0;
  std::string text_;  // Empty if it was too long to keep.
};

}  // namespace vproc::cli
