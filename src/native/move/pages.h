// The memory of a moving process. The destination asks for it a chunk at a time, and writes each straight
// into the copy, so no agent or daemon holds the whole or is busy for long.
#pragma once

#include <functional>
#include <vector>

#include "native/remote/daemon.h"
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

// One process's part in that: as the frozen original, or as the copy.
class PageExchange {
 public:
  PageExchange(Daemon& daemon, bridge::Key process) : daemon_(daemon), process_(process) {}

  // Lets the destination have the pages, for as long as this lasts.
  class Offer {
   public:
    Offer(PageExchange& exchange, Pages pages) : exchange_(exchange), pages_(std::move(pages)) {
      exchange_.offered_ = &pages_;
    }
    Offer(const Offer&) = delete;
    ~Offer() { exchange_.offered_ = nullptr; }

   private:
    PageExchange& exchange_;
    Pages pages_;
  };
  void on(const bridge::WantChunk& want);

  // Fills `pages` from `offset` on.
  Task fetch(const Pages& pages, std::uint64_t offset);
  void on(const bridge::Chunk& chunk);

 private:
  struct Fetch;
  Daemon& daemon_;
  bridge::Key process_;
  const Pages* offered_ = nullptr;
  Fetch* fetch_ = nullptr;
};

}  // namespace vproc::native
