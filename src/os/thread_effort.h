// What the kernel says of one of this process's threads. Any other may ask.
#pragma once

#include <chrono>
#include <ctime>

#include "os/fd.h"

namespace vproc::os {

class ThreadEffort {
 public:
  ThreadEffort();  // Of the calling thread.

  std::chrono::nanoseconds processor_time() const;
  // Whether it has a processor, or waits for nothing else.
  bool is_runnable() const;

 private:
  clockid_t clock_{};
  Fd status_;
};

}  // namespace vproc::os
