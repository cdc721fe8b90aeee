// The shared files that one program has mapped. It may close one, and another machine may then rename it, so
// we hold each by a descriptor of our own, which opens nothing. Several threads may use this.
//
// Invariant: a file that the program could write through its memory is held until it has been flushed after
// its unmapping. NFS itself sends such pages neither at munmap, nor at an exec or an exit.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "files/shared_paths.h"
#include "native/trace/real_fd.h"
#include "vproc/ties.h"

namespace vproc::native {

// A program's part in the lists of those who map a shared file for writing.
struct SharedRanges {
  std::uint64_t changes = 0;  // The calls that may have made such a mapping.
  // The names under which the core takes it to be a file's mapper, by the file's inode.
  std::map<std::uint64_t, std::set<std::string>> listed;
  // Each such call has a copy, until the kernel has made it.
  std::shared_ptr<const bool> calls = std::make_shared<bool>();
};

class MappedFiles {
 public:
  enum class Use : std::uint8_t { reading, writing };
  void hold(std::uint64_t inode, const std::string& link, Use use);
  void release(std::uint64_t device, std::uint64_t inode);  // Before one of its names is removed.
  void inherit(MappedFiles& parents);
  void release_unwritten();
  bool has_any(Use least);
  bool empty();
  bool has(std::uint64_t inode);
  std::vector<LetGoOfFile> take_released();  // Of those that it could write.

  // These may wait, for the program's memory or for a file server.
  OrErrno<void> release_unmapped(files::SharedPaths& shared, pid_t thread);
  OrErrno<void> release_all(files::SharedPaths& shared);
  OrErrno<bool> flush(files::SharedPaths& shared, pid_t thread);    // Gives whether there was any such file.
  OrErrno<bool> refresh(files::SharedPaths& shared, pid_t thread);  // Gives whether there was any such file.

 private:
  struct Held {
    std::uint64_t device = 0;      // Several file systems may have one inode number.
    std::shared_ptr<RealFd> file;  // Null if there was no descriptor to spare.
    std::string path;              // When it was mapped.
    Use use = Use::reading;
    bool was_unmapped = false;  // At the last look, which may have come just before the mmap.
  };
  using Table = std::multimap<std::uint64_t, Held>;  // By inode.
  static OrErrno<void> flush(files::SharedPaths& shared, const Table& files,
                             std::optional<pid_t> thread = std::nullopt);
  Table written();
  void note_released(const Table& files);
  std::vector<std::shared_ptr<RealFd>> held_for(std::uint64_t inode);

  std::mutex mutex_;
  Table by_inode_;
  std::vector<LetGoOfFile> released_;
};

}  // namespace vproc::native
