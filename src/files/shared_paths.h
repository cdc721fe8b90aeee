// What a job's agent has refreshed of the machine's NFS caches: docs/shared-paths.md. Several threads may use
// it.
//
// Invariant: a process learns of another machine's doings only through its daemon, a file lock or a FIFO, and
// each of those begins a new *epoch* first. So a file that has been refreshed in the present epoch shows
// every change that any of this agent's processes can know of.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <list>

#include "base/timers.h"
#include "files/mount_table.h"
#include "files/tmpdir.h"
#include "os/users_memory.h"

namespace vproc::files {

enum class Epoch : std::uint64_t {};

// What is done to open files: before news leaves this machine, and before a process here gets any.
enum class Sweep : std::uint8_t { flush, refresh };

// The type, inode and mount of a thing, as this machine has them cached. It never waits for a file server.
OrErrno<struct statx> glance(int folder, const char* path = "");
os::Fd reopen_to_read(int fd);     // For a regular file. It may wait for a file server.
OrErrno<void> send_pages(int fd);  // Likewise. The descriptor need only have been opened with O_PATH.

class SharedPaths {
 public:
  // `on_refusal` is given the objection to a mount that a process has tried to use, on any thread.
  SharedPaths(mounts::Declarations declared, std::string tmpdir, os::SharedWords dropped,
              std::function<void(std::string)> on_refusal)
      : mounts_(std::move(declared)),
        tmpdir_(std::move(tmpdir)),
        dropped_(dropped),
        on_refusal_(std::move(on_refusal)) {}

  MountTable& mounts() { return mounts_; }
  Tmpdir& tmpdir() { return tmpdir_; }
  OrErrno<mounts::Verdict> verdict_behind(pid_t thread, int fd);  // It never waits for a file server.
  // Whether it is a file or folder that needs refreshing and flushing. It never waits either.
  OrErrno<bool> is_cached(const struct statx& thing, pid_t thread, int fd);
  void refuse(const mounts::Verdict& verdict) const { on_refusal_(verdict.objection); }

  // As in ShareMounts. Set before the first walk.
  std::vector<std::string> covered;

  // For WalkMemo: the calls that may have changed the way to a folder, and whether some process may have
  // another root or other mounts than the agent.
  std::atomic<std::uint64_t> changes_of_shape = 0;
  std::atomic<bool> has_other_views = false;

  Epoch epoch() const { return Epoch{epoch_.load()}; }
  void begin_epoch() { ++epoch_; }
  bool is_fresh(const struct statx& thing);
  // These ask the server, unless the thing is fresh. One that the server no longer has needs nothing.
  OrErrno<void> refresh(int fd, const struct statx& thing);
  OrErrno<void> refresh_open_file(int fd);

  // While anybody on a machine has a file open for writing, NFS puts every change down to that machine, and
  // keeps the old pages for good. We cannot see who has. So the user's agents drop a file's pages once for
  // each version, and note that in `dropped`. Both of these take a file whose attributes are fresh.
  bool may_have_stale_pages(int folder, const char* path = "") const;  // It never waits for a file server.
  OrErrno<void> drop_stale_pages(int fd);

  // Of a program that was opened with O_PATH. The first never waits, and gives what the second has found.
  std::optional<std::string> known_interpreter(int fd);
  std::string read_interpreter(int fd);

  // Marks a call that may be waiting for a file server, for `vp jobs`.
  class Wait {
   public:
    Wait(SharedPaths& shared, std::string path);
    Wait(const Wait&) = delete;
    ~Wait();

   private:
    SharedPaths& shared_;
    std::list<std::pair<Instant, std::string>>::iterator place_;
  };
  std::optional<std::string> path_awaited_for(Duration time);

 private:
  using Inode = std::tuple<std::uint32_t, std::uint32_t, std::uint64_t>;
  static Inode inode_of(const struct statx& thing);

  MountTable mounts_;
  Tmpdir tmpdir_;
  const os::SharedWords dropped_;  // Each version has one place, where it may displace another.
  const std::function<void(std::string)> on_refusal_;
  std::atomic<std::uint64_t> epoch_ = 1;
  std::mutex mutex_;                                   // Guards all below.
  std::map<std::uint64_t, std::string> interpreters_;  // By the version of the program.
  Epoch fresh_in_{};
  absl::flat_hash_set<Inode> fresh_;
  std::list<std::pair<Instant, std::string>> waits_;  // The oldest first.
};

}  // namespace vproc::files
