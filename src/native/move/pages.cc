#include "native/move/pages.h"

#include <absl/cleanup/cleanup.h>

#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"

namespace vproc::native {
namespace {

using bridge::chunk_size;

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
    return tracee_.read_at_once(at, into.subspan(done, size)) ||
           std::cmp_equal(size, pread(memory_of(tracee_).get(), &into[done], size, static_cast<off_t>(at)));
  });
}

bool Pages::write(std::uint64_t offset, std::string_view bytes) const {
  return for_each_piece(offset, bytes.size(), [&](Address at, std::size_t done, std::size_t size) {
    return tracee_.write_at_once(at, bytes.substr(done, size)) ||
           std::cmp_equal(size, pwrite(memory_of(tracee_).get(), &bytes[done], size, static_cast<off_t>(at)));
  });
}

struct PageExchange::Fetch {
  const Pages& pages;
  std::uint64_t filled;
  bool failed = false;
  Rendezvous progressed;
};

void PageExchange::on(const bridge::WantChunk& want) {
  std::string bytes;
  if (offered_ != nullptr && want.offset < offered_->size()) {
    bytes.resize(std::min(chunk_size, offered_->size() - want.offset));
    if (!offered_->read(want.offset, bytes)) bytes.clear();
  }
  daemon_.tell(bridge::Chunk{process_, bytes});
}

void PageExchange::on(const bridge::Chunk& chunk) {
  if (fetch_ == nullptr) return;
  fetch_->failed = chunk.bytes.empty() || !fetch_->pages.write(fetch_->filled, chunk.bytes);
  fetch_->filled += chunk.bytes.size();
  fetch_->progressed.notify();
}

Task PageExchange::fetch(const Pages& pages, std::uint64_t offset) {
  Fetch fetch{pages, offset};
  fetch_ = &fetch;
  const absl::Cleanup forget = [this] { fetch_ = nullptr; };
  while (fetch.filled < pages.size()) {
    const std::uint64_t end = std::min(pages.size(), fetch.filled + bridge::chunks_in_flight * chunk_size);
    for (; offset < end; offset += chunk_size) daemon_.tell(bridge::WantChunk{process_, offset});
    co_await fetch.progressed.wait();
    if (fetch.failed) throw Refusal("its memory could not be copied");
  }
}

}  // namespace vproc::native
