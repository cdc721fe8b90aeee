// Bytes that have been written and not yet read.
//
// They are in *pieces*, each of which is one push, or several of up to PIPE_BUF bytes in all. Whoever passes
// them on to a pipe's reader ends where a piece ends, so that no small write is torn.
#pragma once

#include <algorithm>
#include <climits>
#include <numeric>
#include <string>
#include <string_view>
#include <vector>

#include "base/wire.h"
#include "streams/file_system.h"

namespace vproc::streams {

struct WrittenBytes {
  std::string_view bytes;
  bool is_paged = false;  // They are many writes, of which no small one crosses a multiple of PIPE_BUF.
};

class ByteQueue {
 public:
  std::string_view view() const { return std::string_view(bytes_).substr(head_); }
  std::size_t size() const { return bytes_.size() - head_; }
  bool empty() const { return size() == 0; }

  void push(std::string_view data) {
    const std::size_t last_piece = starts_.empty() ? head_ : std::max(head_, starts_.back());
    if (!data.empty() && last_piece < bytes_.size() && bytes_.size() - last_piece + data.size() > PIPE_BUF)
      starts_.push_back(bytes_.size());
    bytes_.append(data);
  }

  void push_written(WrittenBytes written) {
    const std::size_t step = written.is_paged ? PIPE_BUF : written.bytes.size();
    bytes_.reserve(bytes_.size() + written.bytes.size());
    for (std::size_t start = 0; start < written.bytes.size(); start += step)
      push(written.bytes.substr(start, step));
  }

  void push(const ByteQueue& other) { push(other.view(), other.pieces(other.size())); }
  void push_front(ByteQueue front) {
    front.push(*this);
    *this = std::move(front);
  }

  // The sizes of the first pieces, up to `limit` bytes in all. Only the first is cut, if it is longer.
  std::vector<std::uint32_t> pieces(std::size_t limit) const {
    std::vector<std::uint32_t> sizes;
    auto next = std::ranges::upper_bound(starts_, head_);
    for (std::size_t start = head_; start < bytes_.size();) {
      const std::size_t end = next == starts_.end() ? bytes_.size() : *next++;
      if (end - head_ > limit && sizes.empty()) sizes.push_back(static_cast<std::uint32_t>(limit));
      if (end - head_ > limit) break;
      sizes.push_back(static_cast<std::uint32_t>(end - std::exchange(start, end)));
    }
    return sizes;
  }
  std::size_t size_of_pieces(std::size_t limit) const {
    const std::vector<std::uint32_t> sizes = pieces(limit);
    return std::accumulate(sizes.begin(), sizes.end(), std::size_t{0});
  }

  // What one write to a kernel's pipe may have. Others' writes come between its pages, so those must be
  // pieces.
  std::size_t size_for_pipe(std::size_t limit) const {
    const std::vector<std::uint32_t> sizes = pieces(limit);
    const auto other = std::ranges::find_if(sizes, [](std::uint32_t size) { return size != PIPE_BUF; });
    return other == sizes.begin() ? size_of_pieces(PIPE_BUF) : (other - sizes.begin()) * PIPE_BUF;
  }

  void drop(std::size_t count) {
    head_ += count;
    if (head_ < size()) return;  // Moving the rest only now keeps the cost constant for each byte.
    bytes_.erase(0, head_);
    starts_.erase(starts_.begin(), std::ranges::upper_bound(starts_, head_));
    for (std::size_t& start : starts_) start -= head_;
    if (starts_.empty()) starts_.shrink_to_fit();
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

  void write(Writer& out) const { out(view(), pieces(size())); }
  void read(Reader& in) {
    *this = {};
    const auto all = in.take<std::string>();
    push(all, in.take<std::vector<std::uint32_t>>());
  }

 private:
  void push(std::string_view data, const std::vector<std::uint32_t>& sizes) {
    for (const std::uint32_t size : sizes) {
      push(data.substr(0, size));
      data.remove_prefix(std::min<std::size_t>(size, data.size()));
    }
    push(data);
  }

  std::string bytes_;
  std::size_t head_ = 0;
  std::vector<std::size_t> starts_;  // Of each piece but the first, in `bytes_`.
};

}  // namespace vproc::streams
