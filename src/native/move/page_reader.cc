#include "native/move/page_reader.h"

#include <cstring>

#include "base/invariant.h"
#include "base/wire.h"
#include "native/bridge/messages.h"
#include "native/move/layout.h"
#include "native/move/machines_data.h"

namespace vproc::native {
namespace {

using procfs::Mapping;

constexpr std::uint64_t most_read_for_a_chunk = 16 << 20;  // Pages of zeros take no room in it.
constexpr int most_looks = 3;
constexpr std::size_t most_dropped_in_a_chunk = 1024;
constexpr std::size_t most_layout_in_a_chunk = bridge::longest_chunk_head / 2;

bool is_zero(const char* page) { return page[0] == 0 && std::memcmp(page, page + 1, page_size - 1) == 0; }

bool is_private(const Mapping& mapping) { return !mapping.shared && !mapping.is_kernels(); }

// A running process may hold for a moment what could not move, and its list of mappings may change as we read
// it.
// What may be taken along as a copy is left to the last round.
Mappings without_oddities(const Mappings& all) {
  Mappings usable;
  for (const Mapping& mapping : all) {
    if (objection_to(mapping) || may_be_machines_data(mapping, all) ||
        (!usable.empty() && mapping.start < usable.back().end))
      continue;
    usable.push_back(mapping);
  }
  return usable;
}

}  // namespace

PageReader::PageReader(pid_t pid, Mappings mappings, Window window, std::span<const Extent> pages)
    : pid_(pid), memory_(pid, std::move(window)), layout_(std::move(mappings)), is_last_round_(true) {
  for (const Extent& extent : pages) needed_ += Interval(extent.start, extent.end());
}

PageReader::PageReader(pid_t pid, WriteTracker tracker)
    : pid_(pid), memory_(pid), tracker_(std::move(tracker)) {}

void PageReader::begin_round(bool is_thorough) {
  watch_new_mappings();
  Mappings mappings = without_oddities(is_thorough ? procfs::mappings(pid_) : procfs::brief_mappings(pid_));
  if (is_thorough) {
    locked_.clear();
    std::ranges::copy_if(mappings, std::back_inserter(locked_), &Mapping::is_locked);
  }
  change_layout(std::move(mappings));
  survey();
  protect();
}

void PageReader::begin_last_round(Mappings mappings, Window window) {
  if (!window.pieces.empty()) memory_ = Memory(pid_, std::move(window));
  is_last_round_ = true;
  change_layout(std::move(mappings));
  current_ -= doubted_;
  survey();
}

// The process may change a mapping between our look and our call. To watch only part of one splits it, and
// the program's mremap would then fail, so we look again at once.
void PageReader::watch_new_mappings() {
  bool has_found_any = true;
  for (int look = 0; look < most_looks && has_found_any; ++look) {
    has_found_any = false;
    for (const Mapping& mapping : procfs::brief_mappings(pid_)) {
      if (!is_private(mapping) || tracker_->is_watched(mapping.start, mapping.end)) continue;
      has_found_any = true;
      current_ -= Interval(mapping.start, mapping.end);
      if (!tracker_->watch(mapping.start, mapping.end)) doubted_ += Interval(mapping.start, mapping.end);
    }
  }
}

void PageReader::change_layout(Mappings mappings) {
  INVARIANT(!mappings_told_, "a round begins in the middle of a layout");
  const std::vector<Kept> kept = kept_parts(layout_, mappings);
  PageSet still_there;
  for (std::size_t i = 0; i < kept.size(); ++i) {
    const auto& [part, was] = kept[i];
    still_there += Interval(part.start, part.end());
    mappings[i].wants_huge_pages |= was != nullptr && was->wants_huge_pages;
  }
  const auto is_same = [](const Mapping& one, const Mapping& other) {
    const auto shape = [](const Mapping& mapping) {
      return std::tie(mapping.start, mapping.end, mapping.offset, mapping.protection, mapping.shared,
                      mapping.inode, mapping.grows_down, mapping.wants_huge_pages, mapping.name);
    };
    return shape(one) == shape(other);
  };
  if (std::ranges::equal(layout_, mappings, is_same)) return;
  sent_ &= still_there;
  current_ &= still_there;
  dropped_ &= still_there;
  layout_ = std::move(mappings);
  mappings_told_ = 0;
}

void PageReader::survey() {
  has_begun_ = false;
  needed_.clear();
  PageSet missing;
  const auto note = [&](Address start, Address end, WriteTracker::Page page) {
    current_ -= Interval(start, end);
    if (page == WriteTracker::Page::missing) missing += Interval(start, end);
  };
  for (const Mapping& mapping : layout_) {
    if (!is_private(mapping)) continue;
    needed_ += Interval(mapping.start, mapping.end);
    if (mapping.is_copied_whole) {
      current_ -= Interval(mapping.start, mapping.end);
    } else if (!tracker_->survey(mapping.start, mapping.end, mapping.is_file(), note)) {
      has_failed_ |= is_last_round_;  // Otherwise the process has ended or executed a program.
      missing += Interval(mapping.start, mapping.end);
    }
  }
  needed_ -= missing;
  needed_ -= current_;
  dropped_ += sent_ & missing;
  sent_ -= dropped_;
}

bool PageReader::is_round_over() const {
  if (is_last_round_) return has_ended_;
  return !mappings_told_ && dropped_.empty() && needed_.empty();
}

ChunkHead PageReader::read_chunk(char* buffer) {
  ChunkHead head{.begins_round = !std::exchange(has_begun_, true), .number = chunks_++};
  add_rearrangements(head);
  const bool is_arranged = !mappings_told_ && dropped_.empty();
  std::uint64_t filled = 0;
  for (std::uint64_t read = 0; is_arranged && filled < bridge::chunk_size && read < most_read_for_a_chunk;) {
    const std::vector<Extent> extents = take_needed(bridge::chunk_size - filled);
    if (extents.empty()) break;
    read_into(head, extents, buffer, filled);
    read += size_of(extents);
  }
  head.has_failed = has_failed_;
  head.is_last = has_failed_ || (is_last_round_ && is_arranged && needed_.empty());
  has_ended_ = head.is_last;
  return head;
}

void PageReader::add_rearrangements(ChunkHead& head) {
  for (std::size_t size = 0; mappings_told_ && size < most_layout_in_a_chunk;) {
    if (*mappings_told_ == layout_.size()) {
      head.ends_layout = true;
      mappings_told_.reset();
    } else {
      head.mappings.push_back(layout_[*mappings_told_]);
      size += encode(head.mappings.back()).size();
      ++*mappings_told_;
    }
  }
  while (!mappings_told_ && !dropped_.empty() && head.dropped.size() < most_dropped_in_a_chunk) {
    head.dropped.push_back({dropped_.begin()->lower(), boost::icl::length(*dropped_.begin())});
    dropped_.erase(dropped_.begin());
  }
}

const Mapping& PageReader::mapping_at(Address at) const {
  const auto found = std::ranges::upper_bound(layout_, at, {}, &Mapping::end);
  INVARIANT(found != layout_.end() && found->start <= at, "a page to be copied is in no mapping");
  return *found;
}

// Protection also catches pages that have been written since the survey, and those must then be read too.
void PageReader::protect() {
  const auto note = [&](Address from, Address to, WriteTracker::Page) {
    needed_ += Interval(from, to);
    current_ -= Interval(from, to);
  };
  for (const Mapping& mapping : layout_) {
    const Interval whole(mapping.start, mapping.end);
    if (!boost::icl::intersects(needed_, whole)) continue;
    if (!tracker_->protect(mapping.start, mapping.end, mapping.is_file(), note)) current_ -= whole;
  }
  // An asynchronous read outlasts its call, but not its context, which has a mapping.
  if (!needed_.empty() && procfs::read(pid_, "maps").find("/[aio]") != std::string::npos) doubted_ += needed_;
}

// All are in one mapping.
std::vector<Extent> PageReader::take_needed(std::uint64_t most) {
  std::vector<Extent> extents;
  const Address limit = needed_.empty() ? 0 : mapping_at(needed_.begin()->lower()).end;
  while (most > 0 && !needed_.empty() && needed_.begin()->lower() < limit) {
    const Interval next = *needed_.begin();
    extents.push_back({next.lower(), std::min({most, boost::icl::length(next), limit - next.lower()})});
    most -= extents.back().size;
    needed_ -= Interval(next.lower(), extents.back().end());
  }
  return extents;
}

// A running process may have unmapped some of the pages. The next round then sees to all of them.
void PageReader::read_into(ChunkHead& head, std::span<const Extent> extents, char* buffer,
                           std::uint64_t& filled) {
  const char* page = buffer + filled;
  if (!memory_.read(extents, buffer + filled)) {
    has_failed_ |= is_last_round_;
    return;
  }
  const bool starts_as_zeros = !mapping_at(extents.front().start).is_file();
  const std::size_t first_new = head.extents.size();
  for (const Extent& extent : extents) {
    current_ += Interval(extent.start, extent.end());
    for (Address at = extent.start; at < extent.end(); at += page_size, page += page_size) {
      if (starts_as_zeros && is_zero(page) && !boost::icl::contains(sent_, at)) continue;
      if (page != buffer + filled) std::memcpy(buffer + filled, page, page_size);
      filled += page_size;
      if (head.extents.size() == first_new || head.extents.back().end() != at)
        head.extents.push_back({at, 0});
      head.extents.back().size += page_size;
    }
  }
  for (const Extent& extent : std::span(head.extents).subspan(first_new))
    sent_ += Interval(extent.start, extent.end());
}

}  // namespace vproc::native
