// What another node has written behind to a full kernel pipe waits in the daemon. A program that has since
// had a status or a signal may take that for proof that the bytes are in its pipe, so they are *owed*. Until
// they are all in, each program that can read the pipe stops after every call, and goes on only when the
// daemon has filled the pipe up again. So it never finds the pipe empty too early.
#pragma once

#include <map>

#include "native/bridge/messages.h"
#include "native/trace/procfs.h"

namespace vproc::native {

class Process;
struct Services;

class OwedPipes {
 public:
  explicit OwedPipes(Services& services) : services_(services) {}

  // No reader of a pipe that is owed bytes runs on unseen once this has returned.
  void on(const bridge::OwePipe& news);
  bool must_step(const Process& process);
  bool holds_up(const Process& process);
  void on_executed(const Process& process);

 private:
  struct Pipe {
    int write_end = -1;                      // Ours.
    std::map<bridge::Key, bool> is_read_by;  // As far as we have looked.
  };
  static bool reads(const Process& process, const procfs::Inode& inode, Pipe& pipe);

  Services& services_;
  std::map<procfs::Inode, Pipe> pipes_;
};

}  // namespace vproc::native
