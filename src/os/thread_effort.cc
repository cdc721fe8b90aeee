#include "os/thread_effort.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <string_view>

namespace vproc::os {

ThreadEffort::ThreadEffort() : status_(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)) {
  ::pthread_getcpuclockid(::pthread_self(), &clock_);
}

std::chrono::nanoseconds ThreadEffort::processor_time() const {
  timespec used{};
  ::clock_gettime(clock_, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

bool ThreadEffort::is_runnable() const {
  std::array<char, 64> start{};  // "ID (NAME) STATE ..."
  const std::string_view text(start.data(),
                              std::max(::pread(status_.get(), start.data(), start.size(), 0), 0L));
  return text.substr(std::min(text.rfind(')'), text.size())).starts_with(") R");
}

}  // namespace vproc::os
