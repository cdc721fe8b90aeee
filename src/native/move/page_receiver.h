// Takes a moving process's memory at the destination. Threads write it into the copy, since most of the time
// goes in that one's page faults.
#pragma once

#include <atomic>
#include <deque>

#include "agent/workers.h"
#include "base/lifetime.h"
#include "native/move/pages.h"
#include "native/remote/daemon.h"

namespace vproc::native {

class PageReceiver {
 public:
  PageReceiver(Daemon& daemon, agent::Workers& workers, bridge::Key process, pid_t pid);
  ~PageReceiver();

  void on(const bridge::Chunk& chunk);
  // Ends once the last chunk is in the copy. Throws Refusal.
  Task receive(std::function<Task(const ChunkHead&)> rearrange);

 private:
  struct Chunk {
    ChunkHead head;
    ChunkBuffers::Buffer bytes;
  };
  struct Target;
  Task until(std::function<bool()> is_so);
  void write(Chunk chunk);

  Daemon& daemon_;
  agent::Workers& workers_;
  bridge::Key process_;
  std::shared_ptr<Target> target_;
  ChunkBuffers buffers_;
  std::deque<Chunk> inbox_;
  std::uint64_t chunks_ = 0;
  std::size_t writes_ = 0;
  bool has_failed_ = false;
  Rendezvous changed_;
  Lifetime lifetime_;
};

}  // namespace vproc::native
