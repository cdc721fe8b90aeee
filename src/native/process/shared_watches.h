// inotify reports only what is done on its own machine. So the agent watches the same shared paths as its
// programs, and also looks at them. A change with no event is another machine's, and fails the job of a
// program that has asked to hear of such changes. An append that this machine has sent to a log's keeper
// elsewhere lacks only its IN_MODIFY, which is raised here.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/errnos.h"
#include "base/ids.h"
#include "base/timers.h"
#include "native/process/raised_events.h"
#include "os/fd.h"

namespace vproc::native {

class Process;
struct Services;

class SharedWatches {
 public:
  struct Request {
    Pid watcher;
    int instance = -1;  // The watcher's descriptor.
    std::string path;
    std::uint32_t mask = 0;
    auto operator<=>(const Request&) const = default;
  };

  explicit SharedWatches(Services& services);

  // `done` learns whether the path is on a file server.
  void add(const Request& request, std::function<void(bool)> done);
  // For a program that has ended. It is woken once its paths have had a last look.
  bool have_had_last_look(Pid watcher);
  const RaisedEvents& raised() const { return raised_; }

 private:
  struct Stamp {
    std::uint64_t inode = 0, size = 0;
    std::int64_t modified_ns = 0;
    bool operator==(const Stamp&) const = default;
  };
  using Stamps = std::map<std::string, Stamp>;  // By name, and for a watched file under the empty one.
  struct Watch {
    int number = -1;  // In `events_`.
    std::uint64_t inode = 0;
    Stamps stamps;
    // Names that events have explained, each with the looks for which that still holds.
    std::map<std::string, int> heard;
    std::set<std::string> modified;  // Their IN_MODIFY has come since the last look.
    std::set<std::string>
        suspects;  // They had changed at the last look, and their events may have been late.
    Instant due;
    bool is_being_looked_at = false;
    int last_looks = 0;  // Those that have begun since its watcher ended.
  };

  static OrErrno<Stamps> stamps_of(const Request& request);
  void look();
  void take_events();
  void raise_appends(Process& watcher, const Request& request, Watch& watch, const Stamps& stamps);
  void judge(const Request& request, const OrErrno<Stamps>& stamps);

  Services& services_;
  std::shared_ptr<os::Fd> events_;
  std::map<Request, Watch> watches_;
  RaisedEvents raised_;
  Timer timer_;
};

}  // namespace vproc::native
