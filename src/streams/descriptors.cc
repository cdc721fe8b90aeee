#include "streams/descriptors.h"

#include <algorithm>

namespace vproc {

std::span<const Descriptors::Entry> Descriptors::entries() const {
  return entries_ ? std::span<const Entry>(*entries_) : std::span<const Entry>();
}

const Stream& Descriptors::get(int fd) const {
  static const Stream closed;
  const auto all = entries();
  const auto entry = std::ranges::lower_bound(all, fd, {}, &Entry::fd);
  return entry != all.end() && entry->fd == fd ? entry->stream : closed;
}

void Descriptors::set(int fd, Stream stream) {
  if (stream == nullptr && get(fd) == nullptr) return;
  std::vector<Entry>& all = own_entries();
  auto entry = std::ranges::lower_bound(all, fd, {}, &Entry::fd);
  if (stream == nullptr) {
    all.erase(entry);
    return;
  }
  if (entry == all.end() || entry->fd != fd) entry = all.emplace(entry);
  *entry = {fd, std::move(stream)};
}

std::vector<Descriptors::Entry>& Descriptors::own_entries() {
  if (entries_.use_count() != 1) {
    const auto shared = entries();
    entries_ = std::make_shared<std::vector<Entry>>(shared.begin(), shared.end());
  }
  return *entries_;
}

}  // namespace vproc
