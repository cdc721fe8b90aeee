// Tells whether a tracee's memory can be reached without a page fault that might wait for a file server.
#pragma once

#include "native/trace/real_fd.h"
#include "native/trace/registers.h"

namespace vproc::native {

class PageMap {
 public:
  bool is_at_hand(pid_t tid, Address at, std::size_t size, bool writes);
  void forget() { file_ = RealFd(); }  // Some thread has ended, or has a new address space.

 private:
  // Only the last thread's is kept open, since calls come in runs and descriptors are scarce.
  pid_t tid_ = 0;
  RealFd file_;
};

}  // namespace vproc::native
