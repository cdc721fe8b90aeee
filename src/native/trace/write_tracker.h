// Tells which pages a running process has written, by userfaultfd's asynchronous write protection and the
// PAGEMAP_SCAN ioctl. It needs no privilege, never stops the process, and sees the kernel's writes too.
#pragma once

#include <functional>

#include "native/trace/real_fd.h"
#include "native/trace/registers.h"

namespace vproc::native {

class WriteTracker {
 public:
  // For the userfaultfd call, which the process must make itself.
  static constexpr int flags = O_CLOEXEC | 1;  // UFFD_USER_MODE_ONLY

  // Found by trying it on a page of our own.
  static bool is_supported();

  // Takes a userfaultfd that process `pid` has made. Destroying the tracker ends the tracking.
  WriteTracker(pid_t pid, RealFd faults);
  explicit operator bool() const { return faults_ && page_map_; }

  // Each of the rest takes the range of one mapping, or a part of it.
  // All the pages of a mapping that is not watched count as written. A new mapping is not, nor is one that
  // mremap has moved, nor any neighbour that it has merged with.
  bool is_watched(Address start, Address end) const;
  // All its pages then count as written, until they are protected. False if the range can no longer be relied
  // on.
  bool watch(Address start, Address end) const;

  enum class Page : std::uint8_t {
    written,  // Since it was last protected.
    missing,  // It would read as zeros, or as the mapped file does.
  };
  using Visit = std::function<void(Address start, Address end, Page)>;

  // These two are false if the process has gone.
  // Visits all the pages but those that are still as they were when they were protected.
  bool survey(Address start, Address end, bool is_file, const Visit& visit) const;
  // Visits the written pages, and protects them in the same step.
  bool protect(Address start, Address end, bool is_file, const Visit& visit) const;

 private:
  RealFd faults_, page_map_;
};

}  // namespace vproc::native
