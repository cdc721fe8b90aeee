#include "native/move/pages.h"

#include <absl/cleanup/cleanup.h>

#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"

namespace vproc::native {
namespace {

struct WantChunk {
  static constexpr std::string_view name = "native.WantChunk";
  std::uint64_t offer = 0, offset = 0;
};

struct Chunk {
  static constexpr std::string_view name = "native.Chunk";
  std::uint64_t offer = 0;
  std::string_view bytes;  // Those after the last chunk's. Empty if they are no longer to be had.
};

// Slower than Tracee's way, but it passes a page's protection.
RealFd memory_of(const Tracee& tracee) { return RealFd::open(procfs::path(tracee.tid(), "mem"), O_RDWR); }

}  // namespace

Pages::Pages(const Tracee& tracee, std::vector<Extent> extents)
    : tracee_(tracee), extents_(std::move(extents)) {
  for (const Extent& extent : extents_) ends_.push_back(size() + extent.size);
}

bool Pages::for_each_piece(std::uint64_t offset, std::uint64_t size,
                           const std::function<bool(Address, std::size_t, std::size_t)>& copy) const {
  std::size_t index = std::ranges::upper_bound(ends_, offset) - ends_.begin();
  for (std::uint64_t done = 0; done < size; ++index) {
    if (index >= extents_.size()) return false;
    const std::uint64_t left = ends_[index] - (offset + done);
    const std::uint64_t piece = std::min(left, size - done);
    if (!copy(extents_[index].start + extents_[index].size - left, done, piece)) return false;
    done += piece;
  }
  return true;
}

bool Pages::read(std::uint64_t offset, std::span<char> into) const {
  return for_each_piece(offset, into.size(), [&](Address at, std::size_t done, std::size_t size) {
    return tracee_.read(at, into.subspan(done, size)) ||
           std::cmp_equal(size, pread(memory_of(tracee_).get(), &into[done], size, static_cast<off_t>(at)));
  });
}

bool Pages::write(std::uint64_t offset, std::string_view bytes) const {
  return for_each_piece(offset, bytes.size(), [&](Address at, std::size_t done, std::size_t size) {
    return tracee_.write(at, bytes.substr(done, size)) ||
           std::cmp_equal(size, pwrite(memory_of(tracee_).get(), &bytes[done], size, static_cast<off_t>(at)));
  });
}

struct PageExchange::Fetch {
  const Pages& pages;
  std::uint64_t filled;
  bool failed = false;
  Rendezvous progressed;
};

PageExchange::PageExchange(Post& post) : post_(post) {
  post.on<WantChunk>(lifetime_.guard([this](Incarnation from, const WantChunk& want) {
    const auto found = offers_.find(want.offer);
    std::string bytes;
    if (found != offers_.end() && found->second->to_ == from.node &&
        want.offset < found->second->pages_.size()) {
      const Pages& pages = found->second->pages_;
      bytes.resize(std::min(chunk_size, pages.size() - want.offset));
      if (!pages.read(want.offset, bytes)) bytes.clear();
    }
    post_.send(from, Chunk{want.offer, bytes});
  }));
  post.on<Chunk>(lifetime_.guard([this](Incarnation from, const Chunk& chunk) {
    const auto found = fetches_.find({from.node, chunk.offer});
    if (found == fetches_.end()) return;
    Fetch& fetch = *found->second;
    fetch.failed = chunk.bytes.empty() || !fetch.pages.write(fetch.filled, chunk.bytes);
    fetch.filled += chunk.bytes.size();
    fetch.progressed.notify();
  }));
}

PageExchange::Offer::Offer(PageExchange& exchange, NodeId to, Pages pages)
    : exchange_(exchange), number_(++exchange.last_offer_), to_(to), pages_(std::move(pages)) {
  exchange_.offers_[number_] = this;
}

Task PageExchange::fetch(NodeId from, std::uint64_t offer, const Pages& pages, std::uint64_t offset) {
  Fetch fetch{pages, offset};
  fetches_[{from, offer}] = &fetch;
  const absl::Cleanup forget = [&] { fetches_.erase({from, offer}); };
  while (fetch.filled < pages.size()) {
    for (; offset < std::min(pages.size(), fetch.filled + window); offset += chunk_size) {
      post_.send(from, WantChunk{offer, offset});
    }
    co_await fetch.progressed.wait();
    if (fetch.failed) throw Refusal("its memory could not be copied");
  }
}

}  // namespace vproc::native
