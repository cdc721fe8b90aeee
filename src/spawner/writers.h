// What processes may owe to NFS servers, as /proc shows it. Nothing here asks a server unless it says so, but
// /proc may wait for a process that does.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "spawner/nfs_mounts.h"

namespace vproc::spawner {

struct HeldFile {
  enum class Way : std::uint8_t { path_only, reading, writing, mapped, mapped_for_writing };
  pid_t process = 0;
  int fd = -1;  // Unless it is mapped.
  Way way = Way::reading;
  std::uint64_t device = 0, inode = 0;
  std::string path;

  bool is_written() const { return way == Way::writing || way == Way::mapped_for_writing; }
};

// Only regular files, on those devices.
std::vector<HeldFile> open_files_of(pid_t process, const Devices& devices);
std::vector<HeldFile> mapped_files_of(pid_t process, const Devices& devices);
// Those of `devices` on which it has any file or folder, and so could yet write.
Devices devices_held_by(pid_t process, const Devices& devices);

// Whether every thread is stopped, or will be as soon as it leaves a call that changes no file.
bool is_at_rest(pid_t process);
bool is_stopped(pid_t process);  // Every thread is, and so is in no call.
// Whether it waits in the `close` of an NFS file, which /proc lists no longer.
bool is_closing_nfs_file(pid_t process);

// Sends an open file's bytes, and so may wait for the server. After `lost` the process, which still lives,
// must be told, since it can no longer learn that from its own calls.
enum class Flushed : std::uint8_t { whole, lost, out_of_reach };
Flushed flush_file(const HeldFile& file);
// NFS gives such a process only EINTR, which programs pass over. So it gets the signal, and the log a line.
void tell_of_loss(pid_t process, std::string_view path, int signal);

// A file that its user must open once more after a discard. A server that never heard of a killed program's
// `close` keeps its locks, until its user closes that file. And until somebody syncs it, the kernel gives the
// error of its discarded writes to the next writer, which may be the program's next attempt.
class LeftFile {
 public:
  static std::optional<LeftFile> of(const HeldFile& file);  // Empty unless it is written or locked.
  // It needs a thread of its own, which becomes the user's. It may wait for the server.
  void release() const;

 private:
  std::shared_ptr<os::Fd> place_;  // Only if it is locked, since NFS hides a file that is removed while held.
  std::string path_;
  std::uint64_t device_ = 0, inode_ = 0;
  uid_t user_ = 0;
  std::vector<gid_t> groups_;  // The user's own comes first.
};

}  // namespace vproc::spawner
