// The files and folders of which some process on this machine wants to hear when a writer closes them,
// through inotify or fanotify. The end of a moved program's original would look to it like the end of the
// writing.
#pragma once

#include <set>

#include "agent/agent.h"
#include "base/lifetime.h"
#include "base/timers.h"

namespace vproc::native {

class CloseWatchers {
 public:
  CloseWatchers(agent::Agent& agent, const Timers& timers) : agent_(agent), timers_(timers) {}

  // False while a thread is searching for the sake of that process, which has a file open for writing.
  bool are_known_for(pid_t pid);
  bool may_watch(const std::string& path, std::uint64_t inode) const;
  // For a descriptor of ours. A log is never watched so, since it has many closes.
  void find_for(int fd, const std::function<void(bool is_watched)>& done);

 private:
  using Inodes = std::set<std::uint64_t>;
  bool are_known(Instant now) const;
  void search();

  agent::Agent& agent_;
  const Timers& timers_;
  Inodes watched_;
  std::optional<Instant> searching_since_;
  Instant stale_at_;
  Lifetime lifetime_;
};

}  // namespace vproc::native
