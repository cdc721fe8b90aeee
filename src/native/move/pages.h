// The memory of a moving process. The destination asks for it a chunk at a time, and writes each straight
// into the copy, so neither daemon holds the whole or is busy for long.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/lifetime.h"
#include "link/post.h"
#include "native/trace/tracee.h"

namespace vproc::native {

struct Extent {
  Address start = 0;
  std::uint64_t size = 0;
};

// Some pages of a process, end to end, whatever their protection.
class Pages {
 public:
  Pages(const Tracee& tracee, std::vector<Extent> extents);

  std::uint64_t size() const { return ends_.empty() ? 0 : ends_.back(); }
  bool read(std::uint64_t offset, std::span<char> into) const;
  bool write(std::uint64_t offset, std::string_view bytes) const;

 private:
  bool for_each_piece(std::uint64_t offset, std::uint64_t size,
                      const std::function<bool(Address at, std::size_t done, std::size_t size)>& copy) const;

  const Tracee& tracee_;
  std::vector<Extent> extents_;
  std::vector<std::uint64_t> ends_;
};

class PageExchange {
 public:
  static constexpr std::uint64_t chunk_size = 256 << 10;
  static constexpr std::uint64_t window = 4 * chunk_size;  // Little enough to leave room on the link.

  explicit PageExchange(Post& post);

  // Lets node `to` have the pages, for as long as this lasts.
  class Offer {
   public:
    Offer(PageExchange& exchange, NodeId to, Pages pages);
    Offer(const Offer&) = delete;
    ~Offer() { exchange_.offers_.erase(number_); }
    std::uint64_t number() const { return number_; }

   private:
    friend class PageExchange;
    PageExchange& exchange_;
    std::uint64_t number_;
    NodeId to_;
    Pages pages_;
  };

  // Fills `pages` from `offset` on.
  Task fetch(NodeId from, std::uint64_t offer, const Pages& pages, std::uint64_t offset);

 private:
  struct Fetch;
  Post& post_;
  std::map<std::uint64_t, Offer*> offers_;
  std::map<std::pair<NodeId, std::uint64_t>, Fetch*> fetches_;
  std::uint64_t last_offer_ = 0;
  Lifetime lifetime_;
};

}  // namespace vproc::native
