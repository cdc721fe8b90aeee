// A *look* is a call that tests a path or opens it for reading. The screen has nothing to do for one while no
// mount caches, no path is compared with the model's, and no proxy stands for a file. A program that starts
// at such a time makes its looks unseen, and so do its descendants. Once that time is over, their looks are
// *wanted*: each is caught at its next call, and adds a filter that traps them. See journal/unseen-looks.md.
#pragma once

#include <set>
#include <string>

#include "os/mountinfo.h"

namespace vproc::native {

class Process;
struct Services;

class UnseenLooks {
 public:
  explicit UnseenLooks(Services& services) : services_(services) {}

  bool allow();   // For a program that is about to start. False if its looks must be seen.
  void review();  // At each turn, and so before any program gets news.
  bool are_mounts_exact() const { return !are_forbidden_; }
  void forbid();  // From now on.
  // For a program that has run lately. Its open of a FIFO may have to be made on another machine.
  void look_for_wait_at_fifo(Process& process);
  bool has_lost_mount() const { return has_lost_mount_; }  // A shared one, in this agent's time.

 private:
  bool are_harmless() const;
  void look_at_mounts();
  void want(Process& process);

  Services& services_;
  os::MountChanges mount_changes_;
  std::set<std::string> shared_mounts_;
  bool are_forbidden_ = false, has_lost_mount_ = false, may_exist_ = false;
};

}  // namespace vproc::native
