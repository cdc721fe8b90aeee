#include "files/input_file.h"

#include <unistd.h>

#include "files/descriptor.h"

namespace vproc::files {

// If another process has read meanwhile, this gives false, and the bytes that follow that one's are ours.
bool InputFile::claim(off_t expected, std::size_t size) {
  end_ = lseek(fd_, static_cast<off_t>(size), SEEK_CUR);
  start_ = end_ - static_cast<off_t>(size);
  is_shared_ |= start_ != expected;
  return start_ == expected;
}

OrErrno<std::string> InputFile::read(std::size_t limit, Until until) {
  const off_t offset = has_claim() ? start_ : lseek(fd_, 0, SEEK_CUR);
  if (offset < 0) return last_error();
  auto data = read_at_(offset, has_claim() ? std::min<std::size_t>(limit, end_ - start_) : limit);
  if (!data) return data;
  if (data->empty()) {
    give_back();
    start_ = end_;  // Any claim lay beyond the end of the file.
    return data;
  }
  if (until == Until::newline) data->resize(std::min(data->size() - 1, data->find('\n')) + 1);
  if (!has_claim() && !claim(offset, data->size())) return read(limit, until);
  start_ += std::ssize(*data);
  return data;
}

std::string InputFile::claim_lines(std::size_t limit) {
  if (is_shared_ || has_claim()) return {};
  const off_t offset = lseek(fd_, 0, SEEK_CUR);
  std::string lines = read_at_(offset, limit).value_or("");
  lines.resize(lines.rfind('\n') + 1);
  return claim(offset, lines.size()) ? lines : "";
}

OrErrno<std::uint64_t> InputFile::seek(std::int64_t offset, int whence) {
  if (has_claim() && whence == SEEK_CUR) {
    if (offset >= 0 && offset <= end_ - start_) return start_ += offset;
    offset -= end_ - start_;
  }
  const off_t position = lseek(fd_, offset, whence);
  if (position < 0) return last_error();
  start_ = end_;
  return position;
}

// No call compares an offset and sets it in one step. So another process may read between our look and our
// seek, which is then undone, and once more before that.
void InputFile::give_back() {
  if (!has_claim()) return;
  is_shared_ |= lseek(fd_, 0, SEEK_CUR) != end_;
  if (is_shared_) return;
  const off_t size = end_ - start_;
  const off_t back = lseek(fd_, -size, SEEK_CUR);
  is_shared_ = back != start_;
  if (is_shared_) {
    has_misled_others_ = lseek(fd_, size, SEEK_CUR) != back + size;
  } else {
    end_ = start_;
  }
}

}  // namespace vproc::files
