#include "native/process/locked_ranges.h"

#include <fcntl.h>

#include <algorithm>

namespace vproc::native {

void LockedRanges::set(const std::string& path, const Taker& taker, ByteRange range, int type) {
  auto& owners = files_[path];
  const Owner owner{taker.process, taker.is_for_open_file ? taker.fd : -1};
  Locks& locks = owners[owner];
  locks.clear(range);
  if (type != F_UNLCK) {
    locks.latest = taker;
    locks.pieces[range.start] = {range.end, type == F_WRLCK};
  }
  if (locks.pieces.empty()) owners.erase(owner);
  if (owners.empty()) files_.erase(path);
}

bool LockedRanges::may_hold(const std::string& path, ByteRange range, bool only_for_writing) {
  const auto file = files_.find(path);
  if (file == files_.end()) return false;
  auto& owners = file->second;
  for (auto owner = owners.begin(); owner != owners.end();) {
    if (!owner->second.meet(range, only_for_writing)) {
      ++owner;
    } else if (may_have_file_(owner->second.latest)) {
      return true;
    } else {
      owner = owners.erase(owner);
    }
  }
  if (owners.empty()) files_.erase(file);
  return false;
}

void LockedRanges::Locks::clear(ByteRange range) {
  for (const std::uint64_t border : {range.start, range.end}) {
    const auto next = pieces.lower_bound(border);
    if (next == pieces.begin()) continue;
    Piece& before = std::prev(next)->second;
    if (before.end <= border) continue;
    pieces[border] = before;
    before.end = border;
  }
  pieces.erase(pieces.lower_bound(range.start), pieces.lower_bound(range.end));
}

bool LockedRanges::Locks::meet(ByteRange range, bool only_for_writing) const {
  auto first = pieces.lower_bound(range.start);
  if (first != pieces.begin() && std::prev(first)->second.end > range.start) --first;
  return std::any_of(first, pieces.lower_bound(range.end),
                     [&](const auto& piece) { return piece.second.is_for_writing || !only_for_writing; });
}

}  // namespace vproc::native
