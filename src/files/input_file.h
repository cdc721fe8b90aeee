// Takes lines from a regular file whose offset other processes may share, so that each byte goes to one of
// them. Bytes are looked at where they lie, and then *claimed* by one relative seek, which is atomic.
#pragma once

#include <sys/types.h>

#include "streams/file_system.h"

namespace vproc::files {

class InputFile {
 public:
  using ReadAt = std::function<OrErrno<std::string>(std::uint64_t offset, std::size_t limit)>;
  InputFile(int fd, ReadAt read_at) : fd_(fd), read_at_(std::move(read_at)) {}

  OrErrno<std::string> read(std::size_t limit, Until until);
  // Claims the whole lines that follow. They stay unread until a seek passes them. Once the offset has been
  // found to be shared, there are none.
  std::string claim_lines(std::size_t limit);
  OrErrno<std::uint64_t> seek(std::int64_t offset, int whence);
  // Returns what is claimed and unread to the file. If another process has read on, it stays for us to read.
  void give_back();
  // Whether the other processes have been left exactly what we have not read.
  bool is_exact() const { return !has_claim() && !has_misled_others_; }

 private:
  bool has_claim() const { return start_ < end_; }
  bool claim(off_t expected, std::size_t size);

  int fd_;
  ReadAt read_at_;
  off_t start_ = 0, end_ = 0;  // Of what is claimed and unread.
  bool is_shared_ = false, has_misled_others_ = false;
};

}  // namespace vproc::files
