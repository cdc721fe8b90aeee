#include "cli/result_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <unordered_set>

#include "cli/report.h"
#include "cli/table.h"

namespace vproc::cli {
namespace {

constexpr const char* own_stdout = "/proc/self/fd/1";

}  // namespace

ResultFile::ResultFile() {
  struct stat output {};
  struct stat errors {};
  if (fstat(STDOUT_FILENO, &output) != 0 || !S_ISREG(output.st_mode)) return;
  const bool is_stderr =
      fstat(STDERR_FILENO, &errors) == 0 && errors.st_dev == output.st_dev && errors.st_ino == output.st_ino;
  if (!is_stderr && (fcntl(STDOUT_FILENO, F_GETFL) & O_APPEND) == 0)
    starts_.push_back(lseek(STDOUT_FILENO, 0, SEEK_CUR));
}

void ResultFile::note_next_attempt() {
  struct stat output {};
  if (exists() && fstat(STDOUT_FILENO, &output) == 0 && output.st_size > starts_.back())
    starts_.push_back(output.st_size);
}

// A line that two attempts have a part in counts too, and so does a file that cannot be read.
bool ResultFile::has_repeats() const {
  std::ifstream file(own_stdout, std::ios::binary);
  if (!file.seekg(starts_.front())) return true;
  std::unordered_set<std::size_t> earlier, present;
  auto next = starts_.begin() + 1;
  off_t offset = starts_.front();
  for (std::string line; std::getline(file, line);) {
    const std::size_t hash = std::hash<std::string>{}(line);
    if (!line.empty() && earlier.contains(hash)) return true;
    if (next == starts_.end()) continue;
    present.insert(hash);
    offset += std::ssize(line) + (file.eof() ? 0 : 1);
    if (offset > *next) return true;
    if (offset == *next) {
      earlier.merge(present);
      ++next;
    }
  }
  return file.bad();
}

void ResultFile::warn_of_repeats() {
  std::error_code error;
  warn(
      fmt::format("{} holds repeated output, since a lost attempt's could not be told from that of its "
                  "finished frames: use >> for a log",
                  printable(std::filesystem::read_symlink(own_stdout, error).native())));
}

}  // namespace vproc::cli
