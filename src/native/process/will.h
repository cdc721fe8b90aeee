// The kernel marks a dead thread's robust mutexes only if they bear its real ID, and an agent that dies with
// its programs cannot. So the agent keeps a *will*, which names the files that they may write through memory
// and the IDs of their threads. The spawner has that executed once the agent is dead.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "os/fd.h"

namespace vproc::native {

void keep_will_in(os::Fd file);  // It has no blocks while there is nothing to do.
void execute_will(os::Fd file);

// One program's part of the will.
class Testator {
 public:
  using File = std::pair<std::string, std::uint64_t>;  // A path and an inode.

  Testator() = default;
  Testator(const Testator&) = delete;
  ~Testator() { set_threads({}); }

  bool has_files() const { return !files_.empty(); }
  void add_file(File file);
  void inherit_files(const Testator& parent) { files_ = parent.files_; }
  void forget_files();
  // None while the program may run on another node, where it could lock a mutex under the same ID.
  void set_threads(std::vector<std::uint32_t> ids);

 private:
  static void write_will();

  std::set<File> files_;
  std::vector<std::uint32_t> threads_;
};

}  // namespace vproc::native
