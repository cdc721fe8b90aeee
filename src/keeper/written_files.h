// The shared files that a kept frame has opened for writing. Several threads may use this.
//
// Invariant: each is held, and stays claimed, until no process of the frame has it open or mapped, and it has
// then been flushed. NFS itself sends no page at munmap, and may send none for a process that is killed.
#pragma once

#include <memory>

#include "files/shared_paths.h"
#include "keeper/keeper_line.h"
#include "keeper/tracer.h"
#include "native/trace/procfs.h"
#include "ties/places.h"

namespace vproc::keeper {

class WrittenFiles {
 public:
  WrittenFiles(KeeperLine& keeper, files::SharedPaths& shared, const ties::Places& places)
      : keeper_(keeper), shared_(shared), places_(places) {}

  // For a descriptor that the thread has just opened, or is about to map as shared. False if it would have to
  // wait.
  enum class Use : std::uint8_t { opened, made, mapped };  // The second is by O_EXCL.
  bool note(pid_t thread, int fd, Use use, Haste haste);
  // Before one of its names is removed, or NFS would keep it under a hidden one.
  bool let_go(native::procfs::Inode inode, Haste haste);

  Instant next_review();
  void review(const Processes& processes);  // It begins to flush those that have been closed.
  void flush_all();

 private:
  struct File {
    std::mutex in_use;  // Guards `held`, and may be kept while a file server is awaited.
    os::Fd held;        // By O_PATH.
    // Guarded by the table's mutex.
    SharedFile name;
    bool is_held = false, is_claimed = false, is_mapped = false;
    bool is_granted = true;  // The daemon has agreed to all of that.
    bool is_being_flushed = false;
    std::uint64_t uses = 0;
    std::pair<pid_t, int> last_seen;  // A thread, and its descriptor.
  };
  using Table = std::map<native::procfs::Inode, std::shared_ptr<File>>;

  bool is_served(pid_t thread, int fd, const std::string& path);
  void hold(File& file, pid_t thread, int fd, const std::string& path);
  static void drop_those_in_use(Table& files, std::span<const pid_t> threads);  // Of one process.
  void release(const Table::value_type& closed, std::uint64_t uses);
  void flush(File& file);
  void tell_keeper();

  KeeperLine& keeper_;
  files::SharedPaths& shared_;
  const ties::Places& places_;
  std::mutex mutex_;  // Guards all below.
  Table files_;
  Instant review_at_, last_use_at_;
};

}  // namespace vproc::keeper
