// For a cluster of a single machine, which has no Locality. Its kernel keeps all locks but those on a stream,
// for which each node has a proxy of its own.
#pragma once

#include "ties/locks.h"

namespace vproc::ties {

class StreamLocks {
 public:
  // Sets KernelHooks::seek_stream_lock.
  StreamLocks(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, FileSystem& files)
      : registrars_(roster, barrier.musters()),
        locks_(roster, timers, post, barrier, kernel, registrars_, files) {
    kernel.hooks().seek_stream_lock = std::bind_front(&Locks::seek_stream, &locks_);
  }

 private:
  Registrars registrars_;
  Locks locks_;
};

}  // namespace vproc::ties
