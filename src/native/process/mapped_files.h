// The shared files that one program has mapped. It may close one, and another machine may then rename it, so
// we hold each by a descriptor of our own, which opens nothing. Several threads may use this.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "files/shared_paths.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

class MappedFiles {
 public:
  void hold(std::uint64_t inode, const std::string& link);
  void release(std::uint64_t inode);
  void inherit(MappedFiles& parents);
  void clear();
  bool empty();
  bool has(std::uint64_t inode);

  // These two may wait, for the program's memory or for a file server.
  void release_unmapped(pid_t thread);
  OrErrno<bool> refresh(files::SharedPaths& shared, pid_t thread);  // Gives whether there was any such file.

 private:
  struct Held {
    std::uint64_t device = 0;  // Several file systems may have one inode number.
    std::shared_ptr<RealFd> file;
    bool was_unmapped = false;  // At the last look, which may have come just before the mmap.
  };
  std::vector<std::shared_ptr<RealFd>> held_for(std::uint64_t inode);

  std::mutex mutex_;
  std::multimap<std::uint64_t, Held> by_inode_;
};

}  // namespace vproc::native
