// Gives a job's programs on this node a mount namespace, in which /proc is their agent's:
// docs/internals/proc.md.
#pragma once

#include <string>
#include <vector>

#include "os/fd.h"

namespace vproc::spawner {

// Enters that namespace. False for a daemon under chroot, since whoever enters one is given its root.
bool keeps_root(const os::Fd& space);
// An automounter answers a job at once, and so its mounts cannot wait to be copied.
bool would_miss_automounts();

// A detached mount of that folder, which shares no later mount with the original. `path` may be empty.
os::Fd copy_mount(int folder, const char* path);
bool attach(const os::Fd& mount, const char* place);

// The spawner holds a namespace as a descriptor that lies unread in a socket, so it need not wait for the
// child that makes one, and its later children can.
class JobMounts {
 public:
  // In the spawner, before it forks a helper. Gives the socket for `make` if this is the first.
  os::Fd prepare();
  int socket() const { return socket_.get(); }

  // In the first helper, which it moves into the new namespace. Gives what the agent must have, as
  // agent/orders.h lists it. If that is nothing, the job sees the machine's /proc.
  static std::vector<os::Fd> make(const os::Fd& socket, bool are_all_shared);
  // Instead of that, in a child that has made a namespace for itself.
  static bool hand_in(const os::Fd& socket);
  // In any other child. False if there is no namespace to enter.
  bool enter() const;

 private:
  os::Fd socket_;
};

}  // namespace vproc::spawner
