// Puts IN_MODIFY into a program's inotify queue, and touches no file of the user's. The kernel takes no event
// of ours, so the queue is given a watch on a private *decoy*, a file or folder which we change in the same
// way. The program's read is trapped, and is shown the number of its own watch.
#pragma once

#include <list>
#include <span>
#include <string>

#include "base/ids.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

class RaisedEvents {
 public:
  struct Watch {
    Pid watcher;
    pid_t program = 0;  // Its real PID.
    int instance = -1;  // The program's descriptor.
    std::uint64_t inode = 0;
  };

  // `name` is empty for the watched file itself. The decoy is made in `disk`.
  bool raise(const Watch& watch, const std::string& name, const std::string& disk);
  // Rewrites what a thread has read from that descriptor.
  void translate(pid_t tid, int instance, std::span<char> events) const;
  // A decoy's removal is an event too, so it lasts as long as its program.
  void forget(Pid watcher);

 private:
  struct Decoy {
    Decoy() = default;
    Decoy(const Decoy&) = delete;
    ~Decoy();
    bool is_in(pid_t tid, int descriptor) const;

    Pid watcher;
    RealFd instance;
    std::string path;
    int number = -1, true_number = -1;
  };

  std::list<Decoy> decoys_;
};

// The number of the program's watch, or -1 if it has been removed.
int number_of_watch(const RaisedEvents::Watch& watch);

}  // namespace vproc::native
