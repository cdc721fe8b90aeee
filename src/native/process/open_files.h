// A real program's open files on NFS. It reads and writes them with no trap, so they are flushed before its
// news leaves the machine, and refreshed before it gets any: docs/shared-paths.md.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "files/shared_paths.h"
#include "native/process/mapped_files.h"

namespace vproc::native {

class Process;
using files::Sweep;

// Sends what the machine has cached of a process's writes. It may wait for a file server.
OrErrno<void> flush_file(pid_t pid, int fd);

class OpenFiles {
 public:
  explicit OpenFiles(Process& process) : process_(process) {}

  void note_start();
  void note_fork(const OpenFiles& parents);
  void note_opening(bool is_for_writing);           // Before a call that may give it such a file.
  void note_mapping(pid_t tid, int fd, int flags);  // Before the mmap.
  bool is_served(pid_t tid, int fd) const;          // By a file server. True in any doubt.
  void note_removal(std::uint64_t device, std::uint64_t inode);  // Before one of its names goes.
  MappedFiles& mapped() { return *mapped_; }
  void tell_of_failed_refresh(int error);

  bool is_due(Sweep sweep) const;
  bool may_have(std::uint64_t inode);  // Open or mapped.
  // Keeps `token` until a sweep that begins no sooner than now has ended.
  void request(Sweep sweep, std::shared_ptr<void> token);
  std::weak_ptr<void> flush_and_wake();  // Due or not. The result expires when it has ended.
  // Whether no thread may be making or moving a shared mapping.
  bool are_mappings_calm() const;
  // For a process that is ending. The kernel flushes its descriptors, so only its mappings are left to us.
  void abandon();
  bool flush_after_end();  // Ask again whenever it is woken, until this is true.

  // For news that comes outside any call. Its threads stay stopped meanwhile.
  void catch_up();
  bool is_catching_up() const { return !catching_up_.expired(); }
  // Before it ends or leaves. Ask again whenever it is woken, until this is true or it stays after all.
  bool flush_to_leave();
  void stay() { leaving_.reset(); }

  // What it has made with O_EXCL since it last sent news, so that nobody else knows the name.
  std::string private_path;

 private:
  struct Duty {
    bool may_have_files = false;
    std::uint64_t openings = 0;
    std::vector<std::shared_ptr<void>> served, waiting;  // By the sweep under way, and for the next.
  };
  Duty& duty(Sweep sweep) { return duties_.at(static_cast<int>(sweep)); }
  void begin(Sweep sweep);
  void watch_mappings();
  void look_at_mappings();
  void tell_of_released();
  void tell_of_unmapped(const std::set<std::uint64_t>& inodes);

  Process& process_;
  std::array<Duty, 2> duties_;
  files::Epoch refreshed_in_{};     // When the last refresh began.
  std::set<std::uint64_t> lacked_;  // Inodes that it was seen not to have, since its last opening.
  std::weak_ptr<void> catching_up_;
  std::optional<std::weak_ptr<void>> leaving_, ending_;
  const std::shared_ptr<MappedFiles> mapped_ = std::make_shared<MappedFiles>();
  std::optional<Timer> mappings_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::native
