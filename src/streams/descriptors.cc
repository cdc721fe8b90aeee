#include "streams/descriptors.h"

#include <algorithm>

namespace vproc {

std::span<const Descriptors::Entry> Descriptors::entries() const {
  return table_ ? std::span<const Entry>(table_->entries) : std::span<const Entry>();
}

const Stream& Descriptors::get(int fd) const {
  static const Stream closed;
  const auto all = entries();
  const auto entry = std::ranges::lower_bound(all, fd, {}, &Entry::fd);
  return entry != all.end() && entry->fd == fd ? entry->stream : closed;
}

void Descriptors::set(int fd, Stream stream) {
  if (get(fd) == stream) return;
  std::vector<Entry>& all = own_entries();
  auto entry = std::ranges::lower_bound(all, fd, {}, &Entry::fd);
  if (stream == nullptr) {
    all.erase(entry);
    return;
  }
  if (entry == all.end() || entry->fd != fd) entry = all.emplace(entry);
  *entry = {fd, std::move(stream)};
}

void Descriptors::set_like_siblings(int fd, Stream stream) {
  if (get(fd) == stream) return;
  const std::shared_ptr<Table> original = table_;
  set(fd, std::move(stream));
  if (original == nullptr) return;
  const std::shared_ptr<Table> variant = original->last_variant.lock();
  if (variant != nullptr && variant->entries == table_->entries) table_ = variant;
  original->last_variant = table_;
}

std::vector<Descriptors::Entry>& Descriptors::own_entries() {
  if (table_.use_count() != 1) {
    const auto shared = entries();
    table_ = std::make_shared<Table>(Table{{shared.begin(), shared.end()}});
  }
  return table_->entries;
}

}  // namespace vproc
