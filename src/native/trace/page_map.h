// Tells whether a tracee's memory can be reached without a page fault that might wait for a file server.
#pragma once

#include <array>

#include "native/trace/real_fd.h"
#include "native/trace/registers.h"

namespace vproc::native {

class PageMap {
 public:
  bool is_at_hand(pid_t tid, Address at, std::size_t size, bool writes);
  void forget(pid_t tid);  // It has ended, or has a new address space.

 private:
  struct Open {
    pid_t tid = 0;
    RealFd file;
  };
  // Only the last few threads' are kept, since calls come in runs and descriptors are scarce.
  std::array<Open, 4> opens_;
  std::size_t next_ = 0;
};

}  // namespace vproc::native
