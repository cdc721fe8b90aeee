// inotify reports only what is done on its own machine. So the agent watches the same shared paths as its
// programs, and also looks at them. A change with no event is another machine's, and fails the job of a
// program that sleeps through it.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/timers.h"
#include "os/fd.h"

namespace vproc::native {

struct Services;

class SharedWatches {
 public:
  explicit SharedWatches(Services& services);

  // `done` learns whether the path is on a file server.
  void add(Pid watcher, const std::string& path, std::function<void(bool)> done);

 private:
  using Stamp = std::pair<std::int64_t, std::uint32_t>;  // The time of the last change.
  struct Watch {
    int number = -1;  // In `events_`.
    Stamp stamp;
    bool is_being_looked_at = false;
    int quiet_looks = 2;                    // Since the last event.
    std::optional<int> looks_since_change;  // Since one that no event has explained.
    std::uint64_t wakings = 0;              // The watcher's, at the last look.
  };
  using Key = std::pair<Pid, std::string>;

  static Stamp stamp_of(const std::string& path);
  void look();
  void take_events();
  void judge(const Key& key, Stamp stamp);

  Services& services_;
  std::shared_ptr<os::Fd> events_;
  std::map<Key, Watch> watches_;
  Timer timer_;
};

}  // namespace vproc::native
