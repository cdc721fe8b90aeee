#include "native/trace/page_map.h"

#include <algorithm>
#include <array>

#include "native/trace/procfs.h"

namespace vproc::native {

void PageMap::forget(pid_t tid) {
  if (auto* open = std::ranges::find(opens_, tid, &Open::tid); open != opens_.end()) *open = Open();
}

// A write to a file's page may wait for that page to be written back.
bool PageMap::is_at_hand(pid_t tid, Address at, std::size_t size, bool writes) {
  constexpr std::uint64_t is_present = std::uint64_t{1} << 63, is_files = std::uint64_t{1} << 61;
  std::array<std::uint64_t, 128> entries;
  const std::uint64_t count = (at % page_size + size + page_size - 1) / page_size;
  if (count > entries.size()) return false;
  auto* open = std::ranges::find(opens_, tid, &Open::tid);
  if (open == opens_.end()) open = &opens_.at(next_++ % opens_.size());
  if (!open->file || open->tid != tid) *open = {tid, RealFd::open(procfs::path(tid, "pagemap"), O_RDONLY)};
  const std::size_t bytes = count * sizeof entries[0];
  const auto offset = static_cast<off_t>(at / page_size * sizeof entries[0]);
  if (std::cmp_not_equal(pread(open->file.get(), entries.data(), bytes, offset), bytes)) return false;
  return std::all_of(entries.begin(), entries.begin() + count, [writes](std::uint64_t entry) {
    return (entry & is_present) != 0 && !(writes && (entry & is_files) != 0);
  });
}

}  // namespace vproc::native
