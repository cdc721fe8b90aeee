// The files and folders of which some process on this machine wants to hear when a writer closes them,
// through inotify or fanotify. The end of a moved program's original would look to it like the end of the
// writing.
//
// Invariant: a written file is closed for a move only on the word of a whole search that began after the move
// did. Linux tells nobody of a new watch, so nothing is kept from one search to the next.
#pragma once

#include <set>

#include "agent/agent.h"
#include "base/lifetime.h"

namespace vproc::native {

class CloseWatchers {
 public:
  using Inodes = std::set<std::uint64_t>;  // As from os::find_close_watches.

  explicit CloseWatchers(agent::Agent& agent) : agent_(agent) {}

  // All who ask during one search share the next. A process that waits for a file server inside execve can
  // hold it up.
  void search(std::function<void(const Inodes&)> done);
  bool may_watch(const Inodes& watched, const std::string& path, std::uint64_t inode) const;
  // For a descriptor of ours. A log is never watched so, since it has many closes.
  void find_for(int fd, const std::function<void(bool is_watched)>& done);

 private:
  void begin();

  agent::Agent& agent_;
  std::vector<std::function<void(const Inodes&)>> served_,
      waiting_;  // By the search under way, and the next.
  Lifetime lifetime_;
};

}  // namespace vproc::native
