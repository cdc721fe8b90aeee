#include "native/trace/write_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <array>

#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

// From Linux 6.7, and so newer than Debian 12's headers.
constexpr std::uint64_t asynchronous_protection =
    1 << 13 | 1 << 15;  // UFFD_FEATURE_WP_UNPOPULATED, _WP_ASYNC
constexpr std::uint64_t watched = 1 << 0, written = 1 << 1, of_file = 1 << 2, present = 1 << 3,
                        swapped = 1 << 4;

struct Run {  // page_region
  Address start = 0, end = 0;
  std::uint64_t kinds = 0;
};

struct Scan {  // pm_scan_arg
  std::uint64_t size = sizeof(Scan), protects = 0;
  Address start = 0, end = 0, walk_end = 0;
  Run* runs = nullptr;
  std::uint64_t most_runs = 0, most_pages = 0;
  std::uint64_t inverted = 0, all_of = 0, any_of = 0, returned = 0;
};

template <class Visit>
bool scan(const RealFd& page_map, Scan wanted, Visit visit) {
  thread_local std::vector<Run> runs(1024);  // An array would be in every thread, the daemon's too.
  wanted.runs = runs.data();
  wanted.most_runs = runs.size();
  while (wanted.start < wanted.end) {
    const int count = ioctl(page_map.get(), _IOWR('f', 16, Scan), &wanted);
    if (count < 0) return false;
    for (const Run& run : std::span(runs).first(count)) visit(run);
    if (wanted.most_pages != 0) break;
    // Some kernels give a walk_end that lies before the end of the last run.
    wanted.start = std::max(wanted.walk_end, count > 0 ? runs.at(count - 1).end : 0);
  }
  return true;
}

bool try_tracking() {
  const WriteTracker tracker(procfs::self,
                             RealFd(static_cast<int>(syscall(SYS_userfaultfd, WriteTracker::flags))));
  void* const page = mmap(nullptr, page_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return false;
  const absl::Cleanup unmap = [page] { munmap(page, page_size); };
  const auto start = reinterpret_cast<Address>(page);
  const auto is_reported = [&] {
    bool is_written = false;
    tracker.protect(start, start + page_size, false, [&](auto...) { is_written = true; });
    return is_written;
  };
  *static_cast<volatile char*>(page) = 1;
  if (!tracker || !tracker.watch(start, start + page_size) || !is_reported() || is_reported()) return false;
  *static_cast<volatile char*>(page) = 2;
  return is_reported();
}

}  // namespace

bool WriteTracker::is_supported() {
  static const bool works = try_tracking();
  return works;
}

WriteTracker::WriteTracker(pid_t pid, RealFd faults)
    : faults_(std::move(faults)), page_map_(RealFd::open(procfs::path(pid, "pagemap"), O_RDONLY)) {
  uffdio_api api{.api = UFFD_API, .features = asynchronous_protection};
  if (ioctl(faults_.get(), UFFDIO_API, &api) != 0) faults_ = RealFd();
}

bool WriteTracker::is_watched(Address start, Address end) const {
  bool is_all = true;
  const Scan wanted{.start = start,
                    .end = end,
                    .most_pages = 1,
                    .inverted = watched,
                    .all_of = watched,
                    .returned = watched};
  scan(page_map_, wanted, [&](const Run&) { is_all = false; });
  return is_all;
}

// Pages that lost their watch may still be marked as protected, though writes to them have gone through.
bool WriteTracker::watch(Address start, Address end) const {
  uffdio_register wanted{.range = {start, end - start}, .mode = UFFDIO_REGISTER_MODE_WP};
  uffdio_writeprotect unprotect{.range = wanted.range};
  if (ioctl(faults_.get(), UFFDIO_REGISTER, &wanted) != 0 && errno != ENOMEM)
    return true;  // Nothing has changed.
  return ioctl(faults_.get(), UFFDIO_WRITEPROTECT, &unprotect) == 0 ||
         ioctl(faults_.get(), UFFDIO_UNREGISTER, &wanted.range) == 0;
}

// Asking whether a page is a file's costs ten times as much as the rest, so anonymous memory is spared that.
// A file's page that the process has dropped is not reported as written. It shows as swapped out, or as the
// file's again.
bool WriteTracker::survey(Address start, Address end, bool is_file, const Visit& visit) const {
  const std::uint64_t kinds = watched | written | present | (is_file ? of_file : 0);
  const Scan wanted{.start = start,
                    .end = end,
                    .inverted = watched | present,
                    .any_of = kinds,
                    .returned = kinds | swapped};
  return scan(page_map_, wanted, [&](const Run& run) {
    if ((run.kinds & (present | swapped)) == 0 || (run.kinds & of_file) != 0) {
      visit(run.start, run.end, Page::missing);
    } else if ((run.kinds & (watched | written)) != watched || is_file) {
      visit(run.start, run.end, Page::written);
    }
  });
}

// Protecting pages that do not exist would make page tables for them.
bool WriteTracker::protect(Address start, Address end, bool is_file, const Visit& visit) const {
  const std::uint64_t not_files = is_file ? of_file : 0;
  const Scan wanted{.protects = 1,
                    .start = start,
                    .end = end,
                    .inverted = not_files,
                    .all_of = written | not_files,
                    .any_of = present | swapped,
                    .returned = written};
  return scan(page_map_, wanted, [&](const Run& run) { visit(run.start, run.end, Page::written); });
}

}  // namespace vproc::native
