#include "native/process/offset_watch.h"

#include <fmt/core.h>

#include "native/bridge/messages.h"
#include "native/trace/procfs.h"

namespace vproc::native {

OffsetWatch::OffsetWatch(agent::Channel& channel) : channel_(channel) {
  channel.on<bridge::WatchOffsets>([this](const bridge::WatchOffsets& wanted) {
    told_.clear();
    for (const int descriptor : wanted.descriptors) told_[descriptor];
    look();
    channel_.flush();
  });
}

// A seek would wait for a read that a file server is holding up.
void OffsetWatch::look() {
  for (auto& [descriptor, told] : told_) {
    const std::uint64_t offset =
        procfs::field(procfs::read(procfs::self, fmt::format("fdinfo/{}", descriptor)), "pos:");
    if (std::exchange(told, offset) != offset) channel_.send_later(bridge::OffsetMoved{descriptor});
  }
}

}  // namespace vproc::native
