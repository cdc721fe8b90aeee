#include "native/trace/page_map.h"

#include <algorithm>
#include <array>

#include "native/trace/procfs.h"

namespace vproc::native {

// A write to a file's page may wait for that page to be written back.
bool PageMap::is_at_hand(pid_t tid, Address at, std::size_t size, bool writes) {
  constexpr std::uint64_t is_present = std::uint64_t{1} << 63, is_files = std::uint64_t{1} << 61;
  std::array<std::uint64_t, 128> entries;
  const std::uint64_t count = (at % page_size + size + page_size - 1) / page_size;
  if (count > entries.size()) return false;
  if (!file_ || tid_ != tid) file_ = RealFd::open(procfs::path(tid, "pagemap"), O_RDONLY);
  tid_ = tid;
  const std::size_t bytes = count * sizeof entries[0];
  const auto offset = static_cast<off_t>(at / page_size * sizeof entries[0]);
  if (std::cmp_not_equal(pread(file_.get(), entries.data(), bytes, offset), bytes)) return false;
  return std::all_of(entries.begin(), entries.begin() + count, [writes](std::uint64_t entry) {
    return (entry & is_present) != 0 && !(writes && (entry & is_files) != 0);
  });
}

}  // namespace vproc::native
