// The verdict on each mount that an agent has met. Several threads may use it, and it never waits for a file
// server.
#pragma once

#include <sys/stat.h>

#include <map>
#include <mutex>

#include "base/errnos.h"
#include "mounts/verdict.h"
#include "os/mountinfo.h"

namespace vproc::files {

inline constexpr pid_t this_process = 0;
std::string in_proc(pid_t thread, std::string_view name);  // As "/proc/7/cwd".

class MountTable {
 public:
  explicit MountTable(mounts::Declarations declared)
      : declared_(std::move(declared)), points_(declared_.shared) {}

  const mounts::Declarations& declared() const { return declared_; }
  // A new mount may get the ID of one that has gone. Call this before a round of `verdict_on`.
  void forget_if_changed();
  // `viewer` is a thread that has reached the thing, perhaps through mounts of its own.
  OrErrno<mounts::Verdict> verdict_on(const struct statx& thing, pid_t viewer);
  void share(std::map<std::string, std::string> points);  // In place of Declarations::shared.
  bool has_bare_folder();
  // The refusal of a path in a shared folder that has lost its mount. A listing of the folder above
  // `only_looks` at the mount point, and uses nothing in it.
  std::optional<mounts::Verdict> verdict_if_bare(std::string_view path, bool only_looks);

 private:
  OrErrno<mounts::Verdict> judge(const struct statx& thing, pid_t viewer) const;

  const mounts::Declarations declared_;
  std::mutex mutex_;  // Guards all below.
  os::MountChanges changes_;
  // With the device, since `changes_` knows nothing of a container's mounts, whose IDs are used again too.
  std::map<std::pair<std::uint64_t, dev_t>, mounts::Verdict> by_id_;
  std::map<std::string, std::string> points_;
  std::vector<std::string> bare_;
};

}  // namespace vproc::files
