// Bytes that have been written and not yet read.
#pragma once

#include <string>
#include <string_view>

#include "base/wire.h"
#include "streams/file_system.h"

namespace vproc::streams {

class ByteQueue {
 public:
  std::string_view view() const { return std::string_view(bytes_).substr(head_); }
  std::size_t size() const { return bytes_.size() - head_; }
  bool empty() const { return size() == 0; }

  void push(std::string_view data) { bytes_.append(data); }

  void push_front(std::string_view data) { bytes_.insert(head_, data); }

  void drop(std::size_t count) {
    head_ += count;
    if (head_ < size()) return;  // Moving the rest only now keeps the cost constant for each byte.
    bytes_.erase(0, head_);
    head_ = 0;
    // An idle pipe should cost nothing, and the end of a long here-document no more than its length.
    if (bytes_.empty() || bytes_.capacity() > 4 * bytes_.size() + (256 << 10)) bytes_.shrink_to_fit();
  }

  std::string take(std::size_t limit, Until until) {
    std::string_view front = view().substr(0, limit);
    if (until == Until::newline) {
      if (const auto end = front.find('\n'); end != std::string_view::npos) front = front.substr(0, end + 1);
    }
    std::string data(front);
    drop(data.size());
    return data;
  }

  void write(Writer& out) const { out(view()); }
  void read(Reader& in) {
    in(bytes_);
    head_ = 0;
  }

 private:
  std::string bytes_;
  std::size_t head_ = 0;
};

}  // namespace vproc::streams
